package sharedstripe_test

import (
	"testing"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/testnet/memnet"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// An estimator adds no servers for the stalled share of the lookups, because those are refused. Partial samples do need servers.
func TestPartialSamplesOfAStalledCohortCountAsDemand(t *testing.T) {
	runWithReplicas(t, 1, isNobody, func(t *testing.T, network *readnet.TopicNetwork) {
		replicas := network.ListSharedReplicas()
		requireStalledShare := func(phase string, expected float64) {
			for _, replica := range replicas {
				if share := replica.GetStalledShare(); share != expected {
					t.Fatalf("%s: stalledShare=%g, expected %g", phase, share, expected)
				}
			}
		}
		network.SetStalled(true)
		time.Sleep(24 * time.Second)
		requireStalledShare("before the requests", 1)
		client := network.NewLinkedSeeker(0, netem.AccessLink{}).Fetcher().Config().Client
		for peerIndex := range network.Services {
			rpc.FetchRanks.Send(client, &message.FetchRanksRequest{Topic: network.Topics[0]}, memnet.GetAddress(peerIndex))
		}
		time.Sleep(time.Second)
		requireStalledShare("after a request for records", 0)
		time.Sleep(6 * time.Second)
		requireStalledShare("without further requests", 1)
	})
}
