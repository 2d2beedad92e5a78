package adversary

import (
	"crypto/ed25519"
	"net/netip"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
)

// NewFlooder returns the interceptor for a provider that sends each of its writes for topic to every
// member at once, as an escalation. findCohort returns a descriptor from the provider's cache, or nil.
// The flood continues regardless of SetBehaviors, and counts under FloodWrites.
func (c *Coalition) NewFlooder(identityKey ed25519.PrivateKey, topic record.TopicID, findCohort func(epoch.CohortID) *epoch.Cohort) *Liar {
	escalateWrite := func(l *Liar, c *submitCall) verdict {
		written, err := record.Parse(c.request.Registration.Record)
		cohort := findCohort(c.request.Cohort)
		if err != nil || written.Topic() != topic || cohort == nil {
			return unchanged
		}
		if _, wasSent := l.recordedFrames.loadOrStore(l.now(), string(written.Signature()), nil, rotationInterval.Milliseconds()); !wasSent {
			var members []netip.AddrPort
			for _, member := range cohort.Members {
				members = append(members, member.Address)
			}
			c.request.IsEscalated = true
			sendUnintercepted(l, rpc.Submit, c.request, members)
		}
		return unchanged
	}
	l := c.NewLiar(identityKey, nil)
	l.fixedStrategy = &strategy{rules: []rule{newRule(OutgoingRequest, rpc.Submit, escalateWrite)}, faultCount: c.strategies[FloodWrites].faultCount}
	return l
}
