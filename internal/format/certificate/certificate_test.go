package certificate_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	circl "github.com/cloudflare/circl/ecc/bls12381"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/testing/fixture"
)

const seatCount = 13

type testCohort struct {
	privateKeys []*certificate.PrivateKey
	keys        *certificate.KeySet
}

func newTestCohort(t testing.TB) (c testCohort) {
	t.Helper()
	var publicKeys []certificate.PublicKey
	for _, peer := range fixture.NewPeers(seatCount) {
		c.privateKeys, publicKeys = append(c.privateKeys, peer.SeatKey), append(publicKeys, peer.SeatKey.PublicKey())
	}
	aggregateKey, err := certificate.AggregateKeys(publicKeys)
	if err != nil {
		t.Fatal(err)
	}
	c.keys = certificate.NewKeySet(publicKeys, aggregateKey)
	return c
}

// signClaim returns a quorum claim that the first signerCount seats signed.
func (c testCohort) signClaim(message string, signerCount int) certificate.Claim {
	collector := certificate.NewCollector(c.keys, []byte(message))
	for seat := range signerCount {
		collector.Add(seat, c.privateKeys[seat].Sign([]byte(message)))
	}
	multisignature, _ := collector.Aggregate()
	return certificate.Claim{Keys: c.keys, Message: []byte(message), Multisignature: multisignature, MinSignerCount: c.keys.QuorumSize()}
}

// verifyWithReference is FastAggregateVerify on CIRCL, whose pairing neither build uses.
func (c testCohort) verifyWithReference(message []byte, multisignature certificate.Multisignature) bool {
	var sum, point circl.G2
	sum.SetIdentity()
	for seat, key := range c.privateKeys {
		if publicKey := key.PublicKey(); multisignature.Signers.Contains(seat) && point.SetBytes(publicKey[:]) == nil {
			sum.Add(&sum, &point)
		}
	}
	var signature, hash circl.G1
	hash.Hash(message, []byte("BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"))
	return signature.SetBytes(multisignature.Signature[:]) == nil && !sum.IsIdentity() &&
		circl.Pair(&signature, circl.G2Generator()).IsEqual(circl.Pair(&hash, &sum))
}

func TestQuorumsIntersectInHonestMember(t *testing.T) {
	for memberCount := 1; memberCount <= 1024; memberCount++ {
		quorumSize, faultLimit := certificate.ComputeQuorumSize(memberCount), certificate.ComputeFaultLimit(memberCount)
		if 3*quorumSize <= 2*memberCount || 2*quorumSize-memberCount <= faultLimit || memberCount-faultLimit != quorumSize {
			t.Errorf("memberCount=%d: quorumSize=%d, faultLimit=%d", memberCount, quorumSize, faultLimit)
		}
	}
}

func TestCollectorKeepsExactlyTheValidSignatures(t *testing.T) {
	c, random, message := newTestCohort(t), rand.New(rand.NewPCG(1, 1)), []byte("checkpoint")
	for invalidCount := range seatCount {
		expectedInvalid := slices.Sorted(slices.Values(random.Perm(seatCount)[:invalidCount]))
		collector := certificate.NewCollector(c.keys, message)
		var multisignature certificate.Multisignature
		var actualInvalid, invalid []int
		for i, seat := range random.Perm(seatCount) {
			if slices.Contains(expectedInvalid, seat) {
				collector.Add(seat, c.privateKeys[seat].Sign([]byte("another checkpoint")))
			}
			collector.Add(seat, c.privateKeys[seat].Sign(message)) // ignored after a first signature
			if i%6 == 0 {
				multisignature, invalid = collector.Aggregate()
				actualInvalid = append(actualInvalid, invalid...)
			}
		}
		if slices.Sort(actualInvalid); !slices.Equal(actualInvalid, expectedInvalid) || collector.Count() != seatCount-invalidCount {
			t.Errorf("invalid seats = %v, count=%d; expected %v", actualInvalid, collector.Count(), expectedInvalid)
		}
		if !c.verifyWithReference(message, multisignature) {
			t.Errorf("invalidCount=%d: the reference rejects the aggregate", invalidCount)
		}
	}
}

func TestVerifyRequiresQuorum(t *testing.T) {
	c := newTestCohort(t)
	for signerCount := range seatCount + 1 {
		var expected error
		if signerCount < 9 {
			expected = certificate.ErrNoQuorum
		}
		if err := certificate.Verify(c.signClaim("a", signerCount)); !errors.Is(err, expected) {
			t.Errorf("signerCount=%d: Verify = %v, expected %v", signerCount, err, expected)
		}
	}
	padded := c.signClaim("a", 8)
	if padded.Multisignature.Signers.Add(seatCount); certificate.Verify(padded) == nil {
		t.Error("a padding bit of the bitmap counted as a signer")
	}
}

