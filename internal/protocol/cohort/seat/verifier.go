package seat

import (
	"crypto/sha256"
	"fmt"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// A generation of a verifiedSet ends after verifiedGenerationDuration ms or maxVerifiedGenerationSize records.
const (
	verifiedGenerationDuration = 10_000
	maxVerifiedGenerationSize  = 4_096
)

// verifiedSet holds the digests of the records whose signatures the seat has recently verified. One record
// can arrive as an escalation, as a forward, and in the parallel batches of several lanes.
type verifiedSet struct {
	current, previous map[[sha256.Size]byte]bool
	rotatedAt         int64
}

func (s *verifiedSet) addRecord(now int64, r record.Record) {
	if s.current == nil || now >= s.rotatedAt+verifiedGenerationDuration || len(s.current) >= maxVerifiedGenerationSize {
		*s = verifiedSet{current: map[[sha256.Size]byte]bool{}, previous: s.current, rotatedAt: now}
	}
	s.current[r.ComputeDigest()] = true
}

func (s *verifiedSet) containsRecord(r record.Record) bool {
	digest := r.ComputeDigest()
	return s.current[digest] || s.previous[digest]
}

// entryCheck is the verification of entries. It shares no mutable state with its seat.
type entryCheck struct {
	entries []snapshot.Entry
	// known holds, for each entry, the record, the ticket and the grant that need no check.
	known      []snapshot.Entry
	parameters *epoch.Parameters
	// header has the ticket signers.
	header         *epoch.Header
	isCofactorless bool
	// admitsVersion2 is set if the cohort admits records of format version 2, which members of protocol version 3 cannot parse.
	admitsVersion2 bool
}

func (c *entryCheck) verifyEntries() error {
	batch := record.NewBatch(len(c.entries))
	batch.IsCofactorless = c.isCofactorless
	for index, entry := range c.entries {
		if entry.Record.IsVersion2() && !c.admitsVersion2 {
			return fmt.Errorf("%w: record format 2 requires protocolVersion=%d", snapshot.ErrInvalid, epoch.Version4)
		}
		if err := entry.QueueChecks(batch, c.parameters, c.header, c.known[index]); err != nil {
			return err
		}
	}
	return batch.Verify()
}

// prepareCheck returns the check of entries. An entry without a ticket must have the grant that granted holds for its provider.
// The signature rules follow the cohort's own header, on which all members agree, and the ticket signers the latest one.
func (q *writeQueue) prepareCheck(entries []snapshot.Entry, granted snapshot.State) *entryCheck {
	check := &entryCheck{
		entries: entries, known: make([]snapshot.Entry, len(entries)), parameters: q.scope.Parameters,
		header: q.getLatestHeader(), isCofactorless: q.Header.ProtocolVersion >= epoch.Version3,
		admitsVersion2: q.Header.HasVersion4(),
	}
	for index, entry := range entries {
		known := q.pool.FindByTicket(entry)
		if known.Ticket == nil {
			known, _ = granted.Find(q.layout(), entry)
		}
		if q.verified.containsRecord(entry.Record) {
			known.Record = entry.Record
		}
		check.known[index] = known
	}
	return check
}

// verifyAgainst performs the result of prepareCheck at once.
func (q *writeQueue) verifyAgainst(entries []snapshot.Entry, granted snapshot.State) error {
	if err := q.prepareCheck(entries, granted).verifyEntries(); err != nil {
		return err
	}
	for _, entry := range entries {
		q.verified.addRecord(q.now, entry.Record)
	}
	return nil
}

// verifyEntries checks entries that must have tickets.
func (q *writeQueue) verifyEntries(entries ...snapshot.Entry) error {
	return q.verifyAgainst(entries, snapshot.State{})
}
