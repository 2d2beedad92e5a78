// Package cli implements the cohortnet command, with one file per subcommand.
//
// Results go to standard output. Progress, logs and errors go to standard error.
package cli

import (
	"runtime/debug"

	"github.com/spf13/cobra"
)

// NewRootCommand returns the cohortnet command tree. The program supplies localNetworkCommands, because they start test networks.
func NewRootCommand(localNetworkCommands ...*cobra.Command) *cobra.Command {
	root := &cobra.Command{
		Use:     "cohortnet",
		Short:   "Advertise providers and draw fair, verified samples of them",
		Version: getVersion(),
	}
	addCommandGroup(root, "Local networks:", localNetworkCommands...)

	addCommandGroup(root, "Topics:",
		newAdvertiseCommand(), newWithdrawCommand(), newSampleCommand(), newListCommand(), newWatchCommand(), newTopicCommand())

	addCommandGroup(root, "Quorums:",
		newRiskCommand(), newSnapshotCommand(), newDrawCommand(), newVerifyCommand(), newIssuerCommand())

	addCommandGroup(root, "Nodes:", newNodeCommand(), newStatusCommand(), newDoctorCommand())

	addCommandGroup(root, "Operations:",
		newInitCommand(),
		newAuthorityCommand(),
		newEvidenceCommand(),
	)
	refuseRepetitions(root)
	checkValues(root)
	return root
}

func addCommandGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

// getVersion returns the module version that the Go toolchain derived from version control.
func getVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
