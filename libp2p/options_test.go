package cohortp2p

import (
	"errors"
	"testing"

	"github.com/libp2p/go-libp2p/p2p/discovery/util"

	"example.com/cohortnet"
	"example.com/cohortnet/internal/frontend/cidtopic"
	"example.com/cohortnet/internal/testing/testnet"
)

func TestFindPeersAppliesSamplingOptions(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{})
	providers := network.AddProviders(cidtopic.HashNamespace("workers"), 4) // with capacities 0 to 3
	router := startRouter(t, network)
	testnet.WaitUntil(t, testnet.Timeout, "only the even provider with a capacity is found", func() bool {
		found, err := util.FindPeers(t.Context(), router, "workers", WeightCap(4), Filter(cohortnet.Filter{AnyTags: []string{"even"}}))
		return err == nil && len(found) == 1 && found[0].ID.String() == providers[2].FormatID()
	})
	if _, err := router.FindPeers(t.Context(), "workers", MaxPerOperator(1)); !errors.Is(err, cohortnet.ErrInvalidArgument) {
		t.Errorf("err=%v, expected ErrInvalidArgument without an issuer", err)
	}
}
