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
	for _, roleRules := range []map[Behavior][]rule{buildServerRules(), buildBootstrapRules()} {
		for behavior, list := range roleRules {
			rules[behavior] = append(rules[behavior], list...)
		}
	}
	return rules
}

// buildServerRules returns what liars do when they answer reads, as members or as replicas.
func buildServerRules() map[Behavior][]rule {
	solicit := newRule(OutgoingResponse, rpc.Pin, solicitFetches)
	solicitByProbe := newRule(OutgoingResponse, rpc.ProbeServer, func(_ *Liar, c *call[message.ServerProbe, message.Capacity]) verdict {
		return overstateCapacity(c.response)
	})
	pinOldest := newRule(OutgoingResponse, rpc.Pin, (*Liar).pinOldestFreshSnapshot)
	return map[Behavior][]rule{
		SelectiveAbort:    {solicit, solicitByProbe, newRule(OutgoingResponse, rpc.FetchRanks, (*Liar).abortUnfavorableFetch)},
		InflateCounts:     {distortPins(inflateCount)},
		DeflateCounts:     {distortPins(deflateCount)},
		HideRivals:        append(censorReads((*Liar).isRival), solicit, replaceFetchedRecords((*Liar).replaceRival)),
		IgnoreWithdrawals: append(censorReads(isWithdrawal), pinOldest),
		StaleReplay:       {replayFrames(OutgoingResponse, rpc.Pin, func(request *message.PinRequest) any { return request.Topic })},
		ForgeRecords:      {solicit, replaceFetchedRecords((*Liar).forgeFirstRecord), editDeltaPages(forgeDelta)},
		ExpiredRecords:    {solicit, replaceFetchedRecords((*Liar).expireFirstRecord), editDeltaPages(reviveDelta)},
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
