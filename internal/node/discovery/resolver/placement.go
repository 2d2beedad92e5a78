package resolver

import (
	"encoding/binary"
	"math/bits"
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
)

const (
	// replicasPerShard provisions a split topic before load arrives. The 64 replicas of the
	// smallest split topic absorb 3,000 lookups/s from their burst allowance while more start.
	replicasPerShard = 16
	// largeShardThreshold doubles that. A replica of such shards takes too long to start during a surge.
	largeShardThreshold = 1024
)

// CountBaseReplicas returns the number of replicas that follow topic without any load. An unsplit
// topic needs none, because each member of its cohort holds all of it.
func CountBaseReplicas(header epoch.TopicReader, cohort *epoch.Cohort, topic record.TopicID) int {
	if header.CountShards(topic) == 1 {
		return 0
	}
	return min(countReserve(header.GetParameters(), header.CountShards(topic)), (len(cohort.Replicas)+1)/2)
}

// countReserve returns the replicas, in all regions together, that absorb a surge on a topic of shardCount shards.
func countReserve(parameters *epoch.Parameters, shardCount int) int {
	if parameters.SplitThreshold > largeShardThreshold {
		return 2 * replicasPerShard * shardCount
	}
	return replicasPerShard * shardCount
}

// ListReplicas returns the first count peers of the pool of topic's root cohort. Each topic starts
// at its own slot, so that hot topics of one cohort use different peers. That slot moves only when the
// size of the pool crosses a power of two.
func ListReplicas(cohort *epoch.Cohort, topic record.TopicID, count int) []netip.AddrPort {
	pool := cohort.Replicas
	start := int(binary.BigEndian.Uint16(topic[len(topic)-2:])) << bits.Len(uint(len(pool))) >> 17
	end := start + min(count, len(pool))
	if end <= len(pool) {
		return pool[start:end:end]
	}
	return slices.Concat(pool[start:], pool[:end-len(pool)])
}

// FindRootCohort returns the index of the cohort that certifies topic's snapshots under header.
func FindRootCohort(header *epoch.Header, topic record.TopicID) int {
	return header.Layout.FindCohort(epoch.GetRootShard(topic))
}

// SampleReplicas returns referrals to the replicas of topic: at least minCount pool peers, and its base replicas.
func SampleReplicas(header epoch.TopicReader, cohort *epoch.Cohort, topic record.TopicID, minCount int) ReplicaSample {
	replicas := ListReplicas(cohort, topic, max(minCount, CountBaseReplicas(header, cohort, topic)))
	return ReplicaSample{Addresses: SampleAddresses(replicas, message.MaxReferralCount), Count: len(replicas)}
}

// ReplicaSample holds random Addresses of the Count replicas of one topic.
type ReplicaSample struct {
	Addresses []netip.AddrPort
	Count     int
	// Stripes holds the stripe of each address. It is nil if they hold the whole topic.
	Stripes map[netip.AddrPort]epoch.StripePrefix
}
