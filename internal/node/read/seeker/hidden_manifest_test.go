package seeker_test

import (
	"strings"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// hideLastManifest stalls the root cohort, and returns a manifest that was certified lead after the
// last one of the honest servers. No server holds its records.
func hideLastManifest(t *testing.T, network *readnet.Network, lead time.Duration) (hidden *snapshot.IndexProof) {
	network.SetCondition(readnet.Condition{IsStalled: true})
	time.Sleep(3 * time.Second) // The replicas load the last manifest.
	pin := requireSample(t, network.NewSeeker(), network.Topic, seeker.SampleOptions{Count: 10}, 10).Pin
	time.Sleep(lead - 3*time.Second)
	hidden = network.CertifyUnheldManifest(pin.Shards)
	time.Sleep(treeExpiry)
	return hidden
}

// offerHiddenManifest makes all replicas offer hidden, and one member, so the majority of each wave is honest.
func offerHiddenManifest(network *readnet.Network, hidden *snapshot.IndexProof) {
	network.Intercept(func(peerIndex int, request, response []byte) []byte {
		if rpc.Pin.Matches(request) && (isReplica(peerIndex) || peerIndex%readnet.CohortSize == 0) {
			return replaceProof(response, hidden)
		}
		return response
	})
}

func TestHiddenLastManifestDoesNotEmptyPartialSamples(t *testing.T) {
	runWithEachManifestFormat(t, readnet.Options{ProviderCount: 30, Depth: 1}, func(t *testing.T, network *readnet.Network) {
		offerHiddenManifest(network, hideLastManifest(t, network, 3*time.Second))
		returning := network.NewSeeker()
		for range 10 {
			requireFullPartialSample(t, returning, network)
			requireFullPartialSample(t, network.NewSeeker(), network)
			time.Sleep(2 * time.Second)
		}
	})
}

// Liars that are needed for the quorum can certify hidden manifests for any time.
func TestMuchLaterHiddenManifestEmptiesOnlyTheFirstSample(t *testing.T) {
	runWithEachManifestFormat(t, readnet.Options{ProviderCount: 30, Depth: 1}, func(t *testing.T, network *readnet.Network) {
		offerHiddenManifest(network, hideLastManifest(t, network, 30*time.Second))
		client := network.NewSeeker()
		if result := requirePartial(t, client, network.Topic, seeker.SampleOptions{Count: 10}); len(result.Providers) > 0 {
			t.Errorf("providerCount=%d, expected the later manifest while nothing is known against it", len(result.Providers))
		}
		for range 10 {
			requireFullPartialSample(t, client, network)
			time.Sleep(2 * time.Second)
		}
	})
}

func TestRefusalStatesTheLatestEndOfAnOutage(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 30, Depth: 1}, func(t *testing.T, network *readnet.Network) {
		client, parameters := network.NewSeeker(), network.Genesis.Parameters
		header := requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 10}, 10).Pin.Header
		network.SetCondition(readnet.Condition{IsStalled: true})
		gapEnd := time.Now().Add(time.Duration(header.ExpiresAt-header.ActivatesAt+parameters.MaxLease) * time.Millisecond)
		requireRefusedSample := func(reason seeker.Reason) *seeker.RefusedError {
			time.Sleep(2 * visibilityBound)
			_, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 10})
			return requireRefusal(t, err, reason)
		}
		stalled := requireRefusedSample(seeker.ReasonStale)
		if margin := stalled.CompleteBy.Sub(gapEnd); margin < parameters.GetAbsenceTimeout() || margin > parameters.GetAbsenceTimeout()+time.Minute {
			t.Errorf("CompleteBy=%v, expected the time of a redraw after gapEnd=%v", stalled.CompleteBy, gapEnd)
		}
		if !strings.Contains(stalled.Error(), stalled.CompleteBy.Format(time.RFC3339)) {
			t.Errorf("message=%q lacks CompleteBy", stalled)
		}
		network.SetCondition(readnet.Condition{IsRecovering: true})
		if recovering := requireRefusedSample(seeker.ReasonIncomplete); !recovering.CompleteBy.Equal(stalled.CompleteBy) {
			t.Errorf("CompleteBy=%v with successors, expected %v", recovering.CompleteBy, stalled.CompleteBy)
		}
	})
}

// After a redraw, dead servers can hold up every step of a search. Only a strict lookup waits for that.
func TestPartialLookupInAKnownStallOutlastsNoWave(t *testing.T) {
	const serverDelay = 1500 * time.Millisecond
	runOnNetwork(t, readnet.Options{ProviderCount: 30, Depth: 1}, func(t *testing.T, network *readnet.Network) {
		client := network.NewSeeker()
		network.SetCondition(readnet.Condition{IsStalled: true})
		time.Sleep(visibilityBound)
		_, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 10})
		_ = requireRefusal(t, err, seeker.ReasonStale)
		network.Intercept(func(_ int, request, response []byte) []byte {
			if rpc.Pin.Matches(request) {
				time.Sleep(serverDelay)
			}
			return response
		})
		time.Sleep(visibilityBound)
		startedAt := time.Now()
		requireFullPartialSample(t, client, network)
		if duration := time.Since(startedAt); duration >= serverDelay {
			t.Errorf("duration=%v, expected less than serverDelay=%v", duration, serverDelay)
		}
	})
}
