package ifma

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

func verifyWithCofactorlessLibrary(s SignedMessage) bool {
	return ed25519.VerifyWithOptions(s.Key[:], s.Message, s.Signature, &ed25519.Options{Verify: &ed25519.VerifyOptions{CofactorlessVerify: true}})
}

// compareCofactorless returns whether signed is valid. It fails the test unless the library agrees, with signed at index of others.
func compareCofactorless(t *testing.T, signed SignedMessage, others []SignedMessage, index int) bool {
	t.Helper()
	expected := verifyWithCofactorlessLibrary(signed)
	if actual := VerifyCofactorless(slices.Insert(slices.Clone(others), index%(len(others)+1), signed)); actual != expected {
		t.Fatalf("isValid=%t, expected %t: index=%d, signed=%x", actual, expected, index, signed)
	}
	return expected
}

func TestCofactorlessCheckFindsInvalidSignatureInEveryLane(t *testing.T) {
	requireSupport(t)
	random := rand.New(rand.NewPCG(1, 1))
	for length := range 2*laneCount + 2 {
		others := generateBatch(byte(length), length)
		for index := range length + 1 {
			signed := generateBatch(byte(100+index), 1)[0]
			isAccepted := compareCofactorless(t, signed, others, index)
			field := [][]byte{signed.Key[:], signed.Message, signed.Signature}[random.IntN(3)]
			field[random.IntN(len(field))] ^= 1 << random.IntN(8)
			if !isAccepted || compareCofactorless(t, signed, others, index) {
				t.Fatalf("length=%d, index=%d: expected only the unaltered signature to pass", length, index)
			}
		}
	}
}

// Every one of these passes the cofactored equation. The components of small order cancel in about an eighth.
func TestCofactorlessCheckMatchesTheLibraryWithTorsion(t *testing.T) {
	requireSupport(t)
	const secretCount = 16
	others, acceptedCount := generateBatch(1, laneCount-1), 0
	for index := range 64 * secretCount {
		secret, nonce := uint64(1+index/64), uint64(1+index)
		signed := signWithPoints(encodePoint(secret, uint8(index)), encodePoint(nonce, uint8(index/8)), secret, nonce)
		if compareCofactorless(t, signed, others, index/3) {
			acceptedCount++
		}
	}
	if acceptedCount < 4*secretCount || acceptedCount > 12*secretCount {
		t.Errorf("acceptedCount=%d, expected about %d", acceptedCount, 8*secretCount)
	}
}

func TestCofactorlessCheckRejectsEdgeEncodingsAndUnreducedResponses(t *testing.T) {
	requireSupport(t)
	var rejected []SignedMessage
	for edge := range listEdgeEncodings() {
		for torsionIndex := range uint8(8) {
			rejected = append(rejected, signWithPoints(edge, encodePoint(678, torsionIndex), 0, 678), signWithPoints(encodePoint(12345, torsionIndex), edge, 12345, 0))
		}
	}
	var order [32]byte
	_ = scalar.BASEPOINT_ORDER.ToBytes(order[:])
	unreduced, short, carry := generateBatch(0, 1)[0], generateBatch(0, 1)[0], 0
	for index, octet := range order {
		carry = carry>>8 + int(octet) + int(unreduced.Signature[32+index])
		unreduced.Signature[32+index] = byte(carry)
	}
	short.Signature = short.Signature[:63]
	for _, signed := range append(rejected, unreduced, short) {
		if compareCofactorless(t, signed, nil, 0) {
			t.Errorf("signed=%x is accepted", signed)
		}
	}
}

// FuzzCofactorlessAgainstLibrary applies the XOR mask to the key and the signature, before and after signing.
func FuzzCofactorlessAgainstLibrary(f *testing.F) {
	requireSupport(f)
	others := generateBatch(1, laneCount)
	f.Add(uint64(1), uint64(2), uint8(0), uint8(0), []byte{})
	f.Add(uint64(1), uint64(0), uint8(9), uint8(8), []byte{31: 0x80})
	f.Fuzz(func(t *testing.T, secret, nonce uint64, torsion, index uint8, mask []byte) {
		signed := signWithPoints(encodePoint(secret, torsion), encodePoint(nonce, torsion/8), secret, nonce)
		fields := slices.Concat(signed.Key[:], signed.Signature)
		for offset, octet := range mask[:min(len(mask), len(fields))] {
			fields[offset] ^= octet
		}
		compareCofactorless(t, SignedMessage{[32]byte(fields), signed.Message, fields[32:]}, others, int(index))
		compareCofactorless(t, signWithPoints([32]byte(fields), [32]byte(fields[32:]), secret, nonce), others, int(index))
	})
}

func BenchmarkVerifyCofactorless(b *testing.B) {
	requireSupport(b)
	for _, length := range []int{1, 8, 40} {
		batch := generateBatch(0, length)
		b.Run(fmt.Sprint("kernel/", length), func(b *testing.B) {
			for b.Loop() {
				VerifyCofactorless(batch)
			}
		})
		b.Run(fmt.Sprint("library/", length), func(b *testing.B) {
			for b.Loop() {
				for _, signed := range batch {
					verifyWithCofactorlessLibrary(signed)
				}
			}
		})
	}
}
