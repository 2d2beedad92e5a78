package server

import (
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/discovery/resolver"
	"example.com/cohortnet/internal/node/read/follower"
)

// sharedTreeCohortSize is the follower.Placement.CohortSize that gives a region's tree the fewest roots. Most of the members' bandwidth
// thus remains for the topic's own replicas.
const sharedTreeCohortSize = 20

// addSharedAssignments makes a shared server follow resolver.ListSharedSplitTopics of headers, along the tree of its list.
// An assignment by a topic's own list prevails.
func (s *Service) addSharedAssignments(assignments map[record.TopicID]*assignment, headers []*epoch.Header) {
	for _, slot := range s.listSharedSlots() {
		shared, serverCount := slot.placement.Load(), int(slot.serverCount.Load())
		if shared == nil || slot.replica.Load() == nil || !slot.replica.Load().IsReady() || serverCount <= message.QuietServerCount {
			continue
		}
		for _, header := range headers {
			for _, topic := range resolver.ListSharedSplitTopics(header.View()) {
				if assignments[topic] != nil || !slot.list.Stripe.Contains(merkle.Key(topic)) {
					continue
				}
				assignments[topic] = &assignment{listScope{hasLists: true, stripe: slot.list.Stripe, region: int(slot.list.Region)}, shared.Index, &follower.Placement{
					Index: shared.Index, Candidates: shared.Candidates, CohortSize: sharedTreeCohortSize,
					Replicas: shared.Candidates[:min(max(serverCount, shared.Index+1), len(shared.Candidates))],
				}}
			}
		}
	}
}
