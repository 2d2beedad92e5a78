package cohort

import (
	"fmt"
	"slices"

	"example.com/cohortnet/internal/epoch"
	"example.com/cohortnet/internal/merkle"
	"example.com/cohortnet/internal/snapshot"
	"example.com/cohortnet/internal/wire"
)

// maxServedCount bounds the registrations of bases that a proposer serves during one turn.
const maxServedCount = 4096

// buildTransfer returns state as a delta from the first of baseRoots that the seat holds.
func (s *Seat) buildTransfer(state snapshot.State, baseRoots []merkle.Hash, isSelected snapshot.ShardFilter) *wire.Transfer {
	versions := s.listVersions()
	var base snapshot.State
	for _, root := range baseRoots[:min(len(baseRoots), maxBaseCount)] {
		if base, _ = versions.find(root); base.Root() != (merkle.Hash{}) {
			break
		}
	}
	return &wire.Transfer{BaseRoot: base.Root(), Delta: state.ComputeDelta(base, isSelected)}
}

// applyTransfer rebuilds a transferred state from one of bases and verifies its new entries. It
// skips those that the seat does not own, three quarters of a splitting shard, because no merge keeps them.
func (s *Seat) applyTransfer(transfer *wire.Transfer, bases stateList, isSelected snapshot.ShardFilter) (snapshot.State, error) {
	base, found := bases.find(transfer.BaseRoot)
	if !found {
		return snapshot.State{}, fmt.Errorf("%w: transfer has a base that was not offered", snapshot.ErrInvalid)
	}
	owned := slices.DeleteFunc(transfer.Delta.ListRegistrations(), func(registration snapshot.Registration) bool {
		entry, err := registration.Parse()
		if err != nil {
			return false
		}
		_, isOwned := s.scope.FindShard(entry)
		return !isOwned
	})
	if _, err := s.verifyRegistrations(owned); err != nil {
		return snapshot.State{}, err
	}
	return base.ApplyDelta(s.config.Parameters, &transfer.Delta, isSelected)
}

func (s *Seat) isOwnLeaf(shard epoch.ShardID) bool {
	return s.layout().IsLeaf(shard) && s.layout().FindCohort(shard) == s.id.Index
}

func (s *Seat) serveVersion(request *wire.VersionRequest) *wire.Transfer {
	state, found := s.listVersions().find(request.Root)
	if !found {
		return nil
	}
	transfer := s.buildTransfer(state, request.BaseRoots, s.isOwnLeaf)
	if t := s.turn; t != nil {
		// Many members ask a proposer at once. Those that it refuses then find the state on the others.
		if t.servedCount > maxServedCount {
			return nil
		}
		t.servedCount += len(transfer.Delta.ListRegistrations())
	}
	return transfer
}

// fetchVersion asks the member at seat for the state with root, and adds it to the versions.
func (s *Seat) fetchVersion(seat int, root merkle.Hash) {
	bases := s.listVersions()
	request := &wire.SeatRequest{Cohort: s.id, Version: &wire.VersionRequest{Root: root, BaseRoots: bases.listBaseRoots()}}
	s.call(s.config.Cohort, []int{seat}, request, transferTimeout, func(_ int, response *wire.SeatResponse) error {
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
		return nil
	})
}
