package seat_test

import (
	"testing"

	"example.com/cohortnet/internal/format/epoch"
)

func TestOnlyCohortOfVersion4AdmitsRecordOfFormat2(t *testing.T) {
	t.Parallel()
	for version, expectedVoteCount := range map[int]int{epoch.Version3: 0, epoch.Version4: 1} {
		c, nodes := newRunningCluster(t, 4)
		c.FindHeader(1).ProtocolVersion = version
		p := c.newProvider(0)
		p.content.ChangedAt = c.now
		entry := p.signEntry(c.now, lease)
		if err := nodes[1].seat.Submit(c.now, entry.Registration(), true); (err == nil) != (version == epoch.Version4) {
			t.Errorf("protocolVersion=%d: escalation: err=%v", version, err)
		}
		l := newLiar(nodes)
		if voteCount := l.countVotes(l.buildRequest(entry), nodes[2]); voteCount != expectedVoteCount {
			t.Errorf("protocolVersion=%d: voteCount=%d, expected %d", version, voteCount, expectedVoteCount)
		}
	}
}
