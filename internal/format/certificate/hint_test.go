package certificate_test

import (
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/certificate/gocurve"
)

func TestHintsDecompressOnlyTheListedKeys(t *testing.T) {
	const signerCount, hintCount = 10, seatCount - 10 + 1
	server := newTestCohort(t)
	claim := server.signClaim("checkpoint", signerCount)
	if err := certificate.Verify(claim); err != nil {
		t.Fatal(err)
	}
	signers := claim.Multisignature.Signers
	valid := server.keys.BuildHints(signers, nil, seatCount)
	negatedKey := server.privateKeys[signerCount].PublicKey()
	negatedKey[0] ^= 0x20
	offCurve := slices.Clone(valid.Coordinates)
	offCurve[certificate.KeyHintLength-1]++

	for name, test := range map[string]struct {
		coordinates   []byte
		expectedCount int
	}{
		"valid":         {valid.Coordinates, hintCount},
		"truncated":     {valid.Coordinates[:2*certificate.KeyHintLength-1], 1},
		"off the curve": {offCurve, 0},
		"another key":   {valid.Coordinates[certificate.KeyHintLength:], 0},
		"negated":       {new(gocurve.DecodeG2(negatedKey).Serialize())[len(negatedKey):], 0},
	} {
		claim.Keys = newTestCohort(t).keys
		claim.Keys.AddKeys(nil, certificate.KeyHints{Indexes: valid.Indexes, Coordinates: test.coordinates})
		known := claim.Keys.ListDecompressed()
		remainingCount := server.keys.BuildHints(signers, known, seatCount).Indexes.Count()
		if err := certificate.Verify(claim); err != nil || known.Count() != test.expectedCount || remainingCount != hintCount-test.expectedCount {
			t.Errorf("hints=%q: err=%v, acceptedCount=%d, remainingCount=%d, expected %d accepted", name, err, known.Count(), remainingCount, test.expectedCount)
		}
	}
}
