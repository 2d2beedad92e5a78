package fetch

import (
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/network/request"
)

// computeMaxNearRoundTrip returns the longest round trip of a near peer, with a margin for the jitter of a single measurement.
func (c *Client) computeMaxNearRoundTrip() time.Duration {
	return computeNearLimit(c.engine.GetPaths()) * 5 / 4
}

// newDistantTier yields the distant, the unmeasured and then the near servers, each in order, with quota as in request.Tier. It follows
// the failure of several near servers, because liars can be all peers of the client's region. See journal/near-liars.md.
func (c *Client) newDistantTier(servers []netip.AddrPort, quota int) request.Tier {
	maxRoundTrip := c.computeMaxNearRoundTrip()
	var distant, unmeasured, near []netip.AddrPort
	for _, server := range servers {
		switch roundTrip := c.engine.GetPeer(server).RoundTrip; {
		case roundTrip > maxRoundTrip:
			distant = append(distant, server)
		case roundTrip == 0:
			unmeasured = append(unmeasured, server)
		default:
			near = append(near, server)
		}
	}
	tier := request.NewTier(slices.Concat(distant, unmeasured, near))
	tier.Quota = quota
	return tier
}
