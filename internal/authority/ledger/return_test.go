package ledger

import (
	"errors"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
)

func TestNoAuthorityVotesForAReturnFromVersion4(t *testing.T) {
	t.Parallel()
	for version, expected := range map[int]error{epoch.Version3: nil, epoch.Version4: errors.ErrUnsupported} {
		c := newChainOfVersion(t, version, 1, nil)
		c.startNetwork(8)
		if err := c.CheckVote(new(newVersionProposal(ActionSet, version-1))); !errors.Is(err, expected) {
			t.Errorf("version=%d: err=%v, expected %v", version, err, expected)
		}
	}
}
