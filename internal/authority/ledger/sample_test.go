package ledger

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
)

const testSampleSize = 64

// newSampledChain returns a chain with four times as many hosts as its sample aims at, before that starts.
func newSampledChain(t *testing.T, configure func(*epoch.Parameters)) *chain {
	c := newSingleAuthorityChain(t, func(p *epoch.Parameters) {
		p.ReplicaPoolSize = 0
		if configure != nil {
			configure(p)
		}
	})
	c.genesis.RosterSampleSize = testSampleSize
	c.startNetwork(4 * testSampleSize)
	return c
}

// commitUntilNextSample returns a sample that is drawn, but not yet active.
func (c *chain) commitUntilNextSample() epoch.RosterSample {
	for c.state.Sample == nil || c.state.Sample.Next == nil {
		c.commitUntilHeader()
	}
	return *c.state.Sample.Next
}

func (c *chain) commitUntilSampleStarts() epoch.RosterSample {
	for c.commitUntilNextSample(); c.state.Sample.Next != nil; {
		c.commitBlock(Batch{})
	}
	return c.state.Sample.Active
}

func newSeatClaim(peerIndex int) Claim {
	claim := newClaim(peerIndex)
	claim.SeatKey = new(deriveSeatKey(record.PublicKey{}).PublicKey())
	return claim
}

func (c *chain) isSelected(sample *epoch.RosterSample, claim *Claim) bool {
	return sample.SelectsSlot(c.Parameters().ComputeHostSlot(claim.Key, claim.Address))
}

// findSeatClaim returns the claim of the first host from firstIndex on that matches.
func findSeatClaim(firstIndex int, matches func(*Claim) bool) Claim {
	for index := firstIndex; ; index++ {
		if claim := newSeatClaim(index); matches(&claim) {
			return claim
		}
	}
}

func TestSmallOrOlderNetworkHasNoSample(t *testing.T) {
	t.Parallel()
	for version, hostCount := range map[int]int{epoch.Version3: 4 * testSampleSize, epoch.Version4: testSampleSize - 1} {
		c := newChainOfVersion(t, version, 1, nil)
		c.genesis.RosterSampleSize = testSampleSize
		c.startNetwork(hostCount)
		c.commitFor(3 * c.Parameters().EpochDuration)
		if header := c.GetLatestHeader(); header.Sample != nil || c.IsSampled() || header.RosterSize != hostCount {
			t.Errorf("version=%d: sample=%+v, rosterSize=%d", version, header.Sample, header.RosterSize)
		}
	}
}

func TestHostThatAppearsAfterTheSeedJoinsNoSample(t *testing.T) {
	t.Parallel()
	c := newSampledChain(t, nil)
	first := c.commitUntilNextSample()
	lowered := first // The threshold falls if the sample happens to be large.
	lowered.Threshold /= 8
	selected := findSeatClaim(1000, func(claim *Claim) bool { return c.isSelected(&lowered, claim) })
	omitted := findSeatClaim(1000, func(claim *Claim) bool { return !c.isSelected(&first, claim) })
	for _, phase := range []string{"drawn", "active"} {
		expectEqual(t, phase+": seen before", c.EvaluateSeatOffer(&selected, first.FrozenAt-1), SeatAccepted)
		expectEqual(t, phase+": seen after", c.EvaluateSeatOffer(&selected, first.FrozenAt), SeatRefused)
		expectEqual(t, phase+": not selected", c.EvaluateSeatOffer(&omitted, 0), SeatRefused)
		expectEqual(t, phase+": votes for a host that is not selected", c.NeedsVotes(&omitted), false)
		if phase == "drawn" {
			c.commitUntilSampleStarts()
		}
	}
	second := c.commitUntilNextSample()
	inBoth := findSeatClaim(1000, func(claim *Claim) bool {
		return c.isSelected(&c.state.Sample.Active, claim) && c.isSelected(&second, claim)
	})
	expectEqual(t, "seen between two seeds that select it", c.EvaluateSeatOffer(&inBoth, first.FrozenAt), SeatDeferred)
}

