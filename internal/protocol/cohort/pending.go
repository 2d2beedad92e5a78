package cohort

import (
	"fmt"
	"maps"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
)

const (
	// maxPendingCount bounds the registrations of each entryClass that wait for a checkpoint.
	maxPendingCount = 8192
	// maxSoleRenewalCount replaces it for a renewal whose key has no other pending renewal.
	maxSoleRenewalCount = 2 * maxPendingCount
	// maxPendingPerProvider applies to each class while there is a backlog, so that a few keys cannot fill the pool.
	maxPendingPerProvider = 4
	// maxProposedCount bounds the pending registrations in one proposal, and so its fan-out cost.
	// That many typical registrations fit the transport's limit for a datagram message.
	maxProposedCount = 144
	// congestedProposedCount replaces it for congestionPeriod after a late certificate.
	congestedProposedCount = maxProposedCount / 3
	congestionPeriod       = 5_000
	// maxEarlyCount bounds the early replacements in one proposal. Without it, providers that renew
	// in every round would fill every proposal.
	maxEarlyCount = 32
	// Submissions are forwarded to the coordinators in batches.
	gossipInterval    = 250
	gossipBatchLength = 16
)

type pendingEntry struct {
	snapshot.Entry
	position   merkle.Key
	receivedAt int64
	// queuedAt is when the first of the entries that this one replaced arrived.
	queuedAt int64
	// admittedAs is the class whose limit applies to the entry.
	admittedAs entryClass
}

type providerClass struct {
	provider record.PublicKey
	class    entryClass
}

// pendingPool holds verified registrations that the durable records do not cover yet.
type pendingPool struct {
	entries         map[merkle.Key]pendingEntry
	countByProvider map[providerClass]int
	countByClass    [classCount]int
	// signedAt holds when the seat last signed a new record of each provider.
	signedAt   map[record.PublicKey]int64
	unsent     []snapshot.Registration
	gossipedAt int64
}

func newPendingPool() pendingPool {
	return pendingPool{entries: map[merkle.Key]pendingEntry{}, countByProvider: map[providerClass]int{}, signedAt: map[record.PublicKey]int64{}}
}

func (s *Seat) hasPendingCapacity(entry snapshot.Entry) bool {
	p := &s.pending
	if _, isQueued := p.entries[entry.ComputePosition()]; isQueued || len(p.entries) < maxProposedCount {
		return true
	}
	class, _ := s.classifyEntry(entry)
	providerCount := p.countByProvider[providerClass{entry.Record.Provider(), class}]
	if class == classRenewal && providerCount == 0 {
		return p.countByClass[class] < maxSoleRenewalCount
	}
	return p.countByClass[class] < maxPendingCount && providerCount < maxPendingPerProvider
}

// Submit verifies a provider's registration and queues it for the next checkpoint.
func (s *Seat) Submit(now int64, registration snapshot.Registration) error {
	s.setTime(now)
	entries, err := s.verifyRegistrations([]snapshot.Registration{registration})
	if err != nil {
		return err
	}
	if shard, isOwned := s.scope.FindShard(entries[0]); !isOwned {
		return fmt.Errorf("%w: cohort=%s does not own shard=%s", rpc.ErrRejected, s.id, shard)
	}
	if entries[0].GetRetention(s.config.Parameters).Until <= now {
		return fmt.Errorf("%w: record was issued %d ms ago", rpc.ErrRejected, now-entries[0].Record.IssuedAt())
	}
	if !s.hasPendingCapacity(entries[0]) {
		return fmt.Errorf("%w: pendingCount=%d", rpc.ErrOverloaded, len(s.pending.entries))
	}
	if s.addPending(entries[0]) {
		s.pending.unsent = append(s.pending.unsent, registration)
	}
	return nil
}

func (s *Seat) handleGossip(registrations []snapshot.Registration) error {
	if len(registrations) > gossipBatchLength {
		return fmt.Errorf("%w: batch has %d registrations, limit is %d", rpc.ErrRejected, len(registrations), gossipBatchLength)
	}
	entries, err := s.verifyRegistrations(registrations)
	for _, entry := range entries {
		if _, isOwned := s.scope.FindShard(entry); isOwned && s.hasPendingCapacity(entry) {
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
	if !isQueued {
		queued.queuedAt = s.now
		queued.admittedAs, _ = s.classifyEntry(entry)
		s.pending.countByClass[queued.admittedAs]++
		s.pending.countByProvider[providerClass{entry.Record.Provider(), queued.admittedAs}]++
	}
	s.pending.entries[position] = pendingEntry{entry, position, s.now, queued.queuedAt, queued.admittedAs}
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
		s.send(s.config.Cohort, seats, &message.SeatRequest{Cohort: s.id, Registrations: batch})
	}
	s.pending.unsent = nil
}

func (s *Seat) prunePending() {
	maps.DeleteFunc(s.pending.entries, func(_ merkle.Key, queued pendingEntry) bool {
		return queued.GetRetention(s.config.Parameters).Until <= s.now || s.durable.Records.Covers(s.layout(), queued.Entry)
	})
	maps.DeleteFunc(s.pending.signedAt, func(_ record.PublicKey, signedAt int64) bool { return s.now-signedAt > s.config.Parameters.MaxLease })
	clear(s.pending.countByProvider)
	clear(s.pending.countByClass[:])
	for _, queued := range s.pending.entries {
		s.pending.countByProvider[providerClass{queued.Record.Provider(), queued.admittedAs}]++
		s.pending.countByClass[queued.admittedAs]++
	}
}
