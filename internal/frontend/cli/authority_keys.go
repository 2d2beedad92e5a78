package cli

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"net"
	"net/netip"
	"strings"

	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
)

// authorityAddressFlags says where an authority is reached.
type authorityAddressFlags struct{ peerAddress, consensusAddress string }

func (f *authorityAddressFlags) register(command *cobra.Command) {
	command.Flags().StringVar(&f.peerAddress, "address", "", "public UDP `host:port` for peers; a DNS name is followed when its records change")
	command.Flags().StringVar(&f.consensusAddress, "consensus-address", "", "TCP `host:port` for other authorities (default: as --address)")
	cobra.CheckErr(command.MarkFlagRequired("address"))
}

func (f *authorityAddressFlags) resolveAddresses() (addresses authority.Addresses, err error) {
	if addresses.PeerHost, addresses.Peer, err = resolveNamedAddress(f.peerAddress); err != nil {
		return addresses, NewUsageError("address=%q: %w", f.peerAddress, err)
	}
	if addresses.ConsensusHost, addresses.Consensus, err = resolveNamedAddress(cmp.Or(f.consensusAddress, f.peerAddress)); err != nil {
		return addresses, NewUsageError("consensus-address=%q: %w", f.consensusAddress, err)
	}
	return addresses, nil
}

// resolveNamedAddress returns an empty name if hostPort holds an IP address.
func resolveNamedAddress(hostPort string) (name string, _ netip.AddrPort, _ error) {
	if _, err := netip.ParseAddrPort(hostPort); err != nil {
		name, _, _ = net.SplitHostPort(strings.ToLower(hostPort)) // resolveAddress reports the error
	}
	address, err := resolveAddress(hostPort)
	return name, address, err
}

func newAddressCommand() *cobra.Command {
	var location authorityAddressFlags
	var dataDirectory string
	command := &cobra.Command{
		Use:   "address",
		Short: "Write a new address into an authority's public description",
		Long:  "Write a new address into an authority's public description. The authority listens there after its next start.",
		Args:  cobra.NoArgs,
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		addresses, addressErr := location.resolveAddresses()
		secret, secretErr := authority.LoadSecret(dataDirectory)
		description := secret.DescribeAuthority(addresses)
		if err := cmp.Or(addressErr, secretErr, ledger.ValidateAuthorities(epoch.AuthoritySet{description})); err != nil {
			return err
		}
		if err := authority.SaveDescription(dataDirectory, description); err != nil {
			return err
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "Wrote %q. Restart the authority, and have the operators pass this file to 'cohortnet authority move'.\n",
			authority.GetDescriptionPath(dataDirectory))
		return err
	}
	requireAuthorityDirectory(command, &dataDirectory)
	location.register(command)
	return command
}

func newKeygenCommand() *cobra.Command {
	var output outputFlags
	var location authorityAddressFlags
	var dataDirectory string
	command := &cobra.Command{
		Use:     "keygen",
		Short:   "Create an authority's secret and its public description",
		Example: "  cohortnet authority keygen --dir /var/lib/cohortnet-authority --address 203.0.113.1:7400",
		Args:    cobra.NoArgs,
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		addresses, err := location.resolveAddresses()
		if err != nil {
			return err
		}
		secret, err := authority.GenerateSecret(rand.Reader)
		if err != nil {
			return err
		}
		description := secret.DescribeAuthority(addresses)
		if err := authority.SaveAuthority(dataDirectory, secret, description); err != nil {
			return err
		}
		return output.writeResult(command, description, func(text *TextBuilder) {
			text.AddRow("Key:", description.Key)
			text.AddRow("Public description:", authority.GetDescriptionPath(dataDirectory))
			text.AddLine("Back up %s and keep it private.", authority.SecretFileName)
		})
	}
	requireAuthorityDirectory(command, &dataDirectory)
	location.register(command)
	output.register(command)
	return command
}
