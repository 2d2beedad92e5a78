package simulation

import (
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/testing/fixture"
)

// The directory's timing rules.
const (
	minAnnouncementLead   = 3_000
	minGenerationDuration = 8_000
)

func (s *simulation) getHealTime() int64 { return startTime + s.plan.Duration }

// issueGeneration publishes a split or a reshuffle, and schedules the next one until the faults end.
// Afterwards the last generation continues, so that no handover can hide a stalled cohort.
func (s *simulation) issueGeneration() {
	previous := s.latestHeader
	activatesAt := s.now + drawBetween(s.directoryRandom, minAnnouncementLead+epoch.ClockAllowance, 2*minAnnouncementLead)
	if previous != nil {
		activatesAt = max(activatesAt, previous.ActivatesAt+minGenerationDuration)
	}
	isLast := s.now >= s.getHealTime()
	expiresAt := s.getHealTime() + s.genesis.Parameters.HeaderLifetime
	if s.plan.DestroysPeers && !isLast {
		expiresAt = s.getHealTime() + 3*minGenerationDuration // only expiry fences a cohort that has lost half of its members
	}

	var splits []epoch.ShardID
	var cohorts [][]*node
	if previous != nil && !isLast && s.directoryRandom.IntN(2) == 0 {
		splits, cohorts = s.planSplit(previous)
	} else {
		splits, cohorts = s.planReshuffle(previous)
	}
	s.publishHeader(activatesAt, expiresAt, splits, cohorts)

	if nextAt := activatesAt + drawBetween(s.directoryRandom, 0, 3*minGenerationDuration/2); nextAt < s.getHealTime()-minGenerationDuration || s.plan.DestroysPeers && !isLast {
		s.schedule(nextAt-s.now, s.issueGeneration)
	}
}

// planSplit keeps the cohorts of previous and divides one or more leaves.
func (s *simulation) planSplit(previous *epoch.Header) (splits []epoch.ShardID, cohorts [][]*node) {
	layout := previous.Layout
	for range 1 + s.directoryRandom.IntN(3) {
		leaf := drawElement(s.directoryRandom, layout.ListLeaves(drawElement(s.directoryRandom, s.topics...))...)
		if leaf.Prefix.Depth() < epoch.MaxDepth {
			layout.Splits = slices.SortedFunc(slices.Values(append(slices.Clip(layout.Splits), leaf)), epoch.ShardID.Compare)
			s.recordEvent("split", "shard=%s", leaf)
		}
	}
	for index := range layout.CohortCount {
		cohorts = append(cohorts, s.members[epoch.CohortID{Generation: previous.Generation, Index: index}])
	}
	return layout.Splits, cohorts
}

// planReshuffle draws new cohorts, in any number, and can merge a subtree of shards.
func (s *simulation) planReshuffle(previous *epoch.Header) (splits []epoch.ShardID, cohorts [][]*node) {
	for range 1 + s.directoryRandom.IntN(s.plan.MaxCohortCount) {
		cohorts = append(cohorts, s.drawMembers())
	}
	if previous == nil {
		return nil, cohorts
	}
	s.recordEvent("reshuffle", "cohortCount=%d", len(cohorts))
	if len(cohorts) != previous.Layout.CohortCount {
		s.recordEvent("cohort count change", "from=%d to=%d", previous.Layout.CohortCount, len(cohorts))
	}
	if splits = previous.Layout.Splits; len(splits) > 0 && s.directoryRandom.IntN(2) == 0 {
		merged := drawElement(s.directoryRandom, splits...)
		splits = slices.DeleteFunc(slices.Clone(splits), func(shard epoch.ShardID) bool {
			return shard.Topic == merged.Topic && shard.Prefix >= merged.Prefix && shard.Prefix.Overlaps(merged.Prefix)
		})
		s.recordEvent("merge", "shard=%s", merged)
	}
	return splits, cohorts
}

// drawMembers returns the nodes of a new cohort, by seat. It prefers those that the directory reaches.
func (s *simulation) drawMembers() (members []*node) {
	var reachable, unreachable []*node
	for _, index := range s.directoryRandom.Perm(len(s.nodes)) {
		if n := s.nodes[index]; s.network.canReach(nil, n) {
			reachable = append(reachable, n)
		} else {
			unreachable = append(unreachable, n)
		}
	}
	liarCount := 0
	for _, n := range append(reachable, unreachable...) {
		if len(members) == s.plan.CohortSize || n.isDestroyed || n.liar != nil && liarCount == computeFaultTolerance(s.plan.CohortSize) {
			continue
		}
		if members = append(members, n); n.liar != nil {
			liarCount++
		}
	}
	return members
}

func (s *simulation) publishHeader(activatesAt, expiresAt int64, splits []epoch.ShardID, cohorts [][]*node) {
	peers, nodeIndexes := make([][]fixture.Peer, len(cohorts)), make([][]int, len(cohorts))
	for index, members := range cohorts {
		for _, n := range members {
			peers[index], nodeIndexes[index] = append(peers[index], n.Peer), append(nodeIndexes[index], n.index)
		}
	}
	s.latestHeader = s.directory.AddGeneration(activatesAt, expiresAt, splits, peers...)
	for index, members := range cohorts {
		s.members[epoch.CohortID{Generation: s.latestHeader.Generation, Index: index}] = members
	}
	s.recordEvent("header", "generation=%d activatesAt=%d nodes=%v splits=%v", s.latestHeader.Generation, activatesAt-startTime, nodeIndexes, splits)
	for _, n := range s.nodes {
		if n.process != nil {
			n.process.schedule(s.drawRoundTrip(), n.process.receiveAnnouncement)
		}
	}
}

// findOwner returns the cohort that holds entry under header.
func findOwner(header *epoch.Header, entry snapshot.Entry) epoch.CohortID {
	shard := header.Layout.FindShard(entry.Record.Topic(), entry.ComputePosition())
	return epoch.CohortID{Generation: header.Generation, Index: header.Layout.FindCohort(shard)}
}

// getActiveHeader returns the header in force now, or the first header before it activates.
func (s *simulation) getActiveHeader() *epoch.Header {
	if header := s.latestHeader; header.ActivatesAt > s.now && header.Generation > 1 {
		return s.directory.FindHeader(header.Generation - 1)
	}
	return s.latestHeader
}
