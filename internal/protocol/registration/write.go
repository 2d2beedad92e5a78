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
	content record.Content
	// sample has the content in the current format, and the earliest issue time. It is never sent.
	sample record.Record
}

func (t *template) encodeSample(key ed25519.PrivateKey, isVersion1 bool) (err error) {
	t.sample, err = signContent(key, t.content, t.content.ChangedAt)
	if err == nil && isVersion1 {
		t.sample, err = signContent(key, t.content.ConvertToVersion1(), 0)
	}
	return err
}

func signContent(key ed25519.PrivateKey, content record.Content, issuedAt int64) (record.Record, error) {
	content.ExpiresAt += issuedAt - content.IssuedAt
	content.IssuedAt = issuedAt
	return record.Sign(key, content)
}

// write is the effort to obtain one receipt. It can outlast several records.
type write struct {
	entry snapshot.Entry
	// ticket is that of the latest entry, also after the record was discarded.
	ticket []byte
	// startedAt is when the first record was signed, or 0.
	startedAt int64
	// submission and escalations outlast a record, so that a new one restarts no backoff.
	submission  *submission
	escalations []*escalation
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

func (w *write) discardRecord() { w.entry = snapshot.Entry{} }

func (w *write) setEntry(now int64, entry snapshot.Entry) {
	w.entry = entry
	w.startedAt = cmp.Or(w.startedAt, now)
}

// destination is the record that a write last sent to the seats of one cohort.
type destination struct {
	owner *owner
	entry snapshot.Entry
}

// updateEntry reports whether entry differs from the one that d had.
func (d *destination) updateEntry(entry snapshot.Entry) (isNew bool) {
	isNew = !entry.Equals(d.entry)
	d.entry = entry
	return isNew
}

func (d *destination) isOriginOf(call Call) bool {
	return call.owner.id == d.owner.id && call.record.IssuedAt() == d.entry.Record.IssuedAt()
}

// addCalls sends request, completed by the cohort and the entry of d, to each of seatIndexes.
func (d *destination) addCalls(request message.SubmitRequest, seatIndexes []int, retransmissionDelay int64, out *Output) {
	request.Cohort = d.owner.id
	request.Registration = d.entry.Registration()
	for _, seatIndex := range seatIndexes {
		recipient := d.owner.cohort.Members[seatIndex].Address
		out.Calls = append(out.Calls, Call{
			Recipient: recipient, Request: &request, RetransmissionDelay: retransmissionDelay, owner: d.owner, record: d.entry.Record, seatIndex: seatIndex,
		})
	}
}
