package cohort

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
)

const (
	// sealTimeout is how long a new cohort waits for seals before it certifies with gaps.
	sealTimeout = 5_000
	// prefetchInterval keeps a prefetched state recent enough to be the base of the seal's delta.
	prefetchInterval = versionRetention / 3
	// fastPollInterval applies while a seal is expected, and slowPollInterval otherwise.
	fastPollInterval = 150
	slowPollInterval = 1_000
	// overduePollInterval applies to deltas for eagerImportPeriod, during which a late seal is still likely.
	overduePollInterval = 400
	eagerImportPeriod   = 45_000
	// maxSourceBaseCount is the number of states kept per source, so that a liar's cannot displace all.
	maxSourceBaseCount = 4
)

// importer is the receiving side of a handover. It polls the members of each gap's source:
// for their current records before the seal, and for the remaining delta after it.
type importer struct {
	startsAt     int64
	prefetchedAt int64
	sources      map[epoch.CohortID]*source
	isResolved   map[epoch.CohortID]bool
	// importedAt is the time of the latest import.
	importedAt int64
}

type source struct {
	polledAt  int64
	pollCount int
	// unansweredCount is the number of polls since the last transfer arrived.
	unansweredCount int64
	// bases holds states of the source, restricted to the shards that the seat inherits.
	bases   stateList
	limiter bulkLimiter
	// mergedRoot is the latest unsealed state that the seat merged, at mergedAt.
	mergedRoot merkle.Hash
	mergedAt   int64
}

// addBase never evicts the first base, which is usually a landmark.
func (src *source) addBase(state snapshot.State) {
	if _, isHeld := src.bases.find(state.Root()); isHeld && len(src.bases) > 0 {
		return
	}
	src.bases = append(stateList{state}, src.bases...)
	if len(src.bases) > maxSourceBaseCount {
		src.bases = slices.Delete(src.bases, maxSourceBaseCount-1, maxSourceBaseCount)
	}
}

func (s *Seat) startImport(localPredecessors map[epoch.CohortID]snapshot.State) {
	// Members spread their downloads over the lead time, less what a few failed attempts take.
	leadTime := max(s.config.Header.ActivatesAt-s.now, 0)
	s.importer = importer{
		startsAt:   s.now + s.random.Int64N(max(leadTime/2, leadTime-2*sealTimeout)+1),
		sources:    map[epoch.CohortID]*source{},
		isResolved: map[epoch.CohortID]bool{},
	}
	for _, gap := range s.durable.Gaps {
		if records, isLocal := localPredecessors[gap.Source]; isLocal {
			s.importer.sources[gap.Source] = &source{polledAt: s.now, bases: stateList{records}}
		}
	}
}

// isAwaitingSeals reports whether the seat still expects its predecessors to seal on time.
func (s *Seat) isAwaitingSeals() bool {
	return len(s.durable.Gaps) > 0 && !s.isDue(s.config.Header.ActivatesAt+sealTimeout)
}

func (s *Seat) tickImport() {
	if !s.isDue(s.importer.startsAt) {
		return
	}
	activatesAt := s.config.Header.ActivatesAt
	if !s.isDue(activatesAt) && s.fireTimer(&s.importer.prefetchedAt, slowPollInterval) {
		s.prefetchDescriptors()
	}
	gaps := s.listGaps(s.now - maxProposalAge)
	if len(gaps) == 0 || s.successor.seal != nil {
		clear(s.importer.sources)
		return
	}
	for _, gap := range gaps {
		s.pollSource(gap.Source)
	}
	// A source retires once this cohort has certified, so a late seat imports from its own cohort.
	if !s.isAwaitingSeals() {
		s.pollSource(s.id)
	}
}

