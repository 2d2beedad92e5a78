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
	oversized, err := node.DownloadSnapshot(t.Context(), hotTopic, 20, cohortnet.Filter{ExcludedIDs: received.Providers})
	requireNoError(t, err)
	shortDraw, err := cohortnet.Draw(network.Genesis, oversized, "beacon")
	if verifyErr := cohortnet.VerifyDraw(network.Genesis, shortDraw, oversized.Digest, "beacon"); !errors.Is(err, cohortnet.ErrShortDraw) || !errors.Is(verifyErr, cohortnet.ErrShortDraw) {
		t.Errorf("15 of 20 providers: err=%v, verifyErr=%v, expected ErrShortDraw", err, verifyErr)
	}
	for description, err := range map[string]error{
		"another seed":   cohortnet.VerifyDraw(network.Genesis, received, snapshot.Digest, "other"),
		"another digest": cohortnet.VerifyDraw(network.Genesis, received, "00", "beacon"),
		"a snapshot":     cohortnet.VerifyDraw(network.Genesis, snapshot, snapshot.Digest, ""),
	} {
		if !errors.Is(err, cohortnet.ErrInvalidProof) {
			t.Errorf("%s: err=%v, expected ErrInvalidProof", description, err)
		}
	}
}
