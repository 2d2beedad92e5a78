package fetch

import (
	"cmp"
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
	// A client measures the regions again after regionLifetime. If none was near, a queue or a loss may have hidden its own, so it
	// does so after minDrawInterval, and then after regionBackoffFactor times the previous interval.
	regionLifetime      = 30 * time.Minute
	regionBackoffFactor = 3

	unknownRoundTrip time.Duration = math.MaxInt64
)

// regionLocation is the region that a client has measured to be nearest. It is immutable.
type regionLocation struct {
	// region is -1 if no host has answered.
	region    int
	expiresAt time.Time
	// retryInterval is the lifetime of a location that is not near, and otherwise 0.
	retryInterval time.Duration
}

// getLocation returns an expired location before the first measurement.
func (c *Client) getLocation() *regionLocation { return cmp.Or(c.location.Load(), &regionLocation{}) }

// getRegion returns the client's region in set, or -1 if that needs a measurement or set is nil.
func (c *Client) getRegion(set *resolver.ReplicaSet) int {
	if set == nil {
		return -1
	}
	if set.CountRegions() == 1 {
		return set.ListRegions(-1)[0]
	}
	if location := c.getLocation(); time.Now().Before(location.expiresAt) && set.HasRegion(location.region) {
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
	nearest, roundTrip := -1, unknownRoundTrip
	if guessed := c.guessRegion(set); guessed >= 0 {
		nearest, roundTrip = c.findNearestRegion(ctx, set, []int{guessed}, holders)
	}
	if roundTrip > computeRegionLimit(c.engine.GetPaths()) {
		nearest, roundTrip = c.findNearestRegion(ctx, set, set.ListRegions(-1), holders)
	}
	location := &regionLocation{region: nearest, expiresAt: time.Now().Add(regionLifetime)}
	if roundTrip > computeRegionLimit(c.engine.GetPaths()) {
		location.retryInterval = min(max(regionBackoffFactor*c.getLocation().retryInterval, minDrawInterval), regionLifetime)
		location.expiresAt = time.Now().Add(location.retryInterval)
	}
	c.location.Store(location)
	return nearest
}

// findNearestRegion returns the one of regions with the shortest round trip, or -1 and unknownRoundTrip. All probes
// leave together, so that a queue of the client delays them equally.
func (c *Client) findNearestRegion(ctx context.Context, set *resolver.ReplicaSet, regions []int, holders []netip.AddrPort) (region int, roundTrip time.Duration) {
	pageCtx, cancel := context.WithTimeout(ctx, limitToHalf(ctx, MaxTimeout))
	defer cancel()
	hosts, roundTrips := make([][]netip.AddrPort, len(regions)), make([]time.Duration, len(regions))
	var tasks sync.WaitGroup
	for index, region := range regions {
		tasks.Go(func() {
			hosts[index], _ = set.FetchCandidates(pageCtx, c.config.Resolver.Lists(), region, 0, resolver.MaxBaseCount, holders...) // Without them, the region is not selected.
		})
	}
	tasks.Wait()
	for index := range regions {
		tasks.Go(func() { roundTrips[index] = c.measureRegion(ctx, hosts[index]) })
	}
	tasks.Wait()
	if roundTrip = slices.Min(roundTrips); roundTrip == unknownRoundTrip {
		return -1, roundTrip
	}
	return regions[slices.Index(roundTrips, roundTrip)], roundTrip
}

// measureRegion returns the round trip to the region of hosts, or unknownRoundTrip. It reuses only the near ones of earlier round trips.
func (c *Client) measureRegion(ctx context.Context, hosts []netip.AddrPort) time.Duration {
	var roundTrips []time.Duration
	var unmeasured []netip.AddrPort
	for _, host := range resolver.SampleAddresses(hosts, len(hosts)) {
		if roundTrip := c.engine.GetPeer(host).RoundTrip; roundTrip > 0 && roundTrip <= computeRegionLimit(c.engine.GetPaths()) {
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
		return unknownRoundTrip
	}
	return roundTrips[min(1, len(roundTrips)-1)]
}

// DrawNearReplicas returns, in random order, a proven range of the first replicaCount candidates of the client's region. The client chooses
// that range, so no server can favor its accomplices. It asks holders for the pages first, and returns nil after a failure.
func (c *Client) DrawNearReplicas(ctx context.Context, set *resolver.ReplicaSet, replicaCount int, holders []netip.AddrPort) []netip.AddrPort {
	drawn := c.fetchRandomRange(ctx, set, replicaCount, holders)
	return resolver.SampleAddresses(drawn, len(drawn))
}

// fetchRandomRange is DrawNearReplicas in the order of the candidates. The range has one page of each stripe.
func (c *Client) fetchRandomRange(ctx context.Context, set *resolver.ReplicaSet, replicaCount int, holders []netip.AddrPort) []netip.AddrPort {
	region := c.locateRegion(ctx, set, holders)
	if region < 0 {
		return nil
	}
	replicaCount = min(max(replicaCount>>set.Depth, 1)<<set.Depth, set.Lists[region].Length)
	rangeLength := epoch.ListPageLength << set.Depth
	start := rand.IntN(replicaCount) / rangeLength * rangeLength
	drawn, _ := set.FetchCandidates(ctx, c.config.Resolver.Lists(), region, start, min(start+rangeLength, replicaCount), holders...) // The caller has other servers.
	return drawn
}
