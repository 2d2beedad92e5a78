package seat

import (
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/snapshot"
)

// View is what a seat serves to seekers and providers. It is immutable, so readers need no lock.
// All of its certificates are verified.
type View struct {
	// IsSealed is set once the seat takes no more writes.
	IsSealed bool
	// SealsAt is when the seat seals, or math.MaxInt64 while that is unknown.
	SealsAt int64
	// IsCatchingUp is set while a restarted seat neither signs nor serves.
	IsCatchingUp bool
	// AckCount is the number of votes in the latest certificate or failed round.
	AckCount int

	scope     snapshot.Scope
	members   []epoch.Member
	seatIndex int
	certified []certifiedState
	signed    []signedState
	compacted []certifiedState
}

// GetLatest returns the latest certificate, or nil, and its state.
func (v *View) GetLatest() (*snapshot.Certificate, snapshot.State) {
	if len(v.certified) == 0 {
		return nil, snapshot.State{}
	}
	latest := v.certified[len(v.certified)-1]
	return latest.Certificate, latest.version.State
}

// FindSeal returns the latest seal, or nil.
func (v *View) FindSeal() *snapshot.Certificate {
	isSeal := func(c certifiedState) bool { return c.Checkpoint.IsSealed() }
	seal, _ := v.findLatest(isSeal, isSeal)
	return seal.Certificate
}

func (v *View) ownsLeaf(shard epoch.ShardID) bool {
	layout := &v.scope.Header.Layout
	return shard.Prefix.IsValid() && layout.IsLeaf(shard) && layout.FindCohort(shard) == v.scope.Index
}

// GetIndexProof returns the proof of a leaf shard under the latest certificate that is bounded and
// fresh at now, or else under the latest readable one. It returns nil if there is none.
func (v *View) GetIndexProof(shard epoch.ShardID, now int64) *snapshot.IndexProof {
	if !v.ownsLeaf(shard) {
		return nil
	}
	best, found := v.findLatest(
		func(c certifiedState) bool { return c.Checkpoint.IsReadable() },
		func(c certifiedState) bool {
			return c.IsBounded() && now-c.Checkpoint.Timestamp <= epoch.MaxSnapshotAge
		})
	if !found {
		return nil
	}
	return best.version.State.Prove(best.OmitRest(), shard)
}

// findLatest returns the latest state that is eligible and preferred, or else the latest eligible one.
func (v *View) findLatest(isEligible, isPreferred func(certifiedState) bool) (best certifiedState, found bool) {
	for _, c := range slices.Backward(v.certified) {
		switch {
		case !isEligible(c):
		case isPreferred(c):
			return c, true
		case !found:
			best, found = c, true
		}
	}
	return best, found
}

// GetShard returns the version of a shard that has root, if the seat recently signed it or saw it certified.
func (v *View) GetShard(id epoch.ShardID, root merkle.Hash) (snapshot.Shard, bool) {
	if !v.ownsLeaf(id) {
		return snapshot.Shard{}, false
	}
	for _, states := range [...][]certifiedState{v.certified, v.compacted} {
		for _, c := range slices.Backward(states) {
			if shard := c.version.State.GetShard(id); shard.Root() == root {
				return shard, true
			}
		}
	}
	for _, s := range slices.Backward(v.signed) {
		if shard := s.version.State.GetShard(id); shard.Root() == root {
			return shard, true
		}
	}
	return snapshot.Shard{}, false
}

// FindReceipt returns a receipt for entry or for a record that supersedes it, or nil. The receipt is
// provisional only if a gap prevents any other, which can last for minutes.
func (v *View) FindReceipt(entry snapshot.Entry) *snapshot.Receipt {
	latest, _ := v.GetLatest()
	best, found := v.findLatest(
		func(c certifiedState) bool {
			// The latest state covers every one that is older by more than the voting window.
			isRecent := c.Checkpoint.Timestamp >= latest.Checkpoint.Timestamp-votingWindow
			isReportable := c.Checkpoint.Kind == snapshot.KindState || c.Checkpoint.IsProvisional() && c.Checkpoint.HasGap
			return isRecent && isReportable && c.version.State.Covers(&v.scope.Header.Layout, entry)
		},
		func(c certifiedState) bool { return c.Checkpoint.Kind == snapshot.KindState })
	if !found {
		return nil
	}
	state := best.version.State
	shard, _ := v.scope.FindShard(entry)
	return &snapshot.Receipt{Index: *state.Prove(best.Certificate, shard), Key: state.GetShard(shard).ProveKey(entry.ComputePosition())}
}

// FindReceiptSince returns a receipt, never a provisional one, for a record that has the content of entry
// and was issued at since or later. It returns nil if the state has no such record, or since is 0.
func (v *View) FindReceiptSince(entry snapshot.Entry, since int64) *snapshot.Receipt {
	if since == 0 {
		return nil
	}
	_, state := v.GetLatest()
	stored, found := state.Find(&v.scope.Header.Layout, entry)
	if !found || stored.Record.IssuedAt() < since || !stored.Record.HasSameContent(entry.Record) {
		return nil
	}
	receipt := v.FindReceipt(stored)
	if receipt == nil || receipt.Index.Certificate.Checkpoint.IsProvisional() {
		return nil
	}
	return receipt
}

// HasSameReceipts reports whether other, which can be nil, answers every submission as v does.
func (v *View) HasSameReceipts(other *View) bool {
	isSame := func(a, b certifiedState) bool { return a.Certificate == b.Certificate }
	return v == other || other != nil && v.IsSealed == other.IsSealed && slices.EqualFunc(v.certified, other.certified, isSame)
}
