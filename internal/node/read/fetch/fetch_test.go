package fetch

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/testnet/memnet"
)

// The tests of packages seeker and replica exercise the network behavior of this package.

func makeAddresses(count int) (addresses []netip.AddrPort) {
	for index := range count {
		addresses = append(addresses, memnet.GetAddress(index))
	}
	return addresses
}

func TestOptionsErrorNamesParameterAndValue(t *testing.T) {
	for expected, options := range map[string]Options{
		`route="dht"`: {Route: "dht"}, `transport="tcp"`: {Transport: "tcp"},
		`dispatch="all"`: {Dispatch: "all"}, "timeout=1m0s": {Timeout: time.Minute},
	} {
		if err := options.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("err=%v, expected it to contain %s", err, expected)
		}
	}
	if err := (Options{Route: "Direct", Transport: "STREAM"}).Validate(); err != nil {
		t.Error(err)
	}
}

func TestBatchesAreBoundedAndKeepEveryRank(t *testing.T) {
	var selections []Selection
	for shard, rankCount := range []int{0, 3, 2*message.MaxRankCount + 1, 0, 1} {
		selections = append(selections, Selection{Shard: shard})
		for rank := range rankCount {
			selections[shard].Ranks = append(selections[shard].Ranks, uint32(rank))
		}
	}
	joined := make([][]uint32, len(selections))
	for _, batch := range splitBatches(selections) {
		rankCount := 0
		for _, part := range batch {
			joined[part.Shard], rankCount = append(joined[part.Shard], part.Ranks...), rankCount+len(part.Ranks)
		}
		if rankCount == 0 || rankCount > message.MaxRankCount {
			t.Errorf("rankCount=%d, expected 1 to %d", rankCount, message.MaxRankCount)
		}
	}
	for shard, selection := range selections {
		if !slices.Equal(joined[shard], selection.Ranks) {
			t.Errorf("shard=%d: ranks=%v, expected %v", shard, joined[shard], selection.Ranks)
		}
	}
}

func TestLargerReplicaSetExtendsSmallerOne(t *testing.T) {
	cohort := &epoch.Cohort{Descriptor: epoch.Descriptor{Replicas: makeAddresses(10)}}
	topic := record.TopicID{30: 0xc0}
	all := ListReplicas(cohort, topic, 1000)
	if len(all) != 10 || len(joinAddresses(all)) != 10 || all[0] != cohort.Replicas[7] {
		t.Fatalf("replicas=%v, expected the whole pool from slot 7", all)
	}
	for count := range 11 {
		if actual := ListReplicas(cohort, topic, count); !slices.Equal(actual, all[:count]) {
			t.Errorf("count=%d: replicas=%v, expected %v", count, actual, all[:count])
		}
	}
}

func TestBannedServerIsAskedLastAndOutlastsFailures(t *testing.T) {
	table, servers := newReputation(), makeAddresses(3)
	table.avoidServer(servers[0], banDuration)
	table.recordSuccess(servers[0])
	for _, failed := range makeAddresses(3 * maxAvoidedCount)[3:] {
		table.avoidServer(failed, failureBackoff)
	}
	expected := []netip.AddrPort{servers[1], servers[2], servers[0]}
	if actual := table.orderServers(servers); !slices.Equal(actual, expected) || len(table.listReliable()) > 0 {
		t.Errorf("order=%v, reliable=%v, expected %v and none", actual, table.listReliable(), expected)
	}
	if len(table.avoidedUntil) > maxAvoidedCount {
		t.Errorf("avoidedCount=%d, limit is %d", len(table.avoidedUntil), maxAvoidedCount)
	}
}

func TestRetryBudgetRefillsWithTimeAndSuccess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var budget retryBudget
		expectTokens := func(state string, expected int) {
			t.Helper()
			tokenCount := 0
			for budget.takeTokens(1) {
				tokenCount++
			}
			if tokenCount != expected {
				t.Errorf("state=%q: tokenCount=%d, expected %d", state, tokenCount, expected)
			}
		}
		expectTokens("new", baseTokenCount)
		time.Sleep(time.Second)
		expectTokens("after one second", tokensPerSecond)
		budget.recordSuccess(2)
		expectTokens("after a success", 3)
		budget.addExchanges(11)
		time.Sleep(time.Hour)
		expectTokens("concurrent failures", baseTokenCount)
		for range 100 {
			budget.recordSuccess(1)
		}
		expectTokens("concurrent successes", baseTokenCount+10*tokensPerExchange)
	})
}
