package ledger

import (
	"math"
	"net/netip"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// Cohorts that ban a key drop its withdrawals, so a full list must keep it until the withdrawn records have expired.
func TestFullBanListKeepsRecentKeyAndAdmitsBanByID(t *testing.T) {
	c, first, leaked := newGovernedChain(t), newProviderClaim(0), newProviderClaim(1)
	c.submitClaim(first)
	c.submitClaim(leaked)
	c.enact(Proposal{Action: ActionBan, Subnet: netip.PrefixFrom(first.Address, first.Address.BitLen())})
	expectEqual(t, "IsBanned", c.commitUntilNewCohorts().IsBanned(first.Key), true)

	for index := range epoch.MaxBannedKeyCount {
		c.state.Governance.Exclusions[record.PublicKey{byte(index), byte(index >> 8), 0xff}] = exclusion{Address: first.Address, ExpiresAt: math.MaxInt64 / 2}
	}
	c.startEpochEarly()
	expectEqual(t, "IsBanned after the overflow", c.commitUntilNewCohorts().IsBanned(first.Key), true)

	c.enact(Proposal{Action: ActionBan, Key: leaked.Key})
	header := c.commitUntilNewCohorts()
	expectEqual(t, "IsBanned after a ban by ID", header.IsBanned(first.Key), true)
	expectEqual(t, "IsBanned of the leaked key", header.IsBanned(leaked.Key), true)
}
