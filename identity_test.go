package cohortnet_test

import (
	"errors"
	"testing"

	"example.com/cohortnet"
	"example.com/cohortnet/internal/testing/testnet"
)

func TestIdentityProofCoversEveryInput(t *testing.T) {
	network := testnet.New(t, testnet.Options{PeerCount: 1})
	provider, err := cohortnet.New(cohortnet.Config{Genesis: network.Genesis, Mode: cohortnet.ModeProvide, DataDirectory: t.TempDir(), ListenAddress: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = provider.Close() }()
	const challenge = "0123456789abcdef"
	statement := cohortnet.IdentityStatement{Challenge: []byte(challenge), Binding: "ab"}
	signature, err := provider.ProveIdentity(statement)
	if err := errors.Join(err, cohortnet.VerifyIdentity(network.Genesis, provider.ID(), statement, signature)); err != nil {
		t.Fatal(err)
	}
	verifyStatement := func(challenge, binding string) error {
		return cohortnet.VerifyIdentity(network.Genesis, provider.ID(), cohortnet.IdentityStatement{Challenge: []byte(challenge), Binding: binding}, signature)
	}
	for change, err := range map[string]error{
		"network":   cohortnet.VerifyIdentity(&cohortnet.Genesis{}, provider.ID(), statement, signature),
		"provider":  cohortnet.VerifyIdentity(network.Genesis, network.Peers[0].FormatID(), statement, signature),
		"signature": cohortnet.VerifyIdentity(network.Genesis, provider.ID(), statement, signature[1:]),
		"challenge": verifyStatement("1123456789abcdef", "ab"),
		"binding":   verifyStatement(challenge, "ac"),
		"boundary":  verifyStatement(challenge+"a", "b"),
	} {
		if !errors.Is(err, cohortnet.ErrInvalidProof) {
			t.Errorf("another %s: err=%v, expected ErrInvalidProof", change, err)
		}
	}
}
