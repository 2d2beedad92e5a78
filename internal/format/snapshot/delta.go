package snapshot

import (
	"fmt"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
)

// ShardFilter selects the shards whose records a Delta carries.
type ShardFilter func(epoch.ShardID) bool

// SelectAllShards is the ShardFilter of a whole state.
func SelectAllShards(epoch.ShardID) bool { return true }

// ShardChange is the delta of one selected shard.
type ShardChange struct {
	_     struct{} `cbor:",toarray"`
	Shard epoch.ShardID
	Delta ShardDelta
	Stubs codec.List[Stub]
}

// Delta turns one State into another. Manifests and unselected shards travel as Summaries, so a
// successor can check the certified root while it downloads only the records that it inherits.
type Delta struct {
	_         struct{} `cbor:",toarray"`
	Changes   codec.List[ShardChange]
	Summaries codec.List[Summary]
}

// ComputeDelta returns the changes from base to s.
func (s State) ComputeDelta(base State, isSelected ShardFilter) (delta Delta) {
	for before, after := range s.diff(base) {
		if id := after.summary.Shard; len(after.summary.Manifest) == 0 && isSelected(id) {
			delta.Changes = append(delta.Changes, ShardChange{Shard: id, Delta: after.shard.ComputeDelta(before.shard, true)})
		} else {
			delta.Summaries = append(delta.Summaries, after.summary)
		}
	}
	return delta
}

// ApplyDelta returns s with delta applied. In the result, the summary of every selected shard is
// computed from records that belong in it. Signatures, tickets and stubs are left to the caller.
func (s State) ApplyDelta(parameters *epoch.Parameters, delta *Delta, isSelected ShardFilter) (State, error) {
	changes := merkle.Changes[indexItem]{}
	for _, summary := range delta.Summaries {
		if !summary.Shard.Prefix.IsValid() || len(summary.Manifest) == 0 && isSelected(summary.Shard) {
			return State{}, fmt.Errorf("%w: delta omits the records of shard=%s", ErrInvalid, summary.Shard)
		}
		putItem(changes, indexItem{summary: summary})
	}
	for _, change := range delta.Changes {
		id := change.Shard
		if !id.Prefix.IsValid() || !isSelected(id) {
			return State{}, fmt.Errorf("%w: delta has records of unselected shard=%s", ErrInvalid, id)
		}
		before := s.GetShard(id)
		after, err := before.ApplyDelta(parameters, change.Delta)
		if err != nil {
			return State{}, err
		}
		for _, leaf := range after.Diff(before.Tree) {
			if leaf != nil && (leaf.Value.Record.Topic() != id.Topic || !id.Prefix.Contains(leaf.Key)) {
				return State{}, fmt.Errorf("%w: delta puts a foreign record in shard=%s", ErrInvalid, id)
			}
		}
		if after, err = after.putStubs(id.Prefix, change.Stubs); err != nil {
			return State{}, err
		}
		putShard(changes, id, after)
	}
	return State{s.index.Update(changes)}, nil
}

// ListRegistrations returns every registration that d inserts.
func (d *Delta) ListRegistrations() (registrations []Registration) {
	for _, change := range d.Changes {
		for _, put := range change.Delta.Puts {
			registrations = append(registrations, put.Registration)
		}
	}
	return registrations
}

// CountRegistrations returns the number of registrations that d inserts.
func (d *Delta) CountRegistrations() (count int) {
	for _, change := range d.Changes {
		count += len(change.Delta.Puts)
	}
	return count
}
