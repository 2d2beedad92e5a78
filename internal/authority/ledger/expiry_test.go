package ledger

import (
	"errors"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
)

func TestNoCohortExpiresBeforeAnEarlierOneAfterHeaderLifetimeIsLowered(t *testing.T) {
	const loweredLifetime = 600_000
	c := newChain(t, func(p *epoch.Parameters) { p.EpochDuration = loweredLifetime / 2 })
	c.startNetwork(8)
	for _, claim := range newJoinBatch(0, 8).Claims {
		claim.Versions = epoch.GetSupportedVersions()
		c.submitClaim(claim)
	}
	c.enact(newAssignment(ProtocolVersionName, "3"))
	first := c.commitUntilNewCohorts()
	c.enact(newAssignment("header_lifetime_ms", "600000"))
	second := c.commitUntilNewCohorts()
	c.advanceTime(loweredLifetime + 60_000)
	third := c.commitUntilNewCohorts()
	expectEqual(t, "earliest expiry of the second epoch", getEarliestExpiry(second), first.ExpiresAt)
	expectEqual(t, "earliest expiry of the third epoch", getEarliestExpiry(third), first.ExpiresAt)
	c.advanceTime(first.ExpiresAt - loweredLifetime - c.now)
	last := c.commitUntilNewCohorts()
	expectEqual(t, "lifetime", last.ExpiresAt-last.ActivatesAt, loweredLifetime)
}

func TestVersion2CannotLowerHeaderLifetime(t *testing.T) {
	lower, raise := newAssignment("header_lifetime_ms", "600000"), newAssignment("header_lifetime_ms", "7200000")
	for version, expected := range map[int]error{epoch.MinProtocolVersion: ErrNotReady, epoch.Version3: nil} {
		policy := Policy{ProtocolVersion: version, Parameters: epoch.DefaultParameters()}
		if err := policy.CheckHeaderLifetime(&lower); !errors.Is(err, expected) {
			t.Errorf("version=%d: error=%v, expected %v", version, err, expected)
		}
		requireSuccess(t, policy.CheckHeaderLifetime(&raise))
	}
}
