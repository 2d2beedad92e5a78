package epoch_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// The reference model of a prefix is its string of digits.

func listValidPrefixes() (prefixes []epoch.Prefix) {
	for value := range math.MaxUint16 + 1 {
		if prefix := epoch.Prefix(value); prefix.IsValid() {
			prefixes = append(prefixes, prefix)
		}
	}
	return prefixes
}

func formatDigits(firstByte byte) string {
	return string([]byte{'0' + firstByte>>6, '0' + firstByte>>4&3, '0' + firstByte>>2&3, '0' + firstByte&3})
}

func TestPrefixMatchesDigitStrings(t *testing.T) {
	prefixes := listValidPrefixes()
	if len(prefixes) != 1+4+16+64+256 {
		t.Fatalf("%d prefixes are valid, expected 341", len(prefixes))
	}
	for _, prefix := range prefixes {
		digits := prefix.String()
		for digit, child := range prefix.Children() {
			if prefix.Depth() != len(digits) || child.Parent() != prefix || child.String() != digits+string(rune('0'+digit)) {
				t.Errorf("prefix=%q has depth=%d and child=%q", digits, prefix.Depth(), child)
			}
		}
		for firstByte := range 256 {
			if prefix.Contains(merkle.Key{byte(firstByte), 0xff}) != strings.HasPrefix(formatDigits(byte(firstByte)), digits) {
				t.Errorf("prefix=%q: Contains is wrong for firstByte=%#x", digits, firstByte)
			}
		}
		for _, other := range prefixes {
			if prefix.Overlaps(other) != (strings.HasPrefix(digits, other.String()) || strings.HasPrefix(other.String(), digits)) {
				t.Errorf("prefix=%q: Overlaps is wrong for other=%q", digits, other)
			}
		}
	}
}

func FuzzIsCover(f *testing.F) {
	for _, prefixes := range [][]uint16{{}, {0}, {1}, {1, 1}, {2, 3}, {4, 5, 6, 7}, {4, 5, 7}, {5, 4, 6, 7}, {4, 20, 21, 22, 23, 6, 7}, {4, 5, 20, 6, 7}, {1, 1024}} {
		f.Add(codec.Encode(prefixes))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var prefixes []epoch.Prefix
		if codec.Decode(data, &prefixes) != nil {
			return
		}
		expected, coveredCount := true, 0
		for _, prefix := range prefixes {
			expected = expected && prefix.IsValid()
			for firstByte := 0; expected && firstByte < 256; firstByte++ {
				if strings.HasPrefix(formatDigits(byte(firstByte)), prefix.String()) {
					expected, coveredCount = firstByte == coveredCount, coveredCount+1
				}
			}
		}
		if expected = expected && coveredCount == 256; epoch.IsCover(prefixes) != expected {
			t.Errorf("IsCover(%d) != %t", prefixes, expected)
		}
	})
}

// drawLayout splits only the first two topics.
func drawLayout(random *rand.Rand, topics []record.TopicID) *epoch.Layout {
	layout := &epoch.Layout{CohortCount: 1 + random.IntN(40)}
	for range random.IntN(8) {
		leaves := layout.ListLeaves(topics[random.IntN(2)])
		if leaf := leaves[random.IntN(len(leaves))]; leaf.Prefix.Depth() < epoch.MaxDepth {
			layout.Splits = append(layout.Splits, leaf)
			slices.SortFunc(layout.Splits, epoch.ShardID.Compare)
		}
	}
	return layout
}

// A predecessor that ListOverlappingCohorts missed would lose its records without leaving a gap.
func TestEveryPositionHasOneLeafAndKnownPredecessor(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for trial := range 200 {
		topics := []record.TopicID{codec.ComputeDigest("first", trial), codec.ComputeDigest("second", trial), {}, {0xff, 0xff, 0xff, 0xff}}
		for index := range 20 {
			topics = append(topics, codec.ComputeDigest("unsplit", trial, index))
		}
		before, after := drawLayout(random, topics), drawLayout(random, topics)
		for _, topic := range slices.Concat(topics, slices.Repeat(topics[:2], 20)) {
			position := merkle.Key{byte(random.IntN(256))}
			source, successor := findLeafOwner(t, before, topic, position), findLeafOwner(t, after, topic, position)
			if !slices.Contains(after.ListOverlappingCohorts(successor, before), source) || !slices.Contains(before.ListOverlappingCohorts(source, after), successor) {
				t.Fatalf("trial=%d: a position moves from cohort=%d to cohort=%d, which do not list each other", trial, source, successor)
			}
		}
	}
}

// findLeafOwner checks that exactly one leaf contains position, and returns its cohort.
func findLeafOwner(t *testing.T, layout *epoch.Layout, topic record.TopicID, position merkle.Key) int {
	t.Helper()
	shard := layout.FindShard(topic, position)
	var prefixes []epoch.Prefix
	for _, leaf := range layout.ListLeaves(topic) {
		prefixes = append(prefixes, leaf.Prefix)
	}
	for depth := range epoch.MaxDepth + 1 {
		if candidate := (epoch.ShardID{Topic: topic, Prefix: epoch.GetPrefix(position, depth)}); layout.IsLeaf(candidate) != (candidate == shard) {
			t.Fatalf("IsLeaf(%s) disagrees with FindShard = %s", candidate, shard)
		}
	}
	owner := layout.FindCohort(shard)
	if !epoch.IsCover(prefixes) || !slices.Contains(prefixes, shard.Prefix) || owner < 0 || owner >= layout.CohortCount {
		t.Fatalf("shard=%s has owner=%d of cohortCount=%d; leaves=%v", shard, owner, layout.CohortCount, prefixes)
	}
	return owner
}
