package certificate_test

import (
	"bytes"
	"reflect"
	"testing"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/certificate/residue"
	"example.com/cohortnet/internal/format/codec"
)

func (c testCohort) computeWitness(message string, signerCount int) *residue.Witness {
	collector := c.collectSignatures(message, signerCount)
	collector.Aggregate()
	return collector.ComputeWitness()
}

func TestWitnessDoesNotChangeResult(t *testing.T) {
	const signerCount = 10
	signers := newTestCohort(t)
	witnesses := map[string]*residue.Witness{
		"absent": nil, "zero": {}, "of message a": signers.computeWitness("a", signerCount), "of message b": signers.computeWitness("b", signerCount),
	}
	for name, witness := range witnesses {
		for _, message := range []string{"a", "b"} {
			claim := newTestCohort(t).signClaim("a", signerCount)
			claim.Message, claim.Multisignature.Witness = []byte(message), witness
			if err := certificate.Verify(claim); (err == nil) != (message == "a") {
				t.Errorf("witness %s: Verify = %v for message=%q and a signature of \"a\"", name, err, message)
			}
		}
	}
}

func TestMultisignatureEncoding(t *testing.T) {
	c := newTestCohort(t)
	plain := c.signClaim("a", seatCount).Multisignature
	if expected := codec.Encode([]any{plain.Signers, plain.Signature}); !bytes.Equal(codec.Encode(plain), expected) {
		t.Errorf("encoding=%x, expected that of version 1, %x", codec.Encode(plain), expected)
	}
	extended := plain
	extended.Witness = c.computeWitness("a", seatCount)
	var decoded certificate.Multisignature
	for _, original := range []certificate.Multisignature{extended, plain} {
		if err := codec.Decode(codec.Encode(original), &decoded); err != nil || !reflect.DeepEqual(decoded, original) {
			t.Errorf("decoded=%v, error=%v; expected %v", decoded, err, original)
		}
	}
}
