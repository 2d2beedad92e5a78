package ifma

import (
	"crypto/ed25519"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// VerifyCofactorless reports whether every signature satisfies R + h * A - S * B = 0 by itself, with a reduced S, and with
// A and R canonical and not of small order. Each lane checks one signature, so it takes the same time for any GroupLength
// or fewer. It requires IsSupported.
func VerifyCofactorless(batch []SignedMessage) bool {
	w, _ := idleWorkspaces.Get().(*workspace)
	defer idleWorkspaces.Put(w)
	for group := range slices.Chunk(batch, laneCount) {
		if !w.verifyLanes(group) {
			return false
		}
	}
	return true
}

// verifyLanes repeats the elements of group in the remaining lanes.
func (w *workspace) verifyLanes(group []SignedMessage) bool {
	var challenges, generatorFactors [laneCount]scalar.Scalar
	for index := range group {
		signed := &group[index]
		if len(signed.Signature) != ed25519.SignatureSize || !scalar.ScMinimalVartime(signed.Signature[32:]) ||
			!isStrictEncoding(&signed.Key) || !isStrictEncoding((*[32]byte)(signed.Signature)) {
			return false
		}
		// Only the generator's factor may be negated modulo the group order: A can have a component of small order.
		_, _ = generatorFactors[index].SetBits(signed.Signature[32:]) // fails only for a wrong length
		generatorFactors[index].Neg(&generatorFactors[index])
		challenges[index] = computeChallenge(signed)
	}
	w.termCount = 0
	for lane := range laneCount {
		w.addTerm(&group[lane%len(group)].Key, &challenges[lane%len(group)])
	}
	for lane := range laneCount {
		w.addTerm((*[32]byte)(curve.ED25519_BASEPOINT_COMPRESSED), &generatorFactors[lane%len(group)])
	}
	for lane, unit := 0, scalar.One(); lane < laneCount; lane++ {
		w.addTerm((*[32]byte)(group[lane%len(group)].Signature), unit)
	}
	isValid := w.computeLaneSums()
	for lane := range group {
		isValid = isValid && w.sum.isIdentity(lane)
	}
	return isValid
}

// isStrictEncoding reports whether encoded is canonical and has no small order, if it is a curve point.
func isStrictEncoding(encoded *[32]byte) bool {
	return (*curve.CompressedEdwardsY)(encoded).IsCanonicalVartime() && !slices.Contains(smallOrderCoordinates[:], decodeLimbs(encoded))
}
