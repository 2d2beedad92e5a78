package registration

import "example.com/cohortnet/internal/format/epoch"

const (
	// changeFanOut coordinators receive a record at once. With 20% liars, all of them lie for 0.16% of
	// records. With three it is 0.8%, which is too close to the 99th percentile if a user is waiting.
	changeFanOut  = 4
	renewalFanOut = 3
	// retryFanOut applies once the record is late. The cohort then holds it already or has no quorum,
	// and all of its providers are waiting too.
	retryFanOut = 2
	// roundMargin is the time, in ms, that a checkpoint needs beyond the start of its slot.
	roundMargin = 500
)

// submission asks the coordinators of one cohort for a receipt, a few at a time and in random order.
type submission struct {
	destination
	seatIndexes []int
	callCount   int
	// dueCount calls are to be made at once.
	dueCount int
	retryAt  int64
	// responder is the first coordinator that has answered without a receipt since the last retry, or nil.
	// It is asked again at once, because the retry can have reached only silent ones.
	responder        *int
	isResponderAsked bool
}

func (r *Registration) submitWrite(now int64, w *write, active *owner, isRenewal bool, out *Output) {
	slotDuration := r.config.Genesis.Parameters.RoundInterval
	// A batch of renewals reaches a checkpoint in the next slot, and any other in its own.
	retryDelay := 2*slotDuration + roundMargin
	s := w.submission
	if s == nil || s.owner.id != active.id {
		s = &submission{
			destination: w.newDestination(active, false),
			seatIndexes: r.random.Perm(min(len(active.cohort.Members), epoch.CoordinatorCount)),
			dueCount:    renewalFanOut,
			retryAt:     now + retryDelay,
		}
		if !isRenewal {
			s.dueCount = changeFanOut
			s.retryAt -= slotDuration
		}
		w.submission = s
	}
	if s.responder != nil && !s.isResponderAsked {
		s.isResponderAsked = true
		s.addCall(*s.responder, out)
	}
	if now >= s.retryAt {
		s.responder = nil
		s.isResponderAsked = false
		s.dueCount = retryFanOut
		s.retryAt = now + retryDelay
	}
	for range min(s.dueCount, len(s.seatIndexes)) {
		s.addCall(s.seatIndexes[s.callCount%len(s.seatIndexes)], out)
		s.callCount++
	}
	s.dueCount = 0
	out.addDeadline(s.retryAt)
}

// replaceCall asks another coordinator in place of one that failed, until each has been asked once.
func (s *submission) replaceCall() {
	if s.callCount+s.dueCount < len(s.seatIndexes) {
		s.dueCount++
	}
}
