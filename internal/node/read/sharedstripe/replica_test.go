package sharedstripe_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/read/sharedstripe"
	"example.com/cohortnet/internal/testing/adversary"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

const (
	serverCount = 12
	roundTime   = 1500 * time.Millisecond
)

// providerCounts gives the first two topics changes in every round.
var providerCounts = []int{100, 100, 3, 3, 3, 3}

// runWithReplicas runs test in virtual time, once serverCount replicas of one region have loaded the topics of cohortCount cohorts.
func runWithReplicas(t *testing.T, cohortCount int, isLiar func(peerIndex int) bool, test func(*testing.T, *readnet.TopicNetwork)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := readnet.StartTopics(t, readnet.TopicOptions{
			ProviderCounts: providerCounts, PeerCount: 2 * serverCount, CohortCount: cohortCount, CohortSize: 10, ProtocolVersion: epoch.Version4,
			IsLiar: isLiar, Links: &readnet.Links{RoundTrips: [][]time.Duration{{30 * time.Millisecond}}},
		})
		network.Coalition.SetBehaviors(adversary.Honest)
		network.ReportDemand(0, 40, serverCount)
		time.Sleep(16 * time.Second)
		if replicas := network.ListSharedReplicas(); len(replicas) < serverCount/2 || slices.ContainsFunc(replicas, func(r *sharedstripe.Replica) bool { return !r.IsReady() }) {
			t.Fatalf("replicaCount=%d, or some are not ready", len(replicas))
		}
		test(t, network)
	})
}

func isNobody(int) bool { return false }

// countFaults returns the pairs of an honest replica and one of topics without a genuine, complete proof of all providers and their records.
func countFaults(network *readnet.TopicNetwork, topics []record.TopicID) (faultCount int) {
	for _, replica := range network.ListSharedReplicas() {
		if !replica.IsReady() {
			continue // A new header has given its host a slot.
		}
		for _, topic := range topics {
			proof := replica.GetIndexProof(topic)
			if proof == nil || !proof.IsComplete(time.Now().UnixMilli()) || !network.IsCertified(&proof.Certificate.Checkpoint) {
				faultCount++
				continue
			}
			shard, _ := replica.GetShard(topic, proof.Summary.Root)
			if int(shard.Weight()) != providerCounts[slices.Index(network.Topics, topic)] {
				faultCount++
			}
		}
	}
	return faultCount
}

// requireCurrent fails unless all honest replicas offer all of topics throughout duration.
func requireCurrent(t *testing.T, network *readnet.TopicNetwork, topics []record.TopicID, duration time.Duration) {
	t.Helper()
	for startedAt := time.Now(); time.Since(startedAt) < duration; time.Sleep(700 * time.Millisecond) {
		if faultCount := countFaults(network, topics); faultCount > 0 {
			t.Fatalf("elapsed=%s: faultCount=%d, expected 0", time.Since(startedAt), faultCount)
		}
	}
}

func sumStats(replicas []*sharedstripe.Replica) (total sharedstripe.Stats) {
	for _, replica := range replicas {
		stats := replica.Stats()
		total.PollCount, total.VerifiedCount = total.PollCount+stats.PollCount, total.VerifiedCount+stats.VerifiedCount
		total.FetchCount, total.DownloadCount = total.FetchCount+stats.FetchCount, total.DownloadCount+stats.DownloadCount
	}
	return total
}

func TestOnlyRootsPollAndVerifyEveryCertificate(t *testing.T) {
	const cohortCount, rootCount, roundCount = 6, 4, 6
	runWithReplicas(t, cohortCount, isNobody, func(t *testing.T, network *readnet.TopicNetwork) {
		replicas := network.ListSharedReplicas()
		before := sumStats(replicas)
		time.Sleep(roundCount * roundTime)
		after := sumStats(replicas)
		pollCount, verifiedCount := after.PollCount-before.PollCount, after.VerifiedCount-before.VerifiedCount
		if pollCount != roundCount*rootCount*cohortCount || verifiedCount != pollCount+roundCount*(serverCount-rootCount) || after.FetchCount != before.FetchCount {
			t.Errorf("pollCount=%d, verifiedCount=%d, fetchCount=%d; expected one poll per root and cohort, one check per bundle and no fetch",
				pollCount, verifiedCount, after.FetchCount-before.FetchCount)
		}
		requireCurrent(t, network, network.Topics, roundTime)
	})
}

