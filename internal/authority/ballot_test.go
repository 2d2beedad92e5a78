package authority

import (
	"crypto/rand"
	"net/netip"
	"testing"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
)

func generateTestNetwork(t *testing.T) (*epoch.Genesis, []Secret) {
	var addresses []Addresses
	for port := range uint16(4) {
		address := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), 7000+port)
		addresses = append(addresses, Addresses{Peer: address, Consensus: address})
	}
	genesis, secrets, err := GenerateNetwork(rand.Reader, t.Name(), epoch.LocalParameters(), addresses)
	if err != nil {
		t.Fatal(err)
	}
	return genesis, secrets
}

// A review probes the set that results from one change. After another change, the same proposal yields a set that nobody probed.
func TestChangeOfAuthoritiesOutdatesReviewsOfFurtherChanges(t *testing.T) {
	genesis, secrets := generateTestNetwork(t)
	reviews := []review{
		{proposal: ledger.Proposal{Action: ledger.ActionRemove, Key: genesis.Authorities[2].Key}},
		{proposal: ledger.Proposal{Action: ledger.ActionRemove, Key: genesis.Authorities[3].Key}},
	}
	l := ledger.New(genesis)
	for blockTime := range int64(10) {
		var transactions [][]byte
		for _, secret := range secrets {
			a, batch := &Authority{signer: secret.deriveSigner()}, &ledger.Batch{}
			if a.reviews.Store(&reviewList{reviews: reviews}); a.signer.FindIndex(l) >= 0 {
				a.addBallot(l, batch)
				transactions = append(transactions, a.signer.SignBatch(l, batch))
			}
		}
		l.ExecuteBlock(blockTime, transactions)
	}
	if count := len(l.Authorities()); count != 3 {
		t.Errorf("authorityCount=%d, expected 3", count)
	}
}
