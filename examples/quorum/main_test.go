package main

import (
	"testing"

	"example.com/cohortnet/internal/testing/testnet"
)

func TestDrawQuorum(t *testing.T) {
	network := testnet.Start(t, testnet.Options{PeerCount: 4})
	network.AddProviders("vote", 5)
	if voters, err := drawQuorum(network.GenesisPath(), "vote", 3); err != nil || len(voters) != 3 {
		t.Fatalf("voterCount=%d, err=%v", len(voters), err)
	}
}
