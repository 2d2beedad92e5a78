package adversary

import (
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
)

type (
	seatCall   = call[message.SeatRequest, message.SeatResponse]
	submitCall = call[message.SubmitRequest, message.SubmitResponse]
)

// voteBlindly signs any proposal without checking or storing it.
func (l *Liar) voteBlindly(c *seatCall) verdict {
	if c.request.Proposal == nil {
		return unchanged
	}
	digest := c.request.Proposal.Checkpoint.ComputeDigest(l.networkID())
	c.response = &message.SeatResponse{Vote: new(l.seatKey.Sign(digest[:]))}
	return altered
}

// isAccompliceProposal reports whether request holds a proposal of a seat in the coalition.
func (l *Liar) isAccompliceProposal(request *message.SeatRequest) bool {
	if request.Proposal == nil {
		return false
	}
	cohort, seat := l.findCohort(request.Cohort), request.Proposal.Proposer
	return cohort != nil && seat >= 0 && seat < len(cohort.Members) && l.coalition.config.IsAccomplice(cohort.Members[seat].IdentityKey)
}

// isOwnProposal reports whether request holds a proposal of the liar's own seat.
func (l *Liar) isOwnProposal(request *message.SeatRequest) bool {
	cohort := l.findCohort(request.Cohort)
	return cohort == nil || cohort.Members[request.Proposal.Proposer].SeatKey == l.seatKey.PublicKey()
}

// voteForAccomplice signs the coalition's proposals that the honest peer refused.
func (l *Liar) voteForAccomplice(exchange *Exchange) verdict {
	request, err := rpc.Seat.DecodeRequest(exchange.Request)
	if err != nil || !l.isAccompliceProposal(request) {
		return unchanged
	}
	if response, err := rpc.Seat.DecodeResponse(exchange.Response); err == nil && response.Vote != nil {
		return unchanged
	}
	c := &seatCall{request: request}
	result := l.voteBlindly(c)
	exchange.Response = rpc.Seat.EncodeResponse(c.response)
	return result
}

func (l *Liar) withholdVoteFromRival(c *seatCall) verdict {
	return dropIf(c.request.Proposal != nil && !l.isAccompliceProposal(c.request))
}

// signWrongMessage casts a vote that is a valid curve point, so only a pairing check exposes it.
func (l *Liar) signWrongMessage(c *seatCall) verdict {
	if c.response.Vote == nil {
		return unchanged
	}
	c.response.Vote = new(l.seatKey.Sign(c.Response))
	return altered
}

// denyState tells a restarted member, with a valid signature, that the seat holds nothing and is unsealed.
func (l *Liar) denyState(c *seatCall) verdict {
	if c.request.StatusNonce == nil {
		return unchanged
	}
	status := &message.SeatStatus{}
	status.Signature = l.signDigest(status.ComputeDigest(l.networkID(), c.request.Cohort, *c.request.StatusNonce))
	c.response = &message.SeatResponse{Status: status}
	return altered
}

// acknowledgeWithoutStoring answers a provider at once with a receipt that claims its record under
// the cohort's genuine latest certificate.
func (l *Liar) acknowledgeWithoutStoring(c *submitCall) verdict {
	entry, err := c.request.Registration.Parse()
	header := l.findHeader(c.request.Generation)
	if err != nil || header == nil {
		return dropped
	}
	shard := header.Layout.FindShard(entry.Record.Topic(), entry.ComputePosition())
	id := epoch.CohortID{Generation: header.Generation, Index: header.Layout.FindCohort(shard)}
	latest := queryOwnPeer(l, rpc.Seat, &message.SeatRequest{Cohort: id, GetCertificate: true})
	if latest == nil || latest.Certificate == nil {
		return dropped
	}
	scope := snapshot.Scope{Parameters: &l.coalition.config.Genesis.Parameters, Header: header, Index: id.Index}
	state := snapshot.State{}.Merge(scope, []snapshot.Entry{entry}, l.now())
	if l.drawInt(2) == 0 {
		latest.Certificate.Checkpoint.Root = state.Root() // valid paths under a wrong signature
	}
	receipt := &snapshot.Receipt{Index: *state.Prove(latest.Certificate, shard), Key: state.GetShard(shard).ProveKey(entry.ComputePosition())}
	c.response = &message.SubmitResponse{Receipt: receipt, ActiveGeneration: header.Generation, AckCount: latest.Certificate.Multisignature.Signers.Count()}
	return altered
}

