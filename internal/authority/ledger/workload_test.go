package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/long"
)

const (
	testHour = 3_600_000
	// workloadRosterSize peers can fill 100 cohorts of four seats.
	workloadRosterSize = 200
)

// workload drives a chain with providers that arrive, renew their tickets, withdraw and leave silently.
type workload struct {
	*chain
	random *rand.Rand
	// providers holds the claims of the running providers, and isRunning their keys.
	providers         []Claim
	isRunning         map[record.PublicKey]bool
	nextProviderIndex int
	waitingClaims     []Claim
	// renewals and absences are in time order.
	renewals, absences []timedClaim
	rosterRenewsAt     int64
	rosterSize         int
	hasLongLeases      bool
	layoutChanges
}

type timedClaim struct {
	dueAt int64
	claim Claim
}

// layoutChanges summarizes the headers. An extra handover is that of a cohort that keeps its members.
type layoutChanges struct {
	changeCount, extraHandoverCount, maxHandoversPerHeader, maxLeafCount, maxCohortCount int
}

// newWorkload starts a network with the default parameters, whose limits are divided by scaleDivisor.
func newWorkload(t testing.TB, scaleDivisor int) *workload {
	c := newSingleAuthorityChain(t, func(p *epoch.Parameters) {
		*p = epoch.DefaultParameters()
		p.CohortSize, p.MinRosterSize, p.ReplicaPoolSize = 4, workloadRosterSize, 0
		p.CohortCapacity /= scaleDivisor
		p.SplitThreshold /= scaleDivisor
	})
	c.startNetwork(workloadRosterSize)
	return &workload{chain: c, rosterSize: workloadRosterSize, random: rand.New(rand.NewPCG(1, 1)), isRunning: make(map[record.PublicKey]bool)}
}

func (w *workload) startProvider(topic record.TopicID, unitCount uint8) Claim {
	claim := newTicketClaim(w.nextProviderIndex, topic, unitCount)
	claim.HasLongLease = w.hasLongLeases
	w.nextProviderIndex++
	w.isRunning[claim.Key] = true
	w.requestTicket(claim)
	return claim
}

func (w *workload) addProviders(count int, topic record.TopicID, unitCount uint8) {
	for range count {
		w.providers = append(w.providers, w.startProvider(topic, unitCount))
	}
}

// addZipfProviders divides about count providers among topicCount topics in proportion to 1/rank.
func (w *workload) addZipfProviders(count, topicCount int, unitCount uint8) {
	weightSum := 0.0
	for index := range topicCount {
		weightSum += 1 / float64(index+1)
	}
	for index, topic := range listTestTopics(topicCount, 0) {
		w.addProviders(int(float64(count)/weightSum/float64(index+1)+0.5), topic, unitCount)
	}
}

func (w *workload) requestTicket(claim Claim) {
	w.waitingClaims = append(w.waitingClaims, claim)
	w.renewals = append(w.renewals, timedClaim{w.now + w.Parameters().TicketLifetime/2, claim})
}

func (w *workload) stopProvider(claim Claim, isSilent bool) {
	delete(w.isRunning, claim.Key)
	if isSilent {
		w.absences = append(w.absences, timedClaim{w.now + w.Parameters().GetInactivityTimeout().Milliseconds(), claim})
	} else {
		claim.UnitCount = 0
		w.waitingClaims = append(w.waitingClaims, claim)
	}
}

func (w *workload) withdrawProvider() {
	last := len(w.providers) - 1
	w.stopProvider(w.providers[last], false)
	w.providers = w.providers[:last]
}

// replaceProvider replaces one of the first count providers with a new key.
func (w *workload) replaceProvider(count int, isSilent bool) {
	provider := &w.providers[w.random.IntN(count)]
	w.stopProvider(*provider, isSilent)
	*provider = w.startProvider(*provider.Topic, provider.UnitCount)
}

// eventStream is count evenly spaced calls of apply.
type eventStream struct {
	count int
	apply func()
}

// runStreams commits a block every blockInterval for duration.
func (w *workload) runStreams(duration, blockInterval int64, streams ...eventStream) {
	blockCount := int(duration / blockInterval)
	for block := range blockCount {
		for _, stream := range streams {
			for range (block+1)*stream.count/blockCount - block*stream.count/blockCount {
				stream.apply()
			}
		}
		w.now += blockInterval - testBlockInterval
		previous := w.GetLatestHeader()
		batch := w.takeDueVotes()
		w.waitingClaims = w.commitClaimsWith(batch, w.waitingClaims)
		if header := w.GetLatestHeader(); header.Generation > previous.Generation {
			w.recordHeader(header, previous)
		}
	}
}

func (w *workload) takeDueVotes() (batch Batch) {
	if w.now >= w.rosterRenewsAt {
		w.rosterRenewsAt = w.now + testHour
		batch = newRosterBatch(w.rosterSize)
	}
	for ; len(w.renewals) > 0 && w.renewals[0].dueAt <= w.now; w.renewals = w.renewals[1:] {
		if claim := w.renewals[0].claim; w.isRunning[claim.Key] {
			w.requestTicket(claim)
		}
	}
	for ; len(w.absences) > 0 && w.absences[0].dueAt <= w.now; w.absences = w.absences[1:] {
		batch.Activity = append(batch.Activity, ActivityVote{Key: w.absences[0].claim.Key, IsInactive: true})
	}
	return batch
}

