package cohortnet_test

import (
	"encoding/json"
	"errors"
	"testing"

	"example.com/cohortnet"
	"example.com/cohortnet/internal/testing/testnet"
)

func TestPublicDrawVerifiesOnlyWithItsDigestAndSeed(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{})
	network.ImportProviders(hotTopic, 20)
	node := startNode(t, network, cohortnet.ModeSeek)
	requireNoError(t, node.WaitForProviders(testnet.NewContext(t), hotTopic, 20, cohortnet.Filter{}))
	snapshot, err := node.DownloadSnapshot(t.Context(), hotTopic, 5, cohortnet.Filter{})
	requireNoError(t, err)
	draw, err := cohortnet.Draw(network.Genesis, snapshot, "beacon")
	requireNoError(t, err)
	encoded, err := json.Marshal(draw)
	requireNoError(t, err)

	received, err := cohortnet.ParseProof(encoded)
	requireNoError(t, err)
	requireNoError(t, cohortnet.VerifyDraw(network.Genesis, received, snapshot.Digest, "beacon"))
	if len(received.Providers) != 5 {
		t.Errorf("providerCount=%d, expected 5", len(received.Providers))
	}
	expectError(t, getError(cohortnet.Draw(network.Genesis, snapshot, "")), cohortnet.ErrInvalidArgument, "seed")
	expectError(t, getError(cohortnet.Draw(network.Genesis, draw, "beacon")), cohortnet.ErrInvalidArgument, "kind")
	for description, err := range map[string]error{
		"another seed":   cohortnet.VerifyDraw(network.Genesis, received, snapshot.Digest, "other"),
		"another digest": cohortnet.VerifyDraw(network.Genesis, received, "00", "beacon"),
		"a snapshot":     cohortnet.VerifyDraw(network.Genesis, snapshot, snapshot.Digest, ""),
		"truncated JSON": getError(cohortnet.ParseProof(encoded[:len(encoded)/2])),
	} {
		if !errors.Is(err, cohortnet.ErrInvalidProof) {
			t.Errorf("%s: err=%v, expected ErrInvalidProof", description, err)
		}
	}
}
