package main

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"example.com/cohortnet/internal/format/certificate"
)

// memberCosts holds CPU times of one member. They omit hashes, encoding and datagrams, which favors Schnorr.
type memberCosts struct {
	// BLSSlot is one signature and one pairing check.
	BLSSlot time.Duration
	// A FROST2 signer sums the two nonces of every signer itself. A FROST3 signer receives the two sums.
	FROST2Share, FROST3Share time.Duration
	SchnorrCheck             time.Duration
	// KeyGeneration is Pedersen's, with proofs of possession and without a complaint.
	KeyGeneration time.Duration
}

func measureDuration(operation func()) time.Duration {
	return time.Duration(testing.Benchmark(func(b *testing.B) {
		for b.Loop() {
			operation()
		}
	}).NsPerOp())
}

func measureBLSSlot() time.Duration {
	seatKey := certificate.GenerateKey()
	claim := certificate.Claim{Keys: certificate.NewKeySet([]certificate.PublicKey{seatKey.PublicKey()}, seatKey.PublicKey())}
	return measureDuration(func() {
		claim.Message = []byte(rand.Text())
		claim.Multisignature = certificate.Multisignature{Signers: certificate.Bitmap{1}, Signature: seatKey.Sign(claim.Message)}
		if err := certificate.Verify(claim); err != nil {
			panic(err)
		}
	})
}

func measureCosts() memberCosts {
	factor, _ := scalar.New().SetRandom(rand.Reader) // never fails
	point, sum := curve.NewEdwardsPoint(), curve.NewEdwardsPoint()
	decodeAndAdd := measureDuration(func() {
		_, _ = point.SetCompressedY(curve.ED25519_BASEPOINT_COMPRESSED) // a valid point
		sum.Add(sum, point)
	})
	commit := measureDuration(func() {
		curve.NewCompressedEdwardsY().SetEdwardsPoint(point.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, factor))
	})
	multiply := measureDuration(func() { sum.Mul(point, factor) })
	factors, points := slices.Repeat([]*scalar.Scalar{factor}, quorumSize), slices.Repeat([]*curve.EdwardsPoint{point}, quorumSize)
	evaluatePolynomial := measureDuration(func() { sum.MultiscalarMulVartime(factors, points) })
	publicKey, privateKey, _ := ed25519.GenerateKey(rand.Reader) // never fails
	signature := ed25519.Sign(privateKey, nil)
	check := measureDuration(func() { ed25519.Verify(publicKey, nil, signature) })
	return memberCosts{
		BLSSlot:       measureBLSSlot(),
		FROST2Share:   2*commit + 2*quorumSize*decodeAndAdd + multiply,
		FROST3Share:   2*commit + 2*decodeAndAdd + multiply,
		SchnorrCheck:  check,
		KeyGeneration: quorumSize*commit + seatCount*(quorumSize*decodeAndAdd+check+multiply) + evaluatePolynomial,
	}
}
