package legacy

import (
	"fmt"
	"maps"

	"example.com/cohortnet/internal/format/epoch"
)

// Durations are in milliseconds.
const (
	// signingAllowance covers the lag of block time and the blocks that collect a header's signatures.
	signingAllowance = 2_000
	// A lead is the time from a header's publication to its activation, in which members prefetch.
	splitLead        = 3_000
	minReshuffleLead = 4_000
	maxReshuffleLead = 60_000
	// minGenerationDuration lets one handover finish before the next begins.
	minGenerationDuration = 8_000
	maxHeaderCount        = 128
	// A roster below minRosterPercentage of the previous one more likely shows authorities that are
	// partitioned from the network than peers that left. At this bound, 20% liars that all remain
	// reachable are half of the roster, which is no quorum.
	minRosterPercentage = 40
)

// getDescriptors returns the encoded descriptors of an element of Headers.
func (l *Ledger) getDescriptors(header *epoch.Header) [][]byte {
	return l.state.Descriptors[header.Epoch]
}

// getLatestHeader returns the newest signed header, or nil.
func (l *Ledger) getLatestHeader() *epoch.Header {
	if count := len(l.state.Headers); count > 0 {
		return &l.state.Headers[count-1].Header
	}
	return nil
}

// listRecentHeaders returns the two newest signed headers. One of them is active.
func (l *Ledger) listRecentHeaders() []epoch.SignedHeader {
	return l.state.Headers[max(len(l.state.Headers)-2, 0):]
}

// advanceSchedule takes at most one step towards the next header.
func (l *Ledger) advanceSchedule() {
	s := &l.state
	l.postponeReshuffle()
	switch {
	case s.Draft != nil:
		if len(s.Draft.Signatures) >= s.Authorities.QuorumSize() {
			l.publishDraft()
		}
	case s.Shuffle != nil:
		if seed, ok := s.Shuffle.RecoverSeed(&s.SeedKeys); ok {
			l.draftEpoch(seed)
		}
	default:
		// A replacement changes the signers and the seed keys, so it waits for the cases above.
		l.applyAgreedReplacement()
		l.startGeneration()
	}
}

func (l *Ledger) startGeneration() {
	parameters, latest := &l.genesis.Parameters, l.getLatestHeader()
	switch {
	case latest == nil:
		if l.hasSeedKeys() && l.reachableCount >= parameters.MinRosterSize {
			l.freezeRoster(1, storedLayout{CohortCount: parameters.CohortCount})
		}
	case l.state.Time < latest.ActivatesAt+epoch.ClockAllowance:
	case l.state.Time >= l.state.ReshuffleAt && l.hasSeedKeys():
		l.freezeRoster(latest.Epoch+1, storedLayout{CohortCount: l.planCohortCount(latest), Splits: l.planSplits(&latest.Layout, true)})
	default:
		next := *latest
		next.Layout.Splits = l.planSplits(&latest.Layout, false)
		if len(next.Layout.Splits) > len(latest.Layout.Splits) || len(l.Replacements()) > len(latest.Replacements) {
			l.draftHeader(next, splitLead)
		}
	}
}

// postponeReshuffle requires that the roster has been large enough for a whole absence timeout.
// Otherwise the peers that check in first after an outage would fill the cohorts.
func (l *Ledger) postponeReshuffle() {
	s, parameters, latest := &l.state, &l.genesis.Parameters, l.getLatestHeader()
	if latest == nil {
		return
	}
	isExpiring := s.Time+parameters.EpochDuration >= latest.ExpiresAt
	if l.reachableCount == 0 || !isExpiring && 100*l.reachableCount < minRosterPercentage*latest.RosterSize {
		s.ReshuffleAt = max(s.ReshuffleAt, s.Time+parameters.GetAbsenceTimeout().Milliseconds())
	}
}

