package cohortnet_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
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

// The provider at index i has capacity i, and the tag "even" or "odd".
func TestSamplingOptionsApplyToSamplesAndDraws(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{})
	providers := network.AddProviders(hotTopic, 6)
	node := startNode(t, network, cohortnet.ModeSeek)
	filter, expected := cohortnet.Filter{AnyTags: []string{"even", "absent"}}, []string{providers[2].FormatID(), providers[4].FormatID()}
	slices.Sort(expected)
	testnet.WaitForSuccess(t, func() error { // A snapshot of the last 10 s can lack a provider.
		sample, err := node.Sample(t.Context(), hotTopic, cohortnet.SampleOptions{Count: 1, ReserveCount: 5, WeightCap: 4, Filter: filter})
		if err != nil || len(sample.Providers) != 1 || len(sample.Reserves) != 1 {
			return errors.Join(err, errors.New("expected one provider and one reserve"))
		}
		snapshot, err := node.DownloadSnapshotWithOptions(t.Context(), hotTopic, cohortnet.DrawOptions{Count: 1, ReserveCount: 5, WeightCap: 4, Filter: filter})
		if err != nil {
			return err
		}
		draw, err := cohortnet.Draw(network.Genesis, snapshot, "beacon")
		requireNoError(t, err)
		requireNoError(t, cohortnet.VerifyDraw(network.Genesis, draw, snapshot.Digest, "beacon"))
		for _, ids := range [][]string{{sample.Providers[0].ID(), sample.Reserves[0].ID()}, slices.Concat(draw.Providers, draw.Reserves)} {
			if slices.Sort(ids); !slices.Equal(ids, expected) {
				return fmt.Errorf("ids=%v, expected the even providers with a capacity, %v", ids, expected)
			}
		}
		return nil
	})
	expectError(t, getError(node.Sample(t.Context(), hotTopic, cohortnet.SampleOptions{Count: 1, MaxPerOperator: 1})), cohortnet.ErrInvalidArgument, "issuer")
	expectError(t, getError(node.DownloadSnapshotWithOptions(t.Context(), hotTopic, cohortnet.DrawOptions{Count: 1, MaxPerOperator: 1})), cohortnet.ErrInvalidArgument, "issuer")
}
