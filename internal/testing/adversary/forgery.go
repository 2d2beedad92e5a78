package adversary

import (
	"net/netip"
	"slices"
	"sync"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
)

// forgeryLifetime, in milliseconds, outlasts a proposer's turn.
const forgeryLifetime = 5_000

// forgery is a proposal that the honest peer did not make, and the votes that it has received.
type forgery struct {
	*draft

	mutex       sync.Mutex
	collector   *certificate.Collector
	hasAnswered map[netip.AddrPort]bool
	certificate *snapshot.Certificate // immutable once set
}

// replaceProposals returns the rules of a coordinator that sends edited proposals instead of its
// honest ones. If a quorum signs one, it distributes the certificate.
func replaceProposals(edit func(*Liar, *draft)) []rule {
	return []rule{
		newRule(OutgoingRequest, rpc.Seat, func(l *Liar, c *seatCall) verdict { return l.substituteProposal(c, edit, false) }),
		newRule(IncomingResponse, rpc.Seat, (*Liar).collectVote),
	}
}

// precedeProposals is replaceProposals, except that each member receives the honest proposal after
// it has answered the edited one. Both can be certified.
func precedeProposals(edit func(*Liar, *draft)) []rule {
	return []rule{
		newRule(OutgoingRequest, rpc.Seat, func(l *Liar, c *seatCall) verdict { return l.substituteProposal(c, edit, true) }),
		newRule(IncomingResponse, rpc.Seat, (*Liar).collectVote),
	}
}

func (l *Liar) substituteProposal(c *seatCall, edit func(*Liar, *draft), isOncePerMember bool) verdict {
	honest := c.request.Proposal
	if honest == nil {
		return unchanged
	}
	if !l.isOwnProposal(c.request) {
		return dropped // a relayed copy
	}
	// The calls to all members share one forgery.
	digest := honest.Checkpoint.ComputeDigest(l.networkID())
	if _, isForged := l.forgeries.load(l.now(), digest); honest.OmitsInputs && !isForged {
		return unchanged
	}
	getForgery, _ := l.forgeries.loadOrStore(l.now(), digest,
		sync.OnceValue(func() *forgery { return l.buildForgery(honest, edit) }), forgeryLifetime)
	f := getForgery()
	if f == nil {
		return unchanged
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if isOncePerMember && f.hasAnswered[c.Remote] {
		return unchanged
	}
	c.request.Proposal = &f.proposal
	return altered
}

// buildForgery returns nil if the liar lacks the inputs, or if edit leaves the checkpoint unchanged.
func (l *Liar) buildForgery(honest *message.Proposal, edit func(*Liar, *draft)) *forgery {
	d := l.newDraft(honest)
	if d == nil {
		return nil
	}
	edit(l, d)
	checkpoint := &d.proposal.Checkpoint
	checkpoint.Root, checkpoint.RecordCount = d.state.Root(), d.state.RecordCount()
	d.proposal.Signature = l.signDigest(d.proposal.ComputeDigest(l.networkID()))
	digest := checkpoint.ComputeDigest(l.networkID())
	if digest == honest.Checkpoint.ComputeDigest(l.networkID()) {
		return nil
	}
	f := &forgery{draft: d, collector: certificate.NewCollector(d.cohort.Keys, digest[:]), hasAnswered: map[netip.AddrPort]bool{}}
	f.collector.Add(honest.Proposer, l.seatKey.Sign(digest[:]))
	l.forgeries.loadOrStore(l.now(), digest, func() *forgery { return f }, forgeryLifetime)
	return f
}

// collectVote consumes a member's answer to a forgery. The honest peer sees an empty response,
// which makes it resend its own proposal.
func (l *Liar) collectVote(c *seatCall) verdict {
	sent := c.request.Proposal
	if sent == nil {
		return unchanged
	}
	getForgery, found := l.forgeries.load(l.now(), sent.Checkpoint.ComputeDigest(l.networkID()))
	if !found {
		return unchanged
	}
	f := getForgery()
	if f == nil || !slices.Equal(f.proposal.Signature, sent.Signature) {
		return unchanged
	}
	if f.addAnswer(c.Remote, c.response.Vote) {
		l.coalition.certifiedForgery.Store(f)
		c.followUps = l.buildDecisions(f)
	}
	c.response = &message.SeatResponse{}
	return altered
}

// addAnswer reports whether vote, which can be nil, completed the certificate.
func (f *forgery) addAnswer(from netip.AddrPort, vote *certificate.Signature) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.hasAnswered[from] = true
	seat := slices.IndexFunc(f.cohort.Members, func(member epoch.Member) bool { return member.Address == from })
	if vote == nil || seat < 0 || f.certificate != nil {
		return false
	}
	quorumSize := f.cohort.Keys.QuorumSize()
	if f.collector.Add(seat, *vote); f.collector.Count() < quorumSize {
		return false
	}
	multisignature, _ := f.collector.Aggregate()
	if f.collector.Count() < quorumSize {
		return false
	}
	f.certificate = &snapshot.Certificate{Checkpoint: f.proposal.Checkpoint, Multisignature: multisignature}
	return true
}

func (l *Liar) buildDecisions(f *forgery) (followUps []FollowUp) {
	decision := &message.Decision{Proposer: f.proposal.Proposer, Certificate: *f.certificate}
	decision.Signature = l.signDigest(decision.ComputeDigest(l.networkID()))
	frame := rpc.Seat.EncodeRequest(l.coalition.encoder, &message.SeatRequest{Cohort: f.proposal.Checkpoint.Cohort, Decision: decision})
	for _, member := range f.cohort.Members {
		followUps = append(followUps, FollowUp{To: member.Address, Frame: frame})
	}
	return followUps
}
