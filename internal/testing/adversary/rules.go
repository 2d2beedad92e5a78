package adversary

import (
	"slices"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
)

// buildRules returns the definition of each behavior.
func buildRules() map[Behavior][]rule {
	rules := map[Behavior][]rule{
		Silent:  editOutgoingFrames(dropFrame),
		Delay:   editOutgoingFrames(delayFrame),
		Garbage: slices.Insert(editOutgoingFrames(corruptFrame), 0, newRule(OutgoingResponse, rpc.Resolve, stripHints), editPins(stripReferrals)),

		RejoinCycling:  {{IncomingRequest, (*Liar).recordSeat}, newRule(OutgoingRequest, rpc.CheckIn, (*Liar).leaveRoster)},
		LyingAuthority: buildAuthorityRules(),
		FloodWrites:    nil,
	}
	for behavior, tactics := range buildTactics() {
		rules[behavior] = buildAttackerRules(tactics)
	}
	for _, roleRules := range []map[Behavior][]rule{buildSeatRules(), buildServerRules(), buildShardTreeRules(), buildSharedStripeRules(), buildBootstrapRules()} {
		for behavior, list := range roleRules {
			rules[behavior] = append(rules[behavior], list...)
		}
	}
	return rules
}

// buildSeatRules returns what liars do to the messages of their own seats.
func buildSeatRules() map[Behavior][]rule {
	withholdVotes, denyAllVotes := newSeatRule(OutgoingRequest, withholdVote), newSeatRule(OutgoingRequest, denyVotes)
	serveNothing := editTransfers(func(*Liar, snapshot.EntryList) snapshot.EntryList { return nil })
	return map[Behavior][]rule{
		SelectiveAbort:    {withholdVotes, newSeatRule(OutgoingRequest, abortRound)},
		InflateCounts:     {distortReports(inflateCount)},
		DeflateCounts:     {distortReports(deflateCount)},
		HideRivals:        censorWrites((*Liar).isRival),
		IgnoreWithdrawals: censorWrites(isWithdrawal),
		DiscardWrites:     append([]rule{denyAllVotes, newRule(IncomingRequest, rpc.Submit, (*Liar).acknowledgeWithoutStoring)}, serveNothing...),
		StaleReplay: {
			denyAllVotes,
			replayResponses(rpc.SeatFetch, func(request *message.FetchRequest) any { return request.Cohort }),
			replayResponses(rpc.Submit, func(*message.SubmitRequest) any { return "any provider" }),
		},
		ForgeRecords: append(editTransfers((*Liar).forgeFirstEntry), newSeatRule(OutgoingRequest, (*Liar).forgeForward)),
		WithholdCertificates: {
			newSeatRule(OutgoingRequest, withholdCertificate),
			newRule(OutgoingRequest, rpc.Manifest, withholdReport),
			newRule(OutgoingResponse, rpc.SeatFetch, stripCertificate),
			newRule(OutgoingResponse, rpc.Submit, stripReceipt),
		},
		StaleManifest:   {newRule(IncomingRequest, rpc.Manifest, (*Liar).ignoreReport)},
		Misroute:        {newRule(OutgoingResponse, rpc.SeatTransfer, misroutePages), newRule(IncomingRequest, rpc.Submit, redirectProvider)},
		InvalidVotes:    {newSeatRule(OutgoingRequest, (*Liar).signWrongMessage)},
		HideBatches:     append([]rule{withholdVotes}, serveNothing...),
		StarveMembers:   append(censorWrites((*Liar).isRival), withholdVotes),
		ForceIncomplete: append(censorWrites((*Liar).isRival), newSeatRule(OutgoingRequest, (*Liar).flagVote)),
		FloodProposals:  {newSeatRule(OutgoingRequest, demandContent)},
	}
}

// buildServerRules returns what liars do when they answer reads, as members or as replicas.
func buildServerRules() map[Behavior][]rule {
	solicit := editPins(solicitFetches)
	solicitByProbe := newRule(OutgoingResponse, rpc.ProbeServer, func(_ *Liar, c *call[message.ServerProbe, message.Capacity]) verdict {
		return overstateCapacity(c.response)
	})
	solicitByVersions := newRule(OutgoingResponse, rpc.ListVersions, func(_ *Liar, c *versionsCall) verdict { return overstateCapacity(&c.response.Capacity) })
	getTopic := func(request *message.PinRequest) any { return request.Topic }
	pinOldest := editPins((*Liar).pinOldestFreshSnapshot)
	return map[Behavior][]rule{
		SelectiveAbort:    {solicit, solicitByProbe, solicitByVersions, newRule(OutgoingResponse, rpc.FetchRanks, (*Liar).abortUnfavorableFetch)},
		InflateCounts:     {distortPins(inflateCount)},
		DeflateCounts:     {distortPins(deflateCount)},
		HideRivals:        append(censorReads((*Liar).isRival), solicit, replaceFetchedRecords((*Liar).replaceRival)),
		IgnoreWithdrawals: append(censorReads(isWithdrawal), pinOldest),
		StaleReplay:       {replayResponses(rpc.Pin, getTopic), replayResponses(rpc.Poll, getTopic)},
		ForgeRecords:      {solicit, replaceFetchedRecords((*Liar).forgeFirstRecord), editDeltaPages(forgeDelta)},
		ExpiredRecords:    {solicit, replaceFetchedRecords((*Liar).expireFirstRecord), editDeltaPages(reviveDelta)},
		ClaimProximity:    {solicit, solicitByVersions, newRule(IncomingRequest, rpc.ProbeServer, answerProbeAtOnce), {IncomingRequest, withholdRecords}},
		StaleManifest:     {pinOldest},
		HideManifest:      buildHiddenManifestRules(),
		WithholdRecords:   {{IncomingRequest, withholdRecords}},
		Misroute:          {solicit, editPins((*Liar).misroutePin), newRule(IncomingRequest, rpc.FetchRanks, chooseOwnRanks)},
	}
}

// buildBootstrapRules returns what liars do as sources of headers, descriptors and time.
func buildBootstrapRules() map[Behavior][]rule {
	backdate := newRule(OutgoingResponse, rpc.GetTimestamp, (*Liar).backdateTimestamp)
	backdateBounded := newRule(OutgoingResponse, rpc.GetBoundedTimestamp, (*Liar).backdateBoundedTimestamp)
	return map[Behavior][]rule{
		StaleReplay:     {backdate, backdateBounded, newRule(OutgoingResponse, rpc.Resolve, withholdLatestHeader)},
		ExpiredRecords:  {backdate, backdateBounded},
		Misroute:        {newRule(OutgoingResponse, rpc.Resolve, (*Liar).misrouteResolution)},
		FalsifySections: buildSectionRules(),
	}
}
