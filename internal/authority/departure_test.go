package authority_test

import (
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

func TestReleasedTopicSlotServesAnotherTopic(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, func(p *epoch.Parameters) { p.TopicSlotCount = 1 })
	n.startAuthorities(0)
	p := n.startPeer(peerOptions{})
	for topic := range byte(3) {
		p.newEntry(t, record.TopicID{1 + topic})
		requireSuccess(t, p.ReleaseTicket(newTestContext(t), record.TopicID{1 + topic}))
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
