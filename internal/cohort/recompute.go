package cohort

import (
	"errors"
	"fmt"

	"example.com/cohortnet/internal/epoch"
	"example.com/cohortnet/internal/snapshot"
	"example.com/cohortnet/internal/wire"
)

// pullInterval spaces a member's requests for one proposer's bases.
const pullInterval = 300

// errUnknownRenewal means that the seat needs the proposal's renewals as whole registrations.
var errUnknownRenewal = errors.New("renewal does not match the base")

// recomputeProposal derives the proposed state from verified inputs. It returns nil without an
// error while the seat lacks the base or a descriptor.
func (s *Seat) recomputeProposal(proposal *wire.Proposal) (*proposedState, error) {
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
		s.fetchVersion(source, proposal.BaseRoot)
	}
	return nil, nil
}

// reservePull reports whether the seat may request the base of proposal now. A repeated request
// for one root waits long enough for a large download to finish.
func (s *Seat) reservePull(proposal *wire.Proposal) bool {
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
