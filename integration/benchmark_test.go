package integration

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"example.com/cohortnet"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/frontend/httpapi"
	"example.com/cohortnet/internal/node/read/proof"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/protocol/sampling"
	"example.com/cohortnet/internal/testing/testnet"
)

var (
	cohortSize      = flag.Int("cohort-size", epoch.DefaultParameters().CohortSize, "seats per cohort in the benchmarks")
	largePopulation = flag.Int("provider-count", 30_000, "providers of the large topic in the benchmarks")
)

// workload is a topic and the three interfaces through which it is used.
type workload struct {
	network    *testnet.Network
	topic      string
	population int
	providerID string
	node       *cohortnet.Node
	client     *httpapi.Client
	binary     string
	// apiFlag selects the node behind client, and genesisFlag a new seeker for each command.
	apiFlag, genesisFlag string
}

// startWorkload starts a network of four cohorts on loopback. Its parameters are the defaults,
// except that the cohorts' capacity grows with a large topic that they could not hold.
func startWorkload(b *testing.B) *workload {
	const cohortCount = 4
	w := &workload{binary: filepath.Join(b.TempDir(), "cohortnet")}
	requireNoError(b, exec.Command("go", "-C", "..", "build", "-o", w.binary, "./cmd/cohortnet").Run())
	w.network = testnet.Start(b, testnet.Options{PeerCount: *cohortSize, Parameters: func(p *epoch.Parameters) {
		p.CohortSize, p.CohortCount, p.RoundInterval = *cohortSize, cohortCount, epoch.DefaultParameters().RoundInterval
		// A cohort defers new providers at twice its capacity.
		if *largePopulation > 2*cohortCount*p.CohortCapacity {
			p.CohortCapacity = 2 * *largePopulation / cohortCount
		}
	}})
	w.node = must(cohortnet.New(cohortnet.Config{Genesis: w.network.Genesis, Mode: cohortnet.ModeProvide, DataDirectory: b.TempDir(), ListenAddress: "127.0.0.1:0"}))
	b.Cleanup(func() { requireNoError(b, w.node.Close()) })
	url := serveAPI(b, w.network.AddProviders("unused", 1)[0])
	w.client, w.apiFlag, w.genesisFlag = must(httpapi.NewClient(url, "")), "--api="+url, "--genesis="+w.network.GenesisPath()
	return w
}

// waitForTopic returns once w.topic is complete and split, and sets w.providerID.
func (w *workload) waitForTopic(b *testing.B) {
	testnet.WaitUntil(b, testnet.Timeout, "the topic is complete and split", func() bool {
		sample, err := w.client.Sample(b.Context(), w.topic, api.SampleQuery{Count: 1})
		described, otherErr := w.node.DescribeTopic(b.Context(), w.topic)
		if errors.Join(err, otherErr) != nil || int(min(sample.Population, described.Population)) < w.population {
			return false
		}
		w.providerID = sample.Providers[0].ProviderID
		return len(sample.Shards)*w.network.Genesis.Parameters.SplitThreshold >= w.population
	})
}

// BenchmarkOperations times each operation through Go, HTTP and the command line.
func BenchmarkOperations(b *testing.B) {
	w := startWorkload(b)
	for _, w.population = range []int{10, *largePopulation} {
		w.topic = fmt.Sprint(w.population)
		w.network.ImportProviders(w.topic, w.population)
		w.waitForTopic(b)
		b.Run(w.topic+"/Go", w.timeGo)
		b.Run(w.topic+"/HTTP", w.timeHTTP)
		b.Run(w.topic+"/CLI", func(b *testing.B) { w.timeCommands(b, w.apiFlag) })
		b.Run(w.topic+"/Standalone", func(b *testing.B) { w.timeCommands(b, w.genesisFlag, "--dir", b.TempDir()) })
	}
}

// timeOperation fails if operation returns an error, or a result that isValid rejects unless it is nil.
func timeOperation[Result any](b *testing.B, name string, operation func() (Result, error), isValid func(Result) bool) {
	b.Run(name, func(b *testing.B) {
		for b.Loop() {
			if result, err := operation(); err != nil || isValid != nil && !isValid(result) {
				b.Fatalf("result=%.200s, err=%v", fmt.Sprint(result), err)
			}
		}
	})
}

// hasCount allows for the registration that an earlier write benchmark may have left visible.
func (w *workload) hasCount(actual, requested int) bool {
	return actual >= min(requested, w.population) && actual <= min(requested, w.population)+1
}

