// Command cohortnet-bench runs scenarios on one or many machines, and checks their histories.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/frontend/cli"
)

func main() {
	os.Exit(cli.Main(newRootCommand()))
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{Use: "cohortnet-bench", Short: "Run scenarios and check their histories"}
	root.AddCommand(
		newRunCommand(), newHostCommand(), newWorkerCommand(),
		newCheckCommand(), newExtractCommand(), newTallyCommand(), newReportCommand(),
	)
	return root
}

func addRequiredFlag(command *cobra.Command, target *string, name, usage string) {
	command.Flags().StringVar(target, name, "", usage)
	cobra.CheckErr(command.MarkFlagRequired(name))
}
