package adversary

import (
	"math"
	"slices"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/fetch"
)

type bundleCall = call[message.BundleRequest, message.BundleResponse]

// starveChild keeps a child waiting without losing it: it answers just before the child would ask another
// parent, and omits every other bundle's deltas.
func (l *Liar) starveChild(c *bundleCall) verdict {
	c.Delay = fetch.MaxParentDelay * 7 / 8
	c.response.Poll.ServesRecords, c.response.Poll.IsOverloaded = true, false
	if l.drawInt(2) == 0 {
		c.response.Pages = nil
	}
	return altered
}

func withholdDelta(*Liar, *deltaCall) verdict { return dropped }

func forgeBundle(l *Liar, c *bundleCall) verdict {
	return reportAlteredIf(slices.ContainsFunc(c.response.Pages, func(page *snapshot.DeltaPage) bool { return page != nil && forgeDelta(l, &page.Delta) }))
}

// inflateDemand tells the seeker that the topic has the most replicas possible, and reports a surge to
// one of the replicas that the honest peer refers to.
func (l *Liar) inflateDemand(c *pinCall) verdict {
	referrals := &c.response.Referrals
	referrals.ReplicaCount = math.MaxUint16
	report := &message.CapacityQuery{Topic: c.request.Topic, Weight: math.MaxUint16, ReplicaCount: math.MaxUint16}
	sendUnintercepted(l, rpc.QueryCapacity, report, referrals.Replicas[:min(len(referrals.Replicas), 1)])
	return altered
}