// censorWrites returns the rules of a member that keeps the selected records from its own seat,
// undoes them in its proposals, and omits them from the states that it transfers.
func censorWrites(isCensored censor) []rule {
	return append(precedeProposals(rollBack(isCensored)),
		newRule(IncomingRequest, rpc.Seat, (*Liar).recordBaseRoot),
		newRule(IncomingRequest, rpc.Submit, func(l *Liar, c *submitCall) verdict {
			return dropIf(isCensored(l, c.request.Registration.Record))
		}),
		newRule(IncomingRequest, rpc.Seat, func(l *Liar, c *seatCall) verdict {
			return reportAlteredIf(isCensored.filterRegistrations(l, &c.request.Registrations))
		}),
		newRule(IncomingResponse, rpc.Seat, func(l *Liar, c *seatCall) verdict {
			return reportAlteredIf(isCensored.filterRegistrations(l, &c.response.Missing))
		}),
		editTransfers(isCensored.filterDelta))
}

// deltaEdit modifies delta and reports whether it changed.
type deltaEdit func(l *Liar, delta *snapshot.ShardDelta) bool

// editTransfers returns the rule that applies edit to each shard of a catch-up or a handover.
func editTransfers(edit deltaEdit) rule {
	return newRule(OutgoingResponse, rpc.Seat, func(l *Liar, c *seatCall) verdict {
		isAltered := false
		if transfer := c.response.Transfer; transfer != nil {
			for i := range transfer.Delta.Changes {
				isAltered = edit(l, &transfer.Delta.Changes[i].Delta) || isAltered
			}
		}
		return reportAlteredIf(isAltered)
	})
}

// demandForgedRecord refuses to vote until the proposal covers a forged record.
func (l *Liar) demandForgedRecord(c *seatCall) verdict {
	if c.request.Proposal == nil {
		return unchanged
	}
	registrations := c.request.Proposal.Registrations
	if len(registrations) == 0 && len(c.request.Proposal.Renewals) > 0 {
		if d := l.newDraft(c.request.Proposal); d != nil {
			registrations = d.proposal.Registrations
		}
	}
	if len(registrations) == 0 {
		return unchanged
	}
	registration := registrations[0]
	registration.Record = l.forgeRecord(registration.Record)
	c.response = &message.SeatResponse{Missing: []snapshot.Registration{registration}}
	return altered
}

func (l *Liar) forgeGossip(c *seatCall) verdict {
	if len(c.request.Registrations) == 0 {
		return unchanged
	}
	c.request.Registrations[0].Record = l.forgeRecord(c.request.Registrations[0].Record)
	return altered
}

// stripCertificates answers successors and predecessors as if the cohort had certified nothing.
func stripCertificates(_ *Liar, c *seatCall) verdict {
	if transfer := c.response.Transfer; transfer != nil && (transfer.Certificate != nil || transfer.Fence != nil) {
		transfer.Certificate, transfer.Fence = nil, nil
		return altered
	}
	return dropIf(c.response.Certificate != nil)
}

func stripReceipt(_ *Liar, c *submitCall) verdict {
	hadReceipt := c.response.Receipt != nil
	c.response.Receipt = nil
	return reportAlteredIf(hadReceipt)
}

// redirectProvider claims that a generation which does not exist has taken over.
func redirectProvider(l *Liar, c *submitCall) verdict {
	c.response = &message.SubmitResponse{ActiveGeneration: c.request.Generation + 1 + uint64(l.drawInt(2))<<40}
	return altered
}

// misrouteHandover serves a successor the shards of another cohort, or an unsealed certified state.
func misrouteHandover(l *Liar, c *seatCall) verdict {
	switch {
	case c.request.Version != nil:
		c.request.Version.Root = merkle.Hash{}
	case c.request.Handover == nil:
		return unchanged
	case l.drawInt(2) == 0:
		c.request.Handover.Successor = c.request.Cohort
	default:
		c.request.Handover.Successor.Index ^= 1
	}
	return altered
}
