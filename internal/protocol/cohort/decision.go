package cohort

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// proposerForwarderCount is the number of coordinators that forward a decision to each proposer.
// Every other member has one forwarder.
const proposerForwarderCount = 3

// handleDecision accepts the certificate of a proposal whose state the seat has recomputed. The
// proposer's signature limits the expensive check to one per proposal.
func (s *Seat) handleDecision(decision *message.Decision) error {
	header, cohort := s.config.Header, s.config.Cohort
	b := s.ballots[ballotKey{decision.Proposer, decision.Certificate.Checkpoint.ComputeDigest(header.Network)}]
	if b == nil || b.isDecided || decision.Proposer == s.config.SeatIndex {
		return nil
	}
	if !s.isSignedBy(decision.Proposer, decision.ComputeDigest(header.Network), decision.Signature) {
		return fmt.Errorf("%w: decision of seat=%d", record.ErrInvalidSignature, decision.Proposer)
	}
	if b.proposed == nil {
		// The base can have arrived since the proposer's last request, or be on its way.
		b.earlyDecision = decision
		if err := s.retryInputs(b); b.proposed == nil {
			return err
		}
	}
	b.isDecided = true
	verify := (*snapshot.Certificate).Verify
	if s.isFence(decision) {
		verify = verifyFence
	}
	isValid := sync.OnceValue(func() bool { return verify(&decision.Certificate, header, cohort) == nil })
	// An ordinary member acts on an ordinary certificate only when it serves it.
	checkpoint := &decision.Certificate.Checkpoint
	if !s.isProposer(s.config.SeatIndex) && !checkpoint.Sealed && !checkpoint.Recovering && !s.recovery.isPending {
		s.view = s.view.addCertified(&certifiedState{&decision.Certificate, b.proposed, isValid})
		return nil
	}
	if !isValid() {
		s.proposers[decision.Proposer].isBanned = true
		return fmt.Errorf("%w: certificate in the decision of seat=%d", snapshot.ErrInvalid, decision.Proposer)
	}
	s.acceptDecision(decision, b.proposed, b.receivedAt)
	return nil
}

// resumeDecisions accepts the decisions that arrived before the base of their proposal. A seat that
// dropped them would lack the next base too, and a backup would repeat the round.
func (s *Seat) resumeDecisions() {
	var decisions []*message.Decision
	for _, b := range s.ballots {
		if b.earlyDecision != nil && !b.isDecided {
			decisions = append(decisions, b.earlyDecision)
		}
	}
	// Each state can be the base of the next.
	slices.SortFunc(decisions, func(a, b *message.Decision) int {
		return cmp.Or(cmp.Compare(a.Certificate.Checkpoint.Timestamp, b.Certificate.Checkpoint.Timestamp), slices.Compare(a.Signature, b.Signature))
	})
	for _, decision := range decisions {
		_ = s.handleDecision(decision) // bans the proposer if it fails
	}
}

func (s *Seat) isFence(decision *message.Decision) bool {
	return decision.Certificate.Multisignature.Signers.Count() < s.config.Cohort.Keys.QuorumSize()
}

// acceptDecision stores and forwards a verified decision on proposed, which the seat first saw at proposedAt.
func (s *Seat) acceptDecision(decision *message.Decision, proposed *proposedState, proposedAt int64) {
	seats := selectSeats(s.config.Cohort, func(seat int) bool {
		return seat != s.config.SeatIndex && seat != decision.Proposer && s.forwardsTo(seat, decision)
	})
	s.send(s.config.Cohort, seats, &message.SeatRequest{Cohort: s.id, Decision: decision})

	certified := &certifiedState{&decision.Certificate, proposed, func() bool { return true }}
	switch {
	case s.isFence(decision):
		s.successor.addFence(&decision.Certificate)
	case decision.Certificate.Checkpoint.Sealed:
		if s.successor.seal == nil {
			s.successor.seal = certified
		}
	default:
		s.recordDecisionDelay(proposedAt)
		s.detectCongestion(proposedAt)
		s.observeCertifiedCheckpoint(&decision.Certificate.Checkpoint)
		s.view = s.view.addCertified(certified)
		s.hasFailedTurn = false
		s.sendReports(certified, decision)
	}
}

// detectCongestion shrinks proposals after an outage, or after a late decision in a round without
// a prompt one. A late decision alone proves nothing, because a liar can delay its own at any time.
func (s *Seat) detectCongestion(proposedAt int64) {
	interval := s.config.Parameters.RoundInterval
	if s.now-proposedAt <= interval {
		s.promptDecisionAt = s.now
	}
	if s.now-s.promptDecisionAt > 7*interval/4 || s.now-s.durable.CertifiedAt > 3*interval {
		s.congestedUntil = s.now + congestionPeriod
	}
}

// forwardsTo reports whether this seat passes decision, or its reports, to seat.
// Forwarding keeps a lying proposer from satisfying the backups while it starves everyone else.
func (s *Seat) forwardsTo(seat int, decision *message.Decision) bool {
	own, stride := s.config.SeatIndex, epoch.CoordinatorCount
	if seat < epoch.ProposerCount {
		stride /= proposerForwarderCount
	}
	rotation := int(decision.Certificate.Checkpoint.Timestamp % epoch.CoordinatorCount)
	isAssigned := (seat+rotation)%stride == own%stride || s.seatCount() <= epoch.CoordinatorCount
	return own == decision.Proposer || own < epoch.CoordinatorCount && isAssigned
}
