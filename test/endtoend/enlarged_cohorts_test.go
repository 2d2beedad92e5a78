//go:build long

package endtoend

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/testing/long"
	"example.com/cohortnet/internal/testing/testnet/virtualnet"
)

// The topics need more than 16 cohorts, so the first cohorts hand their records over to larger ones.
func TestCohortsGrowWithTheirNumberWithoutLosingARecord(t *testing.T) {
	long.Require(t)
	synctest.Test(t, func(t *testing.T) {
		const initialSize, enlargedSize, hostCount, topicCount = 64, 70, 600, 48
		parameters := epoch.LocalParameters()
		parameters.CohortSize, parameters.CohortCount, parameters.MinRosterSize, parameters.CohortCapacity = initialSize, 16, hostCount, 8
		parameters.RoundInterval, parameters.EpochDuration, parameters.CheckInInterval, parameters.ReplicaPoolSize = 2_000, 40_000, 60_000, 0
		n := virtualnet.NewWithLedger(t, parameters)
		for range hostCount {
			n.AddPeer(node.ModeServe)
		}
		time.Sleep(visibilityBound)
		observer := n.AddPeer(node.ModeSeek)
		advertiseTopics := func(lease time.Duration, minSize int) {
			var writes errgroup.Group
			for index, peer := range n.Peers[:topicCount] {
				writes.Go(func() error {
					saved, err := peer.Advertise(t.Context(), fmt.Sprint(index), provider.Advertisement{Addresses: []string{"/ip4/127.0.0.1/tcp/4000"}, Lease: lease})
					if err == nil && (saved.CohortSize < minSize || saved.QuorumSize != certificate.ComputeQuorumSize(saved.CohortSize) || saved.AckCount < saved.QuorumSize) {
						err = fmt.Errorf("topic=%d has ackCount=%d, quorumSize=%d and cohortSize=%d", index, saved.AckCount, saved.QuorumSize, saved.CohortSize)
					}
					return err
				})
			}
			requireNoError(t, writes.Wait())
		}
		advertiseTopics(5*time.Minute, initialSize)
		advertiseTopics(40*time.Second, initialSize) // three units each

		sizes, failureCount := make(map[int]bool), 0
		for startedAt := time.Now(); ; time.Sleep(5 * time.Second) {
			for index := range topicCount {
				topic, err := record.NewTopicID(fmt.Sprint(index))
				requireNoError(t, err)
				result, err := observer.Seeker().List(t.Context(), topic, seeker.ListOptions{})
				if err != nil {
					failureCount++
					t.Logf("after %v: %v", time.Since(startedAt), err)
				} else if len(result.Providers) != 1 {
					t.Fatalf("topic=%d has providerCount=%d in a complete listing, expected 1", index, len(result.Providers))
				}
			}
			header := n.Peers[0].Resolver().GetActiveHeader(time.Now().Add(-visibilityBound).UnixMilli())
			for _, info := range header.Cohorts {
				sizes[info.Size] = true
			}
			if !slices.ContainsFunc(header.Cohorts, func(info epoch.CohortInfo) bool { return info.Size != enlargedSize }) {
				break
			}
			if time.Since(startedAt) > 2*time.Minute {
				t.Fatalf("cohortCount=%d and sizes=%v, expected only size=%d", len(header.Cohorts), sizes, enlargedSize)
			}
		}
		if failureCount > 0 || !sizes[initialSize] {
			t.Errorf("failureCount=%d and sizes=%v, expected no failure and both sizes", failureCount, sizes)
		}
		advertiseTopics(45*time.Second, enlargedSize)
	})
}
