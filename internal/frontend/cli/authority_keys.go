package cli

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/format/record"
)

func newKeygenCommand() *cobra.Command {
	var output outputFlags
	var dataDirectory, peerAddress, consensusAddress string
	command := &cobra.Command{
		Use:     "keygen",
		Short:   "Create an authority's secret and its public description",
		Example: "  cohortnet authority keygen --dir /var/lib/cohortnet-authority --address 203.0.113.1:7400",
		Args:    cobra.NoArgs,
	}
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		var addresses authority.Addresses
		if addresses.Peer, err = resolveAddress(peerAddress); err != nil {
			return newUsageError("address=%q: %w", peerAddress, err)
		}
		if addresses.Consensus, err = resolveAddress(cmp.Or(consensusAddress, peerAddress)); err != nil {
			return newUsageError("consensus-address=%q: %w", consensusAddress, err)
		}
		secret, err := authority.GenerateSecret(rand.Reader)
		if err != nil {
			return err
		}
		description := secret.DescribeAuthority(addresses)
		if err := authority.SaveAuthority(dataDirectory, secret, description); err != nil {
			return err
		}
		return output.writeResult(command, description, func(text *textBuilder) {
			text.addRow("Key:", description.Key)
			text.addRow("Public description:", authority.GetDescriptionPath(dataDirectory))
			text.addLine("Back up %s and keep it private.", authority.SecretFileName)
		})
	}
	command.Flags().StringVar(&dataDirectory, "dir", "", "the authority's data `directory`")
	command.Flags().StringVar(&peerAddress, "address", "", "public UDP `host:port` for peers")
	command.Flags().StringVar(&consensusAddress, "consensus-address", "", "TCP `host:port` for other authorities (default: as --address)")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("dir"), command.MarkFlagRequired("address")))
	output.register(command)
	return command
}

func newReplaceCommand() *cobra.Command {
	var dataDirectory, successorPath string
	var predecessor record.PublicKey
	command := &cobra.Command{
		Use:   "replace",
		Short: "Approve the replacement of an authority",
		Long: `Make the authority in --dir vote for a replacement. It need not restart.

The replacement takes effect once more than two thirds of the authorities approve the same one.
The genesis file stays as it is.`,
		Args: cobra.NoArgs,
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		if _, err := authority.LoadSecret(dataDirectory); err != nil {
			return err
		}
		successor, err := authority.LoadDescription(successorPath)
		if err != nil {
			return err
		}
		if err := authority.ApproveReplacement(dataDirectory, predecessor, successor); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Approved: %s at %s replaces %s.\n", successor.Key, successor.Address, predecessor)
		return err
	}
	flags := command.Flags()
	flags.StringVar(&dataDirectory, "dir", "", "the approving authority's data `directory`")
	flags.Func("predecessor", "`key` of the authority to replace", func(text string) error { return predecessor.UnmarshalText([]byte(text)) })
	flags.StringVar(&successorPath, "successor", "", "the successor's public authority.json `file`")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("dir"), command.MarkFlagRequired("predecessor"), command.MarkFlagRequired("successor")))
	return command
}
