package ledger

import (
	"errors"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
)

func TestNoCohortExpiresBeforeAnEarlierOneAfterHeaderLifetimeIsLowered(t *testing.T) {
	t.Parallel()
	const loweredLifetime = 600_000
	for _, returnsToVersion2 := range []bool{false, true} {
		version := epoch.ProtocolVersion
		if returnsToVersion2 {
			version = epoch.Version3
		}
		c := newChainOfVersion(t, version, testAuthorityCount, func(p *epoch.Parameters) { p.EpochDuration = loweredLifetime / 2 })
		first := c.startNetwork(8)
		c.enact(newAssignment("header_lifetime_ms", "600000"))
		if returnsToVersion2 {
			c.enact(newAssignment(ProtocolVersionName, "2"))
		}
		second := c.commitUntilNewCohorts()
		c.advanceTime(loweredLifetime + 60_000)
		third := c.commitUntilNewCohorts()
		expectEqual(t, "earliest expiry of the second epoch", getEarliestExpiry(second), first.ExpiresAt)
		expectEqual(t, "earliest expiry of the third epoch", getEarliestExpiry(third), first.ExpiresAt)
		c.advanceTime(first.ExpiresAt - loweredLifetime - c.now)
		last := c.commitUntilNewCohorts()
		expectEqual(t, "lifetime", last.ExpiresAt-last.ActivatesAt, loweredLifetime)
	}
}

func TestLowerHeaderLifetimeWaitsForVersion3(t *testing.T) {
	t.Parallel()
	lower, raise := newAssignment("header_lifetime_ms", "600000"), newAssignment("header_lifetime_ms", "7200000")
	for version, expected := range map[int]error{epoch.MinProtocolVersion: ErrNotReady, epoch.Version3: nil} {
		c := newChainOfVersion(t, version, testAuthorityCount, nil)
		if err := c.CheckVote(&lower); !errors.Is(err, expected) {
			t.Errorf("version=%d: error=%v, expected %v", version, err, expected)
		}
		requireSuccess(t, c.CheckVote(&raise))
	}
}
