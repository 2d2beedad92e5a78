package seeker_test

import (
	"errors"
	"runtime"
	"testing"
	"testing/synctest"

	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/protocol/sampling"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

func TestFilterTagMustBeUTF8(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 1}, func(t *testing.T, network *readnet.Network) {
		client, filter := network.NewSeeker(), sampling.Filter{ExcludedTags: []string{"z\xfcrich"}}
		_, sampleErr := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 1, Filter: filter, Transcript: true})
		_, listErr := client.List(t.Context(), network.Topic, seeker.ListOptions{Filter: filter})
		if !errors.Is(sampleErr, seeker.ErrInvalidArgument) || !errors.Is(listErr, seeker.ErrInvalidArgument) {
			t.Errorf("sampleErr=%v, listErr=%v, expected ErrInvalidArgument", sampleErr, listErr)
		}
	})
}

// The test reads the allocations of the whole process, so it does not run in parallel with others.
func TestSampleAllocatesForThePopulationAndNotForTheCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const providerCount, sampleCount = 20, 20
		network := readnet.Start(t, readnet.Options{ProviderCount: providerCount})
		client := network.NewSeeker()
		measureBytes := func(count int) uint64 {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			for range sampleCount {
				requireSample(t, client, network.Topic, seeker.SampleOptions{Count: count}, providerCount)
			}
			runtime.ReadMemStats(&after)
			return (after.TotalAlloc - before.TotalAlloc) / sampleCount
		}
		if small, large := measureBytes(providerCount), measureBytes(seeker.MaxSampleCount); large > 3*small {
			t.Errorf("a sample allocates %d bytes with count=%d, and %d with count=%d", large, seeker.MaxSampleCount, small, providerCount)
		}
	})
}
