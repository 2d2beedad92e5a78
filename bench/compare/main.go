// Command compare runs one scenario on cohortnet and on go-libp2p-kad-dht, one after the
// other, and prints their figures side by side. bench/compare/README.md describes the method.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"example.com/cohortnet/bench/compare/kademlia"
	"example.com/cohortnet/internal/testing/process"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "compare:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	var c comparison
	command := &cobra.Command{
		Use:   "compare SCENARIO.json --output DIRECTORY",
		Short: "Run a scenario on cohortnet and on go-libp2p-kad-dht",
		Args:  cobra.ExactArgs(1), SilenceUsage: true, SilenceErrors: true,
		CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
		RunE: func(command *cobra.Command, arguments []string) error {
			c.scenarioPath, c.progress = arguments[0], command.ErrOrStderr()
			return c.runSystems(command.Context(), command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.StringVar(&c.outputDirectory, "output", "", "directory for cohortnet/report.json and kad-dht/report.json (required)")
	flags.StringArrayVar(&c.overrides, "set", nil, "override a scenario value, as in timing.duration=30s (repeatable)")
	flags.StringSliceVar(&c.systems, "systems", []string{systemCohortnet, systemKademlia}, "systems to run, in order")
	flags.StringVar(&c.benchPath, "cohortnet-bench", "", "path of the cohortnet-bench executable (default: build it from this checkout)")
	flags.StringVar(&c.kademlia.Transport, "kad-transport", "", "quic or tcp (default: quic with emulated links, else tcp)")
	flags.IntVar(&c.kademlia.Concurrency, "kad-concurrency", 0, "requests in flight per lookup (default: 10 with emulated links, else 1)")
	command.AddCommand(&cobra.Command{
		Use: kademlia.WorkerCommand + " CONFIG", Args: cobra.ExactArgs(1), Hidden: true,
		RunE: func(command *cobra.Command, arguments []string) error {
			return kademlia.RunWorker(process.WatchParent(command.Context(), command.InOrStdin()), arguments[0])
		},
	})
	return command
}
