package ledger

import (
	"slices"
	"testing"

	"example.com/cohortnet/internal/authority/rules"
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

// All but survivorCount hosts leave without notice, and as many newcomers check in. The active sample refuses those.
func TestNewcomersRestoreACollapsedSampleBeforeSeatsAreDrawn(t *testing.T) {
	t.Parallel()
	const hostCount = 4 * testSampleSize
	var newcomers []Claim
	for index := range hostCount {
		newcomers = append(newcomers, newSeatClaim(hostCount+index))
	}
	for _, survivorCount := range []int{2, 0} {
		c := newSampledChain(t, func(p *epoch.Parameters) {
			p.EpochDuration, p.HeaderLifetime, p.ReplicaPoolSize = 300_000, 1_800_000, 8
		})
		c.commitUntilSampleStarts()
		for c.state.Shuffle != nil || c.state.Draft != nil {
			c.commitBlock(Batch{})
		}
		departures := newDepartureBatch(0, hostCount)
		for _, survivor := range c.listCandidates()[:survivorCount] {
			departures.Presence = slices.DeleteFunc(departures.Presence, func(vote rules.PresenceVote) bool { return vote.Key == survivor.IdentityKey })
		}
		c.commitUnanimously(departures)
		collapsedAt := c.now
		for c.state.Shuffle == nil || len(c.state.Shuffle.Indexes) == 0 {
			if c.now > collapsedAt+2*c.Parameters().HeaderLifetime {
				t.Fatalf("survivorCount=%d: no seats were drawn", survivorCount)
			}
			var batch Batch
			for _, claim := range newcomers {
				if c.now%10_000 == 0 && !c.HasSeatOffer(&claim) && c.EvaluateSeatOffer(&claim, collapsedAt) == SeatAccepted {
					addPeer(&batch, claim, *claim.SeatKey)
				}
			}
			c.commitUnanimously(batch)
		}
		if candidateCount := len(c.state.Shuffle.getCandidates()); c.state.Sample.Active.FrozenAt < collapsedAt || candidateCount <= survivorCount {
			t.Errorf("survivorCount=%d: seats are drawn among candidateCount=%d, without the newcomers", survivorCount, candidateCount)
		}
		c.commitUntilHeader()
		for index := range c.Headers() {
			_, err := c.genesis.VerifyHeader(&c.Headers()[index])
			requireSuccess(t, err)
		}
	}
}

// A barrier is drawn from any sample, because its cohorts never start. An amendment for a ban would start them.
func TestBanStartsNoCohortOfABarrierFromAnOutdatedSample(t *testing.T) {
	t.Parallel()
	c := newSampledChain(t, func(p *epoch.Parameters) { p.TicketLifetime = 8 * testHour })
	c.commitUntilSampleStarts()
	lost := c.restoreAfterHeaders(1)
	c.advanceTime(4 * testHour)
	resumedAt := c.now
	c.reportHeader(lost[0])
	expectEqual(t, "IsBarrier", c.commitUntilHeader().IsBarrier(), true)
	c.joinSample(c.GetLatestSample(), 4*testSampleSize)
	banned := c.listCandidates()[0].IdentityKey
	c.enact(Proposal{Action: ActionBan, Key: banned})
	header := c.commitUntilHeader()
	expectEqual(t, "IsBanned", header.IsBanned(banned), true)
	if frozenAt := c.state.Sample.Active.FrozenAt; header.IsCreatorOf(0) && frozenAt < resumedAt {
		t.Errorf("generation=%d starts cohorts from a sample of age=%d ms", header.Generation, c.now-frozenAt)
	}
}

// The authorities are cut off from all hosts, and liars are the first to join after the heal.
func TestEmptySamplesGiveTheFirstHostsNoAdvantage(t *testing.T) {
	t.Parallel()
	for _, isolationDuration := range []int64{7 * 60_000, 10 * 60_000, 13 * 60_000, 30 * 60_000} {
		c := newSampledChain(t, func(p *epoch.Parameters) { p.HeaderLifetime = 5 * p.EpochDuration })
		threshold := c.commitUntilSampleStarts().Threshold
		c.commitUnanimously(newDepartureBatch(0, 4*testSampleSize))
		c.commitFor(isolationDuration)
		expectEqual(t, "the threshold has risen", c.GetLatestSample().Threshold > threshold, false)
		healedAt := c.now
		c.commitUntilSeatDraw(4 * testSampleSize)
		expectAtMost(t, "two leads, less the time to the draw", int(2*c.Parameters().GetSampleLead().Milliseconds()-(c.now-healedAt)), 0)
	}
}
