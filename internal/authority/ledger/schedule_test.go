package ledger

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
	"testing"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

func TestSeedSharesFollowTheFrozenRoster(t *testing.T) {
	t.Parallel()
	c := newChain(t, nil)
	hasReleasedShares := false
	c.rewriteBatch = func(batch *Batch) { hasReleasedShares = hasReleasedShares || len(batch.SeedShares) > 0 }
	c.commitUnanimously(newJoinBatch(0, 3))
	for range 5 {
		c.advanceTime(c.genesis.Parameters.EpochDuration)
	}
	c.commitUnanimously(newJoinBatch(3, 1)) // reaches min_roster_size
	expectEqual(t, "hasReleasedShares before the roster was committed", hasReleasedShares, false)

	c.commitUnanimously(newJoinBatch(4, 20)) // shares the block with the seed shares
	expectEqual(t, "hasReleasedShares", hasReleasedShares, true)
	expectEqual(t, "RosterSize of epoch 1", c.commitUntilHeader().RosterSize, 4)
	expectEqual(t, "RosterSize of epoch 2", c.commitUntilHeader().RosterSize, 24)
}

func TestLyingAuthorityChangesNoHeader(t *testing.T) {
	t.Parallel()
	for name, rewriteBatch := range map[string]func(*Batch){
		"silence": func(batch *Batch) { *batch = Batch{} },
		"invalid key share for one authority, then silence": func(batch *Batch) {
			if batch.Deal != nil {
				batch.Deal.EncryptedShares[1][0] ^= 1
			}
			batch.SeedShares, batch.HeaderSignature = nil, nil
		},
		"invalid key shares for two authorities": func(batch *Batch) {
			if batch.Deal != nil {
				clear(batch.Deal.EncryptedShares[1:3])
			}
			batch.AcknowledgedDeals, batch.SeedShares = math.MaxUint64, nil
		},
		"invalid signatures": func(batch *Batch) {
			slices.Reverse(batch.SeedShares)
			batch.HeaderSignature = &[64]byte{1}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newChain(t, nil)
			c.Ledger = New(c.genesis) // repeats the key generation with the liar
			c.executeBlock, c.rewriteBatch = c.ExecuteBlock, rewriteBatch
			c.commitBlock(Batch{})
			c.commitUnanimously(newJoinBatch(0, 20))

			honest := *c
			var err error
			honest.Ledger, err = Decode(c.genesis, c.Encode())
			requireSuccess(t, err)
			honest.executeBlock, honest.rewriteBatch = honest.ExecuteBlock, nil
			expectEqual(t, "header digest", c.commitUntilHeader().ComputeDigest(), honest.commitUntilHeader().ComputeDigest())
		})
	}
}

func TestHeadersKeepTheirScheduleAndOldOnesAreDropped(t *testing.T) {
	t.Parallel()
	c := newChain(t, func(p *epoch.Parameters) {
		p.CohortCount, p.HeaderLifetime, p.MaxLease, p.DefaultLease = 1, 120_000, 60_000, 60_000
	})
	c.commitUnanimously(newJoinBatch(0, 8))
	previous := c.commitUntilHeader()
	for range 8 {
		header := c.commitUntilHeader()
		duration, lead := header.ActivatesAt-previous.ActivatesAt, header.ActivatesAt-c.now
		if header.Epoch != previous.Epoch+1 || header.Seed == previous.Seed || duration < 60_000 || duration > 62_000 || lead < minRotationLead {
			t.Errorf("header=%+v follows %+v with duration=%d and lead=%d", header, previous, duration, lead)
		}
		previous = header
	}
	expectEqual(t, "retained header count", len(c.Headers()), 4)
	expectEqual(t, "retained descriptor count", len(c.state.Descriptors), 4*len(previous.Cohorts))
}

func TestCollapsedRosterDelaysReshuffleUntilHeaderIsExpiring(t *testing.T) {
	t.Parallel()
	c := newChain(t, nil)
	c.commitUnanimously(newJoinBatch(0, 40))
	first := c.commitUntilHeader()
	c.commitUnanimously(newDepartureBatch(0, 20))
	halved := c.commitUntilHeader()
	c.commitUnanimously(newDepartureBatch(20, 17))
	collapsed := c.commitUntilHeader()

	epochDuration := c.genesis.Parameters.EpochDuration
	expectEqual(t, "epochs until the halved roster", (halved.ActivatesAt-first.ActivatesAt)/epochDuration, 1)
	if remaining := getEarliestExpiry(halved) - collapsed.ActivatesAt; remaining <= 0 || remaining > epochDuration {
		t.Errorf("the collapsed roster activates %d ms before expiry, expected 1 to %d", remaining, epochDuration)
	}
	expectEqual(t, "seat count", len(c.getCohort(collapsed, 0).Members), 3)
}

