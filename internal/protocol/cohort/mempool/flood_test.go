package mempool

import (
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/lane"
	"example.com/cohortnet/internal/testing/long"
)

const (
	// With 32 liars of 160 seats, the flags of 22 honest members make a certificate incomplete.
	// The model is stricter: the flag of any one of them does.
	targetMemberCount      = 22
	honestCoordinatorCount = 9
	laneBytesPerSlot       = 15_000
	laneBurstLength        = 32_000
	firstHonestIndex       = 1 << 20
	honestProviderCount    = 200
)

// cohortModel connects pools by lanes with the protocol's byte limits. Lanes select in groups of three
// that see only the batches of earlier groups. A batch is in the checkpoint of the next slot. Three coordinators save nothing.
type cohortModel struct {
	t                     *testing.T
	coordinators, members []*Pool
	laneBudgets           [honestCoordinatorCount]int
	state                 mapState
	batched               []snapshot.Entry
	inFlight              []func(now int64)

	completeAt, maxCompleteAge int64
	offerCount, forwardedCount int
}

func newCohortModel(t *testing.T, stored []snapshot.Entry) *cohortModel {
	for i := range honestProviderCount {
		stored = append(stored, newEntry(firstHonestIndex+i, startTime-int64(i%40)*250, 30_000, 0))
	}
	m := &cohortModel{t: t, state: newState(stored...), completeAt: startTime}
	for i := range honestCoordinatorCount {
		m.coordinators = append(m.coordinators, newPool(newConfig(i), m.state))
	}
	for i := range targetMemberCount {
		m.members = append(m.members, newPool(newConfig(epoch.CoordinatorCount+i), m.state))
	}
	return m
}

func (m *cohortModel) sendEntry(pools []*Pool, now int64, entry snapshot.Entry, source Source) {
	for _, p := range pools {
		if err := p.Add(now, entry, source); err != nil {
			m.t.Fatal(err)
		}
	}
}

// renewHonestLeases submits each renewal to a single coordinator, and never escalates.
func (m *cohortModel) renewHonestLeases(now int64) {
	for i := range honestProviderCount {
		renewal := newEntry(firstHonestIndex+i, now, 30_000, 0)
		switch age := now - findEntry(m.state, renewal.Record).Record.IssuedAt(); {
		case age == 10_000:
			m.sendEntry(m.coordinators[i%honestCoordinatorCount:][:1], now, renewal, Submitted)
		case age > 30_000-maxReadHorizon:
			m.t.Fatalf("honest provider %d lapsed after %d ms", i, now-startTime)
		}
	}
}

// exchangeForwards delivers the messages of the previous step. An offer and its request take one step, and the writes another.
func (m *cohortModel) exchangeForwards(now int64) {
	deliveries := m.inFlight
	m.inFlight = nil
	for _, deliver := range deliveries {
		deliver(now)
	}
	for _, p := range slices.Concat(m.members, m.coordinators) {
		offer, ok := p.OfferWrites(now)
		if ok {
			m.offerCount++
		}
		if ok && offer.SeatIndex < honestCoordinatorCount {
			m.inFlight = append(m.inFlight, func(now int64) { m.requestWrites(now, p, offer) })
		}
	}
}

func (m *cohortModel) requestWrites(now int64, holder *Pool, offer Offer) {
	recipients := m.coordinators[offer.SeatIndex:][:1]
	forward := holder.ForwardWrites(now, offer.SeatIndex, recipients[0].SelectMissing(offer.Fingerprints))
	length := 0
	for _, entry := range forward.Entries {
		length += entry.GetFullLength()
	}
	for _, entry := range forward.Renewals {
		length += len(codec.Encode(message.NewForwardedRenewal(entry)))
	}
	if length > MaxForwardLength {
		m.t.Fatalf("forward has %d bytes, limit is %d", length, MaxForwardLength)
	}
	for _, entry := range slices.Concat(forward.Entries, forward.Renewals) {
		m.forwardedCount++
		m.inFlight = append(m.inFlight, func(now int64) { m.sendEntry(recipients, now, entry, Forwarded) })
	}
}

