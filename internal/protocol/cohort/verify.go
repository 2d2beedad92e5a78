package cohort

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/snapshot"
)

const (
	// maxIssueLead is how far ahead of this seat's clock another honest seat can hold an issue time.
	maxIssueLead = snapshot.MaxIssueLead + 2*epoch.ClockAllowance
	// maxVerifiedCount bounds a verifiedCache.
	maxVerifiedCount = 8192
)

// errIssuedInFuture is the one verification failure that depends on the member's clock.
var errIssuedInFuture = errors.New("record's issue time is ahead of the member's clock")

// verifiedCache holds recently verified entries by position. Failed proposals and hedged transfers
// repeat their entries, and they do so most when the member is already short of CPU time.
type verifiedCache map[merkle.Key]verifiedEntry

type verifiedEntry struct {
	snapshot.Entry
	verifiedAt int64
}

// verifyRegistrations parses registrations and checks those that the seat has not verified before.
func (s *Seat) verifyRegistrations(registrations []snapshot.Registration) ([]snapshot.Entry, error) {
	entries, err := s.parseRegistrations(registrations)
	if err == nil {
		err = s.verifyEntries(entries)
	}
	if err != nil {
		return nil, err
	}
	return entries, nil
}

func (s *Seat) parseRegistrations(registrations []snapshot.Registration) ([]snapshot.Entry, error) {
	entries := make([]snapshot.Entry, 0, len(registrations))
	for _, registration := range registrations {
		entry, err := registration.Parse()
		if err != nil {
			return nil, err
		}
		if lead := entry.Record.IssuedAt() - s.now; lead > maxIssueLead {
			return nil, fmt.Errorf("%w by %d ms", errIssuedInFuture, lead)
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// verifyEntries must accept an entry from the network before the seat keeps it.
func (s *Seat) verifyEntries(entries []snapshot.Entry) error {
	unverified := slices.DeleteFunc(slices.Clone(entries), s.isVerified)
	if err := snapshot.VerifyEntries(s.config.Parameters, s.config.Header, unverified, s.durable.Records); err != nil {
		return err
	}
	for _, entry := range unverified[:min(len(unverified), maxVerifiedCount-len(s.verified))] {
		s.verified[entry.ComputePosition()] = verifiedEntry{entry, s.now}
	}
	return nil
}

func (s *Seat) isVerified(entry snapshot.Entry) bool {
	position := entry.ComputePosition()
	if entry.Equals(s.verified[position].Entry) || entry.Equals(s.pending.entries[position].Entry) {
		return true
	}
	held, _ := s.durable.Records.Find(s.layout(), entry)
	return entry.Equals(held)
}

// pruneVerified replaces the map after the burst of a handover, because a map never shrinks.
func (s *Seat) pruneVerified() {
	previousCount := len(s.verified)
	maps.DeleteFunc(s.verified, func(_ merkle.Key, entry verifiedEntry) bool { return s.now-entry.verifiedAt > versionRetention })
	if len(s.verified) < previousCount/2 {
		s.verified = maps.Collect(maps.All(s.verified))
	}
}

func encodeEntries(entries []snapshot.Entry) (registrations []snapshot.Registration) {
	for _, entry := range entries {
		registrations = append(registrations, entry.Registration())
	}
	return registrations
}
