package legacy

import (
	"crypto/ed25519"
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/fixture"
	"example.com/cohortnet/internal/testing/knownissue"
)

// countAdmittedKeys replays one block in which a sole authority submits the encoded batch.
func countAdmittedKeys(t *testing.T, batch []byte) int {
	key := fixture.DeriveKey("authority", 0)
	genesis := &epoch.Genesis{Version: epoch.GenesisVersion, Parameters: epoch.DefaultParameters()}
	genesis.Authorities = []epoch.Authority{{Key: record.GetPublicKey(key), Address: netip.MustParseAddrPort("203.0.113.1:7400")}}
	if err := genesis.Finalize(); err != nil {
		t.Fatal(err)
	}
	transaction := rules.Transaction{Version: formatVersion, Sequence: 1, Batch: batch}
	copy(transaction.Signature[:], ed25519.Sign(key, transaction.ComputeDigest(genesis.NetworkID())))
	l := New(genesis)
	l.ExecuteBlock(1_800_000_000_000, [][]byte{codec.Encode(&transaction)})
	return len(l.state.Members)
}

// The decoder of version 1 accepted a length that is not in its shortest form, so its state hashes include such a batch.
func TestKnownIssueNonCanonicalBatchIsNotReplayed(t *testing.T) {
	canonical := codec.Encode(&Batch{Claims: []Claim{{Key: record.PublicKey{1}, Address: netip.MustParseAddr("203.0.113.2")}}})
	if count := countAdmittedKeys(t, canonical); count != 1 {
		t.Fatalf("the canonical batch admits %d keys, expected 1", count)
	}
	const arrayWithLengthByte, lengthMask = 0x98, 0x1f
	var failure error
	if count := countAdmittedKeys(t, slices.Concat([]byte{arrayWithLengthByte, canonical[0] & lengthMask}, canonical[1:])); count != 1 {
		failure = fmt.Errorf("the replay admits %d keys, but version 1 admitted 1", count)
	}
	knownissue.Report(t, "version1-replay", failure)
}