func (m *cohortModel) runSlot(now int64) {
	m.state = m.state.mergeEntries(m.batched)
	m.batched = nil
	m.maxCompleteAge = max(m.maxCompleteAge, now-m.completeAt)
	if !slices.ContainsFunc(m.members, func(p *Pool) bool { return p.IsIncomplete(m.state, now) }) {
		m.completeAt = now
	}
	for _, p := range m.members {
		p.ObserveCheckpoint(now, m.state, now)
	}
	var proposed mapState
	for i, p := range m.coordinators {
		if i%3 == 0 {
			proposed = m.state.mergeEntries(m.batched)
		}
		p.ObserveCheckpoint(now, m.state, now)
		m.laneBudgets[i] = min(m.laneBudgets[i]+laneBytesPerSlot, laneBurstLength)
		fullLength := 0
		for _, entry := range p.SelectBatch(proposed, now, m.laneBudgets[i]).Entries {
			fullLength += entry.GetFullLength()
			if fullLength > lane.MaxBatchLength {
				break
			}
			m.laneBudgets[i] -= m.state.MeasureEntry(entry)
			m.batched = append(m.batched, entry)
		}
		if m.laneBudgets[i] < 0 {
			m.t.Fatalf("batch exceeds its limit by %d bytes", -m.laneBudgets[i])
		}
	}
}

func (m *cohortModel) runStep(now int64) {
	m.renewHonestLeases(now)
	m.exchangeForwards(now)
	if now%slotDuration == 0 {
		m.runSlot(now)
	}
}

func (m *cohortModel) runUntil(until int64) {
	for now := int64(startTime + 250); now <= until; now += 250 {
		m.exchangeForwards(now)
		if now%slotDuration == 0 {
			m.runSlot(now)
		}
	}
}

// flood describes what each attacking key sends.
type flood struct {
	name     string
	keyCount int
	// storedLease is the lease of each key's stored record, or 0 if it has none.
	storedLease int64
	duration    int64
	// buildEntry returns the key's write, if it sends one at this time.
	buildEntry func(keyIndex int, elapsed int64) *snapshot.Entry
}

// buildLateRenewals renews just before each lapse, which leaves the coordinators only the hold time.
func buildLateRenewals(lease, spread int64) func(int, int64) *snapshot.Entry {
	period := (Schedule{Lease: lease}.GetEscalationAge() + deliveryAllowance) / 250 * 250
	return func(keyIndex int, elapsed int64) *snapshot.Entry {
		if (elapsed+int64(keyIndex)*250%spread)%period != 0 {
			return nil
		}
		return new(newEntry(keyIndex, startTime+elapsed, lease, 0))
	}
}

// buildBursts makes every key write once per period, with new content if isChange.
func buildBursts(lease, period int64, isChange bool) func(int, int64) *snapshot.Entry {
	return func(keyIndex int, elapsed int64) *snapshot.Entry {
		if elapsed%period != 250 {
			return nil
		}
		if isChange {
			return new(newEntry(keyIndex, startTime+elapsed, lease, uint64(elapsed)))
		}
		return new(newEntry(keyIndex, startTime+elapsed, lease, 0))
	}
}

// buildAlternatingTickets renews as often as is due, each time with the ticket that the state lacks.
func buildAlternatingTickets(keyIndex int, elapsed int64) *snapshot.Entry {
	if elapsed%10_000 != 0 {
		return nil
	}
	entry := newEntry(keyIndex, startTime+elapsed, 30_000, 0)
	entry.Grant.ExpiresAt = elapsed / 10_000 % 2
	return &entry
}

