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
	"slices"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// formatVersion starts every transaction and every encoded state.
const formatVersion = 2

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
	Governance  governance

	Members        map[record.PublicKey]*member
	SweptAt        int64
	TicketQueues   ticketQueues
	Withdrawals    withdrawalSet  `cbor:",omitempty"`
	WaitingTickets waitingTickets `cbor:",omitempty"`
	ShortTickets   shortTickets   `cbor:",omitempty"`

	Import      *pendingImport // nil once it is finished
	SeedKeys    rules.SeedKeys
	Shuffle     *pendingShuffle
	Draft       *epoch.SignedHeader    // lacks a quorum of signatures
	Headers     []epoch.SignedHeader   // ascending
	Descriptors map[merkle.Hash][]byte // those of Headers and Draft, encoded, by digest

	Measurements *measurements `cbor:",omitempty"`
	Lists        *listState    `cbor:",omitempty"`
	Sample       *sampleState  `cbor:",omitempty"`

	// Restart is the latest one, or nil.
	Restart *restart `cbor:",omitempty"`

	// RotationOrigin is rotation.origin.
	RotationOrigin int64
	// ExpectedRosterSize is the roster size at the start of the latest planned epoch, or a larger one since.
	ExpectedRosterSize int
	// NoticeCount is the number of hosts that have left with notice since then, less those that joined after them.
	NoticeCount int `cbor:",omitempty"`
	// No seats are drawn before DrawsResumeAt, which follows an outage, or RosterRecoversAt, which follows a collapse.
	RosterRecoversAt int64
	DrawsResumeAt    int64
	IsEpochRequested bool
	// EarlyEpochsPaidAt is the time at which the rate limit of early epochs is back at its full burst.
	EarlyEpochsPaidAt int64
	// PlannedAt is the time at which a layout was last planned between rotations.
	PlannedAt int64
	// Return is nil unless stalled cohorts were redrawn from a shrunken roster.
	Return *pendingReturn `cbor:",omitempty"`
}

// voter is what the ledger records of one authority.
type voter struct {
	// Sequence is that of the latest applied batch.
	Sequence uint64
	Claims   rules.OpenVotes
	Ballot   Ballot
	// StalledCohorts is that of the latest StallVote.
	StalledCohorts []epoch.CohortID `cbor:",omitempty"`
}

func newVoter() voter { return voter{Claims: make(rules.OpenVotes)} }

// Ledger is one replica of the state machine. ExecuteBlock needs exclusive access; the other
// methods only read. Callers must not modify what they return.
type Ledger struct {
	genesis *epoch.Genesis
	state   state

	// Derived from state.
	keyCounts          rules.KeyCounts
	reachableKeyCounts map[host]int
	reachable          reachableList
	slots              slotIndex
	demand             *demand
	// sharedUnitCount sums the units that keys have beyond their reserved ones.
	sharedUnitCount int
	cohorts         map[merkle.Hash]*epoch.Cohort // of the two latest headers, by descriptor digest
	depletedCohorts []*epoch.Cohort               // in no particular order
}

// New returns the ledger before the first block.
func New(genesis *epoch.Genesis) *Ledger {
	initial := state{
		Authorities:  slices.Clone(genesis.Authorities),
		Governance:   newGovernance(genesis),
		Members:      make(map[record.PublicKey]*member),
		TicketQueues: make(ticketQueues),
		SeedKeys:     rules.NewSeedKeys(len(genesis.Authorities)),
		Import:       &pendingImport{Drafts: make(map[int]*epoch.Header)},
		Descriptors:  make(map[merkle.Hash][]byte),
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
	if err := codec.DecodeState(encoded[1:], &decoded); err != nil {
		return nil, fmt.Errorf("decode ledger snapshot: %w", err)
	}
	return newFromState(genesis, decoded), nil
}

func newFromState(genesis *epoch.Genesis, s state) *Ledger {
	l := &Ledger{genesis: genesis, state: s, cohorts: make(map[merkle.Hash]*epoch.Cohort)}
	l.recountMembers()
	l.decodeRecentCohorts()
	return l
}

// recountMembers rebuilds the counts that are derived from the members and the parameters.
func (l *Ledger) recountMembers() {
	l.keyCounts = make(rules.KeyCounts)
	l.reachableKeyCounts = make(map[host]int)
	l.reachable = reachableList{changedKeys: make(map[record.PublicKey]bool)}
	l.demand = newDemand(l.Parameters())
	l.sharedUnitCount, l.slots = 0, slotIndex{}
	for key, m := range l.state.Members {
		l.countMember(key, m, 1)
		l.countSharedUnits(m, 1)
		for _, slot := range m.Slots {
			l.demand.countSlot(key, slot, l.isActive(m), 1)
		}
	}
	l.recountSlots()
	l.demand.trackHeaders(l.listUpcomingHeaders())
}

// Encode returns the state. The bytes are the same on every replica at the same height.
func (l *Ledger) Encode() []byte { return l.state.encode() }

func (s *state) encode() []byte { return append([]byte{formatVersion}, codec.Encode(s)...) }

// ExecuteBlock applies the next block. It skips invalid transactions.
func (l *Ledger) ExecuteBlock(blockTime int64, transactions [][]byte) {
	s := &l.state
	s.Height++
	l.postponeDrawsAfterOutage(blockTime)
	l.postponeSampleAfterOutage(blockTime)
	s.Time = max(s.Time, blockTime)
	l.removeExpired()

	digests := l.newVerifier().ApplyBlock(transactions, l.applyTransaction)
	l.advanceSample()
	l.depletedCohorts = l.listDepletedCohorts()
	l.advanceSchedule()
	l.demand.trackHeaders(l.listUpcomingHeaders())

	// An empty block keeps the hash, because CometBFT follows every change with another block.
	if len(digests) > 0 {
		s.Hash = codec.ComputeDigest("cohortnet/ledger/1", s.Hash, s.Time, digests, len(s.Members), s.Draft)
	}
}

// Height returns the number of executed blocks.
func (l *Ledger) Height() int64 { return l.state.Height }

// Time returns the time of the latest block.
func (l *Ledger) Time() int64 { return l.state.Time }

// Hash returns the value by which replicas detect divergence.
func (l *Ledger) Hash() merkle.Hash { return l.state.Hash }

// Authorities returns the current authorities.
func (l *Ledger) Authorities() epoch.AuthoritySet { return l.state.Authorities }

// MemberCount returns the number of admitted keys.
func (l *Ledger) MemberCount() int { return len(l.state.Members) }

// RosterSize returns the number of hosts with a member that f+1 authorities can reach. See also EstimateHostCount.
func (l *Ledger) RosterSize() int { return len(l.reachableKeyCounts) }
