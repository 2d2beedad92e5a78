package devnetcli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/frontend/cli"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/devnet"
	"example.com/cohortnet/internal/testing/scenario"
)

const (
	demoTopic         = "transcode-av1"
	demoProviderCount = 200
	demoLiarFraction  = 0.2
	// A cohort of 19 tolerates 6 liars, and only 6 of the 30 serving peers lie. No shuffle can
	// therefore stall a cohort.
	demoServingPeerCount = 30
	demoCohortSize       = 19

	demoSampleSize  = 50
	demoSampleCount = 200
	// demoSampleInterval keeps the load within the bandwidth budget of so few serving peers.
	demoSampleInterval = 15 * time.Millisecond
	demoTimeout        = 5 * time.Minute
)

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Sample a split topic on a temporary local network with liars",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return runDemo(command) },
	}
}

func buildDemoScenario() (*scenario.Scenario, error) {
	s := newLocalScenario("demo")
	s.PeerCount, s.UnreachablePeerCount = demoServingPeerCount, demoProviderCount-demoServingPeerCount
	s.Liars.Fraction = demoLiarFraction
	s.Topics = []scenario.TopicGroup{{Name: demoTopic, ProviderCount: demoProviderCount}}
	s.Parameters.CohortSize, s.Parameters.CohortCount, s.Parameters.SplitThreshold = demoCohortSize, 4, demoProviderCount/2
	return s, s.Finalize()
}

func runDemo(command *cobra.Command) (err error) {
	config := devnet.Config{PeersPerProcess: demoProviderCount / 4}
	if config.Scenario, err = buildDemoScenario(); err != nil {
		return err
	}
	if config.Directory, err = os.MkdirTemp("", "cohortnet-demo-"); err != nil {
		return fmt.Errorf("create temporary directory: %w", err)
	}
	defer func() { err = errors.Join(err, os.RemoveAll(config.Directory)) }()
	ctx, cancel := context.WithTimeout(command.Context(), demoTimeout)
	defer cancel()

	command.PrintErrf("Starting %d authorities and %d providers of %q, of which %.0f%% lie and collude.\n",
		config.Scenario.AuthorityCount, demoProviderCount, demoTopic, 100*demoLiarFraction)
	return runWithDevnet(ctx, command, config, func(network *devnet.Network) error {
		command.PrintErrf("Drawing %d samples with a new seeker that knows only the genesis.\n\n", demoSampleCount)
		demo := demoResult{network: network}
		if err := demo.drawSamples(ctx); err != nil {
			return err
		}
		var text cli.TextBuilder
		demo.formatFirstSample(&text)
		demo.formatFairness(&text)
		return text.Print(command.OutOrStdout())
	})
}

// demoResult holds the complete samples of the demo.
type demoResult struct {
	network *devnet.Network
	samples []*seeker.Result
}

// drawSamples makes demoSampleCount lookups. It fails only if none of them is complete.
func (d *demoResult) drawSamples(ctx context.Context) error {
	client, err := node.New(d.network.Testbed.ConfigureSeeker())
	if err != nil {
		return err
	}
	defer func() { _ = client.Close() }()
	topic, _ := record.NewTopicID(demoTopic) // The name is valid.
	results, errs := make([]*seeker.Result, demoSampleCount), make([]error, demoSampleCount)
	var lookups sync.WaitGroup
	for index := range results {
		lookups.Go(func() {
			results[index], errs[index] = client.Seeker().Sample(ctx, topic, seeker.SampleOptions{Count: demoSampleSize})
		})
		time.Sleep(demoSampleInterval)
	}
	lookups.Wait()
	if d.samples = slices.DeleteFunc(results, func(result *seeker.Result) bool { return result == nil }); len(d.samples) == 0 {
		return errs[0]
	}
	return ctx.Err()
}

func (d *demoResult) formatFirstSample(text *cli.TextBuilder) {
	sample := d.samples[0]
	text.AddRow("PROVIDER", "SHARD", "LEASE EXPIRES", "OWNER")
	for _, provider := range sample.Providers {
		owner := "honest"
		if d.network.Testbed.IsFaulty(provider.Record.Record().Provider()) {
			owner = "attacker"
		}
		text.AddRow(provider.Record.Record().Provider(), provider.Prefix, time.UnixMilli(provider.Record.Record().ExpiresAt()).Format(time.TimeOnly), owner)
	}
	text.AddLine("")
	text.AddLine("Sample %s: %d of %d providers from %d shards. Verified: the cohort's certificate,",
		sample.Status, len(sample.Providers), sample.Population, len(sample.Shards))
	text.AddLine("and each provider's rank proof, signature and lease.")
	text.AddLine("")
}

func (d *demoResult) formatFairness(text *cli.TextBuilder) {
	totals := map[epoch.Prefix]int{}
	drawCount, attackerCount, maxDeviation := 0, 0, 0.0
	for _, sample := range d.samples {
		counts := map[epoch.Prefix]float64{}
		for _, provider := range sample.Providers {
			counts[provider.Prefix]++
			totals[provider.Prefix]++
			drawCount++
			if d.network.Testbed.IsFaulty(provider.Record.Record().Provider()) {
				attackerCount++
			}
		}
		for _, shard := range sample.Shards {
			exactShare := demoSampleSize * float64(shard.Count) / float64(sample.Population)
			maxDeviation = max(maxDeviation, math.Abs(counts[shard.Prefix]-exactShare))
		}
	}
	formatShare := func(count, total int) string { return fmt.Sprintf("%.1f%%", 100*float64(count)/float64(total)) }
	text.AddLine("Fairness over %d complete samples (%d refused):", len(d.samples), demoSampleCount-len(d.samples))
	text.AddRow("", "OF POPULATION", "OF SAMPLES")
	for _, shard := range d.samples[0].Shards {
		text.AddRow("shard "+shard.Prefix.String(), formatShare(int(shard.Count), demoProviderCount), formatShare(totals[shard.Prefix], drawCount))
	}
	text.AddRow("attacker", formatShare(demoLiarFraction*demoProviderCount, demoProviderCount), formatShare(attackerCount, drawCount))
	text.AddLine("Largest deviation of a shard from its exact share in any sample: %.2f providers (tolerance: 1).", maxDeviation)
}
