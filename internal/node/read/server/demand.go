package server

import (
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/read/follower"
)

const (
	// targetBytesPerSecond is the load per server that replicas are provisioned for: 1.3 Mbit/s.
	// The rest of the budget covers liars, failures, uneven load and its children.
	targetBytesPerSecond = 1_300_000 / 8
	// Replicas of minSlowPopulation records take seconds to start. Such a topic has surgeReserveFactor
	// times as many, up to maxReserveFactor times the direct replicas. Their budgets then cover six times the load.
	minSlowPopulation, surgeReserveFactor, maxReserveFactor = 8192, 3, 2
	// A topic with stripes has stripedReserveFactor times as many instead, at any load. A start downloads a whole stripe, so
	// each step toward that reserve adds only 1/reserveStepDivisor of the running replicas. See journal/read-path-overload.md.
	stripedReserveFactor, reserveStepDivisor = 1.5, 4
	// A split topic starts its reserve at replicasPerLookup for each lookup per second in a region.
	replicasPerLookup = 2
	// typicalSampleSize and pinBytesPerLookup convert lookups to bytes.
	typicalSampleSize = 50
	pinBytesPerLookup = 4_000
	// Each further stripe adds bytesPerStripe to a lookup.
	bytesPerStripe = 1_500
	// surgeReplicaCount replicas can take all fetches of a surge until more have started.
	surgeReplicaCount = 256
	// maxGrowthFactor bounds each later step, so that most new replicas have running parents.
	maxGrowthFactor = 6
	// A server repeats a claim up to maxClaimFactor times the replicas that it has found to run.
	maxClaimFactor = 2

	// An estimate converges within estimateDelay.
	estimateDelay = 18 * time.Second
	// Two rounds of activations are minActivationInterval apart, plus 1/activationBackoffDivisor of the time without progress.
	minActivationInterval, maxActivationInterval = 250 * time.Millisecond, 5 * time.Second
	activationBackoffDivisor                     = 8
	// activationLifetime is below idleTimeout, so seekers are never sent to a replica that has stopped.
	activationLifetime = idleTimeout * 4 / 5

	// A request for records shows for fetchLifetime that seekers use a snapshot which is not complete.
	fetchLifetime = 5 * time.Second

	// claimHistoryLength claims have a false median with probability 0.1% if a tenth of the seekers is misled.
	claimHistoryLength  = 9
	maxDemandTopicCount = 128
)

// demand is one server's view of the load on one topic. Servers do not coordinate: each scales
// its own share of the requests up to the whole network and so reaches about the same replica count.
type demand struct {
	estimatedSince, usedAt time.Time
	// scope is that of the list to which load and all counts refer.
	scope listScope
	load  loadEstimate
	// claims holds the replica counts of the last requests, oldest first.
	claims []int
	// requiredCount is the number of replicas that the load calls for next, whatever the list holds.
	requiredCount int
	// regionCount is that of the last observation.
	regionCount int
	// readyCount candidates were found to run at readyAt.
	readyCount int
	readyAt    time.Time
	// waitingSince is the time of the last progress, or of the last request that needed no activation.
	waitingSince, activatedAt time.Time
	// fetchedAt is the time of the last request for records.
	fetchedAt time.Time
	// offers holds the snapshots that the peer's own seat has recently had, oldest first.
	offers []timedProof
	// offeredAt is when a request last inspected them.
	offeredAt time.Time
}

// growthStep names the candidates to activate: those from runningCount up to targetCount. The zero value names none.
type growthStep struct{ runningCount, targetCount int }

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
	// isRefused is set if the server has no complete snapshot, so that only partial samples can use a replica.
	isRefused bool
	// isLate is set if the server's best snapshot does not stay complete for follower.MinOfferLifetime.
	isLate bool
	// bitsPerSecond is the server's capacity to send.
	bitsPerSecond int
	isLinkLimited bool
	// memberCount is the number of members that hold the whole topic.
	memberCount int
	cohortSize  int
	// baseCount replicas follow without load, and most seekers believe that claimedCount do.
	baseCount, claimedCount, poolSize int
	// precedingCount candidates of a split topic precede the server's own running replica.
	precedingCount int
	// scope and reserveCount are those of the candidateList. regionCount regions, or one if it is 0, divide the members' capacity.
	scope                     listScope
	reserveCount, regionCount int
	stripeDepth               uint8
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
		d = &demand{}
		t.topics.Add(topic, d)
	}
	d.usedAt = now
	return d
}

// recordClaim takes the replica count that one seeker expects for topic, and returns the median of the last ones. Servers
// repeat that count to seekers, so a single false claim would otherwise spread, and activate every candidate.
func (t *demandTable) recordClaim(topic record.TopicID, claimedCount int, now time.Time) int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	d := t.getDemand(topic, now)
	d.claims = append(slices.Delete(d.claims, 0, len(d.claims)/claimHistoryLength), claimedCount)
	return d.computeMedianClaim()
}

