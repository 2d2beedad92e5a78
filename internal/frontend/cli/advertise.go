package cli

import (
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/frontend/api"
)

type advertiseFlags struct {
	writeFlags
	advertisement api.Advertisement
	lease         time.Duration
	keepsRenewing bool
}

func newAdvertiseCommand() *cobra.Command {
	var f advertiseFlags
	command := f.bindTopicCommand(&cobra.Command{
		Use:   "advertise TOPIC",
		Short: "Register as a provider of a topic",
		Long: `Register as a provider of a topic, and return once a quorum of its cohort has saved the record.

A node renews the lease until 'cohortnet withdraw', across restarts. With --genesis the command
itself is the provider, so the lease runs out unless --renew keeps the command running.`,
		Example: "  cohortnet advertise transcode-av1 --address /dns4/worker.example.org/tcp/9000 --tag gpu --capacity 8",
	}, f.run)
	f.registerWriteFlags(command)
	flags := command.Flags()
	flags.StringArrayVar(&f.advertisement.Addresses, "address", nil, "`multiaddr` of the service (repeatable; default: the node's public address)")
	flags.StringArrayVar(&f.advertisement.Tags, "tag", nil, "`tag` that seekers can filter on (repeatable)")
	flags.Uint64Var(&f.advertisement.Capacity, "capacity", 0, "capacity, in the application's own unit")
	flags.BytesBase64Var(&f.advertisement.Payload, "payload", nil, "opaque application data in `base64`")
	flags.Var(newListValue(&f.advertisement.Endorsements, parseEndorsement), "endorsement", "`text` printed by 'cohortnet issuer endorse' (repeatable)")
	flags.DurationVar(&f.lease, "lease", 0, "lease length, such as 90s (default: the network's)")
	flags.BoolVar(&f.keepsRenewing, "renew", false, "with --genesis: renew the lease until interrupted")
	return command
}

func (f *advertiseFlags) run(command *cobra.Command, service api.Service, topic string) error {
	if command.Flags().Changed("lease") {
		if f.lease <= 0 || f.lease%time.Second != 0 || f.lease/time.Second > math.MaxUint32 {
			return NewUsageError("--lease=%s, expected a positive whole number of seconds", f.lease)
		}
		f.advertisement.LeaseSeconds = new(uint32(f.lease / time.Second))
	}
	err := f.runWrite(command, fmt.Sprintf("registration for %q", topic), func() (*api.Confirmation, error) {
		return service.Advertise(command.Context(), topic, f.advertisement)
	})
	switch {
	case err != nil:
		return err
	case f.keepsRenewing:
		command.PrintErrln("Renewing the lease until interrupted.")
		<-command.Context().Done()
	case f.genesisPath != "":
		command.PrintErrln("Nothing renews this lease now. Use --renew, or run 'cohortnet node' on the same data directory.")
	}
	return nil
}
