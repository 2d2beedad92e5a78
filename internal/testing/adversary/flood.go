package adversary

import (
	"slices"
	"time"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
)

// A flood lasts as long as members accept the proposal's timestamp.
const (
	floodInterval = 10 * time.Millisecond
	floodDuration = 3 * time.Second
)

// floodExcludedMember has a proposal certified by a bare quorum, so that the last honest seats lack
// the base of the next one. Those seats instead receive a stream of proposals on a base that does
// not exist, which competes with their downloads.
func (l *Liar) floodExcludedMember(c *seatCall) verdict {
	proposal := c.request.Proposal
	if proposal != nil && !l.isOwnProposal(c.request) {
		return dropped // a relayed copy
	}
	if proposal == nil || !l.isBeyondQuorum(c) {
		return unchanged
	}
	proposal.Checkpoint.Root = merkle.Hash{1}
	*proposal = message.Proposal{Proposer: proposal.Proposer, Checkpoint: proposal.Checkpoint, BaseRoot: merkle.Hash{1}}
	proposal.Signature = l.signDigest(proposal.ComputeDigest(l.networkID()))
	frame := rpc.Seat.EncodeRequest(l.coalition.encoder, c.request)
	for delay := time.Duration(0); delay < floodDuration; delay += floodInterval {
		c.followUps = append(c.followUps, FollowUp{To: c.Remote, Frame: frame, Delay: delay})
	}
	return dropped
}

// demandInputsFromRival withholds the vote, asks for the proposal again and claims a slow clock.
func (l *Liar) demandInputsFromRival(c *seatCall) verdict {
	if c.request.Proposal == nil || l.isAccompliceProposal(c.request) {
		return unchanged
	}
	c.response = &message.SeatResponse{NeedsInputs: true, RejectsRenewals: true, LocalTime: 1}
	return altered
}

// isBeyondQuorum reports whether the accomplices and the honest seats before the recipient of c make a quorum.
func (l *Liar) isBeyondQuorum(c *seatCall) bool {
	cohort := l.findCohort(c.request.Cohort)
	if cohort == nil {
		return false
	}
	honest := slices.DeleteFunc(slices.Clone(cohort.Members), func(member epoch.Member) bool { return l.coalition.config.IsAccomplice(member.IdentityKey) })
	index := slices.IndexFunc(honest, func(member epoch.Member) bool { return member.Address == c.Remote })
	return index >= 0 && len(cohort.Members)-len(honest)+index >= cohort.Keys.QuorumSize()
}

// invalidateSeal sends ordinary members a signed but invalid seal before the backups can forward the valid one.
func (l *Liar) invalidateSeal(c *seatCall) verdict {
	decision := c.request.Decision
	if decision == nil || !decision.Certificate.Checkpoint.Sealed || l.isForProposer(c) {
		return unchanged
	}
	decision.Certificate.Multisignature.Signature = certificate.Signature{}
	decision.Signature = l.signDigest(decision.ComputeDigest(l.networkID()))
	return altered
}
