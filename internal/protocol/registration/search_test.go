package registration

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/mempool"
)

var searchSeedCount = flag.Uint64("search-seeds", 300, "number of seeds for TestCensorshipSearch")

const (
	// Seat 0 of each searched cohort is its only coordinator, and lies.
	searchSeatCount = 4
	// Durations in milliseconds.
	searchTick     = 250
	searchDuration = 500_000
	slotDuration   = 1_500
	// registrationBound is the time after which a provider that tries to register is listed or flagged.
	registrationBound = 60_000
)

// searchCohort holds the pools of the honest seats of one generation.
type searchCohort struct {
	header *epoch.Header
	pools  []*mempool.Pool
	// inherited is the state of the predecessor's seal, which sealFlagCount of its signers flagged.
	inherited     entryState
	sealFlagCount int
}

// censorshipSearch runs a Registration against a censor that makes random choices: which of the provider's
// records to save and when, whether to return receipts, and when to stall. Handovers come at random times.
type censorshipSearch struct {
	*harness
	choices *rand.Rand
	// The mean intervals between random events, in ms.
	requestInterval, saveInterval, stallInterval, handoverInterval int64

	// cohorts is indexed by generation minus 1.
	cohorts      []*searchCohort
	active       *searchCohort
	state        entryState
	stalledUntil int64
	// onNextTick holds the messages in flight.
	onNextTick []func()
	// advertisedAt is when the provider began to ask for a lease, or Never. requestedAt is its latest request.
	advertisedAt, requestedAt int64
	trace                     strings.Builder
}

func chooseValue(random *rand.Rand, values ...int64) int64 { return values[random.IntN(len(values))] }

func newCensorshipSearch(t *testing.T, seed uint64) *censorshipSearch {
	random := rand.New(rand.NewPCG(seed, 0))
	s := &censorshipSearch{
		harness: newHarness(t, searchSeatCount), choices: random, advertisedAt: Never,
		requestInterval:  chooseValue(random, 30_000, 100_000, 300_000),
		saveInterval:     chooseValue(random, 8_000, 25_000, 60_000),
		stallInterval:    chooseValue(random, 60_000, 1_000_000),
		handoverInterval: chooseValue(random, 10_000, 60_000, 1_000_000),
	}
	s.random = rand.New(rand.NewPCG(seed, 1))
	s.active = s.addCohort(s.directory.latest)
	return s
}

func (s *censorshipSearch) logEvent(format string, arguments ...any) {
	fmt.Fprintf(&s.trace, "%7d %s\n", s.now-startTime, fmt.Sprintf(format, arguments...))
}

func (s *censorshipSearch) drawEvent(meanInterval int64) bool {
	return s.choices.Int64N(meanInterval) < searchTick
}

func (s *censorshipSearch) addCohort(header *epoch.Header) *searchCohort {
	c := &searchCohort{header: header}
	for seatIndex := 1; seatIndex < searchSeatCount; seatIndex++ {
		c.pools = append(c.pools, mempool.New(mempool.Config{
			Parameters: &s.config.Genesis.Parameters, SeatIndex: seatIndex, CoordinatorCount: 1,
			StartedAt: s.now, ActivatesAt: max(header.ActivatesAt, s.now),
			IsBatched: func(r record.Record) bool { return len(c.inherited) == 0 || r.Supersedes(c.inherited[0].Record) },
		}))
	}
	s.cohorts = append(s.cohorts, c)
	return c
}

func (s *censorshipSearch) getLatestCohort() *searchCohort { return s.cohorts[len(s.cohorts)-1] }

