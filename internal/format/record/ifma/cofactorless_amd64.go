package ifma

import (
	"crypto/ed25519"
	"slices"
	"sync"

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
	for lane, unit := 0, scalar.One(); lane < laneCount; lane++ {
		w.addTerm((*[32]byte)(group[lane%len(group)].Signature), unit)
	}
	var generatorDigits [windowCount][laneCount]int8
	for lane := range group {
		for window, digit := range generatorFactors[lane].ToRadix16() {
			generatorDigits[window][lane] = digit
		}
	}
	isValid := w.evaluateEquations(&generatorDigits)
	for lane := range group {
		isValid = isValid && w.sum.isIdentity(lane)
	}
	return isValid
}

// evaluateEquations is computeLaneSums for the keys in group 0, the commitments R with factor 1 in group 1, and the
// generator with generatorDigits. Only the keys need a new table of multiples.
func (w *workspace) evaluateEquations(generatorDigits *[windowCount][laneCount]int8) bool {
	const keyGroup, commitmentGroup = 0, 1
	if !w.decompressPoints(w.points[:w.countGroups()], w.parities[:], w.powers[:]) {
		return false
	}
	w.computeMultiples(keyGroup + 1)
	generatorMultiples := getGeneratorMultiples()
	w.sum = identity
	for window := windowCount - 1; window >= 0; window-- {
		w.doublePoint(&w.sum, windowBitCount)
		w.selectMultiples(&w.multiples[keyGroup][0], &w.digits[keyGroup][window])
		w.addPoint(&w.sum, &w.selected)
		w.selectMultiples(generatorMultiples, &generatorDigits[window])
		w.addPoint(&w.sum, &w.selected)
	}
	w.prepareAddend(&w.selected, &w.points[commitmentGroup])
	w.addPoint(&w.sum, &w.selected)
	return true
}

// getGeneratorMultiples returns the start of a read-only table with the generator's multiples in every lane.
var getGeneratorMultiples = sync.OnceValue(func() *addend {
	w := new(workspace)
	for range laneCount {
		w.addTerm((*[32]byte)(curve.ED25519_BASEPOINT_COMPRESSED), scalar.One())
	}
	w.decompressPoints(w.points[:1], w.parities[:], w.powers[:])
	w.computeMultiples(1)
	return &w.multiples[0][0]
})

// isStrictEncoding reports whether encoded is canonical and has no small order, if it is a curve point.
func isStrictEncoding(encoded *[32]byte) bool {
	return (*curve.CompressedEdwardsY)(encoded).IsCanonicalVartime() && !slices.Contains(smallOrderCoordinates[:], decodeLimbs(encoded))
}