// run returns the greatest age that the latest complete checkpoint reached.
func (f flood) run(t *testing.T, send sendFunc) (maxCompleteAge int64) {
	var stored []snapshot.Entry
	for keyIndex := 0; f.storedLease > 0 && keyIndex < f.keyCount; keyIndex++ {
		stored = append(stored, newEntry(keyIndex, startTime, f.storedLease, 0))
	}
	m := newCohortModel(t, stored)
	for now := int64(startTime + 250); now <= startTime+f.duration; now += 250 {
		for keyIndex := range f.keyCount {
			if entry := f.buildEntry(keyIndex, now-startTime); entry != nil {
				send(m, now, keyIndex, *entry)
			}
		}
		m.runStep(now)
	}
	t.Logf("%s: maxCompleteAge=%d ms", f.name, m.maxCompleteAge)
	return m.maxCompleteAge
}

type sendFunc func(m *cohortModel, now int64, keyIndex int, entry snapshot.Entry)

func sendToAllMembers(m *cohortModel, now int64, _ int, entry snapshot.Entry) {
	m.sendEntry(m.members, now, entry, Escalated)
}

func sendToOneMember(m *cohortModel, now int64, keyIndex int, entry snapshot.Entry) {
	m.sendEntry(m.members[keyIndex%targetMemberCount:][:1], now, entry, Escalated)
}

func sendToCoordinatorsAndOneMember(m *cohortModel, now int64, keyIndex int, entry snapshot.Entry) {
	m.sendEntry(m.coordinators, now, entry, Submitted)
	sendToOneMember(m, now, keyIndex, entry)
}

// sendWithDecoys hides a few writes that the coordinators lack among many that they have.
func sendWithDecoys(m *cohortModel, now int64, keyIndex int, entry snapshot.Entry) {
	if keyIndex%50 != 0 {
		m.sendEntry(m.coordinators, now, entry, Submitted)
	}
	m.sendEntry(m.members[:1], now, entry, Escalated)
}

// The directory splits a cohort above 4,096 ticket units, and defers tickets above 8,192.
func TestFloodNeitherDisplacesRenewalsNorForcesFlag(t *testing.T) {
	long.Require(t)
	largeFloodTargets := []sendFunc{sendToCoordinatorsAndOneMember}
	allTargets := []sendFunc{sendToAllMembers, sendToOneMember, sendToCoordinatorsAndOneMember}
	for _, test := range []struct {
		flood
		targets []sendFunc
	}{
		{flood{"few late renewals", 66, 30_000, 45_000, buildLateRenewals(30_000, 16_500)}, allTargets},
		{flood{"steady late renewals", 2_048, 30_000, 45_000, buildLateRenewals(30_000, 16_500)}, allTargets},
		{flood{"steady late renewals with decoys", 2_048, 30_000, 45_000, buildLateRenewals(30_000, 16_500)}, []sendFunc{sendWithDecoys}},
		{flood{"simultaneous late renewals", 2_048, 30_000, 45_000, buildLateRenewals(30_000, 1)}, allTargets},
		{flood{"simultaneous late renewals of 60 s", 4_096, 60_000, 65_000, buildLateRenewals(60_000, 1)}, allTargets},
		{flood{"alternating tickets", 2_048, 30_000, 45_000, buildAlternatingTickets}, largeFloodTargets},
		{flood{"changes of 30 s leases", 1_024, 30_000, 90_000, buildBursts(30_000, 10_000, true)}, allTargets[1:]},
		{flood{"changes of 60 s leases", 2_048, 60_000, 120_000, buildBursts(60_000, 15_000, true)}, allTargets[1:]},
		{flood{"16000 late renewals", 16_000, 120_000, 125_000, buildLateRenewals(120_000, 1)}, allTargets[1:]},
		{flood{"16000 early renewals", 16_000, 300_000, 24_000, buildBursts(300_000, 24_000, false)}, largeFloodTargets},
		{flood{"16000 changes", 16_000, 300_000, 24_000, buildBursts(300_000, 24_000, true)}, largeFloodTargets},
		{flood{"16000 withdrawals", 16_000, 300_000, 24_000, buildBursts(0, 24_000, false)}, largeFloodTargets},
		{flood{"6000 first records", 6_000, 0, 60_000, buildBursts(300_000, 60_000, false)}, allTargets[1:]},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			for targetIndex, send := range test.targets {
				if age := test.run(t, send); age > epoch.MaxSnapshotAge {
					t.Errorf("targetIndex=%d: maxCompleteAge=%d ms, limit is %d", targetIndex, age, epoch.MaxSnapshotAge)
				}
			}
		})
	}
}

