package adversary

import (
	"slices"

	"example.com/cohortnet/internal/wire"
)

// buildRules returns the definition of each behavior.
func buildRules() map[Behavior][]rule {
	rules := map[Behavior][]rule{
		Silent:  editOutgoingFrames(dropFrame),
		Delay:   editOutgoingFrames(delayFrame),
		Garbage: slices.Insert(editOutgoingFrames(corruptFrame), 0, newRule(OutgoingResponse, wire.Resolve, stripHints), newRule(OutgoingResponse, wire.Pin, stripReferrals)),

		RejoinCycling:  {{IncomingRequest, (*Liar).recordSeat}, newRule(OutgoingRequest, wire.CheckIn, (*Liar).leaveRoster)},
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
			newRule(OutgoingResponse, wire.Seat, (*Liar).withholdVoteFromRival),
			newRule(OutgoingRequest, wire.Seat, (*Liar).abortRound),
		},
		InflateCounts:     append(distortReports(inflateCount), collude),
		DeflateCounts:     append(distortReports(deflateCount), collude),
		HideRivals:        append(censorWrites((*Liar).isRival), collude),
		IgnoreWithdrawals: append(censorWrites(isWithdrawal), collude),
		DiscardWrites: {
			newRule(IncomingRequest, wire.Seat, (*Liar).voteBlindly),
			newRule(IncomingRequest, wire.Seat, (*Liar).denyState),
			newRule(IncomingRequest, wire.Submit, (*Liar).acknowledgeWithoutStoring),
			newRule(IncomingResponse, wire.Seat, func(_ *Liar, c *seatCall) verdict { return dropIf(len(c.response.Missing) > 0) }),
		},
		StaleReplay: {
			newRule(IncomingRequest, wire.Seat, (*Liar).denyState),
			replayFrames(OutgoingRequest, wire.Seat, getOneWayKey),
			replayFrames(OutgoingResponse, wire.Seat, getCallKey),
			replayFrames(OutgoingResponse, wire.Submit, func(*wire.SubmitRequest) any { return "any provider" }),
		},
		ForgeRecords: append(replaceProposals(insertForgedRecord),
			newRule(OutgoingRequest, wire.Seat, (*Liar).forgeGossip),
			newRule(OutgoingResponse, wire.Seat, (*Liar).demandForgedRecord),
			editTransfers(forgeDelta), collude),
		ExpiredRecords: append(replaceProposals(reviveExpiredRecords), editTransfers(reviveDelta), collude),
		Equivocate:     append(precedeProposals(varyClaims), collude),
		WithholdCertificates: {
			newRule(OutgoingRequest, wire.Seat, (*Liar).withholdDecision),
			newRule(OutgoingResponse, wire.Seat, stripCertificates),
			newRule(OutgoingResponse, wire.Submit, stripReceipt),
		},
		StaleManifest: {newRule(IncomingRequest, wire.Seat, (*Liar).ignoreReport)},
		Misroute: {
			newRule(IncomingRequest, wire.Seat, misrouteHandover),
			newRule(IncomingRequest, wire.Submit, redirectProvider),
		},
		FloodProposals: {
			newRule(OutgoingResponse, wire.Seat, (*Liar).demandInputsFromRival),
			// Without the rivals' decisions, the honest peer proposes in every round in which it is eligible.
			newRule(IncomingRequest, wire.Seat, func(_ *Liar, c *seatCall) verdict { return dropIf(c.request.Decision != nil) }),
			newRule(OutgoingRequest, wire.Seat, (*Liar).floodExcludedMember),
			newRule(OutgoingRequest, wire.Seat, (*Liar).invalidateSeal),
		},
		InvalidVotes: {newRule(OutgoingResponse, wire.Seat, (*Liar).signWrongMessage)},
	}
}

// buildServerRules returns what liars do when they answer reads, as members or as replicas.
func buildServerRules() map[Behavior][]rule {
	solicit := newRule(OutgoingResponse, wire.Pin, solicitFetches)
	pinOldest := newRule(OutgoingResponse, wire.Pin, (*Liar).pinOldestFreshSnapshot)
	return map[Behavior][]rule{
		SelectiveAbort:    {solicit, newRule(OutgoingResponse, wire.FetchRanks, (*Liar).abortUnfavorableFetch)},
		InflateCounts:     {distortPins(inflateCount)},
		DeflateCounts:     {distortPins(deflateCount)},
		HideRivals:        append(censorReads((*Liar).isRival), solicit, replaceFetchedRecords((*Liar).replaceRival)),
		IgnoreWithdrawals: append(censorReads(isWithdrawal), pinOldest),
		StaleReplay:       {replayFrames(OutgoingResponse, wire.Pin, func(request *wire.PinRequest) any { return request.Topic })},
		ForgeRecords:      {solicit, replaceFetchedRecords((*Liar).forgeFirstRecord), editDeltaPages(forgeDelta)},
		ExpiredRecords:    {solicit, replaceFetchedRecords((*Liar).expireFirstRecord), editDeltaPages(reviveDelta)},
		Equivocate:        {newRule(OutgoingResponse, wire.Pin, (*Liar).pinForgery)},
		StaleManifest:     {pinOldest},
		Misroute:          {solicit, newRule(OutgoingResponse, wire.Pin, (*Liar).misroutePin), newRule(IncomingRequest, wire.FetchRanks, chooseOwnRanks)},
	}
}

// buildBootstrapRules returns what liars do as sources of headers, descriptors and time.
func buildBootstrapRules() map[Behavior][]rule {
	backdate := newRule(OutgoingResponse, wire.GetTimestamp, (*Liar).backdateTimestamp)
	return map[Behavior][]rule{
		StaleReplay:    {backdate, newRule(OutgoingResponse, wire.Resolve, withholdLatestHeader)},
		ExpiredRecords: {backdate},
		Misroute:       {newRule(OutgoingResponse, wire.Resolve, (*Liar).misrouteResolution)},
	}
}
