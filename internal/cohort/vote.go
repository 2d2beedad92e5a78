package cohort

import (
	"errors"
	"fmt"
	"maps"

	"example.com/cohortnet/internal/certificate"
	"example.com/cohortnet/internal/epoch"
	"example.com/cohortnet/internal/merkle"
	"example.com/cohortnet/internal/record"
	"example.com/cohortnet/internal/snapshot"
	"example.com/cohortnet/internal/wire"
)

const (
	// maxProposalAge is how long after its timestamp a member still signs a checkpoint.
	maxProposalAge = 3_000
	// votingWindow bounds the time, on any honest clock, from a timestamp to its last honest vote.
	votingWindow = maxProposalAge + 2*epoch.ClockAllowance
	// ballotRetention is how long after its proposal a certificate is still accepted.
	ballotRetention = 6_000
	// maxBallotCount bounds the work that one proposer can cause per ballotRetention.
	maxBallotCount = 24
	// pullInterval spaces a member's requests for one proposer's bases.
	pullInterval = 300
	// maxRegistrationCount bounds a proposal, and maxMissingCount the reply to one.
	maxRegistrationCount = 4096
	maxMissingCount      = 128
	// Recomputing a proposal is charged recomputeCost, plus 1 ms per registration, against a budget
	// that refills in real time up to recomputeBurst. The charge is about 20 times the CPU time.
	recomputeCost  = 20
	recomputeBurst = 1_500
)

// proposerAccount limits what one proposer can make a member do, without affecting the others.
type proposerAccount struct {
	// isBanned is set once the proposer has signed a message that is invalid on any clock.
	isBanned   bool
	busyUntil  int64
	pulledAt   int64
	pulledRoot merkle.Hash
}

// charge reports whether the proposer has budget left at now, and if so deducts cost.
func (a *proposerAccount) charge(now, cost int64) bool {
	if debt := a.busyUntil - now; debt > 0 && debt <= recomputeCost+maxRegistrationCount { // more means a clock step
		return false
	}
	a.busyUntil = min(max(a.busyUntil, now-recomputeBurst), now) + cost
	return true
}

type ballotKey struct {
	proposer int
	digest   merkle.Hash
}

// ballot is a member's record of one authenticated proposal.
type ballot struct {
	receivedAt int64
	// proposed is nil until the member has recomputed the checkpoint's root.
	proposed  *proposedState
	vote      *certificate.Signature
	isDecided bool
}

// proposedState is the content of a checkpoint.
type proposedState struct {
	records snapshot.State
	// indexed is records plus the manifests. The checkpoint holds its root.
	indexed snapshot.State
	// addedCount is the number of registrations in the proposal.
	addedCount int
}

// handleProposal fills response with a vote or with the missing registrations. It leaves response
// empty if the seat may be able to vote later.
func (s *Seat) handleProposal(proposal *wire.Proposal, response *wire.SeatResponse) error {
	checkpoint := &proposal.Checkpoint
	digest := checkpoint.ComputeDigest(s.config.Header.Network)
	b, err := s.openBallot(proposal, digest)
	if response.IsCatchingUp = s.catchUp != nil; err != nil || response.IsCatchingUp {
		return err
	}
	account := &s.proposers[proposal.Proposer]
	if b.proposed == nil && account.charge(s.now, recomputeCost+int64(len(proposal.Registrations))) {
		if b.proposed, err = s.recomputeProposal(proposal); err != nil {
			account.isBanned = !errors.Is(err, errIssuedInFuture)
			return err
		}
	}
	if b.vote == nil && b.proposed != nil && s.agreesWith(checkpoint) {
		obligation := s.history.getObligation(checkpoint.Timestamp)
		if checkpoint.Sealed {
			obligation = s.durable.Records
		}
		missing := obligation.ListUncovered(s.config.Parameters, b.proposed.records, checkpoint.Timestamp)
		// Members report random windows of a long list, and together they report all of it.
		start := s.random.IntN(max(len(missing)-maxMissingCount, 0) + 1)
		if response.Missing = encodeEntries(missing[start:min(start+maxMissingCount, len(missing))]); len(missing) == 0 {
			s.recordVote(b.proposed.records, checkpoint.Timestamp)
			b.vote = new(s.config.SeatKey.Sign(digest[:]))
		}
	}
	response.Vote = b.vote
	return nil
}

