package api

import (
	"maps"
	"slices"
	"strings"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/frontend/cidtopic"
)

const maxTopicNameCount = 64

// AddTopicName adds name to NodeStatus.Topics, until later names have displaced it.
func (l *Lookups) AddTopicName(name string) {
	if id, err := record.NewTopicID(name); err == nil && !strings.EqualFold(name, cidtopic.FormatID(id)) {
		l.topicNames.Add(name, struct{}{})
	}
}

// listTopics returns each known topic once, by name if the node has seen one.
func (l *Local) listTopics(status *NodeStatus) []string {
	advertised := convertAll(status.Registrations, func(registration Registration) string { return registration.Topic })
	namesByID := map[record.TopicID]string{}
	for _, name := range slices.Concat(status.SplitTopics, advertised, l.topicNames.Keys()) {
		id, _ := record.NewTopicID(name) // all three sources hold valid names
		namesByID[id] = name
	}
	return append([]string{}, slices.Sorted(maps.Values(namesByID))...)
}