func TestReplicaProvesAbsence(t *testing.T) {
	runWithReplicas(t, 2, isNobody, func(t *testing.T, network *readnet.TopicNetwork) {
		topic, client := record.TopicID{200, 1}, network.NewSeeker().Fetcher()
		if _, err := client.PinSnapshot(t.Context(), topic); err != nil {
			t.Fatal(err)
		}
		for _, replica := range network.ListSharedReplicas() {
			proof := replica.GetIndexProof(topic)
			if proof == nil {
				t.Fatal("a replica has no proof")
			}
			header := client.Config().Resolver.GetLatestView()
			cohort, err := client.Config().Resolver.GetCohortByID(t.Context(), proof.Certificate.Checkpoint.Cohort)
			if err != nil || proof.VerifyTopic(header, cohort, topic) != nil || proof.Summary.Count != 0 {
				t.Fatalf("err=%v, summary=%+v, expected a valid proof of absence", err, proof.Summary)
			}
		}
	})
}

func TestRangeMoveNeedsNoDownload(t *testing.T) {
	runWithReplicas(t, 2, isNobody, func(t *testing.T, network *readnet.TopicNetwork) {
		replicas := network.ListSharedReplicas()
		before, layout := sumStats(replicas), network.GetLayout()
		layout.Ranges = []epoch.TopicRange{{Start: []byte{0}, Cohort: 1}, {Start: []byte{128}, Cohort: 0}}
		network.ChangeLayout(layout, 6*time.Second)
		requireCurrent(t, network, network.Topics, 18*time.Second)
		if downloadCount := sumStats(replicas).DownloadCount - before.DownloadCount; downloadCount > 0 {
			t.Errorf("downloadCount=%d, expected 0", downloadCount)
		}
	})
}

func TestSplitTopicIsNotDownloadedUntilItMerges(t *testing.T) {
	runWithReplicas(t, 2, isNobody, func(t *testing.T, network *readnet.TopicNetwork) {
		replicas := network.ListSharedReplicas()
		before, whole, split := sumStats(replicas), network.GetLayout(), network.GetLayout()
		split.Splits = []epoch.ShardID{epoch.GetRootShard(network.Topics[0])}
		network.ChangeLayout(split, 6*time.Second)
		requireCurrent(t, network, network.Topics[1:], 18*time.Second)
		if downloadCount := sumStats(replicas).DownloadCount - before.DownloadCount; downloadCount > 0 {
			t.Errorf("downloadCount=%d, expected 0", downloadCount)
		}
		for _, replica := range network.ListSharedReplicas() {
			if proof := replica.GetIndexProof(network.Topics[0]); proof != nil && proof.IsComplete(time.Now().UnixMilli()) {
				t.Fatal("a replica offers the split topic")
			}
		}
		network.ChangeLayout(whole, 6*time.Second)
		requireCurrent(t, network, network.Topics[1:], 12*time.Second)
		requireCurrent(t, network, network.Topics, roundTime)
	})
}

func TestStallKeepsRecords(t *testing.T) {
	runWithReplicas(t, 2, isNobody, func(t *testing.T, network *readnet.TopicNetwork) {
		replicas := network.ListSharedReplicas()
		before := sumStats(replicas)
		network.SetStalled(true)
		time.Sleep(time.Minute)
		for _, replica := range network.ListSharedReplicas() {
			if proof := replica.GetIndexProof(network.Topics[0]); proof == nil || int(proof.Summary.Count) != providerCounts[0] {
				t.Fatalf("proof=%v, expected the last snapshot", proof)
			}
		}
		network.SetStalled(false)
		time.Sleep(3 * roundTime)
		requireCurrent(t, network, network.Topics, 2*roundTime)
		if downloadCount := sumStats(replicas).DownloadCount - before.DownloadCount; downloadCount > 0 {
			t.Errorf("downloadCount=%d, expected 0", downloadCount)
		}
	})
}

