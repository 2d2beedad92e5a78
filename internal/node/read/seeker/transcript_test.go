package seeker_test

import (
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/protocol/sampling"
	"example.com/cohortnet/internal/testing/fixture"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// One shard is fresh at the start of the call, but more than 10 s older than the manifest that arrives later.
func TestSampleWhoseProofWouldNotVerifyIsRefused(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 8, Depth: 1, OmitsPool: true}, func(t *testing.T, network *readnet.Network) {
		network.SetCondition(readnet.Condition{StalePrefix: epoch.RootPrefix.Children()[0]})
		client := network.NewSeeker()
		staleSince := requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 8}, 8).SnapshotTime
		time.Sleep(time.Until(time.UnixMilli(staleSince + epoch.MaxSnapshotAge - 100)))
		network.Intercept(func(peerIndex int, request, response []byte) []byte {
			if !rpc.Pin.Matches(request) {
				return response
			}
			time.Sleep(time.Until(time.UnixMilli(staleSince + 10_600)))
			return network.ServeRequest(t.Context(), peerIndex, request)
		})
		_, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 8, Transcript: true})
		_ = requireRefusal(t, err, seeker.ReasonStale)
	})
}

func TestResumeIsStaleAfterAnEndorsementThatMayHaveBeenRenewed(t *testing.T) {
	runOnNetwork(t, readnet.Options{}, func(t *testing.T, network *readnet.Network) {
		issuer := fixture.DeriveKey("issuer", 0)
		endorsement := record.Endorse(issuer, network.Genesis.NetworkID(), readnet.GetProviderKey(0), time.Now().Add(16*time.Second).UnixMilli())
		network.Register(0, time.Minute, record.Content{Endorsements: []record.Endorsement{endorsement}})
		time.Sleep(3 * time.Second)
		network.Intercept(func(_ int, request, response []byte) []byte {
			if rpc.FetchRanks.Matches(request) {
				return nil
			}
			return response
		})
		client, filter := network.NewSeeker(), sampling.Filter{Issuers: []record.PublicKey{record.GetPublicKey(issuer)}}
		_, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 1, Filter: filter})
		lookup := requireRefusal(t, err, seeker.ReasonUnavailable).Lookup
		network.Intercept(nil)
		time.Sleep(9 * time.Second)
		_, err = client.Resume(t.Context(), lookup)
		_ = requireRefusal(t, err, seeker.ReasonStale)
	})
}
