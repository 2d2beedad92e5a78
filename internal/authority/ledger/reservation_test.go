package ledger

import (
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
)

func TestKeysOfVersion1KeepTheirShareOfACap(t *testing.T) {
	t.Parallel()
	const lifetime = 60_000
	c := newChain(t, func(p *epoch.Parameters) { p.MaxKeysPerAddress = 3 })
	c.commitBlock(Batch{})
	early, late, first, second := newClaim(0), newClaim(1), newClaim(2), newClaim(3)
	late.Address, first.Address, second.Address = early.Address, early.Address, early.Address
	r := NewReservations(c.Parameters(), []Version1Admission{
		{Key: early.Key, Address: early.Address, ExpiresAt: c.now + 2*lifetime}, {Key: late.Key, Address: late.Address, ExpiresAt: c.now + lifetime},
	})
	c.submitClaim(early)
	expectEqual(t, "outcome of a new key below the cap", r.EvaluateClaim(c.Ledger, &first), message.OutcomePending)
	c.submitClaim(first)
	expectEqual(t, "outcome of a new key at the cap", r.EvaluateClaim(c.Ledger, &second), message.OutcomeAddressLimit)
	expectEqual(t, "outcome of the key of version 1", r.EvaluateClaim(c.Ledger, &late), message.OutcomePending)
	c.advanceTime(lifetime)
	expectEqual(t, "outcome of a new key after the expiry", r.EvaluateClaim(c.Ledger, &second), message.OutcomePending)
}
