package ledger

import (
	"fmt"
	"testing"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/testing/knownissue"
)

// Each authority votes for the claim with the source address that it observes.
func TestKnownIssueKeyBehindANATPoolIsNotAdmitted(t *testing.T) {
	t.Parallel()
	c, claim := newChain(t, nil), newClaim(0)
	for index := range c.signers {
		claim.Address = claim.Address.Next()
		c.commitBlock(Batch{Claims: []Claim{claim}}, index)
	}
	var failure error
	if c.GetAdmission(claim.Key).ExpiresAt == 0 {
		failure = fmt.Errorf("the key is not admitted after the votes of all %d authorities", len(c.signers))
	}
	expectEqual(t, "outcome once two authorities observe one address", c.submitClaim(claim), message.OutcomeGranted)
	knownissue.Report(t, "nat-pool", failure)
}