// postponeAfterOutage lets the authorities remove the peers that left while no block was decided.
// Cohorts drawn from the old roster could lack a quorum, and would then block their successors' writes
// for a whole header lifetime. A header that is still in force is replaced before it expires.
func (l *Ledger) postponeAfterOutage(blockTime int64) {
	s, parameters, latest := &l.state, &l.genesis.Parameters, l.getLatestHeader()
	if latest == nil || blockTime-s.Time < parameters.HeaderLifetime/4 {
		return
	}
	reshuffleAt := blockTime + parameters.GetAbsenceTimeout().Milliseconds()*5/4
	if blockTime < latest.ExpiresAt {
		reshuffleAt = min(reshuffleAt, latest.ExpiresAt-parameters.EpochDuration)
	}
	s.ReshuffleAt = max(s.ReshuffleAt, reshuffleAt)
}

func (l *Ledger) draftEpoch(seed [32]byte) {
	s, parameters := &l.state, &l.genesis.Parameters
	header := epoch.Header{
		ProtocolVersion: 1,
		Network:         l.genesis.NetworkID(), Epoch: s.Shuffle.Epoch, Seed: seed, RosterSize: len(s.Shuffle.Roster),
		Layout: epoch.Layout{CohortCount: s.Shuffle.Layout.CohortCount, Splits: s.Shuffle.Layout.Splits},
	}
	s.Descriptors[header.Epoch] = buildDescriptors(parameters, s.Shuffle, seed, l.cohorts[header.Epoch-1])
	s.Shuffle = nil
	for _, encoded := range s.Descriptors[header.Epoch] {
		header.Cohorts = append(header.Cohorts, epoch.CohortInfo{Descriptor: epoch.HashDescriptor(encoded)})
	}
	reshuffleLead := min(max(parameters.EpochDuration/4, minReshuffleLead), maxReshuffleLead)
	if header.Epoch == 1 {
		l.draftHeader(header, splitLead) // there is no state to prefetch
	} else {
		l.draftHeader(header, reshuffleLead)
	}
	s.ReshuffleAt = s.Draft.Header.ActivatesAt + parameters.EpochDuration - reshuffleLead - signingAllowance
}

// draftHeader completes header as the next generation and asks the authorities to sign it. A draft
// is never revised, even if it is signed late: its first signatures are already public.
func (l *Ledger) draftHeader(header epoch.Header, lead int64) {
	header.Generation, header.ActivatesAt = 1, l.state.Time+signingAllowance+lead
	if latest := l.getLatestHeader(); latest != nil {
		header.Generation = latest.Generation + 1
		header.ActivatesAt = max(header.ActivatesAt, latest.ActivatesAt+minGenerationDuration)
	}
	header.ExpiresAt = header.ActivatesAt + l.genesis.Parameters.HeaderLifetime
	header.TicketSigners, header.Replacements = l.listValidTicketSigners(), l.Replacements()
	l.state.Draft = &epoch.SignedHeader{Header: header}
}

func (l *Ledger) publishDraft() {
	s := &l.state
	if latest := l.getLatestHeader(); latest != nil {
		s.Load.changeLayout(&latest.Layout, &s.Draft.Header.Layout)
	}
	s.Headers, s.Draft = append(s.Headers, *s.Draft), nil
	for len(s.Headers) > maxHeaderCount || len(s.Headers) > 3 && s.Headers[0].Header.ExpiresAt+l.genesis.Parameters.MaxLease < s.Time {
		s.Headers = s.Headers[1:]
	}
	maps.DeleteFunc(s.Descriptors, func(epochNumber uint64, _ [][]byte) bool { return epochNumber < s.Headers[0].Header.Epoch })
	l.decodeRecentCohorts()
}

func (l *Ledger) decodeRecentCohorts() {
	for _, signed := range l.listRecentHeaders() {
		header := &signed.Header
		if l.cohorts[header.Epoch] != nil {
			continue
		}
		delete(l.cohorts, header.Epoch-2)
		for index, encoded := range l.getDescriptors(header) {
			cohort, err := header.VerifyDescriptor(index, encoded)
			if err != nil {
				panic(fmt.Sprintf("ledger: state is inconsistent: %v", err))
			}
			l.cohorts[header.Epoch] = append(l.cohorts[header.Epoch], cohort)
		}
	}
}
