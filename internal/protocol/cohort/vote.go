package cohort

import (
	"fmt"
	"maps"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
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
	isBanned    bool
	busyUntil   int64
	pulledAt    int64
	pulledRoot  merkle.Hash
	pullLimiter bulkLimiter
	relayed     byteBudget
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
	// deferred holds the inputs while the member lacks their base or a descriptor.
	deferred *deferredInputs
	// rejectsRenewals is set once the proposal's renewals have failed to expand on its base.
	rejectsRenewals bool
	// earlyDecision is an authenticated decision that arrived while proposed was nil.
	earlyDecision *message.Decision
}

// needsInputsOf reports whether proposal has inputs that b lacks and can use.
func (b *ballot) needsInputsOf(proposal *message.Proposal) bool {
	return b.proposed == nil && b.deferred == nil && !proposal.OmitsInputs && (!b.rejectsRenewals || len(proposal.Renewals) == 0)
}

// proposedState is the content of a checkpoint.
type proposedState struct {
	records snapshot.State
	// indexed is records plus the manifests. The checkpoint holds its root.
	indexed snapshot.State
	// addedCount is the number of registrations in the proposal.
	addedCount int
}

// handleProposal fills response with a vote or with the missing registrations. It sets neither if
// the seat may be able to vote later.
func (s *Seat) handleProposal(proposal *message.Proposal, response *message.SeatResponse) error {
	checkpoint := &proposal.Checkpoint
	digest := checkpoint.ComputeDigest(s.config.Header.Network)
	b, err := s.openBallot(proposal, digest)
	if err != nil {
		return err
	}
	s.relayProposal(proposal)
	if response.IsCatchingUp = s.catchUp != nil; response.IsCatchingUp {
		return nil
	}
	response.LocalTime = s.now
	if err := s.acceptInputs(b, proposal); err != nil {
		return err
	}
	response.NeedsInputs = b.proposed == nil && b.deferred == nil
	response.RejectsRenewals = response.NeedsInputs && b.rejectsRenewals
	if b.vote == nil && b.proposed != nil && s.agreesWith(checkpoint) {
		obligation := s.history.getObligation(checkpoint.Timestamp)
		if checkpoint.Sealed {
			obligation = s.history.obligations[len(s.history.obligations)-1].state
		}
		missing := obligation.ListUncovered(s.config.Parameters, b.proposed.records, checkpoint.Timestamp)
		// Members report random windows of a long list, and together they report all of it.
		start := s.random.IntN(max(len(missing)-maxMissingCount, 0) + 1)
		if response.Missing = encodeEntries(missing[start:min(start+maxMissingCount, len(missing))]); len(missing) > 0 {
			response.RequiredRoot = new(obligation.Root())
		} else {
			s.recordVote(b.proposed.records, checkpoint.Timestamp)
			b.vote = new(s.config.SeatKey.Sign(digest[:]))
		}
	}
	response.Vote = b.vote
	return nil
}

// openBallot authenticates proposal and returns its ballot.
func (s *Seat) openBallot(proposal *message.Proposal, digest merkle.Hash) (*ballot, error) {
	checkpoint, header := &proposal.Checkpoint, s.config.Header
	if timestamp := checkpoint.Timestamp; checkpoint.Cohort != s.id ||
		timestamp < max(header.ActivatesAt, s.now-maxProposalAge) || timestamp > s.now+maxProposalAge ||
		timestamp >= header.ExpiresAt && !checkpoint.Sealed {
		return nil, fmt.Errorf("%w: proposal has cohort=%s, timestamp=%d; member has cohort=%s, time=%d",
			rpc.ErrRejected, checkpoint.Cohort, timestamp, s.id, s.now)
	}
	if !s.isProposer(proposal.Proposer) || s.proposers[proposal.Proposer].isBanned || proposal.CountEntries() > maxRegistrationCount {
		return nil, fmt.Errorf("%w: seat=%d may not propose %d registrations", rpc.ErrRejected, proposal.Proposer, proposal.CountEntries())
	}
	key := ballotKey{proposal.Proposer, digest}
	if b := s.ballots[key]; b != nil && len(proposal.Route) == 0 && !b.needsInputsOf(proposal) {
		return b, nil // the seat uses only the checkpoint, which an earlier copy authenticated
	}
	if !s.isSignedBy(proposal.Proposer, proposal.ComputeDigest(header.Network), proposal.Signature) {
		return nil, fmt.Errorf("%w: proposal of seat=%d", record.ErrInvalidSignature, proposal.Proposer)
	}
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
		return nil, fmt.Errorf("%w: seat=%d has %d recent proposals", rpc.ErrOverloaded, key.proposer, ballotCount)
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

// recordVote extends the durable records by a state that the seat is about to sign.
func (s *Seat) recordVote(records snapshot.State, timestamp int64) {
	s.recordWrites(records, timestamp)
	signedLater := s.durable.Records.ListUncovered(s.config.Parameters, records, timestamp)
	s.durable.Records = records.Merge(s.scope, signedLater, timestamp)
	s.history.addVersion(s.now, s.durable.Records)
	if !s.durable.Sealed {
		s.history.obligations = append(s.history.obligations, timedState{s.now, s.durable.Records})
		s.view = s.view.addSigned(timedState{s.now, records})
	}
}
