package adversary

import (
	"slices"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
)

// buildRules returns the definition of each behavior.
func buildRules() map[Behavior][]rule {
	rules := map[Behavior][]rule{
		Silent:  editOutgoingFrames(dropFrame),
		Delay:   editOutgoingFrames(delayFrame),
		Garbage: slices.Insert(editOutgoingFrames(corruptFrame), 0, newRule(OutgoingResponse, rpc.Resolve, stripHints), newRule(OutgoingResponse, rpc.Pin, stripReferrals)),

		RejoinCycling:  {{IncomingRequest, (*Liar).recordSeat}, newRule(OutgoingRequest, rpc.CheckIn, (*Liar).leaveRoster)},
		LyingAuthority: buildAuthorityRules(),
	}
	for _, roleRules := range []map[Behavior][]rule{buildSeatRules(), buildServerRules(), buildBootstrapRules()} {
		for behavior, list := range roleRules {
			rules[behavior] = append(rules[behavior], list...)
		}
	}
	return rules
}

// buildSeatRules returns what liars do as members and coordinators.
func buildSeatRules() map[Behavior][]rule {
	collude := rule{OutgoingResponse, (*Liar).voteForAccomplice}
	return map[Behavior][]rule{
		SelectiveAbort: {
			newRule(OutgoingResponse, rpc.Seat, (*Liar).withholdVoteFromRival),
			newRule(OutgoingRequest, rpc.Seat, (*Liar).abortRound),
		},
		InflateCounts:     append(distortReports(inflateCount), collude),
		DeflateCounts:     append(distortReports(deflateCount), collude),
		HideRivals:        append(censorWrites((*Liar).isRival), collude),
		IgnoreWithdrawals: append(censorWrites(isWithdrawal), collude),
		DiscardWrites: {
			newRule(IncomingRequest, rpc.Seat, (*Liar).voteBlindly),
			newRule(IncomingRequest, rpc.Seat, (*Liar).denyState),
			newRule(IncomingRequest, rpc.Submit, (*Liar).acknowledgeWithoutStoring),
			newRule(IncomingResponse, rpc.Seat, func(_ *Liar, c *seatCall) verdict { return dropIf(len(c.response.Missing) > 0) }),
		},
		StaleReplay: {
			newRule(IncomingRequest, rpc.Seat, (*Liar).denyState),
			replayFrames(OutgoingRequest, rpc.Seat, getOneWayKey),
			replayFrames(OutgoingResponse, rpc.Seat, getCallKey),
			replayFrames(OutgoingResponse, rpc.Submit, func(*message.SubmitRequest) any { return "any provider" }),
		},
		ForgeRecords: append(replaceProposals(insertForgedRecord),
			newRule(OutgoingRequest, rpc.Seat, (*Liar).forgeGossip),
			newRule(OutgoingResponse, rpc.Seat, (*Liar).demandForgedRecord),
			editTransfers(forgeDelta), collude),
		ExpiredRecords: append(replaceProposals(reviveExpiredRecords), editTransfers(reviveDelta), collude),
		Equivocate:     append(precedeProposals(varyClaims), collude),
		WithholdCertificates: {
			newRule(OutgoingRequest, rpc.Seat, (*Liar).withholdDecision),
			newRule(OutgoingResponse, rpc.Seat, stripCertificates),
			newRule(OutgoingResponse, rpc.Submit, stripReceipt),
		},
		StaleManifest: {newRule(IncomingRequest, rpc.Seat, (*Liar).ignoreReport)},
		Misroute: {
			newRule(IncomingRequest, rpc.Seat, misrouteHandover),
			newRule(IncomingRequest, rpc.Submit, redirectProvider),
		},
		FloodProposals: {
			newRule(OutgoingResponse, rpc.Seat, (*Liar).demandInputsFromRival),
			// Without the rivals' decisions, the honest peer proposes in every round in which it is eligible.
			newRule(IncomingRequest, rpc.Seat, func(_ *Liar, c *seatCall) verdict { return dropIf(c.request.Decision != nil) }),
			newRule(OutgoingRequest, rpc.Seat, (*Liar).floodExcludedMember),
			newRule(OutgoingRequest, rpc.Seat, (*Liar).invalidateSeal),
		},
		InvalidVotes: {newRule(OutgoingResponse, rpc.Seat, (*Liar).signWrongMessage)},
	}
}

// buildServerRules returns what liars do when they answer reads, as members or as replicas.
func buildServerRules() map[Behavior][]rule {
	solicit := newRule(OutgoingResponse, rpc.Pin, solicitFetches)
	pinOldest := newRule(OutgoingResponse, rpc.Pin, (*Liar).pinOldestFreshSnapshot)
	return map[Behavior][]rule{
		SelectiveAbort:    {solicit, newRule(OutgoingResponse, rpc.FetchRanks, (*Liar).abortUnfavorableFetch)},
		InflateCounts:     {distortPins(inflateCount)},
		DeflateCounts:     {distortPins(deflateCount)},
		HideRivals:        append(censorReads((*Liar).isRival), solicit, replaceFetchedRecords((*Liar).replaceRival)),
		IgnoreWithdrawals: append(censorReads(isWithdrawal), pinOldest),
		StaleReplay:       {replayFrames(OutgoingResponse, rpc.Pin, func(request *message.PinRequest) any { return request.Topic })},
		ForgeRecords:      {solicit, replaceFetchedRecords((*Liar).forgeFirstRecord), editDeltaPages(forgeDelta)},
		ExpiredRecords:    {solicit, replaceFetchedRecords((*Liar).expireFirstRecord), editDeltaPages(reviveDelta)},
		Equivocate:        {newRule(OutgoingResponse, rpc.Pin, (*Liar).pinForgery)},
		StaleManifest:     {pinOldest},
		Misroute:          {solicit, newRule(OutgoingResponse, rpc.Pin, (*Liar).misroutePin), newRule(IncomingRequest, rpc.FetchRanks, chooseOwnRanks)},
	}
}

// buildBootstrapRules returns what liars do as sources of headers, descriptors and time.
func buildBootstrapRules() map[Behavior][]rule {
	backdate := newRule(OutgoingResponse, rpc.GetTimestamp, (*Liar).backdateTimestamp)
	return map[Behavior][]rule{
		StaleReplay:    {backdate, newRule(OutgoingResponse, rpc.Resolve, withholdLatestHeader)},
		ExpiredRecords: {backdate},
		Misroute:       {newRule(OutgoingResponse, rpc.Resolve, (*Liar).misrouteResolution)},
	}
}
