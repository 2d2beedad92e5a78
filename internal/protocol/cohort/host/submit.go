package host

import (
	"bytes"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/local"
	"example.com/cohortnet/internal/protocol/cohort/overdue"
	"example.com/cohortnet/internal/protocol/cohort/seat"
)

// SubmitTimeout is how long a seat waits for a receipt before it answers without one.
const SubmitTimeout = 3_500

// Submit passes a provider's write to a seat. Unless it returns an error, the host calls reply exactly
// once, from this call or from an Advance within SubmitTimeout. reply must not call the host.
func (h *Host) Submit(now int64, request *message.SubmitRequest, reply func(*message.SubmitResponse)) error {
	h.setTime(now)
	entry, err := request.Registration.Parse()
	if err != nil {
		return err
	}
	if active := h.peer.FindActiveHeader(); active != nil && active.Generation > request.Cohort.Generation && !active.HasCohort(request.Cohort) {
		reply(&message.SubmitResponse{ActiveGeneration: active.Generation, Certificate: h.findFinalCertificate(now, request.Cohort)})
		return nil
	}
	s, err := h.requireSeat(request.Cohort)
	if err != nil {
		return err
	}
	if receipt := s.core.View().FindReceiptSince(entry, request.ReceiptSince); receipt != nil {
		reply(&message.SubmitResponse{Receipt: omitSubmittedRecord(receipt, entry)})
		return nil
	}
	if err := s.core.Submit(now, request.Registration, request.IsEscalated); err != nil {
		return err
	}
	s.core.ObserveReceiptThreshold(now, entry.Record, request.ReceiptSince)
	s.markDue()
	if request.IsEscalated || !local.IsCoordinator(s.core.Cohort, s.core.SeatIndex) {
		reply(&message.SubmitResponse{Certificate: s.core.FindWaiver(now)})
		return nil
	}
	s.submissions.add(submission{entry, request.ReceiptSince, now + SubmitTimeout, reply}, s.core.View())
	return nil
}

// findFinalCertificate returns the seal that ends the escalations to the replaced cohort, or else its waiver, or nil.
func (h *Host) findFinalCertificate(now int64, cohort epoch.CohortID) *snapshot.Certificate {
	s := h.findSeat(cohort)
	if s == nil {
		return nil
	}
	if latest := s.core.FindCertificate(); latest != nil && latest.Checkpoint.IsSealed() {
		return latest
	}
	return s.core.FindWaiver(now)
}

// omitSubmittedRecord removes from receipt, which can be nil, the record that its provider has just sent.
func omitSubmittedRecord(receipt *snapshot.Receipt, submitted snapshot.Entry) *snapshot.Receipt {
	if receipt != nil && bytes.Equal(receipt.Key.Record, submitted.Record.Bytes()) {
		receipt.Key.Record = nil
	}
	return receipt
}

// submission is a provider's call that waits for a receipt.
type submission struct {
	entry        snapshot.Entry
	receiptSince int64
	expiresAt    int64
	reply        func(*message.SubmitResponse)
}

// submissionQueue holds one seat's submissions in the order of their expiry.
type submissionQueue struct {
	peer    *local.Peer
	core    *seat.Seat
	waiting []submission
	// checkedView is the view in which no element of waiting has a receipt.
	checkedView *seat.View
	hasWaiver   bool
}

// add answers s if view can, and otherwise queues it.
func (q *submissionQueue) add(s submission, view *seat.View) {
	receipt := view.FindReceipt(s.entry)
	if receipt == nil {
		receipt = view.FindReceiptSince(s.entry, s.receiptSince)
	}
	if receipt == nil && !view.IsSealed && q.peer.Now < s.expiresAt {
		q.waiting = append(q.waiting, s)
		return
	}
	response := &message.SubmitResponse{Receipt: omitSubmittedRecord(receipt, s.entry), AckCount: view.AckCount}
	if receipt == nil {
		response.Certificate = q.selectCertificate(s, view)
	}
	if active := q.peer.FindActiveHeader(); active != nil && view.IsSealed {
		response.ActiveGeneration = active.Generation
	}
	s.reply(response)
}

// selectCertificate prefers the waiver, except for a new provider's first attempt. Unless that provider
// sees a certified state, it escalates to every earlier owner.
func (q *submissionQueue) selectCertificate(s submission, view *seat.View) *snapshot.Certificate {
	waiver, latest := q.core.FindWaiver(q.peer.Now), q.core.FindCertificate()
	isFirstAttempt := q.peer.Now < s.receiptSince+overdue.EscalationDelay/2
	if waiver == nil || isFirstAttempt && latest != nil && latest.Checkpoint.Kind == snapshot.KindState && view.FindReceiptSince(s.entry, 1) == nil {
		return latest
	}
	return waiver
}

// sendReplies answers the submissions that have a receipt or have expired, and all of them with the first waiver. It returns the next expiry.
func (q *submissionQueue) sendReplies(view *seat.View) (deadline int64) {
	if !view.HasSameReceipts(q.checkedView) {
		q.checkedView = view
		waiting := q.waiting
		q.waiting = nil
		for _, s := range waiting {
			q.add(s, view)
		}
	}
	hadWaiver := q.hasWaiver
	q.hasWaiver = q.core.FindWaiver(q.peer.Now) != nil
	for len(q.waiting) > 0 {
		first := q.waiting[0]
		if q.peer.Now < first.expiresAt && (hadWaiver || !q.hasWaiver) {
			return first.expiresAt
		}
		q.waiting = q.waiting[1:]
		first.expiresAt = q.peer.Now
		q.add(first, view)
	}
	return local.NoDeadline
}
