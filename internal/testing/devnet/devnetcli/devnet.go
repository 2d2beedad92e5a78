// Package devnetcli implements the demo and devnet commands, which run a test network on the loopback interface.
package devnetcli

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/frontend/cli"
	"example.com/cohortnet/internal/testing/devnet"
	"example.com/cohortnet/internal/testing/process"
	"example.com/cohortnet/internal/testing/scenario"
)

// peersPerCohort scales the default cohort count down in small networks, where every peer would
// otherwise pay for a seat in every cohort.
const peersPerCohort = 64

type devnetFlags struct {
	config        devnet.Config
	topics        []string
	epochDuration time.Duration
}

// NewCommands returns the argument for cli.NewRootCommand.
func NewCommands() []*cobra.Command {
	return []*cobra.Command{newDemoCommand(), newDevnetCommand(), newDevnetWorkerCommand()}
}

func newDevnetCommand() *cobra.Command {
	s := newLocalScenario("devnet")
	flags := &devnetFlags{config: devnet.Config{Scenario: s}}
	command := &cobra.Command{
		Use:   "devnet --dir DIRECTORY",
		Short: "Run a local network until interrupted",
		Long: `Run four authorities, four API nodes and the peers as processes on the loopback interface.
Once every registration is saved, DIRECTORY/devnet.json lists the genesis file, the API URLs,
the processes and each topic's providers. SIGINT or SIGTERM stops all processes.`,
		Example: "  cohortnet devnet --dir net --peers 100 --faulty 0.2 --topic transcode-av1=80 --split-threshold 32",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return flags.runDevnet(command) },
	}
	set := command.Flags()
	set.StringVar(&flags.config.Directory, "dir", "", "directory for all files; an earlier devnet in it is replaced")
	set.IntVar(&s.PeerCount, "peers", 32, "number of peers")
	set.IntVar(&flags.config.PeersPerProcess, "peers-per-process", 1, "number of peers in each process")
	set.Var((*cli.FractionValue)(&s.Liars.Fraction), "faulty", "share of the peers, and of each topic's providers, that lie and collude")
	set.StringArrayVar(&flags.topics, "topic", nil, "`NAME=COUNT`: make COUNT peers provide the topic; repeatable")
	set.IntVar(&s.Parameters.CohortSize, "cohort-size", s.Parameters.CohortSize, "seats per cohort")
	set.IntVar(&s.Parameters.CohortCount, "cohort-count", s.Parameters.CohortCount, "number of cohorts; unless set, fewer below 1,000 peers")
	set.IntVar(&s.Parameters.SplitThreshold, "split-threshold", s.Parameters.SplitThreshold, "record count above which a shard splits")
	set.DurationVar(&flags.epochDuration, "epoch-duration", time.Duration(s.Parameters.EpochDuration)*time.Millisecond, "time between reshuffles of the cohorts")
	set.TextVar(&flags.config.LogLevel, "log-level", &flags.config.LogLevel, "lowest `level` in the logs of the processes")
	return command
}

// newLocalScenario returns a scenario with new keys.
func newLocalScenario(name string) *scenario.Scenario {
	s := scenario.New()
	s.Name, s.Seed = name, rand.Uint64()
	return s
}

// finalizeScenario applies the flags that do not map to one field.
func (f *devnetFlags) finalizeScenario(command *cobra.Command) error {
	s := f.config.Scenario
	if f.config.Directory == "" {
		return errors.New("--dir is required")
	}
	if s.PeerCount < 1 || f.config.PeersPerProcess < 1 {
		return fmt.Errorf("peers=%d, peers-per-process=%d, expected at least 1", s.PeerCount, f.config.PeersPerProcess)
	}
	for _, topic := range f.topics {
		separator := strings.LastIndexByte(topic, '=')
		count, err := strconv.Atoi(topic[separator+1:])
		if separator < 1 || err != nil || count < 0 || count > s.PeerCount {
			return fmt.Errorf("topic=%q, expected NAME=COUNT with a COUNT from 0 to peers=%d", topic, s.PeerCount)
		}
		s.Topics = append(s.Topics, scenario.TopicGroup{Name: topic[:separator], ProviderCount: count})
	}
	if !command.Flags().Changed("cohort-count") {
		s.Parameters.CohortCount = min(s.Parameters.CohortCount, max(4, 1+s.PeerCount/peersPerCohort))
	}
	s.Parameters.EpochDuration = f.epochDuration.Milliseconds()
	s.Parameters.HeaderLifetime = max(s.Parameters.HeaderLifetime, 2*s.Parameters.EpochDuration)
	return s.Finalize()
}

func (f *devnetFlags) runDevnet(command *cobra.Command) error {
	if err := f.finalizeScenario(command); err != nil {
		return cli.NewUsageError("%w", err)
	}
	ctx := command.Context()
	err := runWithDevnet(ctx, command, f.config, func(network *devnet.Network) error {
		var text cli.TextBuilder
		text.AddRow("manifest", network.GetManifestPath())
		text.AddRow("genesis", network.Manifest.Genesis)
		for _, url := range network.Manifest.APIURLs {
			text.AddRow("API and dashboard", url)
		}
		text.AddLine("The network is ready. Press Ctrl-C to stop it.")
		err := text.Print(command.OutOrStdout())
		<-ctx.Done()
		return err
	})
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

// runWithDevnet starts a network, calls use once it is ready, and stops it.
func runWithDevnet(ctx context.Context, command *cobra.Command, config devnet.Config, use func(*devnet.Network) error) error {
	network, err := devnet.Start(ctx, config)
	if err != nil {
		return err
	}
	stopProgress := cli.StartProgress(command, network.DescribeProgress)
	err = network.WaitReady(ctx)
	stopProgress()
	if err == nil {
		err = use(network)
	}
	return errors.Join(err, network.Close())
}

func newDevnetWorkerCommand() *cobra.Command {
	return &cobra.Command{
		Use:    devnet.WorkerCommand + " DIRECTORY ROLE INDEX",
		Hidden: true,
		Args:   cobra.ExactArgs(3),
		RunE: func(command *cobra.Command, arguments []string) error {
			index, err := strconv.Atoi(arguments[2])
			if err != nil {
				return cli.NewUsageError("index=%q, expected an integer", arguments[2])
			}
			ctx := process.WatchParent(command.Context(), command.InOrStdin())
			return devnet.RunWorker(ctx, arguments[0], devnet.Role(arguments[1]), index, command.OutOrStdout(), command.ErrOrStderr())
		},
	}
}
