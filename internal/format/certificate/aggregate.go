package certificate

import "fmt"

// SumSignatures returns the aggregate of the signatures of valid claims, for VerifyAggregate.
func SumSignatures(signatures []Signature) Signature {
	points := make([]*g1Point, 0, len(signatures))
	for _, signature := range signatures {
		if point := signature.decompress(); point != nil {
			points = append(points, point)
		}
	}
	return sumG1(points).Compress()
}

// VerifyAggregate checks that the signers of each claim signed its message, given the sum of all signatures. It ignores
// the claims' own signatures. Every key has a proof of possession, so no signer can cancel the key of another,
// and messages and signers may repeat (FastAggregateVerify and AggregateVerify of draft-irtf-cfrg-bls-signature).
//
// A claim costs one hash to the curve and one Miller loop, unless Verify has recently accepted it. If every claim is
// known to hold, aggregate is not examined.
func VerifyAggregate(claims []Claim, aggregate Signature) error {
	var unverified []Claim
	var verifiedSignatures []Signature
	isKnown := true
	for _, claim := range claims {
		if err := claim.checkSigners(); err != nil {
			return err
		}
		signature, found := claim.Keys.valid.findSignature(claim)
		if isKnown = isKnown && found; signature == (Signature{}) {
			unverified = append(unverified, claim)
		} else {
			verifiedSignatures = append(verifiedSignatures, signature)
		}
	}
	if isKnown {
		return nil
	}
	messages, keys := make([]*g1Point, len(unverified)), make([]*g2Point, len(unverified))
	for i, claim := range unverified {
		key, err := claim.sumSignerKeys()
		if err != nil {
			return err
		}
		messages[i], keys[i] = hashMessage(claim.Message, signatureDomain), key
	}
	point := aggregate.decompress()
	if point == nil || !point.IsInSubgroup() || !checkPairing(subtractSignatures(point, verifiedSignatures), messages, keys) {
		return fmt.Errorf("%w: aggregate of claimCount=%d", ErrInvalidSignature, len(claims))
	}
	for _, claim := range unverified {
		claim.Keys.valid.addClaim(claim, Signature{})
	}
	return nil
}

// subtractSignatures returns sum without signatures, which must be valid.
func subtractSignatures(sum *g1Point, signatures []Signature) *g1Point {
	points := []*g1Point{sum}
	for _, signature := range signatures {
		points = append(points, signature.decompress().Negate())
	}
	return sumG1(points)
}