// openBallot authenticates proposal and returns its ballot.
func (s *Seat) openBallot(proposal *wire.Proposal, digest merkle.Hash) (*ballot, error) {
	checkpoint, header := &proposal.Checkpoint, s.config.Header
	if timestamp := checkpoint.Timestamp; checkpoint.Cohort != s.id ||
		timestamp < max(header.ActivatesAt, s.now-maxProposalAge) || timestamp > s.now+maxProposalAge ||
		timestamp >= header.ExpiresAt && !checkpoint.Sealed {
		return nil, fmt.Errorf("%w: proposal has cohort=%s, timestamp=%d; member has cohort=%s, time=%d",
			wire.ErrRejected, checkpoint.Cohort, timestamp, s.id, s.now)
	}
	if !s.isProposer(proposal.Proposer) || s.proposers[proposal.Proposer].isBanned || len(proposal.Registrations) > maxRegistrationCount {
		return nil, fmt.Errorf("%w: seat=%d may not propose %d registrations", wire.ErrRejected, proposal.Proposer, len(proposal.Registrations))
	}
	if !s.isSignedBy(proposal.Proposer, proposal.ComputeDigest(header.Network), proposal.Signature) {
		return nil, fmt.Errorf("%w: proposal of seat=%d", record.ErrInvalidSignature, proposal.Proposer)
	}
	key := ballotKey{proposal.Proposer, digest}
	if b := s.ballots[key]; b != nil {
		return b, nil
	}
	ballotCount := 0
	for other := range s.ballots {
		if other.proposer == key.proposer {
			ballotCount++
		}
	}
	if ballotCount >= maxBallotCount {
		return nil, fmt.Errorf("%w: seat=%d has %d recent proposals", wire.ErrOverloaded, key.proposer, ballotCount)
	}
	s.ballots[key] = &ballot{receivedAt: s.now}
	s.round.observeProposal(key.proposer)
	s.expediteImports(checkpoint)
	if checkpoint.Sealed && !s.durable.Sealed {
		s.requestSuccessorHeader()
	}
	return s.ballots[key], nil
}

func (s *Seat) pruneBallots() {
	maps.DeleteFunc(s.ballots, func(_ ballotKey, b *ballot) bool { return s.now-b.receivedAt > ballotRetention })
}

// agreesWith reports whether the seat's clock and knowledge support the claims in checkpoint.
func (s *Seat) agreesWith(checkpoint *snapshot.Checkpoint) bool {
	return checkpoint.Timestamp <= s.now && checkpoint.Sealed == s.durable.Sealed &&
		s.agreesWithGaps(checkpoint) && s.agreesWithRecovery(checkpoint)
}

// recomputeProposal derives the proposed state from verified inputs. It returns nil without an
// error while the seat lacks the base or a descriptor.
func (s *Seat) recomputeProposal(proposal *wire.Proposal) (*proposedState, error) {
	checkpoint := &proposal.Checkpoint
	if isVerified, err := s.verifyReports(proposal.Reports); !isVerified {
		return nil, err
	}
	entries, err := s.verifyRegistrations(proposal.Registrations)
	if err != nil {
		return nil, err
	}
	base, hasBase := s.listVersions().find(proposal.BaseRoot)
	if !hasBase {
		base = s.durable.Records // often differs from the base only in weights
	}
	proposed := s.buildState(base, entries, proposal.Reports, checkpoint)
	switch {
	case proposed.indexed.Root() == checkpoint.Root && proposed.records.RecordCount() == checkpoint.RecordCount:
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

// recordVote extends the durable records by a state that the seat is about to sign.
func (s *Seat) recordVote(records snapshot.State, timestamp int64) {
	signedLater := s.durable.Records.ListUncovered(s.config.Parameters, records, timestamp)
	s.durable.Records = records.Merge(s.scope, signedLater, timestamp)
	s.history.obligations = append(s.history.obligations, timedState{s.now, s.durable.Records})
	s.history.addVersion(s.now, s.durable.Records)
	if !s.durable.Sealed {
		s.view = s.view.addSigned(timedState{s.now, records})
	}
}