func (s *Seat) getPollInterval(src *source) int64 {
	switch {
	case !s.isAwaitingSeals() && len(src.bases) > 0 && s.now < s.config.Header.ActivatesAt+eagerImportPeriod:
		return overduePollInterval * min(max(src.unansweredCount-1, 1), 6)
	case !s.isAwaitingSeals():
		return slowPollInterval * min(max(src.unansweredCount, 1), 3)
	case len(src.bases) == 0:
		// A full download can take seconds, so it is hedged only as fast as the lead time requires.
		return min(max((s.config.Header.ActivatesAt-s.now)/4, bulkHedgeDelay), prefetchInterval)
	case s.isDue(s.config.Header.ActivatesAt + fastPollInterval):
		return fastPollInterval << min(max(src.unansweredCount-2, 0), 3)
	default:
		// The last prefetches come closer together, so that a liar's state is rarely the only base.
		return min(max(s.config.Header.ActivatesAt-s.now, slowPollInterval), prefetchInterval)
	}
}

// expediteImports cancels the backoff for each source whose seal a proposer claims to have.
func (s *Seat) expediteImports(proposed *snapshot.Checkpoint) {
	if s.isAwaitingSeals() {
		return
	}
	for _, gap := range s.durable.Gaps {
		isOpen := slices.ContainsFunc(proposed.Gaps, func(other snapshot.Gap) bool { return other.Source == gap.Source })
		if src := s.importer.sources[gap.Source]; src != nil && !isOpen && s.now-src.polledAt > pullInterval {
			src.polledAt, src.unansweredCount = 0, 0
		}
	}
}

func (s *Seat) pollSource(id epoch.CohortID) {
	src := s.importer.sources[id]
	if src == nil {
		src = &source{}
		s.importer.sources[id] = src
	}
	header, cohort := s.config.Directory.FindHeader(id.Generation), s.config.Directory.FindCohort(id)
	if header == nil || cohort == nil {
		s.isDue(s.now + fastPollInterval)
		return
	}
	if !s.fireTimer(&src.polledAt, s.getPollInterval(src)) {
		return
	}
	if !slices.Contains(s.layout().ListOverlappingCohorts(s.id.Index, &header.Layout), id.Index) {
		s.resolveGap(id, nil) // inherited from a seal, but none of its positions belong to this cohort
		return
	}
	bases := src.bases
	if id == s.id {
		bases = s.listVersions()
	}
	offer := message.TransferOffer{BaseRoots: bases.listBaseRoots()}
	seat := s.selectSourceSeat(id, len(cohort.Members), src.pollCount)
	if len(bases) > 0 && s.now >= s.config.Header.ActivatesAt+s.config.Parameters.RoundInterval && src.pollCount%3 == 0 {
		seat %= epoch.ProposerCount // proposers keep proposing until they themselves hold a seal
	} else {
		offer = src.limiter.buildOffer(s.now, bases)
	}
	request := &message.SeatRequest{Cohort: id, Handover: &message.HandoverRequest{Successor: s.id, Offer: offer}}
	src.pollCount++
	src.unansweredCount++
	s.call(cohort, []int{seat}, request, transferTimeout, func(_ int, response *message.SeatResponse) error {
		src.limiter.observeResponse(offer)
		if !s.isAwaitingSeals() {
			src.unansweredCount = 0 // a source that is catching up is reachable, and will seal soon
		}
		if response.Transfer == nil || s.importer.sources[id] != src {
			return nil
		}
		state, err := s.applyTransfer(response.Transfer, bases, selectInheritedShards(s.layout(), s.id.Index))
		if err != nil {
			return err
		}
		src.unansweredCount = 0
		src.addBase(state)
		return s.importTransfer(response.Transfer, state, header, cohort)
	})
}

// selectSourceSeat returns the member of source for the seat's poll with pollIndex. A seat asks every
// member before it repeats one, and the seats of a cohort ask different members in each poll.
func (s *Seat) selectSourceSeat(source epoch.CohortID, seatCount, pollIndex int) int {
	offsets := rand.New(rand.NewPCG(deriveSeed(s.id), deriveSeed(source))).Perm(seatCount)
	return (s.config.SeatIndex + offsets[pollIndex%seatCount]) % seatCount
}

