package certificate

import (
	"crypto/rand"

	blst "github.com/supranational/blst/bindings/go"
)

// equation is the claim e(signature, generator) = e(message, key).
type equation struct {
	message   *blst.P1
	signature *blst.P1Affine // nil if the encoding was invalid
	key       *blst.P2Affine
}

func hashMessage(message []byte, domain string) *blst.P1 {
	return blst.HashToG1(message, []byte(domain))
}

// checkEquations reports whether all equations hold. It scales all but the first by random 128-bit
// coefficients and multiplies them, so n equations cost n+1 Miller loops and one final
// exponentiation. Unlike blst's own Verify functions, it starts no goroutines.
func checkEquations(equations ...equation) bool {
	pairing := blst.PairingCtx(false, nil)
	var negatedSum blst.P1
	for i, e := range equations {
		if e.signature == nil || !e.signature.SigValidate(true) {
			return false
		}
		message, signature := e.message, new(blst.P1)
		signature.FromAffine(e.signature)
		if i > 0 {
			coefficient := make([]byte, 16)
			_, _ = rand.Read(coefficient) // never fails
			message, signature = message.Mult(coefficient), signature.Mult(coefficient)
		}
		negatedSum.SubAssign(signature)
		blst.PairingRawAggregate(pairing, e.key, message.ToAffine())
	}
	blst.PairingRawAggregate(pairing, blst.P2Generator().ToAffine(), negatedSum.ToAffine())
	product, one := blst.PairingAsFp12(pairing), blst.Fp12One()
	product.FinalExp()
	return product.Equals(&one)
}