func TestVerifyDecompressesTheSmallerSideOfAnySignerCount(t *testing.T) {
	signing := newTestCohort(t)
	for signerCount := 1; signerCount <= seatCount; signerCount++ {
		claim := signing.signClaim("a", signerCount)
		claim.Keys, claim.MinSignerCount = newTestCohort(t).keys, 1
		if err := certificate.Verify(claim); err != nil {
			t.Errorf("signerCount=%d: %v", signerCount, err)
		}
		if count, expected := claim.Keys.ListDecompressed().Count(), min(signerCount, seatCount-signerCount+1); count != expected {
			t.Errorf("signerCount=%d: decompressed %d keys, expected %d", signerCount, count, expected)
		}
		if claim.Multisignature.Signers[1] ^= 1 << 4; certificate.Verify(claim) == nil {
			t.Errorf("signerCount=%d: a false bitmap verified", signerCount)
		}
	}
}

func TestVerifyRejectsEachCorruption(t *testing.T) {
	c := newTestCohort(t)
	first, second := c.signClaim("a", 11), c.signClaim("b", 11)
	for offset, multisignature := range fixture.CorruptElements(&second.Multisignature) {
		corrupted := second
		if corrupted.Multisignature = *multisignature; certificate.Verify(corrupted) == nil || certificate.Verify(first, corrupted) == nil {
			t.Errorf("multisignature corrupted at offset=%d verified", offset)
		}
	}
	// The sum of the signatures is unchanged, so only random coefficients expose the swap.
	first.Multisignature, second.Multisignature = second.Multisignature, first.Multisignature
	if err := certificate.Verify(first, second); !errors.Is(err, certificate.ErrInvalidSignature) {
		t.Errorf("Verify of swapped signatures = %v, expected ErrInvalidSignature", err)
	}
	// This comes last, because a verified claim is left out of later batches.
	if err := certificate.Verify(c.signClaim("a", 11), c.signClaim("b", 11)); err != nil {
		t.Fatal(err)
	}
}

func TestPossessionProofBindsKey(t *testing.T) {
	key, other := certificate.GenerateKey(), certificate.GenerateKey()
	publicKey := key.PublicKey()
	if err := certificate.NewPrivateKey(key.Seed()).PublicKey().VerifyPossession(key.ProvePossession()); err != nil {
		t.Fatal(err)
	}
	const infinityFlags = 0xc0
	for name, err := range map[string]error{
		"proof of another key": publicKey.VerifyPossession(other.ProvePossession()),
		"ordinary signature":   publicKey.VerifyPossession(key.Sign(publicKey[:])),
		"point at infinity":    certificate.PublicKey{infinityFlags}.VerifyPossession(certificate.Signature{infinityFlags}),
		"invalid encodings":    certificate.PublicKey{}.VerifyPossession(certificate.Signature{}),
	} {
		if !errors.Is(err, certificate.ErrInvalidSignature) {
			t.Errorf("%s: VerifyPossession = %v, expected ErrInvalidSignature", name, err)
		}
	}
}

func FuzzVerify(f *testing.F) {
	c := newTestCohort(f)
	for _, signerCount := range []int{0, 8, 9, seatCount} {
		multisignature := c.signClaim("a", signerCount).Multisignature
		f.Add([]byte(multisignature.Signers), multisignature.Signature[:])
	}
	f.Fuzz(func(t *testing.T, signers, signature []byte) {
		claim := c.signClaim("a", 0)
		claim.Multisignature.Signers = signers
		copy(claim.Multisignature.Signature[:], signature)
		if certificate.Verify(claim) == nil && (claim.Multisignature.Signers.Count() < 9 || !c.verifyWithReference(claim.Message, claim.Multisignature)) {
			t.Error("Verify accepted a multisignature that lacks a quorum or that the reference rejects")
		}
	})
}

func BenchmarkSign(b *testing.B) {
	key := certificate.GenerateKey()
	for b.Loop() {
		key.Sign([]byte("checkpoint"))
	}
}

func BenchmarkVerifyPossession(b *testing.B) {
	key := certificate.GenerateKey()
	proof := key.ProvePossession()
	for b.Loop() {
		if err := key.PublicKey().VerifyPossession(proof); err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkFirstFlaggedCertificate verifies the two claims of a certificate of 160 seats with no key decompressed.
func BenchmarkFirstFlaggedCertificate(b *testing.B) {
	const cohortSize, flaggedCount, signerCount = 160, 25, 115
	peers := fixture.NewPeers(cohortSize)
	publicKeys := make([]certificate.PublicKey, cohortSize)
	for seat, peer := range peers {
		publicKeys[seat] = peer.SeatKey.PublicKey()
	}
	aggregateKey, _ := certificate.AggregateKeys(publicKeys)
	signClaim := func(message []byte, firstSeat, endSeat int) certificate.Claim {
		collector := certificate.NewCollector(certificate.NewKeySet(publicKeys, aggregateKey), message)
		for seat := firstSeat; seat < endSeat; seat++ {
			collector.Add(seat, peers[seat].SeatKey.Sign(message))
		}
		multisignature, _ := collector.Aggregate()
		return certificate.Claim{Message: message, Multisignature: multisignature}
	}
	flagged, complete := signClaim([]byte("flagged"), 0, flaggedCount), signClaim([]byte("complete"), flaggedCount, signerCount)
	for b.Loop() {
		keys := certificate.NewKeySet(publicKeys, aggregateKey)
		flagged.Keys, complete.Keys = keys, keys
		if err := certificate.Verify(flagged, complete); err != nil {
			b.Fatal(err)
		}
	}
}