func selectInheritedShards(successorLayout *epoch.Layout, successorIndex int) snapshot.ShardFilter {
	return func(shard epoch.ShardID) bool { return successorLayout.OwnsPartOf(successorIndex, shard) }
}

// importTransfer applies what a member of the source cohort sent. state is the transferred state.
func (s *Seat) importTransfer(transfer *message.Transfer, state snapshot.State, header *epoch.Header, cohort *epoch.Cohort) error {
	if transfer.Certificate == nil {
		src := s.importer.sources[epoch.CohortID{Generation: header.Generation, Index: cohort.Index}]
		// A merge scans the whole state, and most polls return the same one.
		if !s.isAwaitingSeals() && (src.mergedRoot != state.Root() || s.now-src.mergedAt > maxIssueLead) {
			src.mergedRoot, src.mergedAt = state.Root(), s.now
			s.mergeRecords(state, s.now) // the source has no quorum, so the cohort serves what it can reach
		}
		return s.importFence(transfer.Fence, header, cohort)
	}
	checkpoint := &transfer.Certificate.Checkpoint
	isOwnCohort := header.Generation == s.id.Generation
	if checkpoint.Root != state.Root() || !checkpoint.Sealed && !isOwnCohort {
		return fmt.Errorf("%w: handover from cohort=%s is not a sealed state", snapshot.ErrInvalid, checkpoint.Cohort)
	}
	if isOwnCohort && !s.isBehind(checkpoint) {
		return nil
	}
	if err := transfer.Certificate.Verify(header, cohort); err != nil {
		return err
	}
	s.mergeRecords(state, checkpoint.Timestamp)
	s.importer.importedAt = s.now
	if isOwnCohort {
		s.setGaps(checkpoint.Gaps)
	} else {
		s.recovery.isPending = s.recovery.isPending || checkpoint.Recovering
		s.resolveGap(checkpoint.Cohort, checkpoint.Gaps)
	}
	return nil
}

// isBehind reports whether the seat's own cohort has closed or fenced a gap that the seat has not.
func (s *Seat) isBehind(checkpoint *snapshot.Checkpoint) bool {
	return slices.ContainsFunc(s.listGaps(checkpoint.Timestamp), func(own snapshot.Gap) bool {
		return !slices.ContainsFunc(checkpoint.Gaps, func(certified snapshot.Gap) bool {
			return certified.Source == own.Source && certified.FencedAt >= own.FencedAt
		})
	}) && !slices.ContainsFunc(checkpoint.Gaps, func(certified snapshot.Gap) bool {
		// The seat is ahead here, and its own gaps may be those that this source's seal listed.
		return s.importer.isResolved[certified.Source]
	})
}

// resolveGap replaces the gap of id with the gaps that its seal lists.
func (s *Seat) resolveGap(id epoch.CohortID, inherited []snapshot.Gap) {
	s.importer.isResolved[id] = true
	delete(s.importer.sources, id)
	s.setGaps(s.durable.Gaps, inherited)
}

func (s *Seat) importFence(fence *snapshot.Certificate, header *epoch.Header, cohort *epoch.Cohort) error {
	if fence == nil {
		return nil
	}
	fenced := snapshot.Gap{Source: fence.Checkpoint.Cohort, FencedAt: fence.Checkpoint.Timestamp + votingWindow}
	isEarlier := func(own snapshot.Gap) bool { return own.Source == fenced.Source && fenced.FencedAt < own.FencedAt }
	if !slices.ContainsFunc(s.durable.Gaps, isEarlier) {
		return nil
	}
	if err := verifyFence(fence, header, cohort); err != nil {
		return err
	}
	s.setGaps(s.durable.Gaps, []snapshot.Gap{fenced})
	return nil
}
