package adversary

import (
	"math"
	"slices"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
)

type (
	statePollCall   = call[message.StatePoll, message.StateBundle]
	stateBundleCall = call[message.StateBundleRequest, message.StateBundle]
	stripeProbeCall = call[message.StripeProbe, message.StripeStatus]
)

// buildSharedStripeRules returns what liars do as estimators and parents of a shared stripe, and as the members that its roots poll.
func buildSharedStripeRules() map[Behavior][]rule {
	dropUpdates := rule{IncomingRequest, func(_ *Liar, exchange *Exchange) verdict {
		return dropIf(rpc.PollState.Matches(exchange.Request) || rpc.FetchStateBundle.Matches(exchange.Request))
	}}
	starveCohort := []rule{newRule(IncomingRequest, rpc.FetchStateBundle, omitOneCohort), newRule(OutgoingResponse, rpc.PollState, denyState)}
	return map[Behavior][]rule{
		ForgeRecords:    editStateUpdates(forgeCertificate),
		InflateCounts:   editStateUpdates(inflateChange),
		WithholdRecords: editStateUpdates(omitPages),
		StaleManifest:   starveCohort,
		StaleReplay:     starveCohort,
		HideManifest:    {dropUpdates},
		ClaimProximity:  {newRule(OutgoingResponse, rpc.ProbeStripe, claimReadiness)},
		Misroute:        {newRule(OutgoingResponse, rpc.ProbeStripe, (*Liar).falsifyServerCount)},
	}
}

// editStateUpdates returns the rules that apply edit to a member's update, and to one update of each bundle. A child
// verifies a random update of a bundle, so it is likeliest to miss a single false one.
func editStateUpdates(edit func(*message.StateUpdate) verdict) []rule {
	editFirst := func(bundle *message.StateBundle) verdict {
		if len(bundle.Updates) == 0 {
			return unchanged
		}
		return edit(&bundle.Updates[0])
	}
	return []rule{
		newRule(OutgoingResponse, rpc.PollState, func(_ *Liar, c *statePollCall) verdict { return editFirst(c.response) }),
		newRule(OutgoingResponse, rpc.FetchStateBundle, func(_ *Liar, c *stateBundleCall) verdict { return editFirst(c.response) }),
	}
}

// forgeCertificate changes the checkpoint so that only the signature shows it.
func forgeCertificate(update *message.StateUpdate) verdict {
	update.Certificate.Checkpoint.Timestamp++
	return altered
}

func inflateChange(update *message.StateUpdate) verdict {
	if len(update.Changes) == 0 {
		return unchanged
	}
	update.Changes[0].Count++
	return altered
}

func omitPages(update *message.StateUpdate) verdict {
	isAltered := false
	for i := range update.Changes {
		isAltered, update.Changes[i].Page = isAltered || update.Changes[i].Page != nil, nil
	}
	return reportAlteredIf(isAltered)
}

// omitOneCohort keeps a child's version of one cohort from advancing, while the bundles seem regular.
func omitOneCohort(_ *Liar, c *stateBundleCall) verdict {
	if len(c.request.Known) == 0 {
		return unchanged
	}
	c.request.Known = slices.Delete(c.request.Known, 0, 1)
	return altered
}

func denyState(_ *Liar, c *statePollCall) verdict {
	c.response.Updates = nil
	return altered
}

func claimReadiness(_ *Liar, c *stripeProbeCall) verdict {
	return overstateCapacity(&c.response.Capacity)
}

// falsifyServerCount claims that no slot should serve, or that all should.
func (l *Liar) falsifyServerCount(c *stripeProbeCall) verdict {
	c.response.ServerCount = uint16(l.drawInt(2) * math.MaxUint16)
	return altered
}
