package cli

import (
	"errors"
	"fmt"
	"net"
	"net/netip"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/node/tuning"
)

// authorityFlags locates the files of an existing authority.
type authorityFlags struct{ genesisPath, dataDirectory string }

func (f *authorityFlags) register(command *cobra.Command) {
	requireGenesisFlag(command, &f.genesisPath)
	requireAuthorityDirectory(command, &f.dataDirectory)
}

func requireAuthorityDirectory(command *cobra.Command, dataDirectory *string) {
	command.Flags().StringVar(dataDirectory, "dir", "", "the authority's data `directory`, which holds "+authority.SecretFileName)
	cobra.CheckErr(command.MarkFlagRequired("dir"))
}

// loadFiles sets the Genesis, Secret and Directory of config.
func (f *authorityFlags) loadFiles(config *authority.Config) (err error) {
	config.Directory = f.dataDirectory
	if config.Genesis, err = loadGenesis(f.genesisPath); err != nil {
		return err
	}
	config.Secret, err = authority.LoadSecret(f.dataDirectory)
	return err
}

type authorityRunFlags struct {
	files          authorityFlags
	logging        logFlags
	config         authority.Config
	metricsAddress string
}

func newAuthorityCommand() *cobra.Command {
	var f authorityRunFlags
	command := &cobra.Command{
		Use:     "authority",
		Short:   "Run a directory authority",
		Long:    "Run a directory authority until SIGINT or SIGTERM. It listens on the ports of its public description.",
		Example: "  cohortnet authority --genesis net/genesis.json --dir net/authority-0",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return f.run(command) },
	}
	f.files.register(command)
	f.logging.register(command)
	flags := command.Flags()
	flags.TextVar(&f.config.ListenHost, "listen-host", netip.Addr{}, "local `IP` address, if the public one is on no interface")
	flags.TextVar(&f.config.ProbeHost, "probe-host", netip.Addr{}, "second local `IP` address for probes, which detects more kinds of NAT")
	flags.Var(newBootstrapValue(command, &f.config.BootstrapAddresses, nil), "bootstrap",
		"`host:port` of a current authority, if none of the genesis remains (repeatable)")
	flags.StringVar(&f.metricsAddress, "metrics-listen", "", "`host:port` at which to serve /metrics and /healthz")
	command.AddCommand(newKeygenCommand(), newAddressCommand(), newInviteCommand(), newAuthorityStatusCommand(), newCancelCommand(), newDiscardVotesCommand())
	command.AddCommand(listApprovalCommands()...)
	return addConfigFlag(command)
}

func (f *authorityRunFlags) run(command *cobra.Command) (err error) {
	if f.config.Logger, err = f.logging.newLogger(command); err != nil {
		return err
	}
	if err := f.files.loadFiles(&f.config); err != nil {
		return err
	}
	if f.config.Sizing, err = authority.LoadSizing(authority.GetSizingPath(f.files.genesisPath), f.config.Genesis.NetworkID()); err != nil {
		f.config.Logger.Warn("the sizing file is ignored; the status assumes that all hosts are reachable and that 20% lie", "error", err)
	}
	authority, err := authority.Start(f.config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, authority.Close()) }()
	go tuning.TuneAuthorityRuntime(command.Context())
	if f.metricsAddress == "" {
		return authority.MonitorCohorts(command.Context(), nil)
	}
	listener, err := net.Listen("tcp", f.metricsAddress)
	if err != nil {
		return classifySettingError(fmt.Errorf("metrics-listen=%q: %w", f.metricsAddress, err))
	}
	services, ctx := errgroup.WithContext(command.Context())
	services.Go(func() error { return authority.MonitorCohorts(ctx, nil) })
	services.Go(func() error { return authority.ServeMetrics(ctx, listener) })
	return services.Wait()
}