// A quarter of the members and of the parents lie. A replica may offer a forgery until its sample finds one.
func TestLyingSourcesCostBoundedDelay(t *testing.T) {
	const checkCount, maxFaultPercent = 16, 5
	for _, behavior := range []adversary.Behavior{
		adversary.Silent, adversary.ForgeRecords, adversary.InflateCounts, adversary.WithholdRecords, adversary.StaleManifest, adversary.Misroute,
	} {
		t.Run(string(behavior), func(t *testing.T) {
			runWithReplicas(t, 2, func(peerIndex int) bool { return peerIndex%4 == 1 }, func(t *testing.T, network *readnet.TopicNetwork) {
				network.Coalition.SetBehaviors(behavior)
				faultCount := 0
				for range checkCount {
					time.Sleep(roundTime)
					faultCount += countFaults(network, network.Topics)
				}
				if offerCount := checkCount * len(network.ListSharedReplicas()) * len(network.Topics); 100*faultCount > maxFaultPercent*offerCount {
					t.Errorf("faultCount=%d of offerCount=%d, expected at most %d%%", faultCount, offerCount, maxFaultPercent)
				}
			})
		})
	}
}

// Half of the parents forge one of six certificates, which the sample of a bundle usually misses. Without the sample
// of the offers, a replica would make all offerCount of them from a forgery. With it, that has probability 6e-12.
func TestOffersExposeForgedCertificate(t *testing.T) {
	const offerCount = 400
	runWithReplicas(t, 6, func(peerIndex int) bool { return peerIndex%2 == 1 }, func(t *testing.T, network *readnet.TopicNetwork) {
		network.Coalition.SetBehaviors(adversary.ForgeRecords)
		for range 6 {
			time.Sleep(roundTime / 2)
			for _, replica := range network.ListSharedReplicas() {
				for _, topic := range []record.TopicID{{0}, {50}, {100}, {150}, {200}, {250}} {
					if countForgedOffers(network, replica, topic, offerCount) == offerCount {
						t.Fatalf("a replica keeps offering a forgery for topic=%x", topic[:1])
					}
				}
			}
		}
	})
}

// countForgedOffers returns the number of offers of topic before the first that is no forgery, or maxCount.
func countForgedOffers(network *readnet.TopicNetwork, replica *sharedstripe.Replica, topic record.TopicID, maxCount int) (count int) {
	for ; count < maxCount; count++ {
		if proof := replica.GetIndexProof(topic); proof == nil || network.IsCertified(&proof.Certificate.Checkpoint) {
			break
		}
	}
	return count
}

// Each root polls once per round. A child's polls are at least four rounds apart once it has backed off.
func TestChildrenRarelyPollAStalledCohort(t *testing.T) {
	const cohortCount, rootCount, roundCount = 2, 4, 32
	runWithReplicas(t, cohortCount, isNobody, func(t *testing.T, network *readnet.TopicNetwork) {
		replicas := network.ListSharedReplicas()
		network.SetStalled(true)
		time.Sleep(20 * time.Second)
		before := sumStats(replicas)
		time.Sleep(roundCount * roundTime)
		pollCount := int(sumStats(replicas).PollCount - before.PollCount)
		limit := cohortCount * (rootCount*(roundCount+1) + (len(replicas)-rootCount)*(roundCount/4+1))
		if t.Logf("pollCount=%d, limit=%d", pollCount, limit); pollCount > limit {
			t.Error("expected fewer polls")
		}
		for _, replica := range replicas {
			if share := replica.GetStalledShare(); share != 1 {
				t.Errorf("stalledShare=%g, expected 1", share)
			}
		}
	})
}
