// Package ledger is the directory's replicated state machine. It performs no I/O and reads no
// clock or randomness, so every authority derives the same state from the same blocks.
//
// A block holds at most one signed Batch per authority. What an authority merely observed, such
// as a peer's source address or reachability, takes effect once f+1 authorities state the same.
// What proves itself, such as a seed share, is verified here.
//
// A draw of seats takes three steps, each in a later block than the previous one:
//
//	roster frozen -> seed released (f+1 shares) and header drafted -> header signed (2f+1)
package ledger

import (
	"fmt"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
)

// formatVersion starts every transaction and every encoded state.
const formatVersion = 2

// blockState describes the latest block.
type blockState struct {
	Height int64
	// Time is the latest block's time, which more than two thirds of the authorities' clocks have reached.
	Time int64
	// Hash commits to all applied batches and to the headers that they produced.
	Hash merkle.Hash
	// SweptAt is the time of the latest removal of expired entries.
	SweptAt int64
}

// state is everything that a snapshot holds. The embedded structs are encoded as one map.
type state struct {
	blockState
	authorityState
	headerState
	ticketState
	scheduleState
	Governance governance
	Members    memberMap
}

// Ledger is one replica of the state machine. ExecuteBlock needs exclusive access; the other
// methods only read. Callers must not modify what they return.
//
// It consists of parts that each own some of the state, and use only the parts listed before them.
// Ledger's own methods apply what spans several: blocks and the authorities' decisions.
type Ledger struct {
	genesis *epoch.Genesis
	state   *state

	*authorityRegistry
	*headerChain
	*banList
	*roster
	*ticketAllocator
	*admissionTable
	*scheduler
}

// New returns the ledger before the first block.
func New(genesis *epoch.Genesis) *Ledger {
	return newFromState(genesis, &state{
		authorityState: newAuthorityState(genesis),
		headerState:    headerState{Import: &pendingImport{Drafts: make(map[int]*epoch.Header)}, Descriptors: make(map[merkle.Hash][]byte)},
		ticketState:    ticketState{TicketQueues: make(ticketQueues)},
		scheduleState:  scheduleState{SeedKeys: rules.NewSeedKeys(len(genesis.Authorities))},
		Governance:     newGovernance(genesis),
		Members:        make(memberMap),
	})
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
	return newFromState(genesis, &decoded), nil
}

func newFromState(genesis *epoch.Genesis, s *state) *Ledger {
	block, policy := &s.blockState, &s.Governance.Policy
	authorities := &authorityRegistry{state: &s.authorityState, genesis: genesis, block: block, policy: policy}
	headers := &headerChain{state: &s.headerState, genesis: genesis, block: block, policy: policy, cohorts: make(map[merkle.Hash]*epoch.Cohort)}
	bans := &banList{state: &s.Governance.banState, block: block, policy: policy, headers: headers}
	hosts := &roster{members: s.Members, policy: policy, authorities: authorities}
	tickets := &ticketAllocator{state: &s.ticketState, members: s.Members, block: block, policy: policy, authorities: authorities, headers: headers, roster: hosts}
	admissions := &admissionTable{members: s.Members, block: block, policy: policy, authorities: authorities, bans: bans, roster: hosts, tickets: tickets}
	schedule := &scheduler{
		state: &s.scheduleState, genesis: genesis, block: block, policy: policy,
		authorities: authorities, headers: headers, bans: bans, roster: hosts, tickets: tickets,
	}
	admissions.recountMembers()
	headers.decodeRecentCohorts()
	return &Ledger{genesis, s, authorities, headers, bans, hosts, tickets, admissions, schedule}
}

// Encode returns the state. The bytes are the same on every replica at the same height.
func (l *Ledger) Encode() []byte { return append([]byte{formatVersion}, codec.Encode(l.state)...) }

// ExecuteBlock applies the next block. It skips invalid transactions.
func (l *Ledger) ExecuteBlock(blockTime int64, transactions [][]byte) {
	s := l.state
	s.Height++
	l.postponeDrawsAfterOutage(blockTime)
	s.Time = max(s.Time, blockTime)
	l.removeExpired()

	digests := l.newVerifier().ApplyBlock(transactions, l.applyTransaction)
	l.findDepletedCohorts()
	l.postponeDrawsForRoster()
	// A proposal can change the signers, the seed keys and the parameters, so it waits for a pending header.
	if wasPending := l.advancePendingHeader(); !wasPending {
		l.applyAgreedProposals()
		l.startGeneration()
	}
	l.trackHeaders()

	// An empty block keeps the hash, because CometBFT follows every change with another block.
	if len(digests) > 0 {
		s.Hash = codec.ComputeDigest("cohortnet/ledger/1", s.Hash, s.Time, digests, len(s.Members), s.Draft)
	}
}

func (l *Ledger) removeExpired() {
	if l.state.Time < l.state.SweptAt+sweepInterval {
		return
	}
	l.state.SweptAt = l.state.Time
	if hasLiftedBan := l.removeEndedExclusions(); hasLiftedBan {
		l.startEpochEarly()
	}
	l.removeIdleQueues()
	l.removeExpiredMembers()
	l.removeExpiredVotes()
}

// IsIdle reports whether an empty block at time now can wait, because it would start or continue no header.
func (l *Ledger) IsIdle(now int64) bool {
	return !l.hasPendingWork(now) && len(l.ListTallies()) == 0 && !l.hasUnpublishedBans()
}

// Height returns the number of executed blocks.
func (l *Ledger) Height() int64 { return l.state.Height }

// Time returns the time of the latest block.
func (l *Ledger) Time() int64 { return l.state.Time }

// Hash returns the value by which replicas detect divergence.
func (l *Ledger) Hash() merkle.Hash { return l.state.Hash }
