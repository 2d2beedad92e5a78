package registration

import (
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
)

const (
	// changeFanOut coordinators receive a record at once. With 20% liars, all of them lie for 0.16% of
	// records. With three it is 0.8%, which is too close to the 99th percentile if a user is waiting.
	changeFanOut  = 4
	renewalFanOut = 3
	// retryFanOut applies once the record is late. The cohort then holds it already or has no quorum,
	// and all of its providers are waiting too.
	retryFanOut = 2
	// From retry number backlogRetryCount on, most coordinators have been asked, and one call at a time awaits the receipt.
	backlogRetryCount = 3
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
	// startsAt delays the first call during a backoff, so that the backlog of a predecessor does not arrive at once.
	startsAt int64
	// retryCount counts the retries since the last receipt, which can be a provisional one.
	retryCount int
	// responder is the first coordinator that has answered without a receipt since the last retry, or nil.
	// It is asked again at once, because the retry can have reached only silent ones. In a backlog, it must report a quorum.
	responder        *int
	isResponderAsked bool
}

func (r *Registration) submitWrite(now int64, w *write, active *owner, out *Output) {
	slotDuration := r.config.Genesis.Parameters.RoundInterval
	// A batch of renewals reaches a checkpoint in the next slot, and any other in its own.
	retryAt := now + 2*slotDuration + roundMargin
	if previous := w.submission; previous == nil || previous.owner.id != active.id {
		w.submission = &submission{destination: destination{owner: active}, seatIndexes: r.random.Perm(min(len(active.cohort.Members), epoch.CoordinatorCount))}
		if previous != nil && previous.isBacklogged() && r.backoff.endsAt > 0 {
			w.submission.startsAt = r.drawPollTime(now, 0)
		}
	}
	s := w.submission
	if now < min(s.startsAt, r.backoff.endsAt) {
		out.addDeadline(s.startsAt)
		return
	}
	switch isNew := s.updateEntry(r.selectSubmittedEntry(w, active)); {
	case isNew && r.isRenewal(w):
		s.startAttempt(renewalFanOut, retryAt)
	case isNew:
		s.startAttempt(changeFanOut, retryAt-slotDuration)
	case now >= s.retryAt:
		if s.retryCount++; s.isBacklogged() && r.backoff.endsAt > 0 {
			retryAt = max(retryAt, r.drawPollTime(now, maxPollInterval/2))
		}
		s.startAttempt(retryFanOut, retryAt)
	}
	s.addCalls(message.SubmitRequest{ReceiptSince: r.getReceiptThreshold(now, w)}, s.takeRecipients(), CallTimeout, out)
	out.addDeadline(s.retryAt)
}

func (s *submission) isBacklogged() bool { return s.retryCount >= backlogRetryCount }

func (s *submission) startAttempt(fanOut int, retryAt int64) {
	s.dueCount = fanOut
	if s.isBacklogged() {
		s.dueCount = 1
	}
	s.responder = nil
	s.isResponderAsked = false
	s.retryAt = retryAt
}

func (s *submission) takeRecipients() (seatIndexes []int) {
	if s.responder != nil && !s.isResponderAsked {
		s.isResponderAsked = true
		seatIndexes = append(seatIndexes, *s.responder)
	}
	for range min(s.dueCount, len(s.seatIndexes)) {
		seatIndexes = append(seatIndexes, s.seatIndexes[s.callCount%len(s.seatIndexes)])
		s.callCount++
	}
	s.dueCount = 0
	return seatIndexes
}

// replaceCall asks another coordinator in place of one that failed, until each has been asked once.
func (s *submission) replaceCall() {
	if s.callCount+s.dueCount < len(s.seatIndexes) {
		s.dueCount++
	}
}
