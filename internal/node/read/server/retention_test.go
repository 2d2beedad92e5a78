package server

import (
	"testing"
	"time"

	"example.com/cohortnet/internal/format/record"
)

func TestIdleTopicsAreForgotten(t *testing.T) {
	table, now := newDemandTable(), time.Now()
	for index := range byte(10) {
		table.recordRequest(record.TopicID{index}, observation{}, now.Add(time.Duration(index)*idleTimeout))
	}
	if topicCount := table.topics.Len(); topicCount != 2 {
		t.Errorf("topicCount=%d, expected 2", topicCount)
	}
}