// getClaimedCount is recordClaim for a request without a claim.
func (t *demandTable) getClaimedCount(topic record.TopicID, now time.Time) int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.getDemand(topic, now).computeMedianClaim()
}

// computeMedianClaim returns 0 if there is no claim.
func (d *demand) computeMedianClaim() int {
	if len(d.claims) == 0 {
		return 0
	}
	sorted := append(make([]int, 0, claimHistoryLength), d.claims...)
	slices.Sort(sorted)
	return sorted[(len(sorted)-1)/2]
}

// recordFetch notes a request for records of topic, unless that has no demand.
func (t *demandTable) recordFetch(topic record.TopicID, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if d, isKnown := t.topics.Peek(topic); isKnown {
		d.fetchedAt = now
	}
}

// hasEstimate reports whether the load estimate of topic has converged.
func (t *demandTable) hasEstimate(topic record.TopicID) bool {
	d := t.copyDemand(topic)
	return !d.estimatedSince.IsZero() && time.Since(d.estimatedSince) > estimateDelay
}

// copyDemand returns the zero value for an unknown topic. The caller must not use the slices of the result.
func (t *demandTable) copyDemand(topic record.TopicID) demand {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if d, isKnown := t.topics.Peek(topic); isKnown {
		return *d
	}
	return demand{}
}

// hasReplicas reports whether the server refers the seekers of topic to replicas that it has activated.
func (t *demandTable) hasReplicas(topic record.TopicID) bool {
	d := t.copyDemand(topic)
	return d.readyCount*d.regionCount >= surgeReplicaCount
}

// getExpectedCount returns the most replicas that other servers may have activated for the load of topic.
func (t *demandTable) getExpectedCount(topic record.TopicID) int {
	return 3 * t.copyDemand(topic).requiredCount / 2
}

// recordReadyCount takes the result of an activation.
func (t *demandTable) recordReadyCount(topic record.TopicID, readyCount int, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if d := t.getDemand(topic, now); readyCount > d.getConfirmedCount(now) {
		d.readyCount, d.readyAt, d.waitingSince = readyCount, now, now
	}
}

// getConfirmedCount returns d.readyCount, or 0 if it is due for renewal.
func (d *demand) getConfirmedCount(now time.Time) int {
	if now.Sub(d.readyAt) > activationLifetime/2 {
		return 0
	}
	return d.readyCount
}

// recordRequest returns the replica count to report to the seeker, and the candidates that the caller activates.
func (t *demandTable) recordRequest(topic record.TopicID, observed observation, now time.Time) (reportedCount int, step growthStep) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	d := t.getDemand(topic, now)
	if d.scope != observed.scope {
		*d = demand{scope: observed.scope, usedAt: now, claims: d.claims, offers: d.offers}
	}
	if d.regionCount = max(observed.regionCount, 1); d.load.updatedAt.IsZero() {
		d.estimatedSince, d.waitingSince = now, now
	}
	// An honest weight is the number of servers that its seeker knows of.
	d.load.addReport(min(observed.weight, max(observed.cohortSize, observed.memberCount)+3*max(d.readyCount, observed.baseCount, observed.claimedCount)/2), now)
	minRate, maxRate := d.load.computeBounds()
	if now.Sub(d.readyAt) > activationLifetime {
		d.readyCount = 0
	}
	// A flood can decide the median of the claims, so they neither prevent an activation nor count as running replicas.
	runningCount := max(d.readyCount, observed.baseCount)
	// One slow uplink says little about the others once there are many replicas.
	observed.isBusy = observed.isBusy && (!observed.isLinkLimited || 2*max(runningCount, observed.claimedCount)*d.regionCount < surgeReplicaCount)
	d.requiredCount = min(observed.countReplicas(minRate), max(maxGrowthFactor*runningCount, surgeReplicaCount))
	targetCount := min(d.requiredCount, observed.poolSize)
	if observed.stripeDepth > 0 {
		targetCount = min(targetCount, observed.limitStripedGrowth(minRate, runningCount))
	}
	// Further replicas would serve nobody, and download from members that are already late. The first ones keep the recovery's load off the members.
	if observed.isRefused && runningCount > 0 && now.Sub(d.fetchedAt) > fetchLifetime {
		targetCount = min(targetCount, runningCount)
	}
	knownCount := max(d.getConfirmedCount(now), observed.baseCount)
	if targetCount <= min(knownCount*9/8, (knownCount+observed.poolSize)/2) {
		d.waitingSince = now
	} else if now.Sub(d.activatedAt) >= min(minActivationInterval+max(d.activatedAt.Sub(d.waitingSince), 0)/activationBackoffDivisor, maxActivationInterval) {
		step, d.activatedAt = growthStep{knownCount, targetCount}, now
	}
	// A new replica gets too few reports to activate any, but its predecessors were activated no later than it was.
	reportedCount = max(d.readyCount, observed.precedingCount, min(observed.claimedCount, maxClaimFactor*max(runningCount, observed.precedingCount)))
	if now.Sub(d.estimatedSince) > estimateDelay {
		reportedCount = min(reportedCount, observed.countReplicas(maxRate))
	}
	return max(observed.baseCount, min(reportedCount, observed.poolSize)), step
}