func (w *workload) timeGo(b *testing.B) {
	ctx, node := b.Context(), w.node
	sample := func() (*cohortnet.Result, error) {
		return node.Sample(ctx, w.topic, cohortnet.SampleOptions{Count: 50})
	}
	isFullSample := func(result *cohortnet.Result) bool { return w.hasCount(len(result.Providers), 50) }
	timeOperation(b, "sample", sample, isFullSample)
	timeOperation(b, "topic", func() (any, error) { return node.DescribeTopic(ctx, w.topic) }, nil)
	timeOperation(b, "find", func() (any, error) { return node.FindProvider(ctx, w.topic, w.providerID) }, nil)
	w.timeListing(b, func(cursor string) (int, string) {
		page := must(node.List(ctx, w.topic, cohortnet.ListOptions{Cursor: cursor}))
		return len(page.Providers), page.NextCursor
	})
	timeOperation(b, "watch", func() (population int, _ error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		// Reading to the end releases the local replica, which the next iteration would otherwise reuse.
		for event := range must(node.Watch(ctx, w.topic, cohortnet.Filter{})) {
			if event.Kind == cohortnet.EventSynchronized {
				population = event.Population
				cancel()
			}
		}
		return population, nil
	}, func(population int) bool { return w.hasCount(population, w.population) })
	timeOperation(b, "snapshot", func() (any, error) { return node.DownloadSnapshot(ctx, w.topic, 50, cohortnet.Filter{}) }, nil)
	replica := must(node.Replicate(ctx, w.topic))
	timeOperation(b, "replica-sample", sample, isFullSample)
	replica.Close()
	timeOperation(b, "advertise", func() (any, error) { return node.Advertise(ctx, w.topic, cohortnet.Advertisement{}) }, nil)
	timeOperation(b, "withdraw", func() (any, error) { return node.Withdraw(ctx, w.topic) }, nil)
}

func (w *workload) timeListing(b *testing.B, fetchPage func(cursor string) (providerCount int, nextCursor string)) {
	timeOperation(b, "list", func() (int, error) {
		total, cursor := fetchPage("")
		for cursor != "" {
			count, nextCursor := fetchPage(cursor)
			total, cursor = total+count, nextCursor
		}
		return total, nil
	}, func(total int) bool { return w.hasCount(total, w.population) })
}

func (w *workload) timeHTTP(b *testing.B) {
	ctx, client := b.Context(), w.client
	timeOperation(b, "sample", func() (*api.Result, error) { return client.Sample(ctx, w.topic, api.SampleQuery{Count: 50}) }, w.expectProviders(50))
	timeOperation(b, "topic", func() (any, error) { return client.DescribeTopic(ctx, w.topic) }, nil)
	timeOperation(b, "find", func() (*api.Result, error) { return client.FindProvider(ctx, w.topic, w.providerID) }, w.expectProviders(1))
	w.timeListing(b, func(cursor string) (int, string) {
		page := must(client.List(ctx, w.topic, api.ListQuery{Cursor: cursor}))
		return len(page.Providers), page.NextCursor
	})
	timeOperation(b, "watch", func() (event api.Event, err error) {
		for event, err = range client.Watch(ctx, w.topic, sampling.Filter{}) {
			if event.Kind == seeker.EventSynchronized {
				break
			}
		}
		return event, err
	}, func(event api.Event) bool { return w.hasCount(event.Population, w.population) })
	timeOperation(b, "snapshot", func() (any, error) { return client.DownloadSnapshot(ctx, w.topic, proof.Rules{Count: 50}) }, nil)
	timeOperation(b, "advertise", func() (any, error) { return client.Advertise(ctx, w.topic, api.Advertisement{}) }, nil)
	timeOperation(b, "withdraw", func() (any, error) { return client.Withdraw(ctx, w.topic) }, nil)
}

func (w *workload) expectProviders(count int) func(*api.Result) bool {
	return func(result *api.Result) bool { return w.hasCount(len(result.Providers), count) }
}

func (w *workload) timeCommands(b *testing.B, serviceFlag string, identityFlags ...string) {
	timeCommand := func(name string, providerCount int, arguments ...string) {
		timeOperation(b, name, func() (int, error) { return w.runCommand(arguments...) }, func(count int) bool { return w.hasCount(count, providerCount) })
	}
	timeCommand("sample", 50, "sample", w.topic, serviceFlag)
	timeCommand("topic", 0, "topic", w.topic, serviceFlag)
	timeCommand("find", 1, "list", w.topic, serviceFlag, "--id", w.providerID)
	timeCommand("list", w.population, "list", w.topic, serviceFlag)
	timeOperation(b, "watch", func() (any, error) {
		return nil, exec.Command(w.binary, "watch", w.topic, serviceFlag, "--until", fmt.Sprint(w.population)).Run()
	}, nil)
	var snapshotPath string
	timeOperation(b, "snapshot", func() (int, error) {
		snapshotPath = filepath.Join(b.TempDir(), "snapshot.json")
		return w.runCommand("snapshot", w.topic, serviceFlag, "--output", snapshotPath)
	}, nil)
	if drawPath := snapshotPath + ".draw"; serviceFlag == w.genesisFlag {
		timeCommand("draw", 50, "draw", snapshotPath, w.genesisFlag, "--seed=1", "--proof", drawPath)
		timeCommand("verify", 50, "verify", drawPath, w.genesisFlag)
	}
	for _, name := range []string{"advertise", "withdraw"} {
		timeCommand(name, 0, append([]string{name, w.topic, serviceFlag}, identityFlags...)...)
	}
}

func (w *workload) runCommand(arguments ...string) (providerCount int, _ error) {
	output, err := exec.Command(w.binary, append(arguments, "--json")...).Output()
	var result struct{ Providers []json.RawMessage }
	if err := errors.Join(err, json.Unmarshal(output, &result)); err != nil {
		return 0, fmt.Errorf("%w: %.500s", err, output)
	}
	return len(result.Providers), nil
}
