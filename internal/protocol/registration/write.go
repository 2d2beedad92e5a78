package registration

import (
	"cmp"
	"crypto/ed25519"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// template is validated content.
type template struct {
	record.Content
	// sample has the content and issue time 0. It is never sent.
	sample record.Record
}

func newTemplate(key ed25519.PrivateKey, content record.Content) (*template, error) {
	sample, err := signContent(key, content, 0)
	return &template{content, sample}, err
}

func signContent(key ed25519.PrivateKey, content record.Content, issuedAt int64) (record.Record, error) {
	content.ExpiresAt += issuedAt - content.IssuedAt
	content.IssuedAt = issuedAt
	return record.Sign(key, content)
}

// write is the effort to obtain one receipt. It can outlast several records.
type write struct {
	entry snapshot.Entry
	// startedAt is when the first record was signed, or 0.
	startedAt int64
	// submission and escalations send entry.
	submission  *submission
	escalations []*escalation
	// hasEscalated is set if an earlier record of the write was escalated.
	hasEscalated bool
}

// keepWrite returns w or a new write if isNeeded is set, and otherwise nil.
func keepWrite(w *write, isNeeded bool) *write {
	if !isNeeded {
		return nil
	}
	if w == nil {
		return &write{}
	}
	return w
}

func (w *write) isSigned() bool { return w.entry.Ticket != nil }

func (w *write) discardRecord() {
	*w = write{startedAt: w.startedAt, hasEscalated: w.hasEscalated || len(w.escalations) > 0}
}

func (w *write) setEntry(now int64, entry snapshot.Entry) {
	w.entry = entry
	w.startedAt = cmp.Or(w.startedAt, now)
}

// destination is one request to the seats of one cohort.
type destination struct {
	owner   *owner
	record  record.Record
	request *message.SubmitRequest
}

func (w *write) newDestination(target *owner, isEscalated bool) destination {
	return destination{target, w.entry.Record, &message.SubmitRequest{Cohort: target.id, Registration: w.entry.Registration(), IsEscalated: isEscalated}}
}

func (d destination) addCall(seatIndex int, out *Output) {
	recipient := d.owner.cohort.Members[seatIndex].Address
	out.Calls = append(out.Calls, Call{Recipient: recipient, Request: d.request, owner: d.owner, record: d.record, seatIndex: seatIndex})
}