func TestSlotHasOneSeatOffer(t *testing.T) {
	t.Parallel()
	c := newSampledChain(t, nil)
	sample := c.commitUntilSampleStarts()
	sample.Threshold /= 8
	claim := findSeatClaim(1000, func(claim *Claim) bool { return c.isSelected(&sample, claim) })
	c.commitUnanimously(Batch{Claims: []Claim{claim}})
	expectEqual(t, "the first key, without a token", c.EvaluateSeatOffer(&claim, c.now), SeatAccepted)
	claim.Key[0]++
	expectEqual(t, "a second key", c.EvaluateSeatOffer(&claim, 0), SeatRefused)
}

func TestSubnetHasNoMoreSlotsThanKeys(t *testing.T) {
	t.Parallel()
	for _, maxKeyCount := range []int{16, epoch.DefaultMaxKeysPerSubnet} {
		parameters, ipv4Slots, ipv6Slots := epoch.Parameters{MaxKeysPerSubnet: maxKeyCount}, map[epoch.HostSlot]bool{}, map[epoch.HostSlot]bool{}
		for index := range 1 << 16 {
			key := record.PublicKey{byte(index), byte(index >> 8)}
			ipv4Slots[parameters.ComputeHostSlot(key, netip.AddrFrom4([4]byte{9, 9, 9, byte(index)}))] = true
			ipv6Slots[parameters.ComputeHostSlot(key, netip.AddrFrom16([16]byte{0x20, 6: byte(index >> 8), byte(index), 15: byte(index)}))] = true
		}
		expectEqual(t, "slots of a /24", len(ipv4Slots), maxKeyCount)
		expectEqual(t, "slots of a /48", len(ipv6Slots), maxKeyCount)
	}
}

func TestNewSampleEvictsOnlyHostsWithoutARole(t *testing.T) {
	t.Parallel()
	c := newSampledChain(t, func(p *epoch.Parameters) { p.ReplicaPoolSize = 8 })
	var tickets Batch
	for index := 0; index < 4*testSampleSize; index += 4 {
		claim := newSeatClaim(index)
		claim.Topic, claim.UnitCount = new(getTestTopic()), 1
		tickets.Claims = append(tickets.Claims, claim)
	}
	c.commitUnanimously(tickets)
	sample, isHolder := c.commitUntilSampleStarts(), make(map[netip.Addr]bool)
	for _, cohort := range c.cohorts {
		for _, m := range cohort.Members {
			isHolder[m.Address.Addr()] = true
		}
	}
	for _, info := range c.GetLatestHeader().IterateLists() {
		for _, address := range c.GetListAddresses(info) {
			isHolder[address.Addr()] = true
		}
	}
	for index := range 4 * testSampleSize {
		claim := newSeatClaim(index)
		admission, isKept := c.GetAdmission(claim.Key), isHolder[claim.Address] || c.isSelected(&sample, &claim)
		expectEqual(t, fmt.Sprint("Reachable of host ", index), admission.Reachable, isKept)
		expectEqual(t, fmt.Sprint("admission of host ", index), admission.ExpiresAt > 0, isKept || index%4 == 0)
		expectEqual(t, fmt.Sprint("ticket of host ", index), c.HoldsTicket(claim.Key, getTestTopic()), index%4 == 0)
	}
	expectAtMost(t, "RosterSize", c.RosterSize(), 4*testSampleSize-1)

	header := c.commitUntilHeader()
	for _, index := range listCreatedCohorts(header) {
		for _, m := range c.getCohort(header, index).Members {
			expectEqual(t, "a new member is selected", c.isSelected(&sample, &Claim{Address: m.Address.Addr()}), true)
		}
	}
}

// joinSample admits the hosts below hostCount that sample selects.
func (c *chain) joinSample(sample *epoch.RosterSample, hostCount int) {
	var batch Batch
	for index := range hostCount {
		if claim := newSeatClaim(index); c.isSelected(sample, &claim) {
			addPeer(&batch, claim, *claim.SeatKey)
		}
	}
	c.commitUnanimously(batch)
}

