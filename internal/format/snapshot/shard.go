package snapshot

import (
	"fmt"
	"math/bits"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// Shard is one immutable version of a shard's records. Live records have weight 1, so Weight is
// the population. Withdrawn and expired records have weight 0. The zero value is empty.
type Shard struct{ merkle.Tree[Entry] }

// RankProof holds the records at a list of ranks and the Merkle proof for all of them.
type RankProof struct {
	_       struct{} `cbor:",toarray"`
	Records [][]byte
	Path    []byte
}

// EstimateRankProofLength returns the typical size in bytes of a proof of rankCount random ranks
// of a shard with population live records.
func EstimateRankProofLength(rankCount, population int) int {
	const recordLength, siblingLength = 280, 36
	return rankCount * (recordLength + siblingLength*bits.Len(uint(population/max(rankCount, 1))))
}

// ComputeLength returns the approximate size of the encoded proof, in bytes.
func (p *RankProof) ComputeLength() int {
	length := len(p.Path)
	for _, encoded := range p.Records {
		length += len(encoded)
	}
	return length
}

// ProveRanks returns the records at ranks, which must be strictly ascending and below s.Weight().
func (s Shard) ProveRanks(ranks []uint32) (RankProof, error) {
	leaves, path, err := s.Tree.ProveRanks(ranks)
	records := make([][]byte, len(leaves))
	for i, leaf := range leaves {
		records[i] = leaf.Value.Record.Bytes()
	}
	return RankProof{Records: records, Path: path}, err
}

// Verify returns the records at ranks in the shard with root. It does not check their signatures.
func (p *RankProof) Verify(root merkle.Hash, ranks []uint32) ([]record.Record, error) {
	computed, records, err := p.ComputeRoot(ranks)
	if err == nil && computed != root {
		return nil, fmt.Errorf("%w: root=%x", merkle.ErrInvalidProof, root[:8])
	}
	return records, err
}

// ComputeRoot returns the records of p, and the root of the shard in which they have ranks. The caller must authenticate that.
func (p *RankProof) ComputeRoot(ranks []uint32) (root merkle.Hash, _ []record.Record, err error) {
	if len(p.Records) != len(ranks) {
		return root, nil, fmt.Errorf("%w: recordCount=%d, rankCount=%d", ErrInvalid, len(p.Records), len(ranks))
	}
	records := make([]record.Record, len(ranks))
	leaves := make([]merkle.Commitment, len(ranks))
	for i, encoded := range p.Records {
		if records[i], err = record.Parse(encoded); err != nil {
			return root, nil, err
		}
		leaves[i] = Entry{Record: records[i]}.commit(true)
	}
	if root, err = merkle.ComputeRoot(ranks, leaves, p.Path); err != nil {
		return root, nil, err
	}
	return root, records, nil
}

// KeyProof shows which record a shard holds at one position, or that it holds none.
type KeyProof struct {
	_      struct{} `cbor:",toarray"`
	Record []byte   // empty in an absence proof
	IsLive bool
	Path   []byte
}

// ProveKey returns the proof for position.
func (s Shard) ProveKey(position merkle.Key) KeyProof {
	leaf, path := s.Tree.ProveKey(position)
	if leaf == nil {
		return KeyProof{Path: path}
	}
	return KeyProof{Record: leaf.Value.Record.Bytes(), IsLive: leaf.Weight > 0, Path: path}
}

// Verify returns the record at position in the shard with root, which can be expired or a
// withdrawal. found is false if its absence is proven. It does not check the record's signature.
func (p *KeyProof) Verify(root merkle.Hash, position merkle.Key) (held record.Record, found bool, err error) {
	held, _, err = p.Locate(root, position)
	if err != nil || len(p.Record) == 0 {
		return record.Record{}, false, err
	}
	return held, true, nil
}

// Locate is Verify, but also returns the rank of the first live record after position.
// held is the zero Record if its absence is proven.
func (p *KeyProof) Locate(root merkle.Hash, position merkle.Key) (held record.Record, nextRank uint32, err error) {
	var leaf *merkle.Commitment
	if len(p.Record) > 0 || p.IsLive {
		if held, err = record.Parse(p.Record); err != nil {
			return record.Record{}, 0, err
		}
		leaf = new(Entry{Record: held}.commit(p.IsLive))
		leaf.Key = position
	}
	nextRank, err = merkle.LocateKey(root, position, leaf, p.Path)
	return held, nextRank, err
}

// Put inserts or replaces one record.
type Put struct {
	_            struct{} `cbor:",toarray"`
	Registration Registration
	IsLive       bool
}

// ShardDelta turns one version of a shard into another.
type ShardDelta struct {
	_       struct{} `cbor:",toarray"`
	Puts    []Put
	Deletes []merkle.Key
}

// ComputeDelta returns the changes from base to s, without tickets and grants.
func (s Shard) ComputeDelta(base Shard) (delta ShardDelta) {
	for before, after := range s.Diff(base.Tree) {
		if after == nil {
			delta.Deletes = append(delta.Deletes, before.Key)
		} else {
			delta.Puts = append(delta.Puts, Put{Registration: Registration{Record: after.Value.Record.Bytes()}, IsLive: after.Weight > 0})
		}
	}
	return delta
}

// ApplyDelta returns s with delta applied. The caller compares the result with a trusted root.
func (s Shard) ApplyDelta(parameters *epoch.Parameters, delta ShardDelta) (Shard, error) {
	changes := merkle.Changes[Entry]{}
	for _, position := range delta.Deletes {
		changes[position] = nil
	}
	for _, put := range delta.Puts {
		entry, err := put.Registration.Parse()
		if err != nil {
			return Shard{}, err
		}
		changes.Put(entry.newLeaf(parameters, put.IsLive))
	}
	return Shard{s.Update(changes)}, nil
}
