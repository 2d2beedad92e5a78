package record

import (
	"crypto/sha512"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"example.com/cohortnet/internal/format/record/ifma"
)

// signWithTorsion signs message under a key with a component of order 8, and with R = nonce*B + torsion.
// The cofactorless equation then holds for one message in eight.
func signWithTorsion(message []byte, nonce uint64, torsion *curve.EdwardsPoint) ifma.SignedMessage {
	encodePoint := func(multiplier *scalar.Scalar, torsion *curve.EdwardsPoint) (encoded curve.CompressedEdwardsY) {
		point := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, multiplier)
		return *encoded.SetEdwardsPoint(point.Add(point, torsion))
	}
	secret := scalar.NewFromUint64(12_345)
	key, commitment := encodePoint(secret, curve.EIGHT_TORSION[1]), encodePoint(scalar.NewFromUint64(nonce), torsion)
	digest := sha512.Sum512(slices.Concat(commitment[:], key[:], message))
	response, _ := scalar.NewFromBytesModOrderWide(digest[:])
	encodedResponse, _ := response.Add(response.Mul(response, secret), scalar.NewFromUint64(nonce)).MarshalBinary()
	return ifma.SignedMessage{Key: key, Message: message, Signature: slices.Concat(commitment[:], encodedResponse)}
}

func verifyWithLibrary(signed ifma.SignedMessage, allowsSmallOrderR bool) bool {
	options := &ed25519.VerifyOptions{CofactorlessVerify: true, AllowSmallOrderR: allowsSmallOrderR}
	return ed25519.VerifyWithOptions(signed.Key[:], signed.Message, signed.Signature, &ed25519.Options{Verify: options})
}

func TestCofactorlessCheckRejectsEachSmallOrderR(t *testing.T) {
	for nonce := range uint64(2) {
		for index, torsion := range curve.EIGHT_TORSION {
			solutionCount := 0
			for message := range byte(64) {
				signed := signWithTorsion([]byte{message}, nonce, torsion)
				if verifyWithLibrary(signed, true) {
					solutionCount++
				}
				if expected := verifyWithLibrary(signed, false); failsCofactorlessCheck(signed) == expected {
					t.Errorf("nonce=%d, torsion index=%d, message=%d: expected isValid=%t", nonce, index, message, expected)
				}
			}
			if solutionCount == 0 {
				t.Errorf("nonce=%d, torsion index=%d: no message satisfies the equation", nonce, index)
			}
		}
	}
}

func BenchmarkCofactorlessCheck(b *testing.B) {
	signed := signWithTorsion(make([]byte, 200), 1, curve.EIGHT_TORSION[0])
	b.Run("comparison", func(b *testing.B) {
		for b.Loop() {
			failsCofactorlessCheck(signed)
		}
	})
	b.Run("decompression", func(b *testing.B) {
		for b.Loop() {
			verifyWithLibrary(signed, false)
		}
	})
}
