package snapshot

import (
	"fmt"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
)

// Stub is the hashed part of a record. A cohort that inherits a quarter of a shard needs only the
// stubs of the other records to check the certified root. A State with stubs supports only Root,
// ApplyDelta and, as the receiver, ListUncovered.
type Stub struct {
	_        struct{} `cbor:",toarray"`
	Position merkle.Key
	Digest   merkle.Hash
	IsLive   bool
}

func (e Entry) isStub() bool { return len(e.Record.Bytes()) == 0 }

// RestrictTo replaces the records that scope does not own by stubs.
func (d *Delta) RestrictTo(scope Scope) {
	for i := range d.Changes {
		change := &d.Changes[i]
		change.Delta.Puts = slices.DeleteFunc(change.Delta.Puts, func(put Put) bool {
			entry, err := put.Registration.Parse()
			if err != nil || scope.OwnsPosition(change.Shard.Topic, entry.ComputePosition()) {
				return false
			}
			change.Stubs = append(change.Stubs, Stub{Position: entry.ComputePosition(), Digest: entry.Record.ComputeDigest(), IsLive: put.IsLive})
			return true
		})
	}
}

func (s Shard) putStubs(prefix epoch.Prefix, stubs []Stub) (Shard, error) {
	changes := merkle.Changes[Entry]{}
	for _, stub := range stubs {
		if !prefix.Contains(stub.Position) {
			return Shard{}, fmt.Errorf("%w: stub lies outside prefix=%s", ErrInvalid, prefix)
		}
		leaf := &merkle.Leaf[Entry]{Commitment: merkle.Commitment{Key: stub.Position, Digest: stub.Digest}}
		if stub.IsLive {
			leaf.Weight = 1
		}
		changes.Put(leaf)
	}
	return Shard{s.Update(changes)}, nil
}