// selectSettledProof remembers latest, the best snapshot of the peer's own seat. It returns the newest
// one that the seat has had for minAge and that will stay complete, or else latest.
func (t *demandTable) selectSettledProof(topic record.TopicID, latest *snapshot.IndexProof, minAge time.Duration, now time.Time, networkTime int64) *snapshot.IndexProof {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	d := t.getDemand(topic, now)
	// After a backward correction of the clock, an old snapshot can have a fresh timestamp.
	d.offers = slices.DeleteFunc(d.offers, func(o timedProof) bool { return now.Sub(o.seenAt) > epoch.MaxSnapshotAge*time.Millisecond })
	if len(d.offers) == 0 || d.offers[len(d.offers)-1].proof.Certificate.Checkpoint.Timestamp != latest.Certificate.Checkpoint.Timestamp {
		// Without requests, the seat may have had it for a while.
		heldFor := max(time.Duration(networkTime-latest.Certificate.Checkpoint.Timestamp)*time.Millisecond-settlingDelay, 0)
		d.offers = append(d.offers, timedProof{latest, now.Add(-min(heldFor, now.Sub(d.offeredAt)))})
	}
	d.offeredAt = now
	horizon := networkTime + epoch.ClockAllowance + settlingDelay.Milliseconds()
	for len(d.offers) > 1 && (now.Sub(d.offers[1].seenAt) >= minAge || !d.offers[0].proof.IsComplete(horizon)) {
		d.offers = slices.Delete(d.offers, 0, 1)
	}
	if len(d.offers) == 1 {
		return latest
	}
	return d.offers[0].proof
}

// limitStripedGrowth returns the most replicas that one step may reach. A late snapshot shows that the cohorts or the tree
// lack CPU time, which downloads would reduce further. The step then adds only what the bandwidth of a busy server calls for.
func (o observation) limitStripedGrowth(lookupsPerSecond float64, runningCount int) int {
	neededCount := o.countReplicasWithReserve(lookupsPerSecond, 1)
	switch {
	case !o.isLate:
		return max(neededCount, runningCount+runningCount/reserveStepDivisor)
	case o.isBusy:
		return max(neededCount, runningCount)
	}
	return max(o.reserveCount, runningCount)
}

// countReplicas returns the replicas of one region that lookupsPerSecond calls for.
func (o observation) countReplicas(lookupsPerSecond float64) int {
	return o.countReplicasWithReserve(lookupsPerSecond, stripedReserveFactor)
}

// countReplicasWithReserve is countReplicas with stripedFactor in place of stripedReserveFactor. A member counts as half a replica,
// because it also serves its cohort's other topics. From twice that load, the replicas take all of it.
func (o observation) countReplicasWithReserve(lookupsPerSecond, stripedFactor float64) int {
	regionCount := max(o.regionCount, 1)
	if o.scope.region == allRegions { // The seekers of all regions report to this server.
		lookupsPerSecond /= float64(regionCount)
	}
	lookupLength := pinBytesPerLookup + (1<<o.stripeDepth-1)*bytesPerStripe + snapshot.EstimateRankProofLength(min(typicalSampleSize, o.population), o.population)
	// The other servers may have as little capacity as this one. A slow uplink suggests that only if it is busy.
	bytesPerSecond := float64(targetBytesPerSecond)
	if o.bitsPerSecond > 0 && (o.isBusy || !o.isLinkLimited) {
		bytesPerSecond = min(bytesPerSecond, idleUtilization*float64(max(o.bitsPerSecond, transport.MinBitsPerSecond))/8)
	}
	serverCount := lookupsPerSecond * float64(lookupLength) / bytesPerSecond
	replicaCount := min(max(2*serverCount-float64(o.memberCount)/float64(regionCount), 0), serverCount)
	if o.population >= minSlowPopulation && o.stripeDepth > 0 {
		replicaCount *= stripedFactor
	} else if o.population >= minSlowPopulation {
		replicaCount = max(replicaCount, min(surgeReserveFactor*replicaCount, float64(maxReserveFactor*follower.CountDirectReplicas(o.cohortSize, regionCount))))
	}
	if o.isBusy {
		replicaCount = max(replicaCount, min(serverCount, surgeReplicaCount))
	}
	return int(max(replicaCount, min(replicasPerLookup*lookupsPerSecond, float64(o.reserveCount))))
}
