package server

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/transport"
)

const (
	// targetBytesPerSecond is the load per server that replicas are provisioned for: 1.25 Mbit/s.
	// The rest of the budget covers liars, failures and uneven load.
	targetBytesPerSecond = 1_250_000 / 8
	// typicalSampleSize and pinBytesPerLookup convert lookups to bytes.
	typicalSampleSize = 50
	pinBytesPerLookup = 4_000
	// surgeReplicaCount replicas can take all fetches of a surge until more have started.
	surgeReplicaCount = 128

	// demandWindow is the time constant of the load estimate.
	demandWindow = 4 * time.Second
	// A surge is minSurgeCount requests within surgeWindow at surgeFactor times the estimated rate,
	// which noise does not produce. For surgeDuration the estimate then has the time constant surgeWindow.
	surgeWindow   = 400 * time.Millisecond
	surgeDuration = 1500 * time.Millisecond
	minSurgeCount = 6
	surgeFactor   = 4
	// activationInterval separates two rounds of activation messages.
	activationInterval = 250 * time.Millisecond
	// startupDelay is the time that an activated replica gets before seekers are sent to it.
	startupDelay = time.Second
	// startupDelayPerRecord adds 9 s for the download of 30,000 records.
	startupDelayPerRecord = 300 * time.Microsecond
	// activationLifetime is below idleTimeout, so seekers are never sent to a replica that has stopped.
	activationLifetime = idleTimeout * 4 / 5

	maxDemandTopicCount = 128
)

// demand is one server's view of the load on one topic. Servers do not coordinate: each scales
// its own share of the requests up to the whole network and so reaches about the same replica count.
type demand struct {
	createdAt, usedAt time.Time
	lookupsPerSecond  float64
	// recentWeight and recentCount are sums over requests that decay with surgeWindow.
	recentWeight, recentCount float64
	updatedAt, surgeEndsAt    time.Time
	// ready is the latest activation whose replicas have had time to start, and starting holds the later ones.
	ready    activation
	starting []activation
	// offers holds the snapshots that the peer's own seat has recently had, oldest first.
	offers []timedProof
}

// activation records that replicaCount pool peers were asked to follow the topic.
type activation struct {
	replicaCount int
	sentAt       time.Time
}

type timedProof struct {
	proof  *snapshot.IndexProof
	seenAt time.Time
}

