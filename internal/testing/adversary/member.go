package adversary

import (
	"slices"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/protocol/cohort/transfer"
)

type (
	submitCall = call[message.SubmitRequest, message.SubmitResponse]
	fetchCall  = call[message.FetchRequest, message.FetchResponse]
)

func withholdVote(_ *Liar, c *seatCall) verdict { return dropIf(c.isVoteForRival()) }

// signWrongMessage casts a vote that is a valid curve point, so only a pairing check exposes it.
func (l *Liar) signWrongMessage(c *seatCall) verdict {
	if !c.isVoteForRival() {
		return unchanged
	}
	c.body.Vote.Signature = l.seatKey.Sign(c.Request)
	return altered
}

// flagVote signs with the incomplete flag, without cause.
func (l *Liar) flagVote(c *seatCall) verdict {
	vote := c.body.Vote
	if vote == nil {
		return unchanged
	}
	digest := snapshot.ComputeIncompleteDigest(vote.Checkpoint)
	vote.IsIncomplete = true
	vote.Signature = l.seatKey.Sign(digest[:])
	return altered
}

// demandContent asks a rival for its batch again instead of voting.
func demandContent(l *Liar, c *seatCall) verdict {
	if !c.isVoteForRival() {
		return unchanged
	}
	slotDuration := c.cohort.header.Parameters.RoundInterval
	c.body = &message.SeatMessage{Refusal: &message.Refusal{Timestamp: l.now() / slotDuration * slotDuration, NeedsContent: true}}
	return altered
}

// denyVotes tells a restarted member that the seat has signed nothing and is unsealed.
func denyVotes(_ *Liar, c *seatCall) verdict {
	if c.body.LaneStatus == nil {
		return unchanged
	}
	c.body.LaneStatus = &message.LaneStatus{Nonce: c.body.LaneStatus.Nonce}
	return altered
}

func (l *Liar) forgeForward(c *seatCall) verdict {
	if c.body.Writes == nil || len(c.body.Writes.Registrations) == 0 {
		return unchanged
	}
	c.body.Writes.Registrations[0].Record = l.forgeRecord(c.body.Writes.Registrations[0].Record)
	return altered
}

// acknowledgeWithoutStoring answers a provider at once with a receipt that claims its record under
// the cohort's genuine latest certificate.
func (l *Liar) acknowledgeWithoutStoring(c *submitCall) verdict {
	entry, err := c.request.Registration.Parse()
	cohort := l.findCohort(c.request.Cohort)
	latest := l.fetchFromOwnSeat(&message.FetchRequest{Cohort: c.request.Cohort, GetCertificate: true}).Certificate
	if err != nil || cohort == nil || latest == nil {
		return dropped
	}
	scope := snapshot.Scope{Parameters: &cohort.header.Parameters, Header: cohort.header, Index: cohort.Index}
	shard, _ := scope.FindShard(entry)
	state := snapshot.State{}.Merge(scope, []snapshot.Entry{entry}, l.now())
	if l.drawInt(2) == 0 {
		latest.Checkpoint.Root = state.Root() // valid paths under a wrong signature
		if latest.Checkpoint.IsVersion4 {
			latest.Checkpoint.LeafRoot = state.LeafRoot()
		}
	}
	receipt := &snapshot.Receipt{Index: *state.Prove(latest, shard), Key: state.GetShard(shard).ProveKey(entry.ComputePosition())}
	c.response = &message.SubmitResponse{Receipt: receipt, AckCount: latest.CountSigners()}
	return altered
}

// censorWrites returns the rules of a member that keeps the selected records from its own seat, although
// it acknowledges their escalation, and omits them from the batches and the pages that it serves.
func censorWrites(isCensored censor) []rule {
	return append(
		editTransfers(func(l *Liar, entries snapshot.EntryList) snapshot.EntryList {
			return slices.DeleteFunc(entries, func(entry snapshot.Entry) bool { return isCensored(l, entry.Record.Bytes()) })
		}),
		newRule(IncomingRequest, rpc.Submit, func(l *Liar, c *submitCall) verdict {
			if !isCensored(l, c.request.Registration.Record) {
				return unchanged
			}
			if !c.request.IsEscalated {
				return dropped
			}
			c.response = &message.SubmitResponse{}
			return altered
		}),
		newSeatRule(IncomingRequest, func(l *Liar, c *seatCall) verdict {
			writes := c.body.Writes
			return dropIf(writes != nil && (len(writes.Renewals) > 0 ||
				slices.ContainsFunc(writes.Registrations, func(write snapshot.Registration) bool { return isCensored(l, write.Record) })))
		}))
}

// editTransfers returns the rules that replace the entries of each served batch and page with the result of edit.
func editTransfers(edit func(*Liar, snapshot.EntryList) snapshot.EntryList) []rule {
	editResponse := func(l *Liar, c *fetchCall) verdict {
		for i := range c.response.Batches {
			content := &c.response.Batches[i].Content
			content.Entries = edit(l, content.Entries)
		}
		_ = transfer.ExpandPages(c.response) // the honest peer compressed them
		for i := range c.response.Pages {
			page := &c.response.Pages[i]
			page.Entries = edit(l, page.Entries)
		}
		return reportAlteredIf(len(c.response.Batches)+len(c.response.Pages) > 0)
	}
	return []rule{newRule(OutgoingResponse, rpc.SeatFetch, editResponse), newRule(OutgoingResponse, rpc.SeatTransfer, editResponse)}
}

func (l *Liar) forgeFirstEntry(entries snapshot.EntryList) snapshot.EntryList {
	if len(entries) > 0 {
		entries[0].Record, _ = record.Parse(l.forgeRecord(entries[0].Record.Bytes())) // a forged record is well-formed
	}
	return entries
}

// stripCertificate answers successors and predecessors as if the cohort had certified nothing.
func stripCertificate(_ *Liar, c *fetchCall) verdict {
	hadCertificate := c.response.Certificate != nil
	c.response.Certificate = nil
	return reportAlteredIf(hadCertificate)
}

func stripReceipt(_ *Liar, c *submitCall) verdict {
	hadReceipt := c.response.Receipt != nil
	c.response.Receipt = nil
	return reportAlteredIf(hadReceipt)
}

// redirectProvider claims that a generation which does not exist has taken over.
func redirectProvider(l *Liar, c *submitCall) verdict {
	c.response = &message.SubmitResponse{ActiveGeneration: c.request.Cohort.Generation + 1 + uint64(l.drawInt(2))<<40}
	return altered
}

// misroutePages serves each page under the index of another.
func misroutePages(_ *Liar, c *fetchCall) verdict {
	_ = transfer.ExpandPages(c.response) // the honest peer compressed them
	for i := range c.response.Pages {
		c.response.Pages[i].Index ^= 1
	}
	return reportAlteredIf(len(c.response.Pages) > 0)
}
