package ledger

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
)

// mapHeldStripes returns the prefix that each host of the test topic's lists holds, and the stripe in which seekers look for it.
func (c *chain) mapHeldStripes() (held, served map[netip.AddrPort]epoch.StripePrefix) {
	held, served = map[netip.AddrPort]epoch.StripePrefix{}, map[netip.AddrPort]epoch.StripePrefix{}
	for id, list := range c.getLists() {
		for _, host := range list {
			if _, isListed := held[host]; isListed && !id.Stripe.IsShared {
				c.t.Fatalf("host=%s is in two stripes", host)
			} else if !id.Stripe.IsShared {
				served[host] = epoch.StripePrefix{Depth: id.Stripe.Depth, Index: id.Stripe.Index}
				held[host] = served[host].Truncate(c.GetLatestHeader().FindTopicStripes(getTestTopic()).GetHeldDepth())
			}
		}
	}
	return held, served
}

func TestStripesSplitAndMergeOnlyWhereTheRecordsAreHeld(t *testing.T) {
	t.Parallel()
	c := newChainOfVersion(t, epoch.Version4, testAuthorityCount, func(p *epoch.Parameters) { p.EpochDuration, p.HeaderLifetime = 3_600_000, 7_200_000 })
	c.addLocatedHosts(0, 400)
	c.commitUntilHeader()
	var claims []Claim
	for index := range 150 {
		claims = append(claims, newTicketClaim(index, getTestTopic(), 1))
	}
	c.commitClaims(claims)
	c.commitUntilHeader()
	for _, step := range []struct {
		capacity        int
		depth, widening uint8
		minDelay        int64
	}{
		{100, 1, 1, 0}, {100, 1, 0, epoch.StripeSplitDuration},
		{10, 2, 1, 0}, {10, 2, 0, epoch.StripeSplitDuration}, // The topic has four shards.
		{100, 2, 1, 0}, {100, 1, 0, epoch.StripeMergeDuration},
		{200, 1, 1, 0}, {100, 1, 0, epoch.StripeSplitDuration}, // The merge is abandoned.
	} {
		heldBefore, servedBefore := c.mapHeldStripes()
		drawnAt := c.state.Lists.DrawnAt
		c.genesis.StripeCapacity = step.capacity
		set := c.commitUntilHeader().FindTopicStripes(getTestTopic())
		if delay := c.state.Lists.DrawnAt - drawnAt; set.Depth != step.depth || set.Widening != step.widening || delay < step.minDelay || delay > max(step.minDelay, minListInterval)+10_000 {
			t.Fatalf("step=%+v: depth=%d, widening=%d after %d ms", step, set.Depth, set.Widening, delay)
		}
		held, served := c.mapHeldStripes()
		expectEqual(t, "listed hosts", len(held), 5*64)
		for host, stripe := range served {
			before, wasListed := heldBefore[host]
			if !wasListed || stripe.Truncate(before.Depth) != before || servedBefore[host].Truncate(held[host].Depth) != held[host] {
				t.Fatalf("step=%+v: host=%s served %v and held %v, and now serves %v and holds %v", step, host, servedBefore[host], before, stripe, held[host])
			}
		}
		restored, err := Decode(c.genesis, c.Encode())
		requireSuccess(t, err)
		expectEqual(t, "the restored ledger has the same state", bytes.Equal(restored.Encode(), c.Encode()), true)
	}
	generation := c.GetLatestHeader().Generation
	c.genesis.StripeCapacity = 199 // One stripe would be over three quarters full.
	c.commitFor(3 * minListInterval)
	expectEqual(t, "Generation without a change", c.GetLatestHeader().Generation, generation)
	expectEqual(t, "the shared stripes are unchanged", slices.Equal(c.GetLatestHeader().ListStripes(listTestTopics(1, 7)[0]), []epoch.StripeID{{IsShared: true}}), true)
}
