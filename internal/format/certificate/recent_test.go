package certificate_test

import (
	"testing"

	"example.com/cohortnet/internal/format/certificate"
)

func TestEarlierVerificationValidatesNoOtherClaim(t *testing.T) {
	cohort := newTestCohort(t)
	valid, other := cohort.signClaim("checkpoint", 10), cohort.signClaim("checkpoint", 11)
	if err := certificate.Verify(valid, other); err != nil {
		t.Fatal(err)
	}
	for name, modify := range map[string]func(*certificate.Claim){
		"message":      func(c *certificate.Claim) { c.Message = []byte("forgery") },
		"signers":      func(c *certificate.Claim) { c.Multisignature.Signers = other.Multisignature.Signers },
		"signature":    func(c *certificate.Claim) { c.Multisignature.Signature = other.Multisignature.Signature },
		"signer count": func(c *certificate.Claim) { c.MinSignerCount = 11 },
		"field boundary": func(c *certificate.Claim) {
			c.Multisignature.Signers, c.Message = append(c.Multisignature.Signers, c.Message[0]), c.Message[1:]
		},
	} {
		invalid := valid
		modify(&invalid)
		if certificate.Verify(valid, invalid) == nil || certificate.Verify(invalid) == nil {
			t.Errorf("a claim with another %s was accepted", name)
		}
	}
}