func (c *layoutChanges) recordHeader(header, previous *epoch.Header) {
	created := listCreatedCohorts(header)
	for _, index := range created {
		if header.Cohorts[index].Term.Generation < header.Generation {
			c.extraHandoverCount++
		}
	}
	if len(header.Layout.ListChangedCohorts(&previous.Layout)) > 0 {
		c.changeCount++
	}
	c.maxHandoversPerHeader = max(c.maxHandoversPerHeader, len(created))
	c.maxLeafCount = max(c.maxLeafCount, len(header.Layout.ListLeaves(getTestTopic())))
	c.maxCohortCount = max(c.maxCohortCount, len(header.Cohorts))
}

// takeChanges returns the changes since its last call.
func (w *workload) takeChanges(phase string) layoutChanges {
	changes := w.layoutChanges
	w.layoutChanges = layoutChanges{}
	w.t.Logf("%s: %+v", phase, changes)
	expectEqual(w.t, fmt.Sprintf("waiting claims after phase %q", phase), len(w.waitingClaims), 0)
	return changes
}

// runConstantPopulation keeps 30,000 providers on one topic and 10,000 on 200 others, divided by
// scaleDivisor. Per hour, 15% of all leave silently and 12% of the first topic's withdraw.
func runConstantPopulation(t testing.TB, scaleDivisor, hourCount int, blockInterval int64) layoutChanges {
	w, hotCount := newWorkload(t, scaleDivisor), 30_000/scaleDivisor
	w.addProviders(hotCount, getTestTopic(), 1)
	w.addZipfProviders(10_000/scaleDivisor, 200, 1)
	w.runStreams(2*w.Parameters().EpochDuration, testBlockInterval)
	w.takeChanges("start")
	w.runStreams(int64(hourCount)*testHour, blockInterval,
		eventStream{hourCount * len(w.providers) * 15 / 100, func() { w.replaceProvider(len(w.providers), true) }},
		eventStream{hourCount * hotCount * 12 / 100, func() { w.replaceProvider(hotCount, false) }})
	return w.takeChanges("churn")
}

// BenchmarkConstantPopulation simulates one day. Run it with -benchtime=1x.
func BenchmarkConstantPopulation(b *testing.B) {
	for b.Loop() {
		changes := runConstantPopulation(b, 1, 24, 2_000)
		b.ReportMetric(float64(changes.extraHandoverCount), "extra-handovers")
	}
}

func expectAtMost(t testing.TB, name string, actual, limit int) {
	t.Helper()
	if actual > limit {
		t.Errorf("%s=%d, limit is %d", name, actual, limit)
	}
}

// After one ticket lifetime, a constant population has almost twice as many tickets as providers.
func TestChurnSplitsNoShard(t *testing.T) {
	long.Require(t)
	t.Parallel()
	changes := runConstantPopulation(t, 8, 5, 15_000)
	expectEqual(t, "maxLeafCount", changes.maxLeafCount, 16)
	expectAtMost(t, "maxCohortCount", changes.maxCohortCount, 17)
	expectAtMost(t, "extraHandoverCount", changes.extraHandoverCount, 4)
}

func TestSlowGrowthAndDeclineFollowTheRotation(t *testing.T) {
	long.Require(t)
	t.Parallel()
	const scaleDivisor, blockInterval = 8, 2_000
	w := newWorkload(t, scaleDivisor)
	epochDuration := w.Parameters().EpochDuration
	w.addProviders(50_000/scaleDivisor, getTestTopic(), 1)
	w.runStreams(epochDuration, blockInterval)
	expectEqual(t, "leaf count before the growth", w.takeChanges("start").maxLeafCount, 16)

	w.runStreams(5*epochDuration, blockInterval, eventStream{20_000 / scaleDivisor, func() { w.addProviders(1, getTestTopic(), 1) }})
	w.runStreams(epochDuration, blockInterval)
	growth := w.takeChanges("growth")
	expectEqual(t, "leaf count after the growth", growth.maxLeafCount, 64)
	expectAtMost(t, "maxHandoversPerHeader of the growth", growth.maxHandoversPerHeader, 4)

	w.runStreams(blockInterval, blockInterval, eventStream{len(w.providers), w.withdrawProvider})
	w.runStreams(w.Parameters().TicketLifetime-9*epochDuration, epochDuration/5)
	w.runStreams(epochDuration, blockInterval)
	w.takeChanges("until the tickets expire")
	w.runStreams(3*epochDuration, blockInterval)
	expectAtMost(t, "leaf count after the decline", len(w.GetLatestHeader().Layout.ListLeaves(getTestTopic())), 16)
	expectAtMost(t, "maxHandoversPerHeader of the decline", w.takeChanges("decline").maxHandoversPerHeader, 8)
}

// Two levels of splits need 4 + 16 handovers.
func TestFastGrowthNeedsFewHandovers(t *testing.T) {
	t.Parallel()
	w := newWorkload(t, 1)
	w.addZipfProviders(2_000, 20, 2)
	unitCounts := []uint8{3, 2, 2, 1, 1}
	addProvider := func() { w.addProviders(1, getTestTopic(), unitCounts[len(w.providers)%len(unitCounts)]) }
	w.runStreams(300_000, testBlockInterval, eventStream{30_000, addProvider})
	w.runStreams(2*minGenerationDuration, testBlockInterval)
	changes := w.takeChanges("growth")
	expectEqual(t, "maxLeafCount", changes.maxLeafCount, 16)
	expectAtMost(t, "extraHandoverCount", changes.extraHandoverCount, 25)
	expectAtMost(t, "highest load", slices.Max(w.ListCohortLoads()), w.Parameters().CohortCapacity)
}
