package record_test

import (
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/mr-tron/base58"

	"example.com/cohortnet/internal/format/record"
)

func TestEveryStandardSpellingOfAPeerIDParses(t *testing.T) {
	expected := record.PublicKey{1, 2, 3}
	hash, _ := base58.Decode(expected.String())
	spellings := []string{expected.String(), "/p2p/" + expected.String(), expected.String() + "\r\n"}
	asCID := cid.NewCidV1(cid.Libp2pKey, hash)
	upperBase32, _ := asCID.StringOfBase('B')
	base36, _ := asCID.StringOfBase('k')
	for _, text := range append(spellings, asCID.String(), upperBase32, base36) {
		if key, err := record.ParsePublicKey(text); err != nil || key != expected {
			t.Errorf("ParsePublicKey(%q) = %s, %v", text, key, err)
		}
	}
	if key, err := record.ParsePublicKey(cid.NewCidV1(cid.Raw, hash).String()); err == nil {
		t.Errorf("a CID with the raw codec parsed as %s", key)
	}
}

func TestSmallOrderKeysSignNothing(t *testing.T) {
	signature := [64]byte{1} // R is the identity and S is 0
	for _, key := range []record.PublicKey{{}, {1}, {31: 0x80}} {
		batch := record.NewBatch(1)
		batch.Add(key, []byte("message"), signature[:])
		if key.VerifySignature([]byte("message"), signature[:]) || batch.Verify() == nil {
			t.Errorf("key=%x has a valid signature", key[:])
		}
	}
}
