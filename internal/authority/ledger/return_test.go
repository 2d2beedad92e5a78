package ledger

import (
	"errors"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
)

func TestNetworkCannotReturnFromVersion4(t *testing.T) {
	t.Parallel()
	c := newSingleAuthorityChain(t, nil)
	c.startNetwork(8)
	for _, version := range []string{"2", "3"} {
		proposal := newAssignment(ProtocolVersionName, version)
		if err := c.CheckVote(&proposal); !errors.Is(err, errors.ErrUnsupported) {
			t.Errorf("version=%s: err=%v, expected ErrUnsupported", version, err)
		}
		var batch Batch
		c.signers[0].AddBallot(c.Ledger, &batch, []Proposal{proposal}, 0)
		c.commitUnanimously(batch)
		expectEqual(t, "protocol version after a quorum of votes", c.Policy().ProtocolVersion, epoch.ProtocolVersion)
	}
}
