package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/authority"
)

func newDiscardVotesCommand() *cobra.Command {
	var dataDirectory string
	command := &cobra.Command{
		Use:   "discard-votes",
		Short: "Let a stopped authority vote again on blocks that all authorities have lost",
		Long: `Remove a stopped authority's guard against voting twice on one block.

Run it only if "cohortnet authority status" names it, and every operator confirms that their
authority lacks the later blocks. If one still has them, the ledger forks.`,
		Args: cobra.NoArgs,
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		err := authority.DiscardVotes(dataDirectory)
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), "Discarded the stored votes. Start the authority again.")
		}
		return err
	}
	requireAuthorityDirectory(command, &dataDirectory)
	return command
}
