package ledger

import (
	"testing"

	"example.com/cohortnet/internal/format/epoch"
)

// commitUntilSeatDraw returns once a shuffle that draws cohorts is frozen. Meanwhile the hosts below hostCount join each sample.
func (c *chain) commitUntilSeatDraw(hostCount int) {
	c.t.Helper()
	var joinedSeed [32]byte
	for deadline := c.now + 10*c.Parameters().GetSamplePeriod().Milliseconds(); c.state.Shuffle == nil || len(c.state.Shuffle.Indexes) == 0; {
		if c.now > deadline {
			c.t.Fatal("no seats were drawn")
		}
		if sample := c.GetLatestHeader().Sample; sample.Seed != joinedSeed {
			joinedSeed = sample.Seed
			c.joinSample(sample, hostCount)
		} else {
			c.commitBlock(Batch{})
		}
	}
}

// Liars stay through an outage of the directory, whereas honest hosts are replaced by ones that the old sample refuses.
func TestNoSeatsAreDrawnFromAnOutdatedSample(t *testing.T) {
	t.Parallel()
	for name, outage := range map[string]int64{"running cohorts": testHour / 2, "expired cohorts": 4 * testHour} {
		for _, isJoining := range []bool{false, true} {
			c := newSampledChain(t, func(p *epoch.Parameters) { p.TicketLifetime = 8 * testHour })
			if c.commitUntilSampleStarts(); isJoining {
				c.joinSample(new(c.commitUntilNextSample()), 4*testSampleSize)
			}
			c.advanceTime(outage)
			resumedAt := c.now
			c.commitUntilSeatDraw(4 * testSampleSize)
			active, lead := c.state.Sample.Active, c.Parameters().GetSampleLead().Milliseconds()
			if active.FrozenAt < resumedAt || c.now < active.FrozenAt+2*lead {
				t.Errorf("%s, isJoining=%t: seats are drawn %d ms after the outage, from a sample of age=%d ms", name, isJoining, c.now-resumedAt, c.now-active.FrozenAt)
			}
			c.commitUntilHeader()
		}
	}
}

func TestOutdatedSampleLetsNoRunningCohortExpire(t *testing.T) {
	t.Parallel()
	c := newSampledChain(t, nil)
	c.commitUntilSampleStarts()
	expiresAt := getEarliestExpiry(c.GetLatestHeader())
	c.advanceTime(expiresAt - c.now - c.Parameters().GetSampleLead().Milliseconds())
	c.commitUntilSeatDraw(0)
	expectAtMost(t, "time from the expiry to the successors", int(c.commitUntilHeader().ActivatesAt-expiresAt), 0)
}

// The ledger does not count idle keys, so an address could get tokens for any number of them, and offer the selected ones.
func TestCappedPrivateNetworkKeepsTheSampleFull(t *testing.T) {
	t.Parallel()
	for _, caps := range [][2]int{{16, 0}, {0, 256}, {0, 0}} {
		c := newSampledChain(t, func(p *epoch.Parameters) {
			p.AllowPrivateAddresses, p.MaxKeysPerAddress, p.MaxKeysPerSubnet = true, caps[0], caps[1]
		})
		if sample := c.commitUntilNextSample(); sample.IsFull() != (caps != [2]int{}) {
			t.Errorf("caps=%v: threshold=%d", caps, sample.Threshold)
		}
	}
}
