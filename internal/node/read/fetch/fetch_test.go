package fetch

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/transport"
)

// The tests of packages seeker and replica exercise the network behavior of this package.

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

func TestWaveIsShortOnlyAfterSeveralNearReplies(t *testing.T) {
	for paths, expected := range map[transport.Paths]int{
		{}:                                      12,
		{PeerCount: 2, Mean: nearRoundTrip}:     12,
		{PeerCount: 4, Mean: nearRoundTrip}:     4,
		{PeerCount: 7, Mean: nearRoundTrip}:     3,
		{PeerCount: 4, Mean: 2 * nearRoundTrip}: 12,
		{PeerCount: 8, Mean: nearRoundTrip}:     12,

		{PeerCount: 4, Mean: nearRoundTrip, Deviation: nearRoundTrip / 2}: 12,
	} {
		if length := computeWaveLength(request.Paths{Paths: paths}, minNearCount); length != expected {
			t.Errorf("paths=%+v: length=%d, expected %d", paths, length, expected)
		}
	}
}
