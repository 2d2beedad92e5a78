package sharedstripe_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/node/read/sharedstripe"
	"example.com/cohortnet/internal/testing/adversary"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// forgeUpdate returns an update that adds elementCount shards to the index of cohort 0. Only its signature is false.
func forgeUpdate(t *testing.T, replica *sharedstripe.Replica, elementCount int) *message.StateUpdate {
	t.Helper()
	latest, layout := replica.GetLatestState(0)
	update := &message.StateUpdate{Certificate: new(*latest.Certificate)}
	checkpoint := &update.Certificate.Checkpoint
	checkpoint.Timestamp++
	for index := range elementCount {
		shard := epoch.ShardID{Topic: sha256.Sum256(fmt.Append(nil, checkpoint.Timestamp, " ", index)), Prefix: epoch.RootPrefix << 2}
		update.Changes = append(update.Changes, snapshot.SummaryChange{Shard: shard, Hash: merkle.Hash{1}, Count: 1})
	}
	state, err := latest.State.ApplyChanges(layout, update.Changes, nil)
	if err != nil {
		t.Fatal(err)
	}
	checkpoint.Root = state.Root()
	return update
}

func TestForgedUpdatesFillBoundedMemory(t *testing.T) {
	const elementCount, maxElementCount = 200, 2000
	runWithReplicas(t, 1, isNobody, func(t *testing.T, network *readnet.TopicNetwork) {
		replica := network.ListSharedReplicas()[0]
		for addedCount := 0; replica.AcceptUnsampled(forgeUpdate(t, replica, elementCount)) == nil; addedCount += elementCount {
			if addedCount > maxElementCount {
				t.Fatalf("the replica holds addedCount=%d unverified elements, expected at most %d", addedCount, maxElementCount)
			}
		}
	})
}

// Each seeker that receives a forgery avoids the honest server that has offered it.
func TestOnlyFirstForgeryReachesSeekers(t *testing.T) {
	const offerCount = 1000 // All of them miss the sample with probability 1e-28.
	runWithReplicas(t, 1, isNobody, func(t *testing.T, network *readnet.TopicNetwork) {
		replica := network.ListSharedReplicas()[0]
		replica.Close()
		for attempt := range 8 {
			if err := replica.AcceptUnsampled(forgeUpdate(t, replica, 1)); err != nil {
				t.Fatal(err)
			}
			time.Sleep(610 * time.Millisecond)
			if count := countForgedOffers(network, replica, network.Topics[0], offerCount); count == offerCount || attempt > 0 && count > 0 {
				t.Fatalf("attempt=%d: forgedCount=%d", attempt, count)
			}
			if replica.GetIndexProof(network.Topics[0]) == nil {
				t.Fatalf("attempt=%d: the replica offers nothing", attempt)
			}
		}
	})
}

func TestQuietRegionVerifiesOffersInsteadOfRounds(t *testing.T) {
	const cohortCount, roundCount, rootCount = 12, 10, 4
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := readnet.StartTopics(t, readnet.TopicOptions{
			ProviderCounts: providerCounts, PeerCount: 2 * serverCount, CohortCount: cohortCount, CohortSize: 10, ProtocolVersion: epoch.Version4,
			IsLiar: func(peerIndex int) bool { return peerIndex%4 == 1 }, Links: &readnet.Links{RoundTrips: [][]time.Duration{{30 * time.Millisecond}}},
		})
		network.Coalition.SetBehaviors(adversary.Honest)
		stopDemand := network.ReportDemand(0, 2, 0)
		time.Sleep(time.Second)
		stopDemand()
		time.Sleep(4 * roundTime)
		replicas := network.ListSharedReplicas()
		before := sumStats(replicas)
		time.Sleep(roundCount * roundTime)
		if count, maxCount := sumStats(replicas).VerifiedCount-before.VerifiedCount, uint64(roundCount*rootCount*cohortCount/2); len(replicas) == 0 || count > maxCount {
			t.Errorf("replicaCount=%d, verifiedCount=%d, expected at most %d", len(replicas), count, maxCount)
		}
		network.Coalition.SetBehaviors(adversary.ForgeRecords)
		for range 4 {
			time.Sleep(roundTime)
			for _, replica := range replicas {
				for _, topic := range network.Topics {
					if countForgedOffers(network, replica, topic, 1) > 0 {
						t.Fatalf("a replica offers a forgery for topic=%x", topic[:1])
					}
				}
			}
		}
	})
}
