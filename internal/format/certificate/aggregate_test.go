package certificate_test

import (
	"errors"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/certificate"
)

func sumClaims(claims ...certificate.Claim) certificate.Signature {
	var signatures []certificate.Signature
	for _, claim := range claims {
		signatures = append(signatures, claim.Multisignature.Signature)
	}
	return certificate.SumSignatures(signatures)
}

func TestAggregateProvesExactlyItsClaims(t *testing.T) {
	signers := newTestCohort(t)
	first, second, repeated := signers.signClaim("first", 9), signers.signClaim("second", 11), signers.signClaim("first", 10)
	minority := signers.signClaim("minority", 8)
	otherMessage, swappedFirst, swappedSecond := second, first, second
	otherMessage.Message = []byte("forgery")
	swappedFirst.Message, swappedSecond.Message = second.Message, first.Message
	type claims = []certificate.Claim
	for name, test := range map[string]struct {
		claimed, signed claims
		expected        error
	}{
		"distinct messages": {claims{first, second}, claims{second, first}, nil},
		"repeated message":  {claims{first, repeated}, claims{first, repeated}, nil},
		"repeated claim":    {claims{first, second, second}, claims{first, second, second}, nil},
		"claim signed once": {claims{first, second, second}, claims{first, second}, certificate.ErrInvalidSignature},
		"missing signature": {claims{first, second}, claims{first}, certificate.ErrInvalidSignature},
		"surplus signature": {claims{first, second}, claims{first, second, repeated}, certificate.ErrInvalidSignature},
		"other message":     {claims{first, otherMessage}, claims{first, second}, certificate.ErrInvalidSignature},
		"known claim last":  {claims{otherMessage, first}, claims{first, second}, certificate.ErrInvalidSignature},
		"swapped signers":   {claims{swappedFirst, swappedSecond}, claims{first, second}, certificate.ErrInvalidSignature},
		"identity":          {claims{first, second}, nil, certificate.ErrInvalidSignature},
		"one minority":      {claims{first, minority}, claims{first, minority}, certificate.ErrNoQuorum},
	} {
		for _, knowsFirst := range []bool{false, true} {
			keys, claimed, known := newTestCohort(t).keys, slices.Clone(test.claimed), first
			for i := range claimed {
				claimed[i].Keys, claimed[i].Multisignature.Signature = keys, certificate.Signature{}
			}
			if known.Keys = keys; knowsFirst && certificate.Verify(known) != nil {
				t.Fatal("the first claim is invalid")
			}
			for attempt := range 2 {
				if err := certificate.VerifyAggregate(claimed, sumClaims(test.signed...)); !errors.Is(err, test.expected) {
					t.Errorf("%s: knowsFirst=%t, attempt=%d: err=%v, expected %v", name, knowsFirst, attempt, err, test.expected)
				}
			}
			if certificate.Verify(claimed[1]) == nil {
				t.Errorf("%s: the aggregate validated a certificate without a signature", name)
			}
		}
	}
}
