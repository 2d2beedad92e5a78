package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/cohortnet"
	"example.com/cohortnet/internal/testing/testnet"
)

// test/acceptance runs the program on a devnet through an outage.
func TestRunFinishesEveryJob(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{PeerCount: 4})
	var output strings.Builder
	c := config{genesisPath: network.GenesisPath(), jobCount: 2, workerCount: 6, silentCount: 1, interval: 100 * time.Millisecond, voteTimeout: 3 * time.Second}
	if err := run(testnet.NewContext(t), c, &output); err != nil {
		t.Fatal(err)
	}
	for index, kind := range []string{"gpu", "large"} {
		if expected := fmt.Sprintf("job-%d kind=%s output=%.12s", index, kind, computeOutput(fmt.Sprint("job-", index))); !strings.Contains(output.String(), expected) {
			t.Errorf("output=%q, expected %q", output.String(), expected)
		}
	}
}

func TestOnlySilentMembersAreReplacedInOrder(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{PeerCount: 4})
	network.AddProviders(topic, quorumSize+reserveCount)
	node, err := cohortnet.New(cohortnet.Config{Genesis: network.Genesis, Mode: cohortnet.ModeSeek})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = node.Close() }()
	var sample *cohortnet.Result
	testnet.WaitUntil(t, testnet.Timeout, "a sample has all members and reserves", func() bool {
		sample, err = node.Sample(t.Context(), topic, cohortnet.SampleOptions{Count: quorumSize, ReserveCount: reserveCount})
		return err == nil && len(sample.Providers) == quorumSize && len(sample.Reserves) == reserveCount
	})
	order := slices.Concat(sample.Providers, sample.Reserves)

	// The provider at index i has capacity i, and the tag "even" or "odd".
	testnet.WaitUntil(t, testnet.Timeout, "a quorum has only the two capable providers", func() bool {
		quorum, err := (&scheduler{node: node}).drawQuorum(t.Context(), job{capabilities: []string{"even", "absent"}, minCapacity: 3})
		return err == nil && len(quorum.Providers) == 2 && quorum.Providers[0].Capacity()+quorum.Providers[1].Capacity() == 4+6
	})

	// Each character of behaviors is the vote of one provider of order, or "-" for silence.
	for _, test := range []struct {
		behaviors, expectedOutput string
		expectedAskedCount        int
	}{{"aaa-bbb", "a", 4}, {"a--aabb", "a", 6}, {"a--a--a", "a", 7}, {"aabbaaa", "", 4}, {"aab-baa", "", 5}, {"aa-----", "", 7}} {
		var mutex sync.Mutex
		var askedIndexes []int
		s := scheduler{requestVote: func(_ context.Context, worker cohortnet.Provider, _ string) (string, error) {
			mutex.Lock()
			defer mutex.Unlock()
			index := slices.IndexFunc(order, func(provider cohortnet.Provider) bool { return provider.ID() == worker.ID() })
			if askedIndexes = append(askedIndexes, index); test.behaviors[index] == '-' {
				return "", errors.New("timeout")
			}
			return test.behaviors[index : index+1], nil
		}}
		done, err := s.collectVotes(t.Context(), job{}, sample)
		if (err == nil) != (test.expectedOutput != "") || err == nil && done.output != test.expectedOutput ||
			len(askedIndexes) != test.expectedAskedCount || slices.Max(askedIndexes) != test.expectedAskedCount-1 {
			t.Errorf("%+v: outcome=%+v, err=%v, askedIndexes=%v", test, done, err, askedIndexes)
		}
	}
}
