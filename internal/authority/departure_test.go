package authority_test

import (
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/long"
)

func TestReleasedTopicSlotServesAnotherTopic(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, func(p *epoch.Parameters) { p.TopicSlotCount = 1 })
	n.startAuthorities(0)
	p := n.startPeer(peerOptions{})
	for topic := range byte(3) {
		p.newEntry(t, record.TopicID{1 + topic})
		requireSuccess(t, p.ReleaseTicket(newTestContext(t), record.TopicID{1 + topic}, 0))
	}
}

func TestDepartureNoticesStartAnEarlyEpoch(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, func(p *epoch.Parameters) { p.CohortSize, p.MinRosterSize, p.EpochDuration = 7, 7, 1_000_000 })
	n.startAuthorities(0)
	peers := n.startPeers(7)
	peers[6].waitForGeneration(t, 1)
	for index, expected := range []bool{false, true} { // f is 2
		isSeatNeeded, err := peers[index].Depart(newTestContext(t))
		if err != nil || isSeatNeeded != expected {
			t.Errorf("departure %d: isSeatNeeded=%t, error=%v, expected %t", index, isSeatNeeded, err, expected)
		}
	}
	if size := peers[6].waitForGeneration(t, 2).GetMinCohortSize(); size != 5 {
		t.Errorf("cohort size=%d, expected 5", size)
	}
}

func TestTopicMergesAfterItsProvidersStopCheckingIn(t *testing.T) {
	long.Require(t)
	t.Parallel()
	const splitThreshold = 4
	n := newNetwork(t, 1, func(p *epoch.Parameters) {
		p.SplitThreshold = splitThreshold
		p.MinLease, p.DefaultLease, p.MaxLease = 4_000, 4_000, 4_000
	})
	n.startAuthorities(0)
	remainingTopic, abandonedTopic := record.TopicID{1}, record.TopicID{2}
	remaining := n.startPeers(splitThreshold + 1)
	var leaving []*testPeer
	for _, p := range remaining {
		p.newEntry(t, remainingTopic)
		leaving = append(leaving, n.startPeer(peerOptions{isSeatless: true}))
	}
	for _, p := range leaving {
		p.newEntry(t, abandonedTopic)
	}
	remaining[0].waitForHeader(t, "both topics were split", func(h *epoch.Header) bool { return len(h.Layout.ListSplitTopics()) == 2 })
	for _, p := range leaving {
		p.stop()
	}
	remaining[0].waitForHeader(t, "only the abandoned topic was merged", func(h *epoch.Header) bool {
		return slices.Equal(h.Layout.ListSplitTopics(), []record.TopicID{remainingTopic})
	})
}
