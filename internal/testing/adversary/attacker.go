package adversary

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/protocol/cohort/local"
	"example.com/cohortnet/internal/testing/adversary/attack"
)

const (
	// attackerLifetime, in milliseconds, bounds the batches that one attacker accumulates.
	attackerLifetime = 10 * 60_000
	// maxObservedWriteCount bounds the writes that an attacker keeps for its batches.
	maxObservedWriteCount = 64
)

// seatAttacker runs an attack.Attacker for a liar's seat, and is its attack.Environment. It reads the
// memory of the liar's own peer only, and fills batches with the writes that providers sent there.
type seatAttacker struct {
	liar *Liar

	mutex    sync.Mutex
	attacker *attack.Attacker
	writes   []snapshot.Entry
}

// buildAttackerRules returns the rules that connect a behavior's tactics to the liar's traffic.
func buildAttackerRules(tactics []attack.Tactic) []rule {
	return []rule{
		newSeatRule(IncomingRequest, func(l *Liar, c *seatCall) verdict {
			l.updateAttacker(c.cohort, func(a *seatAttacker) {
				if sender := c.request.Sender; sender >= 0 && sender < len(c.cohort.Members) && c.request.IsSignedBy(l.networkID(), c.cohort.Members[sender].IdentityKey) {
					a.attacker.Tactics = tactics
					a.attacker.ObserveEnvelope(c.request, c.body)
				}
			})
			return unchanged
		}),
		newRule(IncomingRequest, rpc.Manifest, (*Liar).observeManifestRequest),
		newRule(IncomingRequest, rpc.Submit, (*Liar).observeWrite),
		// The honest peer's own requests would use up the lane and the attempt numbers.
		newSeatRule(OutgoingRequest, func(_ *Liar, c *seatCall) verdict { return dropIf(c.body.Request != nil) }),
	}
}

func (l *Liar) observeManifestRequest(c *manifestCall) verdict {
	var id epoch.CohortID
	switch {
	case c.request.Report != nil:
		id = c.request.Report.Recipient
	case c.request.Manifest != nil:
		id = c.request.Manifest.Cohort
	}
	l.updateAttacker(l.findCohort(id), func(a *seatAttacker) { a.attacker.ObserveHostRequest(c.request) })
	return unchanged
}

func (l *Liar) observeWrite(c *submitCall) verdict {
	if entry, err := c.request.Registration.Parse(); err == nil {
		l.updateAttacker(l.findCohort(c.request.Cohort), func(a *seatAttacker) {
			a.writes = append(a.writes[max(len(a.writes)+1-maxObservedWriteCount, 0):], entry)
		})
	}
	return unchanged
}

// updateAttacker calls update with the locked attacker of cohort, if the liar is one of its coordinators. cohort can be nil.
func (l *Liar) updateAttacker(cohort *cohortInfo, update func(*seatAttacker)) {
	if cohort == nil || !local.IsCoordinator(cohort.Cohort, cohort.ownSeat) {
		return
	}
	a, _ := l.attackers.loadOrStore(l.now(), cohort.id, &seatAttacker{liar: l}, attackerLifetime)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.attacker == nil {
		a.attacker = attack.New(attack.Config{
			Environment: a,
			Header:      cohort.header,
			Previous:    l.findHeader(cohort.id.Generation - 1),
			Cohort:      cohort.Cohort,
			LyingSeats:  cohort.lyingSeats,
			Keys:        map[int]attack.Keys{cohort.ownSeat: {Identity: l.identityKey, Seat: l.seatKey}},
			Random:      rand.New(rand.NewPCG(uint64(l.drawInt(math.MaxInt32)), 0)),
		})
	}
	update(a)
}

func (a *seatAttacker) FindHeader(generation uint64) *epoch.Header {
	return a.liar.findHeader(generation)
}

func (a *seatAttacker) FindCohort(id epoch.CohortID) *epoch.Cohort {
	if cohort := a.liar.findCohort(id); cohort != nil {
		return cohort.Cohort
	}
	return nil
}

func (a *seatAttacker) Now() int64 { return a.liar.now() }

func (*seatAttacker) GetClockOffset(int) int64 { return 0 }

func (a *seatAttacker) Schedule(delay int64, run func()) {
	time.AfterFunc(time.Duration(delay)*time.Millisecond, func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		run()
	})
}

func (a *seatAttacker) SendEnvelope(_ int, recipients []netip.AddrPort, envelope *message.Envelope) {
	sendUnintercepted(a.liar, rpc.SeatMessage, envelope, recipients)
}

func (a *seatAttacker) SendHostRequest(_ int, recipients []netip.AddrPort, request *message.HostRequest) {
	sendUnintercepted(a.liar, rpc.Manifest, request, recipients)
}

func (a *seatAttacker) SendWrite(_ int, recipients []netip.AddrPort, request *message.SubmitRequest) {
	sendUnintercepted(a.liar, rpc.Submit, request, recipients)
}

func (a *seatAttacker) Fetch(request *message.FetchRequest) *message.FetchResponse {
	return a.liar.fetchFromOwnSeat(request)
}

func (a *seatAttacker) DrawEntries(count int, _ int64) (entries []snapshot.Entry) {
	for range min(count, len(a.writes)) {
		entries = append(entries, a.writes[a.liar.drawInt(len(a.writes))])
	}
	return entries
}
