package authority

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/testing/fixture"
	"example.com/cohortnet/internal/testing/testnet/memnet"
)

func TestRestartedAuthorityServesTheActivatingHeaderToEarlierReleases(t *testing.T) {
	series, directory := fixture.NewHeaderSeries(16, time.Now().UnixMilli()), t.TempDir()
	series.Genesis.ProtocolVersion = epoch.Version3
	activation := series.Rotate(func(h *epoch.Header) { h.SelectDigest(&epoch.Header{ProtocolVersion: epoch.Version3}) })
	later := series.Rotate(func(h *epoch.Header) { h.HasSections = true })
	var network memnet.Network
	for _, signed := range []*epoch.SignedHeader{activation, later, later} { // Each run's ledger has one header.
		mux := rpc.NewMux(series.Genesis.NetworkID())
		network.SetHandler(0, mux.Serve)
		p := newPublisher(series.Genesis, nil, mux, slog.New(slog.DiscardHandler))
		for _, err := range []error{p.loadActivation(directory), p.addGeneration(*signed, nil), p.saveActivation(signed)} {
			if err != nil {
				t.Fatal(err)
			}
		}
		response, err := rpc.Resolve.Call(t.Context(), rpc.NewClient(&network, series.Genesis.NetworkID()), memnet.GetAddress(0), &message.ResolveRequest{})
		if err != nil || !slices.Equal(codec.Encode(response.Headers), codec.Encode([]*epoch.SignedHeader{activation})) {
			t.Fatalf("latestGeneration=%d: err=%v, expected only generation=%d", signed.Header.Generation, err, activation.Header.Generation)
		}
	}
}
