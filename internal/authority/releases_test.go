package authority

import (
	"net/netip"
	"testing"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
)

func TestLateReleaseLeavesNewerTicketBound(t *testing.T) {
	for _, isReleaseInFlight := range []bool{false, true} {
		genesis, secrets := generateTestNetwork(t)
		l, q := ledger.New(genesis), newClaimQueue(&genesis.Parameters)
		commitClaims := func(claims ...ledger.Claim) {
			batch := &ledger.Batch{Claims: claims}
			l.ExecuteBlock(l.Time()+500, [][]byte{secrets[0].deriveSigner().SignBatch(l, batch), secrets[1].deriveSigner().SignBatch(l, batch)})
		}
		request := ledger.Claim{Key: record.PublicKey{1}, Address: netip.MustParseAddr("127.0.0.1"), Topic: &record.TopicID{1}, UnitCount: 1}
		release := request
		release.UnitCount = 0
		commitClaims(request)

		q.recordTicketRequest(l, &release)
		if err := q.addClaim(queuedClaim{claim: &release}); err != nil {
			t.Fatal(err)
		}
		var inFlight []ledger.Claim
		if isReleaseInFlight {
			inFlight = q.takeClaims(l)
		}
		q.recordTicketRequest(l, &request) // The committed ledger grants it.
		commitClaims(inFlight...)
		commitClaims(q.takeClaims(l)...)
		commitClaims(q.takeClaims(l)...)
		if outcome := l.EvaluateClaim(&request); outcome != message.OutcomeGranted {
			t.Errorf("isReleaseInFlight=%t: outcome=%d of the newer request, expected OutcomeGranted", isReleaseInFlight, outcome)
		}

		q.recordTicketRequest(l, &release)
		commitClaims(release)
		if claims := q.takeClaims(l); len(claims) > 0 {
			t.Errorf("isReleaseInFlight=%t: claims=%v after a second release, expected none", isReleaseInFlight, claims)
		}
	}
}