func TestThresholdFallsWhileTooManyHostsJoin(t *testing.T) {
	t.Parallel()
	c := newSampledChain(t, nil)
	drawn := c.commitUntilNextSample()
	c.joinSample(&drawn, 64*testSampleSize)
	active := c.commitUntilSampleStarts()
	expectAtMost(t, "candidateCount", c.slots.activeCount, testSampleSize+testSampleSize/thresholdStepDivisor)
	expectEqual(t, "the seed", active.Seed, drawn.Seed)
	expectEqual(t, "the published threshold has fallen", c.commitUntilHeader().Sample.Threshold < drawn.Threshold/4, true)
}

func TestTimeWithoutBlocksExtendsTheLead(t *testing.T) {
	t.Parallel()
	c := newSampledChain(t, nil)
	c.commitUntilNextSample()
	remaining := c.state.Sample.StartsAt - c.now
	c.advanceTime(10 * c.Parameters().GetSampleLead().Milliseconds())
	if sample := c.state.Sample; sample.Next == nil || sample.StartsAt-c.now < remaining {
		t.Errorf("sample=%+v at time=%d, expected remaining=%d", sample, c.now, remaining)
	}
}

func TestSampleThatFewHostsJoinPostponesDraws(t *testing.T) {
	t.Parallel()
	c := newSampledChain(t, nil)
	c.commitUntilSampleStarts()
	c.commitUntilNextSample()
	c.commitUnanimously(newDepartureBatch(0, 4*testSampleSize-2))
	c.commitFor(c.Parameters().GetSampleLead().Milliseconds() * 3)
	expectEqual(t, "canDrawSeats", c.canDrawSeats(), false)
}

func TestInvitationsKeepTheSampleFull(t *testing.T) {
	t.Parallel()
	c := newSampledChain(t, nil)
	c.Parameters().RequireInvitation = true
	sample := c.commitUntilSampleStarts()
	expectEqual(t, "IsFull", sample.IsFull(), true)
	expectEqual(t, "RosterSize", c.RosterSize(), 4*testSampleSize)
}

func TestSeatOffersKeepNoProviderOut(t *testing.T) {
	t.Parallel()
	c := newSampledChain(t, nil)
	sample := c.commitUntilSampleStarts()
	c.slots.offerCount = maxSeatOfferCount
	offer := findSeatClaim(1000, func(claim *Claim) bool { return c.isSelected(&sample, claim) })
	expectEqual(t, "a further offer", c.EvaluateSeatOffer(&offer, 0), SeatRefused)
	ticket := newTicketClaim(1000, getTestTopic(), 1)
	c.commitUnanimously(Batch{Claims: []Claim{ticket}})
	expectEqual(t, "a ticket", c.EvaluateClaim(&ticket), message.OutcomeGranted)
}

func TestRestoredLedgerAdoptsTheRunningSample(t *testing.T) {
	t.Parallel()
	c := newSampledChain(t, nil)
	backup := c.Encode()
	c.commitUntilSampleStarts()
	c.commitUntilHeader()
	lost := c.restoreBackup(backup)
	c.reportHeader(lost)
	if sample := c.GetLatestSample(); sample == nil || sample.Seed != lost.Header.Sample.Seed {
		t.Errorf("sample=%+v, expected %+v", sample, lost.Header.Sample)
	}
}

func TestRestoreFromBeforeVersion4KeepsThatVersion(t *testing.T) {
	t.Parallel()
	for _, headerCount := range []int{1, 2} { // Only the second header has sections.
		c := newChainOfVersion(t, epoch.Version3, 1, func(p *epoch.Parameters) { p.HeaderLifetime = 4 * p.EpochDuration })
		c.startNetwork(8)
		c.approve([]int{0})
		backup := c.Encode()
		c.approve([]int{0}, newVersionProposal(ActionSet, epoch.Version4))
		for range headerCount {
			c.commitUntilHeader()
		}
		lost := c.restoreBackup(backup)
		expectEqual(t, "version of the lost header", lost.Header.ProtocolVersion, epoch.Version4)
		c.reportHeader(lost)
		headers := []*epoch.Header{c.commitUntilHeader(), c.commitUntilHeader()}
		if !headers[0].IsBarrier() || slices.ContainsFunc(headers, func(h *epoch.Header) bool { return !h.HasVersion4() }) {
			t.Errorf("headerCount=%d: the barrier has version=%d, and its successor version=%d", headerCount, headers[0].ProtocolVersion, headers[1].ProtocolVersion)
		}
	}
}
