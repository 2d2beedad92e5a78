package ledger

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
)

const (
	// MaxImportedHeaderCount covers an announced generation, the active one and an unfinished handover.
	MaxImportedHeaderCount = 4
	// maxImportLength bounds the descriptor bytes of one batch. It exceeds the largest descriptor.
	maxImportLength = 512 << 10
)

// Migration is what one authority's ledger of version 1 leaves to a new chain.
//
// Authorities stop at different heights, so their ledgers differ. The new chain therefore starts empty,
// and each authority submits its History, which proves itself. Peers are admitted again when they check in.
type Migration struct {
	// Replacements and RetirementTimes fix the new chain's validators, and must be the same on a quorum.
	Replacements    []epoch.Replacement
	RetirementTimes []int64
	History         History
	// Admissions is sorted by key. It is empty if the second release migrated the chain.
	Admissions []Version1Admission
}

// History holds headers of protocol version 1 with their encoded descriptors.
type History struct {
	_       struct{} `cbor:",toarray"`
	Headers []epoch.SignedHeader
	// Draft is the header that was being signed, or nil. An authority that was one block ahead can have published it.
	Draft       *epoch.Header
	Descriptors [][]byte
}

// pendingImport collects the authorities' histories until the first seed keys exist. Those need the
// acknowledgements of a quorum, and an authority acknowledges nothing before its history is complete.
type pendingImport struct {
	Headers []epoch.SignedHeader  // the newest ones, ascending
	Drafts  map[int]*epoch.Header // by authority index
}

// NewMigrated returns the ledger before the first block of the chain that follows migration.
func NewMigrated(genesis *epoch.Genesis, migration *Migration) *Ledger {
	l := New(genesis)
	s := &l.state
	for i, replacement := range migration.Replacements {
		s.Authorities = s.Authorities.ApplyReplacement(&replacement)
		s.Succession.Replacements = append(s.Succession.Replacements, replacement)
		s.Succession.Retirements = append(s.Succession.Retirements, retirement{RetiredAt: migration.RetirementTimes[i], Height: math.MinInt64})
		s.Hash = codec.ComputeDigest("cohortnet/migration/1", s.Succession)
	}
	return l
}

func (p *pendingImport) findHeader(generation uint64) (position int, found bool) {
	return slices.BinarySearchFunc(p.Headers, generation, func(signed epoch.SignedHeader, generation uint64) int {
		return cmp.Compare(signed.Header.Generation, generation)
	})
}

func (p *pendingImport) needsHeader(generation uint64) bool {
	position, found := p.findHeader(generation)
	return !found && (position > 0 || len(p.Headers) < MaxImportedHeaderCount)
}

// collectMissingDescriptors returns the digests that the pending import lists and the state lacks.
func (l *Ledger) collectMissingDescriptors() map[merkle.Hash]bool {
	digests := collectDescriptorDigests(l.state.Import.Headers)
	for _, draft := range l.state.Import.Drafts {
		maps.Copy(digests, collectDescriptorDigests([]epoch.SignedHeader{{Header: *draft}}))
	}
	maps.DeleteFunc(digests, func(digest merkle.Hash, _ bool) bool { return l.state.Descriptors[digest] != nil })
	return digests
}

// SelectImport returns one batch of what l still needs of the signer's history, or nil if it needs
// nothing. The signer must submit nothing else before that.
func (s *Signer) SelectImport(l *Ledger, history *History) *History {
	pending, selected := l.state.Import, &History{}
	if pending == nil {
		return nil
	}
	for _, signed := range history.Headers {
		if pending.needsHeader(signed.Header.Generation) {
			selected.Headers = append(selected.Headers, signed)
		}
	}
	if pending.Drafts[s.FindIndex(l)] == nil {
		selected.Draft = history.Draft
	}
	isMissing, length := l.collectMissingDescriptors(), 0
	for _, encoded := range history.Descriptors {
		if isMissing[epoch.HashDescriptor(encoded)] && length+len(encoded) <= maxImportLength {
			selected.Descriptors = append(selected.Descriptors, encoded)
			length += len(encoded)
		}
	}
	if len(selected.Headers)+len(selected.Descriptors) == 0 && selected.Draft == nil {
		return nil
	}
	return selected
}

func (l *Ledger) applyImport(sender int, history *History) {
	pending := l.state.Import
	if pending == nil || history == nil {
		return
	}
	for _, signed := range history.Headers[:min(len(history.Headers), MaxImportedHeaderCount)] {
		if _, err := l.genesis.VerifyHeader(&signed); err == nil && signed.Header.IsVersion1() && pending.needsHeader(signed.Header.Generation) {
			position, _ := pending.findHeader(signed.Header.Generation)
			pending.Headers = slices.Insert(pending.Headers, position, signed)
			pending.Headers = pending.Headers[max(len(pending.Headers)-MaxImportedHeaderCount, 0):]
		}
	}
	if draft := history.Draft; draft != nil && draft.IsVersion1() && len(draft.Cohorts) <= epoch.MaxCohortCount && pending.Drafts[sender] == nil {
		pending.Drafts[sender] = draft
	}
	isMissing := l.collectMissingDescriptors()
	for _, encoded := range history.Descriptors {
		if digest := epoch.HashDescriptor(encoded); isMissing[digest] && len(encoded) <= maxImportLength {
			l.state.Descriptors[digest] = encoded
		}
	}
}

func (l *Ledger) lacksDescriptor(header *epoch.Header) bool {
	return slices.ContainsFunc(l.GetDescriptors(header), func(encoded []byte) bool { return encoded == nil })
}

// finishImport makes the imported headers the ledger's own, so that generations keep counting.
func (l *Ledger) finishImport() {
	s := &l.state
	s.Headers = slices.DeleteFunc(s.Import.Headers, func(signed epoch.SignedHeader) bool { return l.lacksDescriptor(&signed.Header) })
	if draft := l.findImportedDraft(); draft != nil {
		s.Draft = &epoch.SignedHeader{Header: *draft}
	}
	s.Import = nil
	s.ExpectedRosterSize = l.getPreviousHeader().RosterSize
	s.RosterRecoversAt = s.Time + l.Parameters().GetAbsenceTimeout().Milliseconds()
	l.decodeRecentCohorts()
	l.startEpochEarly()
}

// findImportedDraft returns the draft of the next generation that f+1 authorities submitted, or nil.
func (l *Ledger) findImportedDraft() *epoch.Header {
	voteCounts := make(map[merkle.Hash]int)
	for index := range l.state.Authorities {
		draft := l.state.Import.Drafts[index]
		if draft == nil || draft.Generation != l.getPreviousHeader().Generation+1 || l.lacksDescriptor(draft) {
			continue
		}
		digest := draft.ComputeDigest()
		voteCounts[digest]++
		if voteCounts[digest] == l.state.Authorities.WeakQuorumSize() {
			return draft
		}
	}
	return nil
}
