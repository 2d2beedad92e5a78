// Command scheduler dispatches jobs to quorums of workers, which it samples by capability and capacity.
// It replaces silent members from the sample's reserves, and keeps dispatching on partial samples during an outage.
// It also starts workers of its own, of which some never answer.
//
//	go run ./cmd/cohortnet devnet --dir devnet --peers 21 --cohort-size 25
//	go run ./examples/scheduler -genesis devnet/genesis.json -jobs 100
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"example.com/cohortnet"
)

const topic = "scheduler-workers"

type config struct {
	genesisPath              string
	jobCount                 int
	workerCount, silentCount int
	interval, voteTimeout    time.Duration
}

func main() {
	var c config
	flag.StringVar(&c.genesisPath, "genesis", "genesis.json", "path of the network's genesis file")
	flag.IntVar(&c.jobCount, "jobs", 20, "number of jobs, or 0 to continue until interrupted")
	flag.IntVar(&c.workerCount, "workers", 12, "number of workers to start on the loopback interface")
	flag.IntVar(&c.silentCount, "silent", 3, "number of those workers that never answer")
	flag.DurationVar(&c.interval, "interval", 200*time.Millisecond, "pause between jobs, and before a retry")
	flag.DurationVar(&c.voteTimeout, "vote-timeout", time.Second, "time after which a member is replaced")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, c, os.Stdout)
	if stop(); err != nil && !errors.Is(err, context.Canceled) {
		log.Fatal(err)
	}
}

// run writes one line to output for each finished job.
func run(ctx context.Context, c config, output io.Writer) error {
	if c.jobCount < 0 || c.silentCount < 0 || c.silentCount > c.workerCount || c.voteTimeout <= 0 {
		return fmt.Errorf("jobs=%d, silent=%d, workers=%d, vote-timeout=%s: expected no negative value, silent <= workers and a positive timeout",
			c.jobCount, c.silentCount, c.workerCount, c.voteTimeout)
	}
	genesis, err := cohortnet.LoadGenesis(c.genesisPath)
	if err != nil {
		return err
	}
	node, err := cohortnet.New(cohortnet.Config{Genesis: genesis, Mode: cohortnet.ModeSeek})
	if err != nil {
		return err
	}
	defer func() { _ = node.Close() }() // A seek-only node has nothing to store.

	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	for index := range c.workerCount {
		// The silent workers are the last ones, and the capabilities and capacities rotate.
		w := worker{capability: []string{"cpu", "cuda", "rocm"}[index%3], capacity: 2 << (index % 4), isSilent: index >= c.workerCount-c.silentCount}
		workers.Go(func() { cancel(w.serve(ctx, genesis)) })
	}
	if err := node.WaitForProviders(ctx, topic, c.workerCount, cohortnet.Filter{}); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}

	s := newScheduler(node, genesis, c.voteTimeout, c.interval)
	for index := 0; c.jobCount == 0 || index < c.jobCount; index++ {
		next := job{input: fmt.Sprint("job-", index), kind: "gpu", capabilities: []string{"cuda", "rocm"}}
		if index%2 == 1 {
			next.kind, next.capabilities, next.minCapacity = "large", nil, 4
		}
		done, err := s.dispatchJob(ctx, next)
		if err != nil {
			return err
		}
		if _, err := fmt.Fprintf(output, "%s kind=%s output=%.12s votes=%d/%d replaced=%d sample=%s bounded=%t\n",
			next.input, next.kind, done.output, len(done.voters), quorumSize, done.replacedCount, done.sample.Status, done.sample.IsBounded); err != nil {
			return err
		}
		if err := sleep(ctx, c.interval); err != nil {
			return err
		}
	}
	return nil
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
