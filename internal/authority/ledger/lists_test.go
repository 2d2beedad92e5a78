package ledger

import (
	"bytes"
	"net/netip"
	"reflect"
	"slices"
	"testing"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/epoch"
)

// testRoundTrips holds, for five locations, the round trips to authorities in the first four.
var testRoundTrips = [5]epoch.RoundTrips{{6, 25, 50, 50}, {25, 10, 40, 33}, {50, 40, 13, 75}, {50, 33, 75, 9}, {70, 43, 33, 73}}

// addLocatedHosts admits peers, of which that with index i is in location i%5.
func (c *chain) addLocatedHosts(firstIndex, hostCount int) {
	seatKey := deriveSeatKey(newClaim(0).Key).PublicKey()
	for start := firstIndex; start < firstIndex+hostCount; start += rules.MaxClaimCount {
		var batch Batch
		for index := start; index < min(start+rules.MaxClaimCount, firstIndex+hostCount); index++ {
			addPeer(&batch, newClaim(index), seatKey)
		}
		c.commitUnanimously(Batch{Claims: batch.Claims})
		var transactions [][]byte
		for authority, signer := range c.signers {
			for i := range batch.Presence {
				batch.Presence[i].RoundTrip = testRoundTrips[(start+i)%5][authority]
			}
			transactions = append(transactions, signer.SignBatch(c.Ledger, &Batch{Presence: batch.Presence}))
		}
		c.executeBlock(c.now, transactions)
	}
}

func getPeerIndex(address netip.AddrPort) int {
	octets := address.Addr().As4()
	return (int(octets[0])-1)<<16 | int(octets[1])<<8 | int(octets[2])
}

// getLists returns the lists of the latest header, after checking them against its roots.
func (c *chain) getLists() map[epoch.ListID]epoch.AddressList {
	c.t.Helper()
	lists := make(map[epoch.ListID]epoch.AddressList)
	for id, info := range c.GetLatestHeader().IterateLists() {
		lists[id] = c.GetListAddresses(info)
		actual, _ := epoch.BuildListPages(lists[id])
		expectEqual(c.t, "ListInfo of "+id.String(), actual, info)
	}
	return lists
}

func (c *chain) expectRegionalLists(expectedCount, expectedLength int) {
	c.t.Helper()
	lists := c.getLists()
	expectEqual(c.t, "list count", len(lists), expectedCount)
	for id, list := range lists {
		expectEqual(c.t, "length of "+id.String(), len(list), expectedLength)
		for _, address := range list {
			region, _ := testRoundTrips[getPeerIndex(address)%5].FindRegion(c.GetLatestHeader().Regions)
			expectEqual(c.t, "region of "+address.String(), region, int(id.Region))
		}
	}
}

func countChangedSlots(before, after map[epoch.ListID]epoch.AddressList) (changedCount int) {
	for id, list := range before {
		for slot, address := range list {
			if slot >= len(after[id]) || after[id][slot] != address {
				changedCount++
			}
		}
	}
	return changedCount
}

func newListChain(t *testing.T, version, hostCount int) *chain {
	c := newChainOfVersion(t, version, testAuthorityCount, func(p *epoch.Parameters) { p.EpochDuration = 300_000 })
	c.addLocatedHosts(0, hostCount)
	c.commitUntilHeader()
	return c
}

