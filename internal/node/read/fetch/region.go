package fetch

import (
	"context"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

const (
	// A region's round trip is the second shortest to regionProbeCount of its hosts, because a liar can be listed in a region where it is not.
	regionProbeCount = 4
	// A client measures the regions again after regionLifetime, or after regionRetryInterval if none was near.
	regionLifetime, regionRetryInterval = 30 * time.Minute, 2 * time.Minute
)

// regionLocation is the region that a client has measured to be nearest. It is immutable.
type regionLocation struct {
	region    int
	expiresAt time.Time
}

// getRegion returns the client's region in set, or -1 if that needs a measurement.
func (c *Client) getRegion(set *resolver.ReplicaSet) int {
	if set.CountRegions() == 1 {
		return set.ListRegions(-1)[0]
	}
	if location := c.location.Load(); location != nil && time.Now().Before(location.expiresAt) && set.HasRegion(location.region) {
		return location.region
	}
	return -1
}

// guessRegion is getRegion, or else the region that fits the round trips to the authorities. A lying authority can falsify that.
func (c *Client) guessRegion(set *resolver.ReplicaSet) int {
	if region := c.getRegion(set); region >= 0 {
		return region
	}
	var roundTrips epoch.RoundTrips
	for _, authority := range c.config.Resolver.GetAuthorities().ListAddresses() {
		if roundTrips = append(roundTrips, 0); c.engine.GetPeer(authority).RoundTrip > 0 {
			roundTrips[len(roundTrips)-1] = epoch.QuantizeRoundTrip(c.engine.GetPeer(authority).RoundTrip)
		}
	}
	if region, _ := roundTrips.FindRegion(set.Regions); set.HasRegion(region) {
		return region
	}
	return -1
}

// locateRegion is getRegion after a measurement: of the guessed region, and unless that is near, of all. It returns -1 if no host answers.
func (c *Client) locateRegion(ctx context.Context, set *resolver.ReplicaSet, holders []netip.AddrPort) int {
	if region := c.getRegion(set); region >= 0 {
		return region
	}
	nearest, roundTrips := c.guessRegion(set), slices.Repeat([]time.Duration{math.MaxInt64}, len(set.Lists))
	if nearest >= 0 {
		roundTrips[nearest] = c.measureRegion(ctx, set, nearest, holders)
	}
	if nearest < 0 || roundTrips[nearest] > nearRoundTrip {
		var measurements sync.WaitGroup
		for _, region := range set.ListRegions(-1) {
			measurements.Go(func() { roundTrips[region] = c.measureRegion(ctx, set, region, holders) })
		}
		measurements.Wait()
	}
	location := &regionLocation{slices.Index(roundTrips, slices.Min(roundTrips)), time.Now().Add(regionLifetime)}
	switch roundTrip := roundTrips[location.region]; {
	case roundTrip == math.MaxInt64:
		return -1
	case roundTrip > 2*nearRoundTrip:
		location.expiresAt = time.Now().Add(regionRetryInterval)
	}
	c.location.Store(location)
	return location.region
}

// measureRegion returns the round trip to region, or math.MaxInt64. It prefers hosts that are measured already.
func (c *Client) measureRegion(ctx context.Context, set *resolver.ReplicaSet, region int, holders []netip.AddrPort) time.Duration {
	hosts, _ := set.FetchCandidates(ctx, c.config.Resolver.Lists(), region, 0, resolver.MaxBaseCount, holders...) // Without them, the region is not selected.
	var roundTrips []time.Duration
	var unmeasured []netip.AddrPort
	for _, host := range resolver.SampleAddresses(hosts, len(hosts)) {
		if roundTrip := c.engine.GetPeer(host).RoundTrip; roundTrip > 0 {
			roundTrips = append(roundTrips, roundTrip)
		} else {
			unmeasured = append(unmeasured, host)
		}
	}
	ctx, cancel := context.WithTimeout(transport.WithCallOptions(ctx, transport.CallOptions{SmallResponse: true, IsRedundant: true}), probeTimeout)
	defer cancel()
	sentAt, wave := time.Now(), unmeasured[:min(max(regionProbeCount-len(roundTrips), 0), len(unmeasured))]
	rpc.ObserveAddress.CallEach(ctx, c.config.Client, wave, &rpc.Empty{}, func(_ int, _ *netip.AddrPort, err error) {
		if err == nil {
			roundTrips = append(roundTrips, time.Since(sentAt))
		}
	})
	if slices.Sort(roundTrips); len(roundTrips) < min(2, max(len(hosts), 1)) {
		return math.MaxInt64
	}
	return roundTrips[min(1, len(roundTrips)-1)]
}

// DrawNearReplicas returns, in random order, a proven range of the first replicaCount candidates of the client's region. The client chooses
// that range, so no server can favor its accomplices. It asks holders for the pages first, and returns nil after a failure.
func (c *Client) DrawNearReplicas(ctx context.Context, set *resolver.ReplicaSet, replicaCount int, holders []netip.AddrPort) []netip.AddrPort {
	region := c.locateRegion(ctx, set, holders)
	if region < 0 {
		return nil
	}
	replicaCount = min(max(replicaCount, 1), set.Lists[region].Length)
	start := rand.IntN(replicaCount) / epoch.ListPageLength * epoch.ListPageLength
	drawn, _ := set.FetchCandidates(ctx, c.config.Resolver.Lists(), region, start, min(start+epoch.ListPageLength, replicaCount), holders...) // The caller has other servers.
	return resolver.SampleAddresses(drawn, len(drawn))
}
