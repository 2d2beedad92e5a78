package certificate

import "crypto/rand"

// equation is the claim e(signature, generator) = e(message, key).
type equation struct {
	message   *g1Point
	signature *g1Point // nil if the encoding was invalid
	key       *g2Point
}

// checkEquations reports whether all equations hold. It scales all but the first by random 128-bit
// coefficients and multiplies them, so n equations cost n+1 Miller loops and one final exponentiation.
func checkEquations(equations ...equation) bool {
	var signatures, messages []*g1Point
	var keys []*g2Point
	for i, e := range equations {
		if e.signature == nil || !e.signature.IsInSubgroup() {
			return false
		}
		if i > 0 {
			var coefficient [16]byte
			_, _ = rand.Read(coefficient[:]) // never fails
			e.message = e.message.Multiply(coefficient)
			e.signature = e.signature.Multiply(coefficient)
		}
		signatures = append(signatures, e.signature)
		messages = append(messages, e.message)
		keys = append(keys, e.key)
	}
	return checkPairing(sumG1(signatures), messages, keys)
}
