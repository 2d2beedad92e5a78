package ledger

import (
	"maps"
	"reflect"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// Only a new map releases capacity, so the test counts the changes of the map's address.
func TestDemandTablesShrinkAfterAFloodOfTopics(t *testing.T) {
	t.Parallel()
	const topicCount, remainingCount = 4096, 100
	countSlots := func(d *demand, start, end, delta int) (rebuildCount int) {
		for index := start; index < end; index++ {
			previous := reflect.ValueOf(d.shards).UnsafePointer()
			d.countSlot(record.PublicKey{}, topicSlot{Topic: record.TopicID{1, byte(index >> 8), byte(index)}, Units: 1, ExpiresAt: 1}, true, delta)
			if reflect.ValueOf(d.shards).UnsafePointer() != previous {
				rebuildCount++
			}
		}
		return rebuildCount
	}
	parameters := epoch.DefaultParameters()
	flooded, expected := newDemand(&parameters), newDemand(&parameters)
	countSlots(expected, 0, remainingCount, 1)
	expectEqual(t, "rebuildCount during the flood", countSlots(flooded, 0, topicCount, 1), 0)
	expectEqual(t, "rebuildCount, at 1,023 and 255 topics", countSlots(flooded, remainingCount, topicCount, -1), 2)
	expectEqual(t, "the remaining entries are equal", maps.Equal(flooded.shards, expected.shards) && maps.Equal(flooded.topics, expected.topics), true)
}
