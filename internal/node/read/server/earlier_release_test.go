package server_test

import (
	"strings"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// The genesis of readnet has an earlier protocol version than its headers.
func TestEarlierReleaseIsToldToUpgradeInsteadOfGettingASnapshot(t *testing.T) {
	runWithReplicas(t, readnet.Options{ProviderCount: 8}, func(t *testing.T, network *readnet.Network) {
		client := rpc.NewClient(nil, network.Genesis.NetworkID())
		for _, method := range []rpc.Method[message.PinRequest, message.PinResponse]{rpc.Pin, rpc.Poll} {
			refusalCount := 0
			for index := range network.Services {
				request := method.EncodeRequest(client, &message.PinRequest{Topic: network.Topic, Padding: make([]byte, 100)})
				if response, err := method.DecodeResponse(network.ServeRequest(t.Context(), index, request)); err == nil && response.Proof != nil {
					t.Fatalf("method=%s: peer=%d sent a snapshot", method.Name, index)
				} else if err != nil && strings.Contains(err.Error(), epoch.ErrUpgradeRequired.Error()) {
					refusalCount++
				}
			}
			if refusalCount == 0 {
				t.Errorf("method=%s: no refusal has the text %q", method.Name, epoch.ErrUpgradeRequired)
			}
		}
	})
}
