//go:build cgo

package gocurve

import (
	"math/rand/v2"
	"testing"

	"example.com/cohortnet/internal/format/certificate/blstcurve"
)

const testDomain = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"

func requireEqual[T comparable](t *testing.T, operation string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s: result=%v, but blst returns %v", operation, actual, expected)
	}
}

func TestOperationsMatchBlst(t *testing.T) {
	for index := range byte(20) {
		seed, message, coefficient := [32]byte{index}, make([]byte, index), [16]byte{index, 1, 15: 200}
		secret, expectedSecret := NewSecretKey(seed), blstcurve.NewSecretKey(seed)
		publicKey, signature := secret.PublicKey(), secret.Sign(message, testDomain)
		requireEqual(t, "PublicKey", publicKey, expectedSecret.PublicKey())
		requireEqual(t, "Sign", signature, expectedSecret.Sign(message, testDomain))

		hash, expectedHash := HashToG1(message, testDomain), blstcurve.HashToG1(message, testDomain)
		key, expectedKey := DecodeG2(publicKey), blstcurve.DecodeG2(publicKey)
		requireEqual(t, "Multiply", hash.Multiply(coefficient).Compress(), expectedHash.Multiply(coefficient).Compress())
		requireEqual(t, "SumG1", SumG1([]*G1{hash, hash}).Compress(), blstcurve.SumG1([]*blstcurve.G1{expectedHash, expectedHash}).Compress())
		requireEqual(t, "Negate", hash.Negate().Compress(), expectedHash.Negate().Compress())
		requireEqual(t, "empty SumG1", SumG1(nil).Compress(), blstcurve.SumG1(nil).Compress())
		requireEqual(t, "DeserializeG2", DeserializeG2(expectedKey.Serialize()).Serialize(), expectedKey.Serialize())

		// The sums are the identity, the signer's key and its double.
		keys, expectedKeys := []*G2{key, key, key}, []*blstcurve.G2{expectedKey, expectedKey, expectedKey}
		for addedCount := 1; addedCount <= len(keys); addedCount++ {
			sum, expectedSum := SumG2(keys[:addedCount], keys[:1]), blstcurve.SumG2(expectedKeys[:addedCount], expectedKeys[:1])
			requireEqual(t, "SumG2", sum.Compress(), expectedSum.Compress())
			isValid := CheckPairing(DecodeG1(signature), []*G1{hash}, []*G2{sum})
			requireEqual(t, "CheckPairing", isValid, blstcurve.CheckPairing(blstcurve.DecodeG1(signature), []*blstcurve.G1{expectedHash}, []*blstcurve.G2{expectedSum}))
			if isValid != (addedCount == 2) {
				t.Fatalf("CheckPairing: addedCount=%d, isValid=%t", addedCount, isValid)
			}
		}
	}
}

func TestPairingWithAnIdentityFailsAsInBlst(t *testing.T) {
	secret := NewSecretKey([32]byte{1})
	hash, expectedHash := HashToG1(nil, testDomain), blstcurve.HashToG1(nil, testDomain)
	valid, identity := secret.PublicKey(), [96]byte{0xc0}
	for signatureIndex, signature := range [][48]byte{secret.Sign(nil, testDomain), {0xc0}} {
		for keysIndex, encodedKeys := range [][][96]byte{{valid}, {identity}, {valid, identity}, {identity, valid}, {identity, identity}} {
			var keys []*G2
			var expectedKeys []*blstcurve.G2
			for _, encoded := range encodedKeys {
				keys, expectedKeys = append(keys, DecodeG2(encoded)), append(expectedKeys, blstcurve.DecodeG2(encoded))
			}
			isValid := CheckPairing(DecodeG1(signature), []*G1{hash, hash}, keys)
			requireEqual(t, "CheckPairing", isValid, blstcurve.CheckPairing(blstcurve.DecodeG1(signature), []*blstcurve.G1{expectedHash, expectedHash}, expectedKeys))
			if isValid != (signatureIndex == 0 && keysIndex == 0) {
				t.Errorf("signatureIndex=%d, keysIndex=%d: isValid=%t", signatureIndex, keysIndex, isValid)
			}
		}
	}
}

func FuzzDecodingMatchesBlst(f *testing.F) {
	random := rand.NewChaCha8([32]byte{})
	for firstByte := range 256 {
		encoded := make([]byte, 96)
		_, _ = random.Read(encoded)
		encoded[0] = byte(firstByte)
		encoded[48] &= 0x1f
		f.Add(encoded)
	}
	for flags := range byte(8) {
		for lastByte := range byte(8) {
			f.Add([]byte{flags << 5, 47: lastByte})
			f.Add([]byte{flags << 5, 95: lastByte})
		}
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		var encoded [96]byte
		copy(encoded[:], input)
		signature, expectedSignature := DecodeG1([48]byte(encoded[:48])), blstcurve.DecodeG1([48]byte(encoded[:48]))
		requireEqual(t, "DecodeG1", signature != nil, expectedSignature != nil)
		requireEqual(t, "G1.IsInSubgroup", signature != nil && signature.IsInSubgroup(), expectedSignature != nil && expectedSignature.IsInSubgroup())
		key, expectedKey := DecodeG2(encoded), blstcurve.DecodeG2(encoded)
		requireEqual(t, "DecodeG2", key != nil, expectedKey != nil)
		if key != nil {
			requireEqual(t, "Serialize", key.Serialize(), expectedKey.Serialize())
			requireEqual(t, "IsInSubgroup", key.IsInSubgroup(), expectedKey.IsInSubgroup())
		}
	})
}
