package fetch_test

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/testing/testnet/readnet"
)

func TestCloseStopsTheRefreshOfSharedServers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := readnet.Start(t, readnet.Options{ProviderCount: 1, PoolSize: 8, Links: readnet.NewRegions()})
		client := network.NewSeeker().Fetcher()
		for _, isOpen := range []bool{true, false} {
			if _, err := client.PinSnapshot(t.Context(), network.Topic); err != nil || client.HasRefreshTimer() != isOpen {
				t.Fatalf("isOpen=%t: err=%v, hasTimer=%t", isOpen, err, client.HasRefreshTimer())
			}
			if client.Close(); client.HasRefreshTimer() {
				t.Fatal("a timer remains after Close")
			}
			time.Sleep(2 * time.Second)
		}
	})
}
