package api

import (
	"slices"
	"strings"
	"testing"

	"example.com/cohortnet/internal/format/record"
)

func TestTopicIDsInAnyCaseDoNotReplaceAName(t *testing.T) {
	local := &Local{Lookups: NewLookups(nil)}
	id, _ := record.NewTopicID("workers")
	for _, name := range []string{"workers", "sha256:" + id.String(), "sha256:" + strings.ToUpper(id.String())} {
		local.AddTopicName(name)
	}
	if topics := local.listTopics(&NodeStatus{}); !slices.Equal(topics, []string{"workers"}) {
		t.Errorf("topics=%q, expected only the name", topics)
	}
}
