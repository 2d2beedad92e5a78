package replica

import (
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"example.com/cohortnet/internal/record"
	"example.com/cohortnet/internal/snapshot"
)

const (
	// targetBytesPerSecond is the load per server that replicas are provisioned for: 0.9 Mbit/s.
	// The rest of the budget covers liars, failures and the descriptors after an epoch change.
	targetBytesPerSecond = DefaultBandwidthBudget / 8 * 9 / 40
	// typicalSampleSize and pinBytesPerLookup convert lookups to bytes.
	typicalSampleSize = 50
	pinBytesPerLookup = 4_000

	// demandWindow is the time constant of the load estimate.
	demandWindow = 2 * time.Second
	// startupDelay is the time that a recruited replica gets before seekers are sent to it.
	startupDelay = time.Second
	// recruitmentLifetime is below idleTimeout, so seekers are never sent to a replica that has stopped.
	recruitmentLifetime = idleTimeout / 2

	maxDemandTopicCount = 128
)

// demand is one server's view of the load on one topic. Servers do not coordinate: each scales
// its own share of the requests up to the whole network and so reaches about the same replica count.
type demand struct {
	lookupsPerSecond float64
	updatedAt        time.Time
	// recruitedCount replicas were asked to start at recruitedAt, and readyCount before that.
	readyCount, recruitedCount int
	recruitedAt                time.Time
}

// observation is one pin request together with the state of its topic.
type observation struct {
	// weight is the number of lookups that the request stands for.
	weight     int
	population int
	// memberCount is the number of members that hold the whole topic.
	memberCount int
	// baseCount replicas follow without load, and the seeker believes that claimedCount do.
	baseCount, claimedCount, poolSize int
}

type demandTable struct {
	mutex  sync.Mutex
	topics *simplelru.LRU[record.TopicID, *demand]
}

func newDemandTable() *demandTable {
	topics, _ := simplelru.NewLRU[record.TopicID, *demand](maxDemandTopicCount, nil) // fails only for a size below 1
	return &demandTable{topics: topics}
}

// recordRequest returns the replica count to report to the seeker. If recruitCount is positive,
// the caller asks that many pool peers to follow topic.
func (t *demandTable) recordRequest(topic record.TopicID, observed observation, now time.Time) (reportedCount, recruitCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	d, isKnown := t.topics.Get(topic)
	if !isKnown {
		d = &demand{}
		t.topics.Add(topic, d)
	}
	decay := math.Exp(-max(now.Sub(d.updatedAt), 0).Seconds() / demandWindow.Seconds())
	d.lookupsPerSecond, d.updatedAt = d.lookupsPerSecond*decay+float64(observed.weight)/demandWindow.Seconds(), now

	targetCount := observed.countReplicas(d.lookupsPerSecond)
	if age := now.Sub(d.recruitedAt); age >= startupDelay {
		if age > recruitmentLifetime {
			d.recruitedCount = 0
		}
		d.readyCount = d.recruitedCount
		if targetCount > max(d.readyCount, observed.baseCount) {
			// The margin covers the noise of the estimate.
			recruitCount = min(targetCount*5/4, observed.poolSize)
			d.recruitedCount, d.recruitedAt = recruitCount, now
		}
	}
	return max(observed.baseCount, min(targetCount, max(d.readyCount, observed.claimedCount))), recruitCount
}

// countReplicas returns the replicas that lookupsPerSecond calls for. A member counts as half a
// replica, because it also serves its cohort's other topics.
func (o observation) countReplicas(lookupsPerSecond float64) int {
	lookupLength := pinBytesPerLookup + snapshot.EstimateRankProofLength(min(typicalSampleSize, o.population), o.population)
	serverCount := int(lookupsPerSecond * float64(lookupLength) / targetBytesPerSecond)
	return min(max(serverCount-o.memberCount/2, 0), o.poolSize)
}
