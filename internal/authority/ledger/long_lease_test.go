package ledger

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/testing/long"
)

func newLongClaim(peerIndex int, unitCount uint8) Claim {
	claim := newTicketClaim(peerIndex, getTestTopic(), unitCount)
	claim.HasLongLease = true
	return claim
}

func (c *chain) expectLease(phase string, claim Claim, expectedMinLease int64, expectedLoad int) {
	c.t.Helper()
	expectEqual(c.t, "outcome "+phase, c.submitClaim(claim), message.OutcomeGranted)
	expectEqual(c.t, "MinLease "+phase, c.GetTicket(&claim).MinLease, expectedMinLease)
	restored, err := Decode(c.genesis, c.Encode())
	requireSuccess(c.t, err)
	for _, l := range []*Ledger{c.Ledger, restored} {
		expectEqual(c.t, "load "+phase, slices.Max(l.ListCohortLoads()), expectedLoad)
	}
	expectEqual(c.t, "the restored ledger has the same state "+phase, bytes.Equal(restored.Encode(), c.Encode()), true)
}

func TestUnitsCountHalfWhileNoValidTicketAdmitsAShortLease(t *testing.T) {
	t.Parallel()
	c := newChain(t, nil)
	c.startNetwork(4)
	longClaim, shortClaim, lifetime := newLongClaim(100, 4), newTicketClaim(100, getTestTopic(), 4), c.Parameters().TicketLifetime
	c.commitBlock(Batch{Claims: []Claim{longClaim}}, 0)
	c.commitBlock(Batch{Claims: []Claim{shortClaim}}, 1)
	expectEqual(t, "HoldsTicket after votes for different leases", c.HoldsTicket(longClaim.Key, getTestTopic()), false)

	c.expectLease("of a first ticket", longClaim, epoch.LongLease, 2)
	c.expectLease("of a short lease", shortClaim, 0, 4)
	c.expectLease("before the renewal", longClaim, 0, 4)
	c.advanceTime(lifetime / 2)
	c.expectLease("while the short ticket is valid", longClaim, epoch.LongLease, 4)
	c.advanceTime(lifetime / 8)
	c.expectLease("after a sweep", longClaim, epoch.LongLease, 4)
	c.advanceTime(3 * lifetime / 8)
	c.expectLease("after its expiry", longClaim, epoch.LongLease, 2)
	expectEqual(t, "len(ShortTickets)", len(c.state.ShortTickets), 0)
}

func TestLongLeasesCountHalfOnlyUnderVersion4(t *testing.T) {
	t.Parallel()
	c := newChainOfVersion(t, epoch.Version3, testAuthorityCount, nil)
	c.startNetwork(4)
	c.expectLease("under version 3", newLongClaim(100, 2), 0, 2)
	c.enact(newVersionProposal(ActionSet, epoch.Version4))
	c.expectLease("while cohorts of version 3 run", newLongClaim(101, 2), 0, 4)
	c.commitFor(2 * minGenerationDuration)
	c.expectLease("under version 4", newLongClaim(102, 2), epoch.LongLease, 5)
}

func TestShorterLeasesCannotOverfillACohort(t *testing.T) {
	t.Parallel()
	const capacity = 100
	c := newChain(t, func(p *epoch.Parameters) { p.CohortCount, p.CohortCapacity, p.SplitThreshold = 1, capacity, 1<<14 })
	c.startNetwork(4)
	c.state.DrawsResumeAt = c.now + testHour // No cohort can relieve the only one.
	grantedCount := 0
	for index := range 2 * capacity {
		if c.submitClaim(newLongClaim(100+index, 4)) == message.OutcomeGranted {
			grantedCount++
		}
	}
	expectEqual(t, "granted tickets of 4 units", grantedCount, deferralFactor*capacity/2)
	expectEqual(t, "outcome of a shorter lease", c.submitClaim(newTicketClaim(100, getTestTopic(), 4)), message.OutcomeDeferred)
}

func TestAddedCohortsAreLargerFromVersion4On(t *testing.T) {
	t.Parallel()
	for version, expectedSize := range map[int]int{epoch.Version3: 160, epoch.Version4: 175} {
		c := newChainOfVersion(t, version, 1, func(p *epoch.Parameters) { p.CohortSize, p.CohortCount, p.CohortCapacity = 160, 16, 8 })
		c.addLocatedHosts(0, 1_925)
		expectEqual(t, "size of the first cohorts", c.commitUntilHeader().Cohorts[0].Size, 160)
		var claims []Claim
		for index, topic := range listTestTopics(100, 0) {
			claims = append(claims, newTicketClaim(10_000+index, topic, 2))
		}
		c.commitClaims(claims)
		header := c.commitUntilHeader()
		expectEqual(t, "cohort count", len(header.Cohorts), maxSeatsPerHost*1_925/expectedSize)
		expectEqual(t, "size of an added cohort", header.Cohorts[16].Size, expectedSize)
	}
}