func TestFalseFlagInSealEndsBeforeSealIsStale(t *testing.T) {
	m := newCohortModel(t, nil)
	for _, p := range m.members {
		p.config.ActivatesAt = startTime
		p.InheritOverdueWrites()
	}
	for keyIndex := range 300 {
		sendToOneMember(m, startTime, keyIndex, newEntry(keyIndex, startTime, 300_000, 0))
	}
	m.runUntil(startTime + epoch.MaxSnapshotAge)
	if m.completeAt == startTime {
		t.Errorf("no complete checkpoint within %d ms", epoch.MaxSnapshotAge)
	}
}

// Nine lanes need over 50 s for 8,192 first records of the largest size, so the flag is then true.
func TestBacklogBeyondRegistrationBoundIsFlaggedUntilItEnds(t *testing.T) {
	age := flood{keyCount: 8_192, duration: 90_000, buildEntry: buildBursts(300_000, 90_000, false)}.run(t, sendToOneMember)
	if age <= slotDuration || age > 20_000 {
		t.Errorf("maxCompleteAge=%d ms, expected %d to 20000", age, slotDuration+1)
	}
}

func TestWithdrawalsGetShareOfBacklog(t *testing.T) {
	state := newState(newEntry(0, startTime-1_000, 300_000, 0))
	p := newPool(newConfig(0), state)
	for providerIndex := 1; providerIndex <= 1_000; providerIndex++ {
		addEntry(t, p, startTime, newEntry(providerIndex, startTime, 300_000, 0), Submitted)
	}
	withdrawal := newEntry(0, startTime, 0, 0)
	addEntry(t, p, startTime, withdrawal, Submitted)
	if !slices.ContainsFunc(p.SelectBatch(state, startTime, laneBytesPerSlot).Entries, withdrawal.Equals) {
		t.Error("the batch lacks the withdrawal")
	}
}

func TestBacklogThatCoordinatorsHoldCostsOneOfferPerSlot(t *testing.T) {
	const keyCount, slotCount = 2_000, 20
	m := newCohortModel(t, nil)
	seats := slices.Concat(m.members, m.coordinators)
	for keyIndex := range keyCount {
		m.sendEntry(seats, startTime, newEntry(keyIndex, startTime, 300_000, 0), Escalated)
	}
	m.runUntil(startTime + slotCount*slotDuration)
	if savedCount := len(m.state) - honestProviderCount; savedCount != keyCount || m.forwardedCount > 0 || m.offerCount > slotCount*len(seats) {
		t.Errorf("savedCount=%d, forwardedCount=%d, offerCount=%d", savedCount, m.forwardedCount, m.offerCount)
	}
}

func TestCoordinatorCanRequestEachOfferOnce(t *testing.T) {
	p := newMemberPool(newState(newEntry(1, startTime-17_000, 30_000, 0)))
	addEntry(t, p, startTime, newEntry(1, startTime, 30_000, 0), Escalated)
	offer, _ := p.OfferWrites(startTime)
	for _, test := range []struct{ seatIndex, expected int }{{offer.SeatIndex + 1, 0}, {offer.SeatIndex, 1}, {offer.SeatIndex, 0}} {
		if actual := len(p.ForwardWrites(startTime, test.seatIndex, offer.Fingerprints).Renewals); actual != test.expected {
			t.Errorf("%+v: forwarded %d renewals", test, actual)
		}
	}
}
