// Package kademlia runs a scenario on go-libp2p-kad-dht: the same peers, liars, churn,
// registrations, lookups and link conditions that cohortnet-bench runs on cohortnet.
//
// Where the two systems cannot be treated alike, the choice favors Kademlia: routing tables
// start converged and are never refreshed, connections are never trimmed, records are neither
// renewed nor written to disk, returning seekers are serving peers with open connections, and
// liars answer promptly. bench/compare/README.md gives the reasons.
package kademlia

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p-kad-dht/amino"
	"golang.org/x/sync/errgroup"

	"example.com/cohortnet/bench/compare/jsonfile"
	"example.com/cohortnet/internal/testing/process"
	"example.com/cohortnet/internal/testing/scenario"
)

// WorkerCommand is the subcommand of the current executable that must pass its argument to RunWorker.
const WorkerCommand = "kademlia-worker"

// The libp2p transports.
const (
	TransportQUIC = "quic"
	// TransportTCP, with Noise and Yamux, needs less CPU time, but cannot be combined with link emulation.
	TransportTCP = "tcp"
)

// startupDelay lets the workers start before the first peer is due.
const startupDelay = time.Second

// Options are the settings that an operator of the DHT would tune. Zero values select the defaults of ResolveOptions.
type Options struct {
	// Transport is TransportQUIC or TransportTCP.
	Transport string `json:"transport"`
	// Concurrency is Kademlia's alpha, the number of requests that a lookup keeps in flight.
	Concurrency int `json:"concurrency"`
}

// workerConfig is everything that one worker process needs.
type workerConfig struct {
	Options
	Scenario                 *scenario.Scenario
	WorkerIndex, WorkerCount int
	Addresses                addressPlan
	// MeasurementStart is the time of the scenario's offset 0.
	MeasurementStart time.Time
	ResultPath       string
}

// ResolveOptions fills in the defaults of options, and fails if Kademlia cannot run s with them.
func ResolveOptions(s *scenario.Scenario, options Options) (Options, error) {
	// The defaults gave the lowest CPU time and the lowest latency, respectively. See journal/kademlia-comparison.md.
	defaults := Options{Transport: TransportTCP, Concurrency: 1}
	if s.Network.IsEmulated() {
		defaults = Options{Transport: TransportQUIC, Concurrency: amino.DefaultConcurrency}
	}
	options = Options{cmp.Or(options.Transport, defaults.Transport), cmp.Or(options.Concurrency, defaults.Concurrency)}
	isUnsupported := func(stream scenario.Stream) bool { return stream.Operation != scenario.OperationSample }
	switch {
	case options.Transport != TransportQUIC && options.Transport != TransportTCP:
		return options, fmt.Errorf("transport=%q, expected %q or %q", options.Transport, TransportQUIC, TransportTCP)
	case options.Transport == TransportTCP && s.Network.IsEmulated():
		return options, fmt.Errorf("transport=%q cannot be used with emulated links", options.Transport)
	case options.Concurrency < 1:
		return options, fmt.Errorf("concurrency=%d, expected at least 1", options.Concurrency)
	case len(s.Faults) > 0 || slices.ContainsFunc(s.Streams, isUnsupported):
		return options, fmt.Errorf("scenario=%q: the comparison supports no faults and only sample streams", s.Name)
	default:
		return options, nil
	}
}

// Run executes s in worker processes on loopback addresses, and writes report.json and logs to outputDirectory.
func Run(ctx context.Context, s *scenario.Scenario, options Options, outputDirectory string) (err error) {
	// With TCP, the peers of a busy worker average over 400 open files each.
	const maxPeersPerWorker = 25
	config := workerConfig{
		Scenario:         s,
		WorkerCount:      max(runtime.GOMAXPROCS(0)/2, 1+s.PeerCount/maxPeersPerWorker),
		Addresses:        addressPlan{Port: uint16(firstPort + rand.IntN(portCount))},
		MeasurementStart: time.Now().Add(startupDelay + s.Timing.GetSetupDuration()),
	}
	if config.Options, err = ResolveOptions(s, options); err != nil {
		return err
	}
	results, err := runWorkers(ctx, config, filepath.Join(outputDirectory, "logs"))
	if err != nil {
		return err
	}
	return jsonfile.Write(filepath.Join(outputDirectory, "report.json"), buildReport(s, config.Options, results))
}

func runWorkers(ctx context.Context, config workerConfig, logDirectory string) (_ []workerResult, err error) {
	directory, err := os.MkdirTemp("", "kademlia-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	processes, err := process.NewGroup(config.WorkerCount)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, processes.Close()) }()

	results := make([]workerResult, config.WorkerCount)
	waiters, ctx := errgroup.WithContext(ctx)
	for index := range results {
		name := fmt.Sprintf("worker-%d", index)
		configPath, resultPath := filepath.Join(directory, name+".config"), filepath.Join(directory, name+".result")
		config.WorkerIndex, config.ResultPath = index, resultPath
		if err := jsonfile.Write(configPath, config); err != nil {
			return nil, err
		}
		child, err := processes.Start(filepath.Join(logDirectory, name+".log"), nil, WorkerCommand, configPath)
		if err != nil {
			return nil, err
		}
		waiters.Go(func() error {
			defer context.AfterFunc(ctx, child.Kill)()
			if err := child.Wait(); err != nil {
				return err
			}
			return jsonfile.Read(resultPath, &results[index])
		})
	}
	return results, waiters.Wait()
}