// findViolation reports whether a complete checkpoint lacked the provider although it was owed a listing.
func (s *censorshipSearch) findViolation() bool {
	for ; s.now < startTime+searchDuration; s.now += searchTick {
		s.advanceProvider()
		if s.now >= s.stalledUntil && s.drawEvent(s.stallInterval) {
			s.stalledUntil = s.now + s.choices.Int64N(chooseValue(s.choices, 20_000, 60_000))
			s.logEvent("stall until %d", s.stalledUntil-startTime)
		}
		if s.now >= s.getLatestCohort().header.ActivatesAt+5_000 && s.active == s.getLatestCohort() && s.drawEvent(s.handoverInterval) {
			s.announceSuccessor()
		}
		if s.now%slotDuration == 0 && s.runSlot() && s.lacksOwedProvider() {
			return true
		}
	}
	return false
}

func (s *censorshipSearch) advanceProvider() {
	arrivals := s.onNextTick
	s.onNextTick = nil
	for _, handleArrival := range arrivals {
		handleArrival()
	}
	if s.content == nil || s.drawEvent(s.requestInterval) || s.now < s.requestedAt+10_000 && s.drawEvent(15_000) {
		s.requestRandomContent()
	}
	out := s.Advance(s.now)
	s.signed = append(s.signed, out.Signed...)
	if latest := s.getLatestCohort().header; out.NeedsHeaders {
		s.onNextTick = append(s.onNextTick, func() { s.directory.latest = latest })
	}
	s.calls = slices.DeleteFunc(s.calls, func(call sentCall) bool { return s.now >= call.sentAt+CallTimeout })
	for _, call := range out.Calls {
		s.calls = append(s.calls, sentCall{call, s.now})
		s.onNextTick = append(s.onNextTick, func() { s.deliverCall(call) })
	}
}

func (s *censorshipSearch) requestRandomContent() {
	content := record.Content{ExpiresAt: chooseValue(s.choices, 0, 0, 30_000, 45_000, 60_000, 120_000, 300_000, 600_000)}
	s.requestedAt = s.now
	if content.ExpiresAt == 0 {
		s.advertisedAt = Never
	} else {
		s.advertisedAt = min(s.advertisedAt, s.now)
		content.Capacity = s.choices.Uint64N(2)
	}
	s.logEvent("request lease=%d capacity=%d", content.ExpiresAt, content.Capacity)
	if err := s.SetContent(content); err != nil {
		s.t.Fatal(err)
	}
}

func (s *censorshipSearch) deliverCall(call Call) {
	if !call.Request.IsEscalated || call.seatIndex == 0 {
		return
	}
	entry, _ := call.Request.Registration.Parse()
	pool, response := s.cohorts[call.owner.id.Generation-1].pools[call.seatIndex-1], &message.SubmitResponse{}
	switch {
	case call.owner.id.Generation < s.active.header.Generation:
		response.ActiveGeneration = s.active.header.Generation
	case call.Request.ReceiptSince != 0 && s.hasReceipt(call):
		s.sendReceipt(call)
		return
	case pool.AdmitEscalation(s.now) != nil || pool.Add(s.now, entry, mempool.Escalated) != nil:
		return
	}
	s.onNextTick = append(s.onNextTick, func() { _ = s.HandleResponse(call, response, nil) })
}

func (s *censorshipSearch) hasReceipt(call Call) bool {
	since := call.Request.ReceiptSince
	return call.owner.id.Generation == s.active.header.Generation && len(s.state) > 0 &&
		(!call.record.Supersedes(s.state[0].Record) || since != 0 && s.state[0].Record.IssuedAt() >= since)
}

// sendReceipt has the effect of a valid receipt for the stored record, without the cost of its certificate.
func (s *censorshipSearch) sendReceipt(call Call) {
	saved := s.state[0].Record
	s.onNextTick = append(s.onNextTick, func() {
		if confirmed := s.status.Confirmation; s.requested != nil && (confirmed == nil || saved.Supersedes(confirmed.Record)) {
			s.logEvent("receipt issuedAt=%d", saved.IssuedAt()-startTime)
			s.SetListed(saved)
			s.confirmRecord(saved, call.owner, &snapshot.Receipt{})
		}
	})
}

