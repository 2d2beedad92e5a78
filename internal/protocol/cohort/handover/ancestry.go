package handover

import (
	"errors"
	"fmt"
	"slices"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
)

// Durations in milliseconds.
const (
	// expiryMargin exceeds the voting window and the clock errors of a checkpoint dated just before its cohort expires.
	expiryMargin = 5_000
	// maxRecoveryPeriod is the time within which every running provider registers with a new cohort.
	maxRecoveryPeriod = 60_000
)

// ErrUnavailable reports that a header or a descriptor is still being fetched. A retry can succeed.
var ErrUnavailable = errors.New("header or descriptor is unavailable")

// Directory provides verified headers and descriptors. A method returns nil while it fetches its result.
type Directory interface {
	FindHeader(generation uint64) *epoch.Header
	FindCohort(id epoch.CohortID) *epoch.Cohort
}

// Ancestry relates one cohort to the earlier cohorts that owned its positions.
type Ancestry struct {
	scope       snapshot.Scope
	initialGaps []message.Gap
}

// NewAncestry returns the ancestry of the cohort that scope.Header creates. previous is the header
// before that one, or nil in the first generation.
func NewAncestry(scope snapshot.Scope, previous *epoch.Header) *Ancestry {
	gaps := listPredecessorGaps(scope.Header, scope.Index, previous)
	for index := range gaps {
		gaps[index].RecoversAt = scope.Header.ActivatesAt + min(scope.Parameters.MaxLease, maxRecoveryPeriod)
	}
	return &Ancestry{scope, gaps}
}

func listPredecessorGaps(creator *epoch.Header, index int, previous *epoch.Header) (gaps []message.Gap) {
	for _, id := range creator.ListPredecessors(index, previous) {
		if !creator.HasCohort(id) {
			info := previous.FindCohortInfo(id)
			gaps = append(gaps, message.Gap{Source: id, Term: info.Term, FencedAt: info.ExpiresAt + expiryMargin})
		}
	}
	return gaps
}

// InitialGaps returns one gap per predecessor.
func (a *Ancestry) InitialGaps() []message.Gap { return a.initialGaps }

// BuildImport returns the import of the verified certificate, whose inventory lists sourceGaps.
func (a *Ancestry) BuildImport(directory Directory, verified *snapshot.Certificate, sourceGaps []message.Gap) (message.Import, error) {
	source := verified.Checkpoint.Cohort
	cohort := directory.FindCohort(source)
	if cohort == nil {
		return message.Import{}, fmt.Errorf("%w: cohort=%s", ErrUnavailable, source)
	}
	isFlagged := verified.CountIncompleteSigners() > certificate.ComputeFaultLimit(len(cohort.Members))
	gaps, err := a.selectRelevantGaps(directory, sourceGaps)
	return message.Import{Source: source, Certificate: verified, IsIncomplete: isFlagged && verified.Checkpoint.IsSealed(), Gaps: gaps}, err
}

// BuildAncestryImport returns the import of a source without a known certificate.
func (a *Ancestry) BuildAncestryImport(directory Directory, source epoch.CohortID) (message.Import, error) {
	if source.Generation == 1 {
		return message.Import{Source: source}, nil
	}
	creator, previous := directory.FindHeader(source.Generation), directory.FindHeader(source.Generation-1)
	if creator == nil || previous == nil {
		return message.Import{}, fmt.Errorf("%w: generation=%d or the one before it", ErrUnavailable, source.Generation)
	}
	gaps, err := a.selectRelevantGaps(directory, listPredecessorGaps(creator, source.Index, previous))
	return message.Import{Source: source, Gaps: gaps}, err
}

// selectRelevantGaps returns the gaps that can hide a live record at one of the cohort's positions.
func (a *Ancestry) selectRelevantGaps(directory Directory, gaps []message.Gap) (relevant []message.Gap, err error) {
	for _, gap := range gaps {
		if a.getGapEnd(gap) <= a.scope.Header.ActivatesAt {
			continue
		}
		switch header := directory.FindHeader(gap.Source.Generation); {
		case header == nil: // continue, so that all headers are fetched in parallel
			err = fmt.Errorf("%w: generation=%d", ErrUnavailable, gap.Source.Generation)
		case slices.Contains(a.scope.Header.ListPredecessors(a.scope.Index, header), gap.Source):
			relevant = append(relevant, gap)
		}
	}
	return relevant, err
}

// CheckLimits checks that entries, from a batch in lane, concern only cohorts that are or were gaps,
// and repeat nothing from that lane. Batches of other lanes cannot make the check fail.
func (a *Ancestry) CheckLimits(inheritance Inheritance, lane uint8, entries *message.Handover) error {
	known := slices.Clone(a.initialGaps)
	for _, summary := range inheritance.Imports {
		known = append(known, summary.Gaps...)
	}
	for index := range entries.Imports {
		key := summarizeImport(lane, &entries.Imports[index]).Key
		if inheritance.HasImport(key) || !slices.ContainsFunc(known, func(gap message.Gap) bool { return gap.Source == key.Source }) {
			return fmt.Errorf("%w: import of cohort=%s in lane=%d is repeated or has no gap", snapshot.ErrInvalid, key.Source, lane)
		}
		inheritance = inheritance.Add(lane, &message.Handover{Imports: entries.Imports[index : index+1]})
	}
	for index, fence := range entries.Fences {
		if inheritance.HasFence(fence.Term, lane) || !slices.ContainsFunc(known, func(gap message.Gap) bool { return gap.Term == fence.Term }) {
			return fmt.Errorf("%w: fence of generation=%d in lane=%d is repeated or has no gap", snapshot.ErrInvalid, fence.Term.Generation, lane)
		}
		inheritance = inheritance.Add(lane, &message.Handover{Fences: entries.Fences[index : index+1]})
	}
	return nil
}
