package registration

import (
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// provisionalReceipt shows that a cohort holds record, and waits for its predecessors to stop. That can take
// until their header expires, so meanwhile the provider renews record on the usual schedule, and only polls in between.
type provisionalReceipt struct {
	record record.Record
	signer epoch.CohortID
}

// isRepeatedBy reports whether receipt, which proves saved unless it is forged, would tell nothing new. It accepts a nil p.
func (p *provisionalReceipt) isRepeatedBy(receipt *snapshot.Receipt, saved record.Record) bool {
	checkpoint := &receipt.Index.Certificate.Checkpoint
	return p != nil && checkpoint.IsProvisional() && checkpoint.Cohort == p.signer && !saved.Supersedes(p.record)
}

// findProvisionalRecord returns the record with the content of w that has a provisional receipt, or nil.
// It ignores that of a change, because a renewal of the listed content can have replaced it, and that of an
// earlier request, because a withdrawal can have.
func (r *Registration) findProvisionalRecord(w *write) *record.Record {
	if r.provisional == nil || !r.status.IsConfirmed && r.listed != nil {
		return nil
	}
	if saved := &r.provisional.record; saved.IssuedAt() >= r.contentSince && saved.HasSameContent(w.entry.Record) {
		return saved
	}
	return nil
}

// getProvisionalEscalationTime returns when w must be escalated to the cohorts that hold its provisional record, or 0 if it has none.
func (r *Registration) getProvisionalEscalationTime(w *write) int64 {
	saved := r.findProvisionalRecord(w)
	if saved == nil {
		return 0
	}
	return saved.IssuedAt() + r.getSchedule(*saved).GetEscalationAge() - r.getLead(w)
}

// selectSubmittedEntry returns the entry of w, or the one that active holds provisionally while the next record of w would renew it in time.
func (r *Registration) selectSubmittedEntry(w *write, active *owner) snapshot.Entry {
	saved := r.findProvisionalRecord(w)
	if saved == nil || r.provisional.signer != active.id || saved.IssuedAt() < w.startedAt || saved.IsWithdrawal() {
		return w.entry
	}
	if schedule := r.getSchedule(*saved); w.entry.Record.IssuedAt()+schedule.GetSigningInterval() > saved.IssuedAt()+schedule.GetRenewalAge(1) {
		return w.entry
	}
	return snapshot.Entry{Record: *saved, Ticket: w.entry.Ticket}
}