func TestFirstPeersAfterAnOutageDoNotFillTheCohorts(t *testing.T) {
	t.Parallel()
	for _, outageDuration := range []int64{120_000, 2 * epoch.DefaultParameters().TicketLifetime} {
		c := newChain(t, nil)
		c.commitUnanimously(newJoinBatch(0, 40))
		c.commitUntilHeader()
		c.commitUnanimously(newDepartureBatch(0, 40))
		c.advanceTime(outageDuration)
		c.commitUnanimously(newJoinBatch(0, 20))
		c.advanceTime(c.genesis.Parameters.GetCheckInInterval().Milliseconds())
		c.commitUnanimously(newJoinBatch(20, 20))
		header := c.commitUntilHeader()
		expectEqual(t, "Epoch", header.Epoch, 2)
		expectEqual(t, "RosterSize", header.RosterSize, 40)
	}
}

func TestPeersThatLeftDuringAnAuthorityOutageReceiveNoSeats(t *testing.T) {
	t.Parallel()
	lifetime := epoch.DefaultParameters().HeaderLifetime
	for outageDuration, expectedRosterSize := range map[int64]int{lifetime / 2: 20, lifetime - 30_000: 40, 2 * lifetime: 20} {
		c := newChain(t, nil)
		c.commitUnanimously(newJoinBatch(0, 40))
		c.commitUntilHeader()
		c.advanceTime(outageDuration)
		for sweptAt := c.now + c.genesis.Parameters.GetAbsenceTimeout().Milliseconds(); c.now < sweptAt; {
			c.commitBlock(Batch{})
		}
		c.commitUnanimously(newDepartureBatch(0, 20))
		c.commitUntilHeader()
		index := slices.IndexFunc(c.Headers(), func(signed epoch.SignedHeader) bool { return signed.Header.Epoch == 2 })
		expectEqual(t, fmt.Sprintf("RosterSize after outageDuration=%d", outageDuration), c.Headers()[index].Header.RosterSize, expectedRosterSize)
	}
}

// The statistic has 49 degrees of freedom and exceeds 100 with probability 2e-5 per seat tested.
func TestSeatsAreUniformAndDistinct(t *testing.T) {
	t.Parallel()
	const rosterSize, cohortSize, trialCount, maxChiSquare = 50, 20, 5000, 100
	var roster []epoch.Member
	for i := range rosterSize {
		roster = append(roster, epoch.Member{IdentityKey: record.PublicKey{byte(i)}})
	}
	var counts [3][rosterSize]float64
	for trial := range trialCount {
		for index, members := range rules.NewShuffler(&epoch.Parameters{CohortSize: cohortSize}, roster, codec.ComputeDigest("seed", trial)).DrawCohorts(len(counts)) {
			counts[index][members[index].IdentityKey[0]]++
			isSeated := make(map[epoch.Member]bool)
			for _, member := range members {
				isSeated[member] = true
			}
			expectEqual(t, "distinct member count", len(isSeated), cohortSize)
		}
	}
	for index := range counts {
		const expected = trialCount / rosterSize
		chiSquare := 0.0
		for _, count := range counts[index] {
			chiSquare += (count - expected) * (count - expected) / expected
		}
		if chiSquare > maxChiSquare {
			t.Errorf("cohort=%d: chiSquare=%.1f, limit is %d", index, chiSquare, maxChiSquare)
		}
	}
}

func TestReplicaPoolsOutlastEpochs(t *testing.T) {
	t.Parallel()
	const poolSize, departureCount = 64, 30
	c := newChain(t, func(p *epoch.Parameters) { p.ReplicaPoolSize = poolSize })
	c.commitUnanimously(newJoinBatch(0, 200))
	before := c.getCohort(c.commitUntilHeader(), 0).Replicas
	c.commitUnanimously(newDepartureBatch(0, departureCount))
	header := c.commitUntilHeader()

	isIneligible := rules.CollectCoordinators(c.getCohort(header, 0).Members, c.getCohort(header, 1).Members)
	for i := range departureCount {
		isIneligible[netip.AddrPortFrom(newClaim(i).Address, testPort)] = true
	}
	isHolder := make(map[netip.AddrPort]bool)
	for slot, address := range c.getCohort(header, 0).Replicas {
		mustStay := !isIneligible[before[slot]] && (int(header.Epoch)+slot)%rules.ReplicaTermEpochCount != 0
		if !address.IsValid() || isIneligible[address] || mustStay && address != before[slot] {
			t.Errorf("slot=%d passed from %s to %s, mustStay=%t", slot, before[slot], address, mustStay)
		}
		isHolder[address] = true
	}
	expectEqual(t, "distinct replica count", len(isHolder), poolSize)
}
