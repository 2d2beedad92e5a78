package ledger

import (
	"errors"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
)

func TestNoAuthorityVotesForALowerVersion(t *testing.T) {
	t.Parallel()
	for _, version := range []int{epoch.Version3, epoch.Version4} {
		c := newChainOfVersion(t, version, 1, nil)
		c.startNetwork(8)
		if err := c.CheckVote(new(newVersionProposal(ActionSet, version-1))); !errors.Is(err, errors.ErrUnsupported) {
			t.Errorf("version=%d: err=%v, expected ErrUnsupported", version, err)
		}
	}
}

// An operator's approval of a return can share a ballot with the automatic vote for version 4.
func TestEarlierVotesCannotEndVersion4(t *testing.T) {
	t.Parallel()
	c := newChainOfVersion(t, epoch.Version3, 1, nil)
	c.startNetwork(8)
	var batch Batch
	c.signers[0].AddBallot(c.Ledger, &batch, []Proposal{newVersionProposal(ActionSet, epoch.Version4), newVersionProposal(ActionSet, epoch.MinProtocolVersion)}, 0)
	c.commitUnanimously(batch)
	expectEqual(t, "ProtocolVersion", c.commitUntilHeader().ProtocolVersion, epoch.Version4)
}
