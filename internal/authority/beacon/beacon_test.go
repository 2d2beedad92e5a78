package beacon

import (
	"errors"
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
)

func getTestKey(index int) DecryptionKey { return codec.ComputeDigest("test key", index) }

func newTestDeal(t testing.TB, authorityCount int) (*Deal, epoch.AuthoritySet) {
	authorities := make(epoch.AuthoritySet, authorityCount)
	for index := range authorities {
		authorities[index].EncryptionKey = getTestKey(index).DeriveEncryptionKey()
	}
	deal, err := NewDeal(authorities)
	if err == nil {
		err = deal.Validate(authorities)
	}
	if err != nil {
		t.Fatal(err)
	}
	return deal, authorities
}

func signShares(t testing.TB, deal *Deal, message string, indexes ...int) (shares []SignatureShare) {
	for _, index := range indexes {
		share, err := deal.SignShare(index, getTestKey(index), []byte(message))
		if err != nil {
			t.Fatal(err)
		}
		shares = append(shares, share)
	}
	return shares
}

func TestSeedDependsOnMessageAndNotOnSigners(t *testing.T) {
	deal, _ := newTestDeal(t, 7)
	computeSeed := func(message string, indexes ...int) ([32]byte, error) {
		return ComputeSeed([]*Deal{deal}, []byte(message), [][]SignatureShare{signShares(t, deal, message, indexes...)})
	}
	expected, err := computeSeed("a", 0, 1, 2)
	if err != nil {
		t.Fatal(err)
	}
	if seed, err := computeSeed("a", 6, 4, 3, 5); err != nil || seed != expected {
		t.Errorf("other signers: seed=%x, error=%v, expected %x", seed, err, expected)
	}
	if seed, err := computeSeed("b", 0, 1, 2); err != nil || seed == expected {
		t.Errorf("other message: seed=%x, error=%v, expected another seed", seed, err)
	}
	if _, err := computeSeed("a", 0, 1); !errors.Is(err, ErrInvalid) {
		t.Errorf("f shares: error=%v, expected ErrInvalid", err)
	}
}

func TestShareIsBoundToIndexMessageAndDeal(t *testing.T) {
	deal, _ := newTestDeal(t, 4)
	otherDeal, _ := newTestDeal(t, 4)
	share := signShares(t, deal, "a", 1)[0]
	_, wrongKeyError := deal.SignShare(1, getTestKey(2), nil)
	deal.EncryptedShares[3] = otherDeal.EncryptedShares[3]
	_, inconsistencyError := deal.SignShare(3, getTestKey(3), nil)
	for name, err := range map[string]error{
		"other index":           deal.VerifyShare(2, []byte("a"), share),
		"other message":         deal.VerifyShare(1, []byte("b"), share),
		"other deal":            otherDeal.VerifyShare(1, []byte("a"), share),
		"other decryption key":  wrongKeyError,
		"uncommitted key share": inconsistencyError,
	} {
		if !errors.Is(err, ErrInvalid) {
			t.Errorf("%s: error=%v, expected ErrInvalid", name, err)
		}
	}
}

// FuzzDeal checks that an authority accepts at most one signature share per index: its own.
func FuzzDeal(f *testing.F) {
	deal, authorities := newTestDeal(f, 4)
	f.Add(codec.Encode(deal), signShares(f, deal, "a", 1)[0][:])
	deal.Commitments[0] = [commitmentLength]byte{0xc0} // the point at infinity
	f.Add(codec.Encode(deal), []byte{0, 1, 0xc0})
	f.Fuzz(func(t *testing.T, encodedDeal, encodedShare []byte) {
		var deal Deal
		var share SignatureShare
		copy(share[:], encodedShare)
		if codec.Decode(encodedDeal, &deal) != nil || deal.Validate(authorities) != nil {
			return
		}
		isAccepted := deal.VerifyShare(1, []byte("a"), share) == nil
		if expected, err := deal.SignShare(1, getTestKey(1), []byte("a")); err == nil && isAccepted != (share == expected) {
			t.Errorf("share=%x has isAccepted=%t, and the valid share is %x", share, isAccepted, expected)
		}
	})
}
