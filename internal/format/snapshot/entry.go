package snapshot

import (
	"bytes"
	"fmt"
	"math"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

const (
	// MaxIssueLead is how far, in milliseconds, a record's issue time may be ahead of the checkpoint
	// that certifies its batch: the longest slot, and the clock errors of the provider and the coordinator.
	MaxIssueLead = epoch.MaxSnapshotAge/4 + 2*epoch.ClockAllowance
	// RetentionMargin exceeds the spread between the timestamps of concurrent checkpoints.
	RetentionMargin = 10_000
)

// Registration is the wire form of an Entry.
type Registration struct {
	_      struct{} `cbor:",toarray"`
	Record []byte
	Ticket []byte // an encoded epoch.Ticket
}

// Entry is a record with its admission. Shard roots hash only the record.
type Entry struct {
	Record record.Record
	// Ticket is set until the entry is in a certified batch.
	Ticket []byte
	// Grant is zero on replicas.
	Grant Grant
}

// Parse checks the structure of the record.
func (r Registration) Parse() (Entry, error) {
	parsed, err := record.Parse(r.Record)
	return Entry{Record: parsed, Ticket: r.Ticket, Grant: ReadGrant(r.Ticket)}, err
}

// ParseRegistrations parses each element of registrations.
func ParseRegistrations(registrations []Registration) (entries []Entry, err error) {
	entries = make([]Entry, len(registrations))
	for i, registration := range registrations {
		if entries[i], err = registration.Parse(); err != nil {
			return nil, err
		}
	}
	return entries, nil
}

// supersedes is a total order on the entries of one provider and topic, so all members keep the same grant.
func (e Entry) supersedes(other Entry) bool {
	if bytes.Equal(e.Record.Bytes(), other.Record.Bytes()) {
		return e.Grant.Compare(other.Grant) > 0
	}
	return e.Record.Supersedes(other.Record)
}

// Registration returns the wire form of e.
func (e Entry) Registration() Registration {
	return Registration{Record: e.Record.Bytes(), Ticket: e.Ticket}
}

// ComputePosition returns the entry's key in its shard.
func (e Entry) ComputePosition() merkle.Key {
	return epoch.ComputePosition(e.Record.Topic(), e.Record.Provider())
}

// getDeletionTime returns the first timestamp at which no state holds e. Every older record of the
// provider has expired by then, so a replay cannot undo a withdrawal or a replacement.
func (e Entry) getDeletionTime(parameters *epoch.Parameters) int64 {
	return e.Record.IssuedAt() + parameters.MaxLease + RetentionMargin
}

func (e Entry) commit(isLive bool) merkle.Commitment {
	commitment := merkle.Commitment{Key: e.ComputePosition(), Digest: e.Record.ComputeDigest()}
	if isLive {
		commitment.Weight = 1
	}
	return commitment
}

// newLeaf returns e with weight 1 or 0, valid for exactly the timestamps that justify that weight.
func (e Entry) newLeaf(parameters *epoch.Parameters, isLive bool) *merkle.Leaf[Entry] {
	validity := merkle.Interval{From: math.MinInt64, Until: e.getDeletionTime(parameters)}
	lapsesAt := e.Record.ExpiresAt()
	if e.Record.IsWithdrawal() {
		lapsesAt = validity.From
	}
	if isLive {
		validity.Until = lapsesAt
	} else {
		validity.From = lapsesAt
	}
	return &merkle.Leaf[Entry]{Commitment: e.commit(isLive), Validity: validity, Value: e}
}

// VerifyEntries checks the network, lease length, admission and signature of every entry. An entry without
// a ticket must have the grant that certified, a state under header's layout, holds for its provider.
// The result does not depend on the current time.
func VerifyEntries(parameters *epoch.Parameters, header *epoch.Header, entries []Entry, certified State) error {
	batch := record.NewBatch(len(entries))
	for _, entry := range entries {
		previous, _ := certified.Find(&header.Layout, entry)
		if err := entry.QueueChecks(batch, parameters, header, previous); err != nil {
			return err
		}
	}
	return batch.Verify()
}

// QueueChecks applies the checks of VerifyEntries to e, and leaves its signatures to batch. It skips what e
// shares with previous, a valid entry of the same topic and provider or the zero value.
func (e Entry) QueueChecks(batch *record.Batch, parameters *epoch.Parameters, header *epoch.Header, previous Entry) error {
	r := e.Record
	if r.Network() != header.Network {
		return fmt.Errorf("%w: network=%s", record.ErrWrongScope, r.Network())
	}
	if lease := r.Lease(); !r.IsWithdrawal() && (lease < parameters.MinLease || lease > parameters.MaxLease) {
		return fmt.Errorf("%w: lease=%d ms, expected %d to %d", ErrInvalid, lease, parameters.MinLease, parameters.MaxLease)
	}
	hasNewTicket := len(e.Ticket) > 0 && !bytes.Equal(e.Ticket, previous.Ticket)
	if hasNewTicket || e.Grant != previous.Grant || !e.Grant.Admits(r) {
		if err := header.QueueTicket(batch, e.Ticket, r); err != nil {
			return err
		}
	}
	if !bytes.Equal(r.Bytes(), previous.Record.Bytes()) {
		batch.AddRecord(r)
	}
	return nil
}