// observation is one request together with the state of its topic.
type observation struct {
	// weight is the number of lookups that the request stands for.
	weight     int
	population int
	// isBusy is set if the server has no bandwidth to spare, whichever topic has used it.
	isBusy bool
	// bitsPerSecond is the server's capacity to send.
	bitsPerSecond int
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

// getDemand also forgets idle topics. It requires t.mutex.
func (t *demandTable) getDemand(topic record.TopicID, now time.Time) *demand {
	for _, oldest, found := t.topics.GetOldest(); found && now.Sub(oldest.usedAt) > idleTimeout; _, oldest, found = t.topics.GetOldest() {
		t.topics.RemoveOldest()
	}
	d, isKnown := t.topics.Get(topic)
	if !isKnown {
		d = &demand{createdAt: now}
		t.topics.Add(topic, d)
	}
	d.usedAt = now
	return d
}

// recordRequest returns the replica count to report to the seeker. If activatedCount is positive,
// the caller asks that many pool peers to follow topic.
func (t *demandTable) recordRequest(topic record.TopicID, observed observation, now time.Time) (reportedCount, activatedCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	d := t.getDemand(topic, now)
	d.updateEstimate(observed, now)
	readyDelay := min(startupDelay+time.Duration(observed.population)*startupDelayPerRecord, activationLifetime/2)
	for len(d.starting) > 0 && now.Sub(d.starting[0].sentAt) >= readyDelay {
		d.ready, d.starting = d.starting[0], d.starting[1:]
	}
	if now.Sub(d.ready.sentAt) > activationLifetime {
		d.ready.replicaCount = 0
	}
	latest := d.ready
	if len(d.starting) > 0 {
		latest = d.starting[len(d.starting)-1]
	} else if now.Sub(latest.sentAt) > activationLifetime/2 {
		latest.replicaCount = 0 // due for renewal
	}
	// New replicas download from the members before they relieve them, so each step at most doubles their number.
	runningCount := max(d.ready.replicaCount, observed.baseCount, observed.claimedCount)
	targetCount := min(observed.countReplicas(d.lookupsPerSecond), max(2*runningCount, surgeReplicaCount))
	// The margin covers the noise of the estimate.
	knownCount := max(latest.replicaCount, observed.baseCount, observed.claimedCount)
	if targetCount > min(knownCount*9/8, (knownCount+observed.poolSize)/2) && now.Sub(latest.sentAt) >= activationInterval {
		activatedCount, d.starting = targetCount, append(d.starting, activation{targetCount, now})
	}
	if now.Sub(d.createdAt) < 2*demandWindow {
		targetCount = max(targetCount, min(observed.claimedCount, observed.poolSize)) // A new server has no estimate yet.
	}
	return max(observed.baseCount, min(targetCount, max(d.ready.replicaCount, observed.claimedCount))), activatedCount
}

func (d *demand) updateEstimate(observed observation, now time.Time) {
	weight, elapsed := observed.weight, max(now.Sub(d.updatedAt), 0).Seconds()
	decay, recentDecay := math.Exp(-elapsed/demandWindow.Seconds()), math.Exp(-elapsed/surgeWindow.Seconds())
	d.lookupsPerSecond, d.updatedAt = d.lookupsPerSecond*decay+float64(weight)/demandWindow.Seconds(), now
	d.recentWeight, d.recentCount = d.recentWeight*recentDecay+float64(weight), d.recentCount*recentDecay+float64(min(weight, 1))
	recentRate := d.recentWeight / surgeWindow.Seconds()
	// Once seekers know of activated replicas, a surge is only the start of such a replica.
	if observed.claimedCount <= observed.baseCount && d.recentCount >= minSurgeCount && recentRate > surgeFactor*d.lookupsPerSecond {
		d.surgeEndsAt = now.Add(surgeDuration)
	}
	if now.Before(d.surgeEndsAt) {
		d.lookupsPerSecond = recentRate
	}
}

// selectSettledProof remembers latest, the best snapshot of the peer's own seat. It returns the newest
// one that replicas have had time to load and that will stay complete, or else latest.
func (t *demandTable) selectSettledProof(topic record.TopicID, latest *snapshot.IndexProof, now time.Time, networkTime int64) *snapshot.IndexProof {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	d := t.getDemand(topic, now)
	// After a backward correction of the clock, an old snapshot can have a fresh timestamp.
	d.offers = slices.DeleteFunc(d.offers, func(o timedProof) bool { return now.Sub(o.seenAt) > epoch.MaxSnapshotAge*time.Millisecond })
	if len(d.offers) == 0 || d.offers[len(d.offers)-1].proof.Certificate.Checkpoint.Timestamp != latest.Certificate.Checkpoint.Timestamp {
		// Without requests, the seat may have had it for a while.
		heldFor := max(time.Duration(networkTime-latest.Certificate.Checkpoint.Timestamp)*time.Millisecond-settlingDelay, 0)
		d.offers = append(d.offers, timedProof{latest, now.Add(-heldFor)})
	}
	horizon := networkTime + epoch.ClockAllowance + settlingDelay.Milliseconds()
	for len(d.offers) > 1 && (now.Sub(d.offers[1].seenAt) >= propagationDelay || !d.offers[0].proof.IsComplete(horizon)) {
		d.offers = slices.Delete(d.offers, 0, 1)
	}
	if len(d.offers) == 1 {
		return latest
	}
	return d.offers[0].proof
}

// countReplicas returns the replicas that lookupsPerSecond calls for. A member counts as half a replica,
// because it also serves its cohort's other topics. From twice that load, the replicas take all of it.
func (o observation) countReplicas(lookupsPerSecond float64) int {
	lookupLength := pinBytesPerLookup + snapshot.EstimateRankProofLength(min(typicalSampleSize, o.population), o.population)
	serverCount := int(lookupsPerSecond * float64(lookupLength) / targetBytesPerSecond)
	replicaCount := min(max(2*serverCount-o.memberCount, 0), serverCount)
	if o.isBusy {
		// The other servers may have as little capacity as this one.
		busyCount := int(lookupsPerSecond * float64(8*lookupLength) / (idleUtilization * float64(max(o.bitsPerSecond, transport.MinBitsPerSecond))))
		replicaCount = max(replicaCount, busyCount-o.memberCount/2, min(busyCount, surgeReplicaCount))
	}
	return min(replicaCount, o.poolSize)
}