func (s *censorshipSearch) announceSuccessor() {
	activatesAt := (s.now + chooseValue(s.choices, 3_000, 6_250, 15_000) + slotDuration - 1) / slotDuration * slotDuration
	s.logEvent("announce successor for %d", activatesAt-startTime)
	for _, pool := range s.active.pools {
		pool.ObserveSuccessors(s.now)
	}
	s.addCohort(s.directory.AddGeneration(activatesAt, endTime, nil, s.peers))
}

// runSlot reports whether the censor can obtain a complete certificate in the current slot.
func (s *censorshipSearch) runSlot() (isComplete bool) {
	if successor := s.getLatestCohort(); successor != s.active && s.now >= successor.header.ActivatesAt {
		return s.sealCohort(successor)
	}
	if s.now < s.stalledUntil {
		return false
	}
	if s.choices.Int64N(s.saveInterval) < slotDuration || s.now < s.active.header.ActivatesAt+5_000 && s.choices.IntN(8) == 0 {
		s.saveRandomRecord()
	}
	flagCount := 0
	for _, pool := range s.active.pools {
		if s.active.sealFlagCount > 0 {
			pool.InheritOverdueWrites()
		}
		if s.active.sealFlagCount > 1 {
			pool.InheritIncomplete()
		}
		if pool.IsIncomplete(s.state, s.now) {
			flagCount++
		}
		pool.ObserveCheckpoint(s.now, s.state, s.now)
	}
	if index := slices.IndexFunc(s.calls, func(call sentCall) bool { return s.hasReceipt(call.Call) }); index >= 0 && s.choices.IntN(3) == 0 {
		s.sendReceipt(s.calls[index].Call)
	}
	return flagCount <= 1
}

func (s *censorshipSearch) sealCohort(successor *searchCohort) (isComplete bool) {
	flagCount := 0
	for _, pool := range s.active.pools {
		if pool.IsSealIncomplete(s.state, s.now) {
			flagCount++
		}
	}
	successor.inherited = s.state
	successor.sealFlagCount = max(flagCount-1, 0) // The censor replaces one honest vote with its own.
	s.active = successor
	s.logEvent("seal flagCount=%d", flagCount)
	return successor.sealFlagCount == 0
}

func (s *censorshipSearch) saveRandomRecord() {
	s.signed = slices.DeleteFunc(s.signed, func(r record.Record) bool { return len(s.state) > 0 && !r.Supersedes(s.state[0].Record) })
	if count := int64(len(s.signed)); count > 0 {
		saved := s.signed[chooseValue(s.choices, 0, s.choices.Int64N(count), count-1)]
		s.state = entryState{{Record: saved, Grant: snapshot.ReadGrant(s.ticket)}}
		s.logEvent("save issuedAt=%d lease=%d capacity=%d", saved.IssuedAt()-startTime, saved.Lease(), saved.Content().Capacity)
	}
}

// lacksOwedProvider exempts only a provider that has recently changed its content and does not know its stored record.
func (s *censorshipSearch) lacksOwedProvider() bool {
	stored, isStored := s.state.Find(record.Record{})
	if s.advertisedAt == Never || isStored && stored.Record.IsLive(s.now) {
		return false
	}
	knowsStored := isStored && s.listed != nil && s.listed.IssuedAt() == stored.Record.IssuedAt() && s.listed.IssuedAt() >= s.advertisedAt
	return knowsStored || s.now >= s.requestedAt+registrationBound
}

func TestCensorshipSearch(t *testing.T) {
	seeds := []uint64{5_612, 17_915, 19_674, 22_209} // These reach cases that few others do.
	for seed := range *searchSeedCount {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			if s := newCensorshipSearch(t, seed); s.findViolation() {
				t.Errorf("the complete checkpoint at %d lacks the provider:\n%s", s.now-startTime, &s.trace)
			}
		})
	}
}
