package seat_test

import (
	"crypto/ed25519"
	"crypto/sha512"
	"errors"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// signWithTorsion returns an entry of p whose signature has a point of order 8 added to R.
func signWithTorsion(t *testing.T, p *provider, issuedAt int64) snapshot.Entry {
	t.Helper()
	entry := p.signEntry(issuedAt, lease)
	r := entry.Record
	secret := sha512.Sum512(p.key.Seed())
	secret[0], secret[31] = secret[0]&248, secret[31]&63|64
	point := curve.NewEdwardsPoint().Add(curve.ED25519_BASEPOINT_POINT, curve.EIGHT_TORSION[1]) // The nonce is 1.
	encodedPoint := curve.NewCompressedEdwardsY().SetEdwardsPoint(point)
	digest := sha512.Sum512(slices.Concat(encodedPoint[:], p.key[ed25519.SeedSize:], r.SignedBytes()))
	challenge, challengeErr := scalar.NewFromBytesModOrderWide(digest[:])
	secretScalar, secretErr := scalar.NewFromBytesModOrder(secret[:32])
	if err := errors.Join(challengeErr, secretErr); err != nil {
		t.Fatal(err)
	}
	copy(r.Signature(), encodedPoint[:])
	err := scalar.New().Add(scalar.One(), scalar.New().Mul(challenge, secretScalar)).ToBytes(r.Signature()[32:])
	if err != nil || !r.Provider().VerifySignature(r.SignedBytes(), r.Signature()) || ed25519.Verify(ed25519.PublicKey(p.key[ed25519.SeedSize:]), r.SignedBytes(), r.Signature()) {
		t.Fatalf("err=%v, expected a signature that ZIP-215 accepts and crypto/ed25519 rejects", err)
	}
	return entry
}

func TestCohortSavesOnlySignaturesThatEveryVerifierAccepts(t *testing.T) {
	t.Parallel()
	c, nodes := newRunningCluster(t, 4)
	l := newLiar(nodes)
	entry := signWithTorsion(t, c.newProvider(0), c.now)
	if err := nodes[1].seat.Submit(c.now, entry.Registration(), true); !errors.Is(err, record.ErrInvalidSignature) {
		t.Errorf("escalation: err=%v, expected ErrInvalidSignature", err)
	}
	if l.countVotes(l.buildRequest(entry), nodes[2]) != 0 {
		t.Error("a member signed the batch")
	}
}

// Members of the previous release accept such a record, and a cohort needs their votes.
func TestCohortOfVersion2AcceptsSignaturesUnderZIP215(t *testing.T) {
	t.Parallel()
	c, nodes := newRunningCluster(t, 4)
	c.FindHeader(1).ProtocolVersion = 2
	if l := newLiar(nodes); l.countVotes(l.buildRequest(signWithTorsion(t, c.newProvider(0), c.now)), nodes[2]) != 1 {
		t.Error("a member refused the batch")
	}
}

// Long batches take the vector kernel, where the processor has it.
func TestMemberFindsACofactoredSignatureInALongBatch(t *testing.T) {
	t.Parallel()
	const entryCount = 11
	for _, invalidIndex := range []int{0, 7, entryCount - 1, entryCount} {
		c, nodes := newRunningCluster(t, 4)
		var entries []snapshot.Entry
		for index := range entryCount {
			if entries = append(entries, c.newEntry(index)); index == invalidIndex {
				entries[index] = signWithTorsion(t, c.newProvider(index), c.now)
			}
		}
		if l := newLiar(nodes); (l.countVotes(l.buildRequest(entries...), nodes[2]) == 1) != (invalidIndex == entryCount) {
			t.Errorf("invalidIndex=%d: voteCount=%d", invalidIndex, l.voteCount)
		}
	}
}
