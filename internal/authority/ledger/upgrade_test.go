package ledger

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"errors"
	"io"
	"os"
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
)

// newVersion2Chain returns a running network of eight peers that know no later protocol version.
func newVersion2Chain(t *testing.T) *chain {
	c, batch := newChainOfVersion(t, epoch.MinProtocolVersion, testAuthorityCount, func(p *epoch.Parameters) { p.CohortSize = 8 }), newJoinBatch(0, 8)
	for index := range batch.Claims {
		batch.Claims[index].Versions = epoch.VersionRange{}
	}
	c.commitUnanimously(batch)
	c.commitUntilHeader()
	return c
}

func TestUpgradeNeedsAllAuthorities(t *testing.T) {
	t.Parallel()
	c := newVersion2Chain(t)
	isPossible := func() bool {
		_, isPossible := c.ProposeUpgrade()
		return isPossible
	}
	for index := range c.signers {
		expectEqual(t, "isPossible", isPossible(), false)
		expectEqual(t, "isNotReady", errors.Is(c.CheckAuthorityVersions(epoch.ProtocolVersion), ErrNotReady), true)
		c.approve([]int{index})
	}
	expectEqual(t, "isPossible", isPossible(), true)
	expectEqual(t, "tallyCount", len(c.ListTallies()), 0)
	for _, claim := range newJoinBatch(0, c.RosterSize()).Claims {
		expectEqual(t, "IsAdopted", c.IsAdopted(epoch.ProtocolVersion), false)
		claim.Versions = epoch.GetSupportedVersions()
		c.submitClaim(claim)
	}
	expectEqual(t, "IsAdopted", c.IsAdopted(epoch.ProtocolVersion), true)

	c.enact(newVersionProposal(ActionSet, epoch.Version3))
	c.enact(newVersionProposal(ActionSet, epoch.MinProtocolVersion))
	expectEqual(t, "RevertedVersion", c.state.Governance.RevertedVersion, epoch.Version3)
	expectEqual(t, "isPossible after a return from an earlier version", isPossible(), true)
	c.enact(newVersionProposal(ActionSet, epoch.ProtocolVersion))
	expectEqual(t, "ProtocolVersion", c.commitUntilNewCohorts().ProtocolVersion, epoch.ProtocolVersion)
	expectEqual(t, "isPossible after the activation", isPossible(), false)
}

func TestRemainderOfCollapsedRosterAdoptsNoVersion(t *testing.T) {
	t.Parallel()
	c := newVersion2Chain(t)
	c.commitUnanimously(newJoinBatch(0, 2))
	c.commitUnanimously(newDepartureBatch(2, 6))
	expectEqual(t, "IsAdopted", c.IsAdopted(epoch.Version3), false)
}

// The last release of protocol version 2 recorded the file. Its chain has paced tickets of one subnet, relieved cohorts,
// a release, a ban, a lowered header lifetime, an added authority and an outage.
func TestChainOfVersion2ReplaysToTheSameStates(t *testing.T) {
	t.Parallel()
	var recording struct {
		Genesis epoch.Genesis
		Blocks  []struct {
			Time         int64
			Transactions [][]byte
			StateDigest  [sha256.Size]byte
		}
	}
	compressed, err := os.ReadFile("testdata/version2-chain.cbor.gz")
	requireSuccess(t, err)
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	requireSuccess(t, err)
	encoded, err := io.ReadAll(reader)
	requireSuccess(t, errors.Join(err, codec.Decode(encoded, &recording), recording.Genesis.Finalize()))
	l := New(&recording.Genesis)
	for _, block := range recording.Blocks {
		if l.ExecuteBlock(block.Time, block.Transactions); sha256.Sum256(l.Encode()) != block.StateDigest {
			t.Fatalf("the state differs at height=%d", l.Height())
		}
	}
	expectEqual(t, "authorityCount", len(l.Authorities()), testAuthorityCount+1)
}