// runTargetPopulation keeps 250,000 providers on one topic and 50,000 on 200 others, divided by scaleDivisor, until their
// unused tickets have reached their peak. Per hour, 15% of all leave silently.
func runTargetPopulation(t testing.TB, scaleDivisor int, hasLongLeases bool) *workload {
	const hourCount = 5
	w := newWorkload(t, scaleDivisor)
	w.commitUnanimously(newRosterBatch(1_000))
	w.rosterSize, w.hasLongLeases = 1_000, hasLongLeases
	w.addZipfProviders(50_000/scaleDivisor, 200, 1)
	w.runStreams(2*w.Parameters().EpochDuration, testBlockInterval, eventStream{250_000 / scaleDivisor, func() { w.addProviders(1, getTestTopic(), 1) }})
	w.runStreams(hourCount*testHour, 15_000, eventStream{hourCount * len(w.providers) * 15 / 100, func() { w.replaceProvider(len(w.providers), true) }})
	return w
}

func TestTargetPopulationNeeds64Shards(t *testing.T) {
	long.Require(t)
	t.Parallel()
	w := runTargetPopulation(t, 16, true)
	changes, header := w.takeChanges("five hours"), w.GetLatestHeader()
	expectEqual(t, "maxLeafCount", changes.maxLeafCount, 64)
	expectAtMost(t, "maxCohortCount", changes.maxCohortCount, 76)
	expectEqual(t, "lead", w.getRotation(header).getLead(), largeStateLead)
}

func TestShortTicketsStayDecodable(t *testing.T) {
	t.Parallel()
	c := newChain(t, nil)
	c.state.ShortTickets = make(shortTickets, maxShortTicketCount)
	for index := range uint32(maxShortTicketCount) {
		c.state.ShortTickets[slotKey{byte(index), byte(index >> 8), byte(index >> 16)}] = 1
	}
	c.grantLease(topicSlot{Units: 1}, new(newLongClaim(0, 1)))
	expectAtMost(t, "len(ShortTickets)", len(c.state.ShortTickets), codec.MaxArrayLength)
}

// BenchmarkTargetPopulation runs at full size. Run it with -benchtime=1x.
func BenchmarkTargetPopulation(b *testing.B) {
	for name, hasLongLeases := range map[string]bool{"long": true, "short": false} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				w := runTargetPopulation(b, 1, hasLongLeases)
				header := w.GetLatestHeader()
				b.ReportMetric(float64(len(header.Cohorts)), "cohorts")
				b.ReportMetric(float64(len(header.Layout.ListLeaves(getTestTopic()))), "shards")
				b.ReportMetric(float64(slices.Max(w.demand.layouts[header.Generation].stateSizes)), "max-records")
			}
		})
	}
}

func TestLoadCoversEveryValidTicketAfterRandomClaims(t *testing.T) {
	t.Parallel()
	const keyCount, stepCount = 3, 600
	type issuedTicket struct {
		slot slotKey
		*epoch.Ticket
	}
	c := newSingleAuthorityChain(t, func(p *epoch.Parameters) { p.CohortCount, p.TopicSlotCount, p.TicketLifetime = 1, 1, p.MaxLease })
	c.startNetwork(4)
	c.state.DrawsResumeAt = c.now + 1_000*testHour
	random, topics, halvedCount := rand.New(rand.NewPCG(1, 1)), listTestTopics(3, 0), 0
	var issued []issuedTicket
	for step := range stepCount {
		claim := newTicketClaim(100+random.IntN(keyCount), topics[random.IntN(len(topics))], uint8(2*random.IntN(3)))
		claim.HasLongLease = random.IntN(8) > 0
		restored, err := Decode(c.genesis, c.Encode())
		requireSuccess(t, err)
		c.executeBlock = func(blockTime int64, transactions [][]byte) {
			c.ExecuteBlock(blockTime, transactions)
			restored.ExecuteBlock(blockTime, transactions)
		}
		c.now += random.Int64N(30_000)
		if c.commitUnanimously(Batch{Claims: []Claim{claim}}); !claim.IsRelease() && c.EvaluateClaim(&claim) == message.OutcomeGranted {
			issued = append(issued, issuedTicket{newSlotKey(claim.Key, *claim.Topic), c.GetTicket(&claim)})
			expectEqual(t, "a short lease has a MinLease", !claim.HasLongLease && c.GetTicket(&claim).MinLease != 0, false)
		}
		issued = slices.DeleteFunc(issued, func(ticket issuedTicket) bool { return ticket.ExpiresAt <= c.now })
		loads, minLoad := make(map[slotKey]int), 0
		for _, ticket := range issued {
			load := max(int(ticket.UnitCount)*int(epoch.UnitLease)/int(max(ticket.MinLease, epoch.UnitLease)), loads[ticket.slot])
			minLoad, loads[ticket.slot] = minLoad+load-loads[ticket.slot], load
		}
		if load := c.demand.layouts[c.GetLatestHeader().Generation].unitCounts[0]; load < minLoad || !bytes.Equal(restored.Encode(), c.Encode()) {
			t.Fatalf("step=%d: load=%d, expected at least %d and the state of a restored ledger", step, load, minLoad)
		}
		halvedCount += min(c.demand.longUnitCount, 1)
	}
	expectEqual(t, "most steps have halved units", 2*halvedCount > stepCount, true)
}
