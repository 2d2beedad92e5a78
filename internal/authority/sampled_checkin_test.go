package authority

import (
	"testing"
	"time"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
)

// A check-in over the other IP version has no seat offer, but ledger.Ledger.KeepReachableSeat gives its claim the admitted seat key.
// At a provider's interval, the host would be absent before its next check-in.
func TestHostThatKeepsItsSeatKeepsItsRole(t *testing.T) {
	l, claim := ledger.New(&epoch.Genesis{Parameters: epoch.DefaultParameters()}), &ledger.Claim{SeatKey: new(certificate.PublicKey)}
	var response message.SampledCheckInResponse
	if new(Authority).applySample(l, &message.SampledCheckInRequest{}, claim, &response, time.Now()); response.Role != message.RoleRosterHost {
		t.Errorf("Role=%d, expected %d", response.Role, message.RoleRosterHost)
	}
}