func TestListsAreRegionalAndChangeOncePerEpoch(t *testing.T) {
	t.Parallel()
	c := newListChain(t, epoch.Version4, 800)
	c.expectRegionalLists(5, 80)
	first, regions := c.getLists(), c.GetLatestHeader().Regions
	restored, err := Decode(c.genesis, c.Encode())
	requireSuccess(t, err)
	c.executeBlock = func(blockTime int64, transactions [][]byte) {
		c.ExecuteBlock(blockTime, transactions)
		restored.ExecuteBlock(blockTime, transactions)
	}
	c.advanceTime(130_000)
	c.commitUntilEpoch()
	c.expectRegionalLists(5, 80)
	if changedCount := countChangedSlots(first, c.getLists()); changedCount < 45 || changedCount > 50 {
		t.Errorf("changedCount=%d after one epoch, expected nearly an eighth of 400", changedCount)
	}
	second := c.getLists()
	c.advanceTime(130_000)
	expectEqual(t, "Epoch of the rotation of cohort 1", c.commitUntilHeader().Epoch, 2)
	expectEqual(t, "changed slots within the epoch", countChangedSlots(second, c.getLists()), 0)
	expectEqual(t, "Regions are unchanged", reflect.DeepEqual(c.GetLatestHeader().Regions, regions), true)
	expectEqual(t, "the restored ledger has the same state", bytes.Equal(restored.Encode(), c.Encode()), true)
}

func TestListsFollowAGrowingRosterBetweenRotations(t *testing.T) {
	t.Parallel()
	c := newListChain(t, epoch.Version4, 100)
	c.expectRegionalLists(5, 20)
	first, cohorts, startedAt := c.getLists(), c.GetLatestHeader().Cohorts, c.now
	c.addLocatedHosts(100, 900)
	expectEqual(t, "the cohorts continue", slices.Equal(c.commitUntilHeader().Cohorts, cohorts), true)
	expectAtMost(t, "delay of the lists", int(c.now-startedAt), minListInterval+2*testBlockInterval)
	c.expectRegionalLists(5, 100)
	expectAtMost(t, "slots that the first 100 hosts retain", 100-countChangedSlots(first, c.getLists()), 5)
}

func TestSplitTopicGetsListsWithItsShards(t *testing.T) {
	t.Parallel()
	c := newListChain(t, epoch.Version4, 400)
	before := c.getLists()
	var claims []Claim
	for index := range 150 {
		claims = append(claims, newTicketClaim(index, getTestTopic(), 1))
	}
	c.commitClaims(claims)
	header := c.commitUntilHeader()
	expectEqual(t, "IsSplit", header.Layout.IsSplit(epoch.GetRootShard(getTestTopic())), true)
	expectEqual(t, "stripes of the topic", slices.Equal(header.ListStripes(getTestTopic()), []epoch.StripeID{{Topic: getTestTopic()}}), true)
	c.expectRegionalLists(10, 64)
	expectEqual(t, "changed slots of the shared lists", countChangedSlots(before, c.getLists()), 0)
}

func TestNextRotationReplacesLostHosts(t *testing.T) {
	t.Parallel()
	c := newListChain(t, epoch.Version4, 1_000)
	c.commitUntilEpoch()
	c.commitUnanimously(newDepartureBatch(0, 200))
	c.advanceTime(130_000)
	expectEqual(t, "Epoch of the rotation of cohort 1", c.commitUntilHeader().Epoch, 2)
	c.expectRegionalLists(5, 80)
	for id, list := range c.getLists() {
		expectEqual(t, id.String()+" has a departed host", slices.ContainsFunc(list, func(address netip.AddrPort) bool { return getPeerIndex(address) < 200 }), false)
	}
}

func TestOneAuthorityCausesNoDrawOfLists(t *testing.T) {
	t.Parallel()
	c := newListChain(t, epoch.Version4, 100)
	batch := Batch{Presence: newJoinBatch(0, 100).Presence}
	for i := range batch.Presence {
		batch.Presence[i].RoundTrip = 200
	}
	c.commitBlock(batch, 0)
	c.commitFor(2 * minListInterval)
	expectEqual(t, "Generation after one authority's changes", c.GetLatestHeader().Generation, 1)
	c.commitBlock(batch, 1)
	c.commitFor(minGenerationDuration)
	expectEqual(t, "Generation after those of two", c.GetLatestHeader().Generation, 2)
}

