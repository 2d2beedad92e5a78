package cohort

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"example.com/cohortnet/internal/epoch"
	"example.com/cohortnet/internal/merkle"
	"example.com/cohortnet/internal/snapshot"
	"example.com/cohortnet/internal/wire"
)

const (
	// maxPendingCount bounds the registrations that wait for a checkpoint.
	maxPendingCount = 8192
	// maxProposedCount bounds the pending registrations in one proposal, and so its fan-out cost.
	// That many typical registrations fit the transport's limit for a datagram message.
	maxProposedCount = 144
	// maxEarlyCount bounds the early replacements in one proposal. Without it, providers that renew
	// in every round would fill every proposal.
	maxEarlyCount = 32
	// Submissions are forwarded to the coordinators in batches.
	gossipInterval    = 100
	gossipBatchLength = 16
	// maxIssueLead is how far ahead of this seat's clock another honest seat can hold an issue time.
	maxIssueLead = snapshot.MaxIssueLead + 2*epoch.ClockAllowance
)

// errIssuedInFuture is the one verification failure that depends on the member's clock.
var errIssuedInFuture = errors.New("record's issue time is ahead of the member's clock")

type pendingEntry struct {
	snapshot.Entry
	position   merkle.Key
	receivedAt int64
}

// pendingPool holds verified registrations that the durable records do not cover yet.
type pendingPool struct {
	entries    map[merkle.Key]pendingEntry
	unsent     []snapshot.Registration
	gossipedAt int64
}

// Submit verifies a provider's registration and queues it for the next checkpoint.
func (s *Seat) Submit(now int64, registration snapshot.Registration) error {
	s.setTime(now)
	entries, err := s.verifyRegistrations([]snapshot.Registration{registration})
	if err != nil {
		return err
	}
	if shard, isOwned := s.scope.FindShard(entries[0]); !isOwned {
		return fmt.Errorf("%w: cohort=%s does not own shard=%s", wire.ErrRejected, s.id, shard)
	}
	if entries[0].GetRetention(s.config.Parameters).Until <= now {
		return fmt.Errorf("%w: record was issued %d ms ago", wire.ErrRejected, now-entries[0].Record.IssuedAt())
	}
	if len(s.pending.entries) >= maxPendingCount {
		return fmt.Errorf("%w: pendingCount=%d", wire.ErrOverloaded, len(s.pending.entries))
	}
	if s.addPending(entries[0]) {
		s.pending.unsent = append(s.pending.unsent, registration)
	}
	return nil
}

func (s *Seat) handleGossip(registrations []snapshot.Registration) error {
	if len(registrations) > gossipBatchLength {
		return fmt.Errorf("%w: batch has %d registrations, limit is %d", wire.ErrRejected, len(registrations), gossipBatchLength)
	}
	entries, err := s.verifyRegistrations(registrations)
	for _, entry := range entries {
		if _, isOwned := s.scope.FindShard(entry); isOwned && len(s.pending.entries) < maxPendingCount {
			s.addPending(entry)
		}
	}
	return err
}

// addPending reports whether entry was new.
func (s *Seat) addPending(entry snapshot.Entry) bool {
	position := entry.ComputePosition()
	queued, isQueued := s.pending.entries[position]
	if s.durable.Sealed || isQueued && !entry.Record.Supersedes(queued.Record) || s.durable.Records.Covers(s.layout(), entry) {
		return false
	}
	s.pending.entries[position] = pendingEntry{entry, position, s.now}
	return true
}

func (s *Seat) tickGossip() {
	if len(s.pending.unsent) == 0 || !s.fireTimer(&s.pending.gossipedAt, gossipInterval) {
		return
	}
	// A provider turns to other seats only after coordinators failed, so those also inform the reserves.
	recipientCount := epoch.CoordinatorCount
	if s.config.SeatIndex >= epoch.CoordinatorCount {
		recipientCount = epoch.ProposerCount
	}
	seats := selectSeats(s.config.Cohort, func(seat int) bool { return seat < recipientCount && seat != s.config.SeatIndex })
	for batch := range slices.Chunk(s.pending.unsent, gossipBatchLength) {
		s.send(s.config.Cohort, seats, &wire.SeatRequest{Cohort: s.id, Registrations: batch})
	}
	s.pending.unsent = nil
}

// listPending returns the oldest pending entries that arrived by receivedBy and that a checkpoint
// with timestamp can hold. Early replacements are listed apart, those of the oldest records first.
func (s *Seat) listPending(receivedBy, timestamp int64) (regular, early []snapshot.Entry) {
	s.prunePending()
	queue := slices.SortedFunc(maps.Values(s.pending.entries), func(a, b pendingEntry) int {
		return cmp.Or(cmp.Compare(a.receivedAt, b.receivedAt), a.position.Compare(b.position))
	})
	getHeldAge := func(entry snapshot.Entry) int64 {
		if held, isHeld := s.durable.Records.Find(s.layout(), entry); isHeld && (held.Record.IsWithdrawal() || !entry.Record.IsWithdrawal()) {
			return timestamp - held.Record.IssuedAt()
		}
		return math.MaxInt64 // a first record or a first withdrawal is never early
	}
	for _, queued := range queue {
		switch {
		case queued.receivedAt > receivedBy || !queued.GetRetention(s.config.Parameters).Contains(timestamp):
		case getHeldAge(queued.Entry) < s.config.Parameters.MinLease/3:
			early = append(early, queued.Entry)
		case len(regular) < maxProposedCount:
			regular = append(regular, queued.Entry)
		}
	}
	slices.SortStableFunc(early, func(a, b snapshot.Entry) int { return cmp.Compare(getHeldAge(b), getHeldAge(a)) })
	return regular, early
}

func (s *Seat) prunePending() {
	maps.DeleteFunc(s.pending.entries, func(_ merkle.Key, queued pendingEntry) bool {
		return queued.GetRetention(s.config.Parameters).Until <= s.now || s.durable.Records.Covers(s.layout(), queued.Entry)
	})
}

// verifyRegistrations parses registrations and checks those that the seat has not verified before.
// It is the only way in which an entry from the network enters the seat.
func (s *Seat) verifyRegistrations(registrations []snapshot.Registration) ([]snapshot.Entry, error) {
	entries := make([]snapshot.Entry, 0, min(len(registrations), maxPendingCount))
	var unverified []snapshot.Entry
	for _, registration := range registrations {
		entry, err := registration.Parse()
		if err != nil {
			return nil, err
		}
		if lead := entry.Record.IssuedAt() - s.now; lead > maxIssueLead {
			return nil, fmt.Errorf("%w by %d ms", errIssuedInFuture, lead)
		}
		if !s.isVerified(entry) {
			unverified = append(unverified, entry)
		}
		entries = append(entries, entry)
	}
	if err := snapshot.VerifyEntries(s.config.Parameters, s.config.Header, unverified); err != nil {
		return nil, err
	}
	return entries, nil
}

func (s *Seat) isVerified(entry snapshot.Entry) bool {
	held, _ := s.durable.Records.Find(s.layout(), entry)
	return entry.Equals(held) || entry.Equals(s.pending.entries[entry.ComputePosition()].Entry)
}

func encodeEntries(entries []snapshot.Entry) (registrations []snapshot.Registration) {
	for _, entry := range entries {
		registrations = append(registrations, entry.Registration())
	}
	return registrations
}
