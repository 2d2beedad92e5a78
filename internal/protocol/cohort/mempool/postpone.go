package mempool

import (
	"slices"

	"example.com/cohortnet/internal/format/snapshot"
)

const (
	// maxPostponedCount and maxPostponedLength, in bytes, bound the unverified escalations of a seat.
	maxPostponedCount  = 4_096
	maxPostponedLength = 4 << 20
	// forgeryPeriod is how long, in ms, a seat verifies at once after a forgery, so that it can charge the sender.
	forgeryPeriod = 300_000
	// verificationInterval is the period, in ms, whose postponed escalations are verified in one batch.
	verificationInterval = 500
)

// Postponed is an unverified escalation. If it is valid, the seat passes it to Add with its arrival time.
type Postponed struct {
	snapshot.Entry
	ArrivedAt int64
	// stored is the certified entry at the arrival, or nil.
	stored *snapshot.Entry
}

// Postpone keeps the escalation of entry unverified until it would first be offered, and reports whether it
// did. Most are saved by then, and the others are verified in batches.
func (p *Pool) Postpone(now int64, entry snapshot.Entry) bool {
	isFull := len(p.postponed) == maxPostponedCount || p.postponedLength+entry.GetFullLength() > maxPostponedLength
	if p.isCoordinator() || isFull || now < p.postponesFrom || checkIssueTime(entry.Record, now) != nil {
		return false
	}
	r, w := p.prepareWrite(now, entry, Escalated)
	if w == nil || !p.canPostpone(now, r, w) {
		return false
	}
	p.postponed = append(p.postponed, Postponed{entry, now, r.stored})
	p.postponedLength += entry.GetFullLength()
	return true
}

// ObserveForgery records that a postponed escalation was invalid. Its sender is no longer known.
func (p *Pool) ObserveForgery(now int64) { p.postponesFrom = now + forgeryPeriod }

// canPostpone reports whether the timer of w outlasts its verification in every state, and the certified state
// leaves the coordinators enough time after that.
func (p *Pool) canPostpone(now int64, r *registration, w *write) bool {
	verifiedAt := now + p.getSaveDuration()
	if w.heldAt <= p.recoversAt || w.heldAt+min(p.getSchedule(w.Record).getHoldTime(), changeHoldTime) < verifiedAt {
		return false
	}
	return r.stored == nil || w.kind == kindRenewal && p.getLapseTime(r.stored) > verifiedAt+2*lockDelay
}

// GetVerificationTime returns when TakePostponed should next be called, if it should.
func (p *Pool) GetVerificationTime() (verifyAt int64, ok bool) {
	if len(p.postponed) == 0 {
		return 0, false
	}
	return p.postponed[0].ArrivedAt + p.getSaveDuration(), true
}

// TakePostponed returns the escalations that must be added before an offer or a flag at now. A seal needs them all.
func (p *Pool) TakePostponed(now int64, isSeal bool) []Postponed {
	switch verifyAt, ok := p.GetVerificationTime(); {
	case !ok:
		return nil
	case isSeal || p.overload.getTimerStart(p.postponed[0].ArrivedAt) <= max(p.recoversAt, p.getDiscoveryTime()):
		return p.extractPostponed(func(Postponed) bool { return true })
	case now >= verifyAt:
		return p.extractPostponed(func(e Postponed) bool { return e.ArrivedAt+p.getSaveDuration() <= now+verificationInterval })
	}
	return nil
}

// TakeReclassified drops the postponed escalations that state, the state of the next certified checkpoint,
// has saved. It returns those whose stored record it replaces, which must be added before ObserveCheckpoint.
func (p *Pool) TakeReclassified(state State) []Postponed {
	changed := p.extractPostponed(func(e Postponed) bool {
		stored := findEntry(state, e.Record)
		return stored != nil && !isCovered(stored.Record, e.stored)
	})
	return slices.DeleteFunc(changed, func(e Postponed) bool { return isCovered(e.Record, findEntry(state, e.Record)) })
}

func (p *Pool) extractPostponed(isExtracted func(Postponed) bool) (extracted []Postponed) {
	remaining := p.postponed[:0]
	for _, e := range p.postponed {
		if isExtracted(e) {
			extracted = append(extracted, e)
			p.postponedLength -= e.GetFullLength()
		} else {
			remaining = append(remaining, e)
		}
	}
	clear(p.postponed[len(remaining):])
	p.postponed = remaining
	return extracted
}
