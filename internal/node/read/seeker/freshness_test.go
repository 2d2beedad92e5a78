package seeker_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// serveRetainedRanks returns the response of a server that has kept retained, or nil for another request.
func serveRetainedRanks(retained *seeker.Snapshot, request []byte) []byte {
	decoded, err := rpc.FetchRanks.DecodeRequest(request)
	if err != nil || decoded.Shards[0].Root != retained.Shards[0].Root() {
		return nil
	}
	proof, _ := retained.Shards[0].ProveRanks(decoded.Shards[0].Ranks)
	return rpc.FetchRanks.EncodeResponse(&message.FetchRanksResponse{Proofs: []snapshot.RankProof{proof}})
}

// Liars withhold the records until the short leases in the pinned snapshot have ended.
func TestLateAnswerToResumedLookupIsNeverComplete(t *testing.T) {
	for name, test := range map[string]struct{ lease, delay time.Duration }{
		"after the window":               {5 * time.Minute, seeker.ResumeWindow + time.Second},
		"leases ended within the window": {30 * time.Second, 20 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runOnNetwork(t, readnet.Options{ProviderCount: 20}, func(t *testing.T, network *readnet.Network) {
				for index := range 80 {
					network.Register(20+index, test.lease, record.Content{})
				}
				time.Sleep(visibilityBound)
				retained, err := network.NewSeeker().Download(t.Context(), network.Topic)
				if err != nil {
					t.Fatal(err)
				}
				answersAt := time.Now().Add(test.delay)
				network.Intercept(func(_ int, request, response []byte) []byte {
					switch {
					case !rpc.FetchRanks.Matches(request):
						return response
					case time.Now().Before(answersAt):
						return nil
					}
					return serveRetainedRanks(retained, request)
				})
				client := network.NewSeeker()
				_, err = client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 20})
				for refusal, _ := errors.AsType[*seeker.RefusedError](err); refusal != nil && refusal.Lookup != nil; {
					_, err = client.Resume(t.Context(), refusal.Lookup)
					refusal, _ = errors.AsType[*seeker.RefusedError](err)
				}
				if !errors.Is(err, seeker.ErrRefused) || !strings.Contains(err.Error(), "reason=stale") {
					t.Errorf("err=%v, expected a final refusal with reason=stale", err)
				}
			})
		})
	}
}

func TestCertificateOfEndedCohortIsRejected(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 10}, func(t *testing.T, network *readnet.Network) {
		client := network.NewSeeker()
		retained, err := client.Download(t.Context(), network.Topic)
		if err != nil {
			t.Fatal(err)
		}
		network.AdvanceEpoch(0)
		network.Register(0, 0, record.Content{})
		time.Sleep(time.Minute)
		requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 10}, 9)
		network.Intercept(func(peerIndex int, request, response []byte) []byte {
			if peerIndex%readnet.CohortSize == 0 {
				return response
			}
			if rpc.Pin.Matches(request) {
				return replaceProof(response, network.RenewCertificate(retained.Pin.Proof))
			}
			if replayed := serveRetainedRanks(retained, request); replayed != nil {
				return replayed
			}
			return response
		})
		for range 10 {
			time.Sleep(2 * time.Second)
			requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 10}, 9)
		}
	})
}

// Honest members certify beyond their cohort's end if the header that ends it is late.
func TestCertificateOfEndedCohortBansNoServer(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 10}, func(t *testing.T, network *readnet.Network) {
		client := network.NewSeeker()
		retained, err := client.Download(t.Context(), network.Topic)
		if err != nil {
			t.Fatal(err)
		}
		network.AdvanceEpoch(0)
		time.Sleep(12 * time.Second)
		requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 10}, 10)
		network.Intercept(func(_ int, request, response []byte) []byte {
			if rpc.Pin.Matches(request) || rpc.Poll.Matches(request) {
				return replaceProof(response, network.RenewCertificate(retained.Pin.Proof))
			}
			return response
		})
		time.Sleep(3 * time.Second)
		_, sampleErr := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 10})
		pin, _ := client.Fetcher().PollSnapshot(t.Context(), network.Topic, nil)
		if bans := client.Fetcher().Stats().Bans; !errors.Is(sampleErr, seeker.ErrRefused) || pin != nil || bans > 0 {
			t.Errorf("err=%v, pin=%v, banCount=%d, expected a refusal without bans", sampleErr, pin, bans)
		}
	})
}

// Members of earlier releases certify such a manifest.
func TestManifestWithAShardFromTheFutureIsRefused(t *testing.T) {
	const providerCount = 20
	runOnNetwork(t, readnet.Options{ProviderCount: providerCount, Depth: 1}, func(t *testing.T, network *readnet.Network) {
		following := network.NewSeeker()
		defer following.Follow(network.Topic).Close()
		requireSamples := func(lead time.Duration) {
			network.SetCondition(readnet.Condition{LastShardLead: lead})
			time.Sleep(visibilityBound)
			requireSample(t, network.NewSeeker(), network.Topic, seeker.SampleOptions{Count: providerCount}, providerCount)
			requireSample(t, following, network.Topic, seeker.SampleOptions{Count: providerCount}, providerCount)
		}
		requireSamples(2 * epoch.ClockAllowance * time.Millisecond)
		network.SetCondition(readnet.Condition{LastShardLead: 2 * time.Minute})
		time.Sleep(3 * visibilityBound)
		for _, client := range []*seeker.Seeker{network.NewSeeker(), following} {
			_, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: providerCount})
			_ = requireRefusal(t, err, seeker.ReasonClock)
		}
		requireSamples(0)
	})
}
