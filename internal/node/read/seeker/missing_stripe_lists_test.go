package seeker_test

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/testing/long"
	"example.com/cohortnet/internal/testing/testnet/memnet"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// A reserve replica answers the wave of a renewal with a valid proof of the next header for another topic of the same
// root cohort. The search repeats its wave for the new cohort, with reserve replicas but without a replica set.
func TestRenewalContinuesUnderAHeaderProofWithoutStripeLists(t *testing.T) {
	long.Require(t)
	runOnNetwork(t, reserveOptions, func(t *testing.T, network *readnet.Network) {
		clients, hinted, _ := misleadSeekers(t, network)
		network.SetCondition(readnet.Condition{IsStalled: true})
		time.Sleep(visibilityBound)
		requireAllRefused := func() {
			t.Helper()
			if refusedCount, _ := sampleOnce(network, clients); refusedCount != len(clients) {
				t.Fatalf("refusedCount=%d, expected %d", refusedCount, len(clients))
			}
		}
		requireAllRefused()

		network.ReplaceCohortsUnannounced()
		cache := network.NewSeeker().Fetcher().Config().Resolver
		if _, err := cache.ResolveActiveHeader(t.Context()); err != nil {
			t.Fatal(err)
		}
		view, otherTopic := cache.GetLatestView(), record.TopicID{}
		for view.FindRootCohort(otherTopic) != view.FindRootCohort(network.Topic) {
			otherTopic = sha256.Sum256(otherTopic[:])
		}
		proof := epoch.NewHeaderProver(view).BuildProof(&otherTopic, nil, nil)
		time.Sleep(visibilityBound)
		network.Intercept(func(peerIndex int, request, response []byte) []byte {
			decoded, err := rpc.Pin.DecodeResponse(response)
			if !rpc.Pin.Matches(request) || err != nil || peerIndex < readnet.MemberCount+stripedBaseCount || slices.Contains(hinted, memnet.GetAddress(peerIndex)) {
				return response
			}
			decoded.Headers = []epoch.HeaderUpdate{{Proof: proof}}
			return rpc.Pin.EncodeResponse(decoded)
		})
		requireAllRefused()

		updatedCount := 0
		for _, client := range clients {
			if client.Fetcher().Config().Resolver.GetLatestGeneration() == proof.Core.Generation {
				updatedCount++
			}
		}
		if t.Logf("updatedCount=%d of %d", updatedCount, len(clients)); updatedCount == 0 {
			t.Error("expected a seeker to receive the header proof")
		}
	})
}
