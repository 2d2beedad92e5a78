package cohort

import (
	"errors"
	"fmt"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
)

const (
	// pullInterval spaces a member's requests for one proposer's bases.
	pullInterval = 300
	// maxDeferredLength bounds the bytes of one proposer's deferred inputs.
	maxDeferredLength = 2 << 20
)

// errUnknownRenewal means that the seat needs the proposal's renewals as whole registrations.
var errUnknownRenewal = errors.New("renewal does not match the base")

// deferredInputs is a proposal that the seat could not recompute at triedAt, with triedVersionCount
// as history.addedCount.
type deferredInputs struct {
	proposal          *message.Proposal
	length            int
	triedAt           int64
	triedVersionCount int
}

// acceptInputs tries to set b.proposed from proposal or from the deferred inputs. Anyone can replay
// a proposal, so a repeated copy must not spend its proposer's budget.
func (s *Seat) acceptInputs(b *ballot, proposal *message.Proposal) error {
	if !b.needsInputsOf(proposal) {
		return s.retryInputs(b)
	}
	b.deferred = &deferredInputs{proposal: proposal}
	err := s.retryInputs(b)
	if b.deferred != nil {
		b.deferred.length = len(codec.Encode(proposal))
		if s.sumDeferredLengths(proposal.Proposer) > maxDeferredLength {
			b.deferred = nil
		}
	}
	return err
}

func (s *Seat) sumDeferredLengths(proposer int) (length int) {
	for key, b := range s.ballots {
		if key.proposer == proposer && b.deferred != nil {
			length += b.deferred.length
		}
	}
	return length
}

// retryInputs recomputes the deferred inputs of b, unless the result is unlikely to have changed.
func (s *Seat) retryInputs(b *ballot) (err error) {
	inputs := b.deferred
	if inputs == nil || inputs.triedVersionCount == s.history.addedCount && s.now-inputs.triedAt < retryInterval {
		return nil
	}
	account, cost := &s.proposers[inputs.proposal.Proposer], recomputeCost+int64(inputs.proposal.CountEntries())
	if inputs.triedAt != 0 {
		cost /= 8 // the first charge covered the signature checks
	}
	if !account.charge(s.now, cost) {
		return nil
	}
	inputs.triedAt, inputs.triedVersionCount = s.now, s.history.addedCount
	if b.proposed, err = s.recomputeProposal(inputs.proposal); b.proposed != nil || err != nil {
		b.deferred = nil
	}
	if errors.Is(err, errUnknownRenewal) {
		b.rejectsRenewals = true
		return nil
	}
	account.isBanned = account.isBanned || err != nil && !errors.Is(err, errIssuedInFuture)
	return err
}

// recomputeProposal derives the proposed state from verified inputs. It returns nil without an
// error while the seat lacks the base or a descriptor.
func (s *Seat) recomputeProposal(proposal *message.Proposal) (*proposedState, error) {
	checkpoint := &proposal.Checkpoint
	if isVerified, err := s.verifyReports(proposal.Reports); !isVerified {
		return nil, err
	}
	base, hasBase := s.listVersions().find(proposal.BaseRoot)
	if !hasBase {
		base = s.durable.Records // often differs from the base only in weights
	}
	renewed, isExpanded := base.ExpandRenewals(s.layout(), proposal.Renewals)
	if hasBase && !isExpanded {
		return nil, errUnknownRenewal
	}
	// Signatures are checked last, because a renewal expands to a wrong record on a wrong base.
	entries, err := s.parseRegistrations(append(renewed, proposal.Registrations...))
	if err != nil {
		return nil, err
	}
	proposed := s.buildState(base, entries, proposal.Reports, checkpoint)
	switch {
	case proposed.indexed.Root() == checkpoint.Root && proposed.records.RecordCount() == checkpoint.RecordCount:
		if err := s.verifyEntries(entries); err != nil {
			if !hasBase && len(renewed) > 0 {
				return nil, errUnknownRenewal // a wrong expansion that the state supersedes leaves the root right
			}
			return nil, err
		}
		s.history.addVersion(s.now, proposed.records)
		return proposed, nil
	case hasBase:
		return nil, fmt.Errorf("%w: proposal of seat=%d has a wrong root or record count", snapshot.ErrInvalid, proposal.Proposer)
	case !s.isAwaitingSeals() && s.reservePull(proposal):
		// Only the proposer is certain to hold the base, but it should not serve every member.
		source := proposal.Proposer
		if s.random.IntN(4) > 0 {
			source = s.random.IntN(s.seatCount())
		}
		s.fetchVersion(source, proposal.BaseRoot, &s.proposers[proposal.Proposer].pullLimiter)
	}
	return nil, nil
}

// reservePull reports whether the seat may request the base of proposal now. A repeated request
// for one root waits long enough for a large download to finish.
func (s *Seat) reservePull(proposal *message.Proposal) bool {
	account, interval := &s.proposers[proposal.Proposer], int64(pullInterval)
	if account.pulledRoot == proposal.BaseRoot {
		interval *= 4
	}
	if !s.fireTimer(&account.pulledAt, interval) {
		return false
	}
	account.pulledRoot = proposal.BaseRoot
	return true
}

// buildState is the deterministic function from a proposal's inputs to its state.
func (s *Seat) buildState(base snapshot.State, entries []snapshot.Entry, reports []snapshot.IndexProof, checkpoint *snapshot.Checkpoint) *proposedState {
	timestamp := checkpoint.Timestamp
	records := base.Merge(s.scope, entries, timestamp).Advance(s.config.Parameters, timestamp)
	proposed := &proposedState{records: records, indexed: records, addedCount: len(entries)}
	if !checkpoint.Sealed {
		for _, topic := range s.reports.topics {
			proposed.indexed = proposed.indexed.SetManifest(topic, buildManifest(s.layout(), epoch.GetRootShard(topic), reports, timestamp))
		}
	}
	return proposed
}
