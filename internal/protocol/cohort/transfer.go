package cohort

import (
	"fmt"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
)

const (
	// maxServedCount bounds the registrations of certified bases that a proposer serves during one turn.
	maxServedCount = 1024
	// maxStubCount exceeds the records that a cohort can save within the default longest lease.
	maxStubCount = 1 << 16
	// A transfer of more than bulkThreshold registrations is a bulk transfer.
	bulkThreshold = maxProposedCount / 2
	// bulkHedgeDelay is the shortest time for which a bulk transfer excludes another.
	bulkHedgeDelay = 500
)

// bulkLimiter keeps a seat from downloading one large state many times over. A few unanswered
// requests indicate liars, but more indicate overload, which further downloads would sustain.
type bulkLimiter struct {
	requestedAt     int64
	unansweredCount int
}

// buildOffer returns the offer of a request that is sent at now.
func (l *bulkLimiter) buildOffer(now int64, bases stateList) message.TransferOffer {
	delay := int64(bulkHedgeDelay) << min(max(l.unansweredCount-2, 0), 3)
	allowsBulk := l.unansweredCount == 0 || now >= l.requestedAt+delay || now < l.requestedAt
	if allowsBulk {
		l.requestedAt = now
		l.unansweredCount++
	}
	return message.TransferOffer{BaseRoots: bases.listBaseRoots(), AllowsBulk: allowsBulk}
}

func (l *bulkLimiter) observeResponse(offer message.TransferOffer) {
	if offer.AllowsBulk {
		l.unansweredCount = 0
	}
}

// buildTransfer returns state as a delta from the first offered base that the seat holds, or nil
// if offer does not allow its size.
func (s *Seat) buildTransfer(state snapshot.State, offer message.TransferOffer, isSelected snapshot.ShardFilter) *message.Transfer {
	versions := s.listVersions()
	var base snapshot.State
	for _, root := range offer.BaseRoots[:min(len(offer.BaseRoots), maxBaseCount)] {
		if base, _ = versions.find(root); base.Root() != (merkle.Hash{}) {
			break
		}
	}
	delta := state.ComputeDelta(base, isSelected)
	if !offer.AllowsBulk && delta.CountRegistrations() > bulkThreshold {
		return nil
	}
	return &message.Transfer{BaseRoot: base.Root(), Delta: delta}
}

// applyTransfer rebuilds a transferred state from one of bases and verifies its new entries.
func (s *Seat) applyTransfer(transfer *message.Transfer, bases stateList, isSelected snapshot.ShardFilter) (snapshot.State, error) {
	stubCount := 0
	for _, change := range transfer.Delta.Changes {
		if stubCount += len(change.Stubs); stubCount > maxStubCount {
			return snapshot.State{}, fmt.Errorf("%w: transfer has more than %d stubs", snapshot.ErrInvalid, maxStubCount)
		}
		isOwned := func(stub snapshot.Stub) bool { return s.scope.OwnsPosition(change.Shard.Topic, stub.Position) }
		if slices.ContainsFunc(change.Stubs, isOwned) {
			return snapshot.State{}, fmt.Errorf("%w: transfer omits an inherited record of shard=%s", snapshot.ErrInvalid, change.Shard)
		}
	}
	base, found := bases.find(transfer.BaseRoot)
	if !found {
		return snapshot.State{}, fmt.Errorf("%w: transfer has a base that was not offered", snapshot.ErrInvalid)
	}
	if _, err := s.verifyRegistrations(transfer.Delta.ListRegistrations()); err != nil {
		return snapshot.State{}, err
	}
	return base.ApplyDelta(s.config.Parameters, &transfer.Delta, isSelected)
}

func (s *Seat) isOwnLeaf(shard epoch.ShardID) bool {
	return s.layout().IsLeaf(shard) && s.layout().FindCohort(shard) == s.id.Index
}

func (s *Seat) serveVersion(request *message.VersionRequest) *message.Transfer {
	state, found := s.listVersions().find(request.Root)
	if !found {
		return nil
	}
	transfer := s.buildTransfer(state, request.Offer, s.isOwnLeaf)
	isCertified := func(c *certifiedState) bool { return c.records.Root() == request.Root }
	if t := s.turn; t != nil && transfer != nil && slices.ContainsFunc(s.view.certified, isCertified) {
		// Many members ask a proposer at once. Those that it refuses then find the state on the others.
		if t.servedCount > maxServedCount {
			return nil
		}
		t.servedCount += transfer.Delta.CountRegistrations()
	}
	return transfer
}

// fetchVersion asks the member at seat for the state with root, and adds it to the versions.
func (s *Seat) fetchVersion(seat int, root merkle.Hash, limiter *bulkLimiter) {
	bases := s.listVersions()
	offer := limiter.buildOffer(s.now, bases)
	request := &message.SeatRequest{Cohort: s.id, Version: &message.VersionRequest{Root: root, Offer: offer}}
	s.call(s.config.Cohort, []int{seat}, request, transferTimeout, func(_ int, response *message.SeatResponse) error {
		limiter.observeResponse(offer)
		if _, isHeld := s.listVersions().find(root); isHeld || response.Transfer == nil {
			return nil
		}
		state, err := s.applyTransfer(response.Transfer, bases, s.isOwnLeaf)
		if err != nil {
			return err
		}
		if state.Root() != root || len(response.Transfer.Delta.Summaries) > 0 {
			return fmt.Errorf("%w: transfer does not hold the records of root=%x", snapshot.ErrInvalid, root[:8])
		}
		s.history.addVersion(s.now, state)
		s.resumeDecisions()
		return nil
	})
}
