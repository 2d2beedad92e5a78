package seeker_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/protocol/sampling"
	"example.com/cohortnet/internal/testing/knownissue"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// A sole relay withholds every response without its own provider, and the caller repeats each refused sample.
func TestRepeatedSamplesResistSelectiveWithholding(t *testing.T) {
	const providerCount, attemptCount = 10, 250
	runOnNetwork(t, readnet.Options{ProviderCount: providerCount}, func(t *testing.T, network *readnet.Network) {
		favored := readnet.GetProviderKey(0)
		network.Intercept(func(_ int, request, response []byte) []byte {
			if rpc.FetchRanks.Matches(request) && !bytes.Contains(response, favored[:]) {
				return nil
			}
			return response
		})
		client, completeCount, favoredCount := network.NewSeeker(), 0, 0
		for attempt := range attemptCount {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			result, err := client.Sample(ctx, network.Topic, seeker.SampleOptions{Count: 1, Seed: &sampling.Seed{byte(attempt)}})
			if cancel(); err == nil && len(result.Providers) == 1 {
				completeCount++
				if result.Providers[0].Record.Provider() == favored {
					favoredCount++
				}
			}
		}
		var failure error
		if favoredCount*providerCount > 3*completeCount {
			failure = fmt.Errorf("1 of %d providers is in %d of %d complete samples", providerCount, favoredCount, completeCount)
		}
		knownissue.Report(t, "redraw-bias", failure)
	})
}
