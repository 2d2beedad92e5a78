package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"sync"
	"time"

	"example.com/cohortnet"
)

// A quorum of this size suits a demonstration. "cohortnet risk quorum" computes one for real attackers.
const (
	quorumSize    = 4
	voteThreshold = 2*quorumSize/3 + 1
	reserveCount  = 3
	// weightCap is the largest honest capacity, so a worker gains nothing by claiming more.
	weightCap = 16
)

// job needs workers with any one of capabilities, unless that is empty, and with at least minCapacity.
type job struct {
	input, kind  string
	capabilities []string
	minCapacity  uint64
}

// outcome is the output for which at least voteThreshold workers voted.
type outcome struct {
	output        string
	voters        []cohortnet.Provider
	replacedCount int
	// sample.IsBounded is false if liars can have biased the quorum. Repeat a valuable job after the outage.
	sample *cohortnet.Result
}

type scheduler struct {
	node          *cohortnet.Node
	retryInterval time.Duration
	// requestVote returns the output that worker has signed for input.
	requestVote func(ctx context.Context, worker cohortnet.Provider, input string) (string, error)
}

func newScheduler(node *cohortnet.Node, genesis *cohortnet.Genesis, voteTimeout, retryInterval time.Duration) *scheduler {
	return &scheduler{node, retryInterval, newVoteClient(genesis, voteTimeout).requestVote}
}

// dispatchJob retries until a quorum agrees or ctx ends. Each retry gives attackers another draw, so a real scheduler limits them.
func (s *scheduler) dispatchJob(ctx context.Context, j job) (*outcome, error) {
	for {
		sample, err := s.drawQuorum(ctx, j)
		if err == nil {
			var done *outcome
			if done, err = s.collectVotes(ctx, j, sample); err == nil {
				return done, nil
			}
		}
		if errors.Is(err, cohortnet.ErrInvalidArgument) {
			return nil, err
		}
		if sleepErr := sleep(ctx, s.retryInterval); sleepErr != nil {
			return nil, sleepErr
		}
		log.Printf("retrying %s: %v", j.input, err)
	}
}

func (s *scheduler) drawQuorum(ctx context.Context, j job) (*cohortnet.Result, error) {
	sample, err := s.node.Sample(ctx, topic, cohortnet.SampleOptions{
		Count: quorumSize, ReserveCount: reserveCount, WeightCap: weightCap, AllowPartial: true,
		Filter: cohortnet.Filter{AnyTags: j.capabilities, MinCapacity: j.minCapacity, Reachable: true},
	})
	if err == nil && sample.Lookup != nil {
		// Some records did not arrive. Resuming keeps the ranks, so withholding them gains a server nothing.
		if resumed, err := s.node.Resume(ctx, sample.Lookup); err == nil {
			return resumed, nil
		}
	}
	return sample, err
}

// collectVotes asks the members, and then one reserve for each silent one, in the sample's order. A member that
// disagrees is not replaced, and a partial sample must reach the threshold of a whole quorum.
func (s *scheduler) collectVotes(ctx context.Context, j job, sample *cohortnet.Result) (*outcome, error) {
	votersByOutput := map[string][]cohortnet.Provider{}
	for members, reserves := sample.Providers, sample.Reserves; len(members) > 0; {
		outputs, errs := make([]string, len(members)), make([]error, len(members))
		var requests sync.WaitGroup
		for i, member := range members {
			requests.Go(func() { outputs[i], errs[i] = s.requestVote(ctx, member, j.input) })
		}
		requests.Wait()
		silentCount := 0
		for i, member := range members {
			if errs[i] != nil {
				silentCount++
			} else {
				votersByOutput[outputs[i]] = append(votersByOutput[outputs[i]], member)
			}
		}
		for output, voters := range votersByOutput {
			if len(voters) >= voteThreshold {
				return &outcome{output, voters, len(sample.Reserves) - len(reserves), sample}, nil
			}
		}
		silentCount = min(silentCount, len(reserves))
		members, reserves = reserves[:silentCount], reserves[silentCount:]
	}
	return nil, fmt.Errorf("no output has %d votes: sample=%s, memberCount=%d, reserveCount=%d", voteThreshold, sample.Status, len(sample.Providers), len(sample.Reserves))
}