func TestListsExistOnlyUnderVersion4(t *testing.T) {
	t.Parallel()
	c := newListChain(t, epoch.Version3, 50)
	header := c.GetLatestHeader()
	expectEqual(t, "state of version 4 before the activation", c.state.Lists != nil || c.state.Measurements != nil || header.Regions != nil || header.SharedStripes != nil, false)
	c.enact(newVersionProposal(ActionSet, epoch.Version4))
	c.addLocatedHosts(0, 50)
	c.commitFor(2 * minListInterval)
	c.expectRegionalLists(5, 10)
}

func TestStripeDepthFollowsTheRecordCount(t *testing.T) {
	t.Parallel()
	c := newListChain(t, epoch.Version4, 400)
	layout, before := &epoch.Layout{Splits: []epoch.ShardID{epoch.GetRootShard(getTestTopic())}}, c.getLists()
	small := listTestTopics(1, 7)[0]
	c.demand.topics[small], c.demand.shards[epoch.GetRootShard(small)] = 1, shardDemand{providerCount: 100_000}
	c.demand.shards[layout.Splits[0]] = shardDemand{providerCount: 250_000}
	planned := c.planStripes(layout)
	expectEqual(t, "lists of two shared stripes and the topic", len(planned), 2+1)
	expectEqual(t, "stripe count of the topic", 1<<planned[2].Depth, 4)

	for index, isInherited := range []bool{true, false} {
		inherited := findInheritedList(c.GetLatestHeader(), epoch.ListID{Stripe: epoch.StripeID{IsShared: true, Depth: 1, Index: uint8(index)}})
		expectEqual(t, "the stripe inherits the list", slices.Equal(c.GetListAddresses(inherited), before[epoch.ListID{Stripe: epoch.StripeID{IsShared: true}}]), isInherited)
	}
}

// BenchmarkListDraw times the two blocks that draw the lists of 1,000,000 hosts. Run it with -benchtime=1x.
func BenchmarkListDraw(b *testing.B) {
	c := newChain(b, func(p *epoch.Parameters) { p.MinRosterSize = 1 << 20 })
	c.addLocatedHosts(0, MaxMemberCount-invitedReserve)
	shuffle := &pendingShuffle{Layout: epoch.Layout{Splits: []epoch.ShardID{epoch.GetRootShard(getTestTopic())}}, Roster: c.buildRoster()}
	for b.Loop() {
		shuffle.Lists = c.planLists(shuffle)
		c.drawLists(&epoch.Header{}, shuffle)
	}
}

func TestChangingRoundTripsDrawNoSeatsAndDelayNoRotation(t *testing.T) {
	t.Parallel()
	runEpoch := func(changeCount int) (activationTimes []int64, headerCount uint64) {
		c := newSingleAuthorityChain(t, func(p *epoch.Parameters) { p.EpochDuration, p.CohortCount = 300_000, 4 })
		c.addLocatedHosts(0, 10)
		batch := Batch{Presence: newJoinBatch(0, changeCount).Presence}
		for first := c.commitUntilHeader(); c.now < first.ActivatesAt+c.Parameters().EpochDuration; {
			for i := range batch.Presence {
				batch.Presence[i].RoundTrip = uint8(1 + 100*(c.Height()%2))
			}
			c.commitUnanimously(batch)
		}
		for _, signed := range c.Headers() {
			if slices.ContainsFunc(listIndexes(0, 4), signed.Header.IsCreatorOf) {
				activationTimes = append(activationTimes, signed.Header.ActivatesAt)
			}
		}
		return activationTimes, c.GetLatestHeader().Generation
	}
	expected, quietCount := runEpoch(0)
	actual, headerCount := runEpoch(2)
	if !slices.Equal(actual, expected) || headerCount <= quietCount || headerCount > 1+300_000/minListInterval {
		t.Errorf("cohorts start at %v, expected %v; headerCount=%d, and %d without changes", actual, expected, headerCount, quietCount)
	}
}
