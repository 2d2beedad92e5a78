package fetch_test

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/testing/testnet/readnet"
)

func TestEvictionOfClaimedKeysBansNoServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := readnet.Start(t, readnet.Options{ProviderCount: 1})
		client := network.NewSeeker().Fetcher()
		for range 2 {
			if _, err := client.PinSnapshot(t.Context(), network.Topic); err != nil || client.Stats().Bans > 0 {
				t.Fatalf("err=%v, banCount=%d", err, client.Stats().Bans)
			}
			time.Sleep(2 * time.Second)
			network.Intercept(func(_ int, _, response []byte) []byte {
				client.EvictKeys()
				return response
			})
		}
	})
}
