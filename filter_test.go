package cohortnet_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/cohortnet"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/fixture"
)

func TestEndorseOperatorSignsOnlyAValidName(t *testing.T) {
	genesis, issuerKey, providerKey := &cohortnet.Genesis{}, fixture.DeriveKey("issuer", 0), record.GetPublicKey(fixture.DeriveKey("provider", 0))
	for operator, expected := range map[string]error{
		"Example Org": nil, "": cohortnet.ErrInvalidArgument, "Example ": cohortnet.ErrInvalidArgument, strings.Repeat("x", 33): cohortnet.ErrInvalidArgument,
	} {
		endorsement, err := cohortnet.EndorseOperator(genesis, issuerKey, providerKey.String(), operator, time.Now())
		if !errors.Is(err, expected) || err == nil && (endorsement.Operator != operator || !endorsement.VerifySignature(genesis.NetworkID(), providerKey)) {
			t.Errorf("operator=%q: endorsement=%+v, err=%v, expected %v", operator, endorsement, err, expected)
		}
	}
}
