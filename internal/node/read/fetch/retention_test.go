package fetch

import (
	"testing"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"example.com/cohortnet/internal/format/record"
)

func TestObsoletePinsAreEvicted(t *testing.T) {
	var client Client
	client.pins, _ = lru.New[record.TopicID, *Pin](maxTopicCount)
	for index, age := range []time.Duration{3 * replicaHintLifetime, 2 * replicaHintLifetime, replicaHintLifetime / 2, 0} {
		client.cachePin(&Pin{Topic: record.TopicID{byte(index)}, pinnedAt: time.Now().Add(-age)})
	}
	if pinCount := client.pins.Len(); pinCount != 2 {
		t.Errorf("pinCount=%d, expected 2", pinCount)
	}
}
