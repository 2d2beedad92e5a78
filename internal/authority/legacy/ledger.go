// Package legacy replays the blocks that an authority stored under version 1 of the ledger, whose headers
// and descriptors exist only as a result of that replay. It runs once, when the authority is upgraded.
//
// The stored blocks carry the state hashes of these exact rules, so nothing here may change. Package rules
// holds those that the current version shares.
package legacy

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// formatVersion starts every transaction and every encoded state.
const formatVersion = 1

// state is everything that a snapshot holds.
type state struct {
	Height int64
	// Time is the latest block's time: the median of the authorities' clocks at the block before it.
	Time int64
	// Hash commits to all applied batches and to the headers that they produced.
	Hash merkle.Hash

	Authorities epoch.AuthoritySet
	Voters      []voter // by authority index
	Succession  succession

	Members map[record.PublicKey]*member
	SweptAt int64

	SeedKeys    rules.SeedKeys
	Load        load
	Shuffle     *pendingShuffle
	Draft       *epoch.SignedHeader  // lacks a quorum of signatures
	Headers     []epoch.SignedHeader // ascending
	Descriptors map[uint64][][]byte  // encoded, by epoch and cohort index
	ReshuffleAt int64
}

// voter is what the ledger records of one authority.
type voter struct {
	// Sequence is that of the latest applied batch.
	Sequence    uint64
	Claims      rules.OpenVotes
	Replacement *epoch.Replacement
}

func newVoter() voter { return voter{Claims: make(rules.OpenVotes)} }

// Ledger is the state machine of version 1.
type Ledger struct {
	genesis *epoch.Genesis
	state   state

	// Derived from state.
	keyCounts      rules.KeyCounts
	reachableCount int
	cohorts        map[uint64][]*epoch.Cohort // of the two latest epochs
}

// New returns the ledger before the first block.
func New(genesis *epoch.Genesis) *Ledger {
	initial := state{
		Authorities: slices.Clone(genesis.Authorities),
		Members:     make(map[record.PublicKey]*member),
		SeedKeys:    rules.NewSeedKeys(len(genesis.Authorities)),
		Load:        load{Shards: make(map[epoch.ShardID]observation), Cohorts: make(map[int]observation)},
		Descriptors: make(map[uint64][][]byte),
	}
	for range genesis.Authorities {
		initial.Voters = append(initial.Voters, newVoter())
	}
	return newFromState(genesis, initial)
}

// Decode restores a ledger from the result of Encode, which must come from a trusted source.
func Decode(genesis *epoch.Genesis, encoded []byte) (*Ledger, error) {
	if len(encoded) == 0 || encoded[0] != formatVersion {
		return nil, fmt.Errorf("%w: ledger snapshot does not have version=%d", codec.ErrMalformed, formatVersion)
	}
	var decoded state
	if err := codec.Decode(encoded[1:], &decoded); err != nil {
		return nil, fmt.Errorf("decode ledger snapshot: %w", err)
	}
	return newFromState(genesis, decoded), nil
}

func newFromState(genesis *epoch.Genesis, s state) *Ledger {
	l := &Ledger{genesis: genesis, state: s, keyCounts: make(rules.KeyCounts), cohorts: make(map[uint64][]*epoch.Cohort)}
	for _, m := range s.Members {
		l.countMember(m, 1)
	}
	l.decodeRecentCohorts()
	return l
}

// ExecuteBlock applies the next block. It skips invalid transactions.
func (l *Ledger) ExecuteBlock(blockTime int64, transactions [][]byte) {
	s := &l.state
	s.Height++
	l.postponeAfterOutage(blockTime)
	s.Time = max(s.Time, blockTime)
	l.removeExpired()

	digests := l.newVerifier().ApplyBlock(transactions, l.applyTransaction)
	l.advanceSchedule()

	// An empty block keeps the hash, because CometBFT follows every change with another block.
	if len(digests) > 0 {
		s.Hash = codec.ComputeDigest("cohortnet/ledger/1", s.Hash, s.Time, digests, len(s.Members), s.Draft)
	}
}

// Height returns the number of executed blocks.
func (l *Ledger) Height() int64 { return l.state.Height }

// Hash returns the value by which replicas detect divergence.
func (l *Ledger) Hash() merkle.Hash { return l.state.Hash }

// Export returns what the ledger of the current version takes over.
func (l *Ledger) Export() *ledger.Migration {
	s := &l.state
	migration := &ledger.Migration{Replacements: s.Succession.Replacements}
	for _, retired := range s.Succession.RetiredKeys {
		migration.RetirementTimes = append(migration.RetirementTimes, retired.RetiredAt)
	}
	for key, m := range s.Members {
		migration.Admissions = append(migration.Admissions, ledger.Version1Admission{Key: key, Address: m.Address, Invitation: m.Invitation, ExpiresAt: m.ExpiresAt})
	}
	slices.SortFunc(migration.Admissions, func(a, b ledger.Version1Admission) int { return bytes.Compare(a.Key[:], b.Key[:]) })
	migration.History.Headers = s.Headers[max(len(s.Headers)-ledger.MaxImportedHeaderCount, 0):]
	if s.Draft != nil {
		migration.History.Draft = &s.Draft.Header
	}
	for _, epochNumber := range slices.Sorted(maps.Keys(s.Descriptors)) {
		if len(s.Headers) == 0 || epochNumber >= migration.History.Headers[0].Header.Epoch {
			migration.History.Descriptors = append(migration.History.Descriptors, s.Descriptors[epochNumber]...)
		}
	}
	return migration
}
