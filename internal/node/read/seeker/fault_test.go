package seeker_test

import (
	"bytes"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/fetch"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/protocol/sampling"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// visibilityBound is the time within which a saved write reaches every complete result.
const visibilityBound = 10 * time.Second

func TestLyingServersCannotChangeSample(t *testing.T) {
	runOnEachRoute(t, 200, func(t *testing.T, network *readnet.Network) {
		options := seeker.SampleOptions{Count: 50, Seed: &sampling.Seed{7}}
		expected := listKeys(requireSample(t, network.NewSeeker(), network.Topic, options, 50).Providers)
		substitute := network.Register(0, 5*time.Minute, record.Content{Capacity: 1 << 40})
		for name, corrupt := range map[string]func(*message.FetchRanksResponse) []byte{
			"withhold": func(*message.FetchRanksResponse) []byte { return nil },
			"garbage":  func(*message.FetchRanksResponse) []byte { return []byte{0, 0xff} },
			"omit shard": func(response *message.FetchRanksResponse) []byte {
				return rpc.FetchRanks.EncodeResponse(&message.FetchRanksResponse{Proofs: response.Proofs[1:]})
			},
			"substitute record": func(response *message.FetchRanksResponse) []byte {
				response.Proofs[0].Records[0] = substitute.Bytes()
				return rpc.FetchRanks.EncodeResponse(response)
			},
		} {
			network.Intercept(func(peerIndex int, request, response []byte) []byte {
				if decoded, err := rpc.FetchRanks.DecodeResponse(response); rpc.FetchRanks.Matches(request) && err == nil && peerIndex%3 != 0 {
					return corrupt(decoded)
				}
				return response
			})
			for range 4 {
				if !slices.Equal(listKeys(requireSample(t, network.NewSeeker(), network.Topic, options, 50).Providers), expected) {
					t.Fatalf("behavior=%q changed the sample", name)
				}
			}
		}
	})
}

func TestResumeUsesSameSnapshotAndRanks(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 100}, func(t *testing.T, network *readnet.Network) {
		var mutex sync.Mutex
		var requested []message.ShardRanks
		recoversAt := time.Now().Add(6 * time.Second)
		network.Intercept(func(_ int, request, response []byte) []byte {
			decoded, err := rpc.FetchRanks.DecodeRequest(request)
			if err != nil {
				return response
			}
			mutex.Lock()
			defer mutex.Unlock()
			if requested = append(requested, decoded.Shards...); time.Now().Before(recoversAt) {
				return nil
			}
			return response
		})
		client := network.NewSeeker()
		_, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 10})
		refusal := requireRefusal(t, err, seeker.ReasonUnavailable)
		network.Register(100, time.Minute, record.Content{})
		time.Sleep(2 * time.Second)
		result, err := client.Resume(t.Context(), refusal.Lookup)
		if requireComplete(t, result, err); result.Population != 100 || len(result.Providers) != 10 {
			t.Errorf("population=%d, providerCount=%d, expected 100 and 10", result.Population, len(result.Providers))
		}
		for _, shard := range requested {
			if shard.Root != requested[0].Root || !slices.Equal(shard.Ranks, requested[0].Ranks) {
				t.Fatalf("request=%v differs from the first, %v", shard, requested[0])
			}
		}
	})
}

func TestUnavailableShardIsOmittedNotReplaced(t *testing.T) {
	options := readnet.Options{ProviderCount: 200, Depth: 1, Lookup: seeker.Options{Route: fetch.RouteReplica}}
	runOnNetwork(t, options, func(t *testing.T, network *readnet.Network) {
		client, hidden := network.NewSeeker(), epoch.RootPrefix.Children()[2]
		sampleOptions := seeker.SampleOptions{Count: 40, Seed: &sampling.Seed{}, AllowPartial: true}
		expected := slices.DeleteFunc(requireSample(t, client, network.Topic, sampleOptions, 40).Providers,
			func(provider seeker.Provider) bool { return provider.Prefix == hidden })
		network.Intercept(func(_ int, request, response []byte) []byte {
			decoded, err := rpc.FetchRanks.DecodeRequest(request)
			if err == nil && slices.ContainsFunc(decoded.Shards, func(shard message.ShardRanks) bool { return shard.Prefix == hidden }) {
				return nil
			}
			return response
		})
		result, err := client.Sample(t.Context(), network.Topic, sampleOptions)
		if err != nil || result.Status != seeker.StatusPartial || len(result.Faults) != 1 || result.Faults[0].Prefix != hidden {
			t.Fatalf("result=%+v, err=%v, expected a partial result with a fault at prefix=%q", result, err, hidden)
		}
		if !slices.Equal(listKeys(result.Providers), listKeys(expected)) {
			t.Error("the partial sample is not the complete one without the hidden shard")
		}
	})
}

func TestSlowCompleteSnapshotBeatsFastDefectiveOnes(t *testing.T) {
	runOnEachRoute(t, 30, func(t *testing.T, network *readnet.Network) {
		capturePin := func() *snapshot.IndexProof {
			result, err := network.NewSeeker().DescribeTopic(t.Context(), network.Topic)
			if err != nil {
				t.Fatal(err)
			}
			return result.Pin.Proof
		}
		stale := capturePin()
		network.SetCondition(readnet.Condition{IsRecovering: true})
		time.Sleep(10 * time.Second)
		incomplete := capturePin()
		network.SetCondition(readnet.Condition{})
		time.Sleep(3 * time.Second)
		forged := capturePin()
		forged.Certificate.Checkpoint.Timestamp++

		for _, defective := range []*snapshot.IndexProof{incomplete, forged, stale} {
			network.Intercept(func(peerIndex int, request, response []byte) []byte {
				if rpc.Pin.Matches(request) && peerIndex%2 == 0 {
					return replaceProof(response, defective)
				} else if rpc.Pin.Matches(request) {
					time.Sleep(400 * time.Millisecond)
				}
				return response
			})
			result := requireSample(t, network.NewSeeker(), network.Topic, seeker.SampleOptions{Count: 10, AllowPartial: true}, 10)
			if result.Pin.Proof.Certificate.ComputeDigest() == defective.Certificate.ComputeDigest() {
				t.Fatal("the defective snapshot was pinned")
			}
		}
	})
}

func TestStaleSnapshotIsNeverComplete(t *testing.T) {
	runOnEachRoute(t, 30, func(t *testing.T, network *readnet.Network) {
		client := network.NewSeeker()
		if err := client.Follow(network.Topic).WaitReady(t.Context()); err != nil {
			t.Fatal(err)
		}
		network.SetCondition(readnet.Condition{IsStalled: true})
		time.Sleep(epoch.MaxSnapshotAge*time.Millisecond + time.Millisecond)
		_, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 10})
		_ = requireRefusal(t, err, seeker.ReasonStale)
		result, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 10, AllowPartial: true})
		if err != nil || result.Status != seeker.StatusPartial || len(result.Providers) != 10 {
			t.Fatalf("result=%+v, err=%v, expected 10 providers marked partial", result, err)
		}
		network.SetCondition(readnet.Condition{})
		time.Sleep(2 * time.Second)
		requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 10}, 10)
	})
}

func TestSilentServersCauseRefusal(t *testing.T) {
	runOnEachRoute(t, 30, func(t *testing.T, network *readnet.Network) {
		client := network.NewSeeker(func(config *seeker.Config) { config.Options.DisablePinCache = true })
		requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 10}, 10)
		network.Intercept(func(int, []byte, []byte) []byte { return nil })
		_, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 10, AllowPartial: true})
		_ = requireRefusal(t, err, seeker.ReasonNoSnapshot)
	})
}

func TestSlowClockCausesRefusal(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 5}, func(t *testing.T, network *readnet.Network) {
		time.Sleep(time.Minute)
		client := network.NewSeeker(func(config *seeker.Config) {
			config.Now = func() time.Time { return time.Now().Add(-30 * time.Second) }
		})
		_, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 5, AllowPartial: true})
		_ = requireRefusal(t, err, seeker.ReasonClock)
	})
}

func TestForgedRecordOfCorruptCohortIsNeverReturned(t *testing.T) {
	runOnEachRoute(t, 20, func(t *testing.T, network *readnet.Network) {
		const issueTimeLastByte = 115
		time.Sleep(time.Duration(256-time.Now().UnixMilli()%256) * time.Millisecond)
		encoded := bytes.Clone(network.Register(20, time.Minute, record.Content{}).Bytes())
		encoded[issueTimeLastByte]++ // supersedes the genuine record and invalidates the signature
		forged, err := record.Parse(encoded)
		if err != nil {
			t.Fatal(err)
		}
		network.AddRecord(forged)
		time.Sleep(visibilityBound)

		client := network.NewSeeker()
		result, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 21, AllowPartial: true})
		if err != nil || result.Status != seeker.StatusPartial || len(result.Providers) != 20 || slices.Contains(listKeys(result.Providers), forged.Provider()) {
			t.Fatalf("result=%+v, err=%v, expected the 20 genuine providers marked partial", result, err)
		}
		_, err = client.List(t.Context(), network.Topic, seeker.ListOptions{})
		_ = requireRefusal(t, err, seeker.ReasonInvalid)
		_, err = client.FindProvider(t.Context(), network.Topic, forged.Provider())
		_ = requireRefusal(t, err, seeker.ReasonInvalid)
		_, err = client.Download(t.Context(), network.Topic)
		_ = requireRefusal(t, err, seeker.ReasonInvalid)
	})
}

func TestPartialSampleHasTimeToFetchAfterFastStaleAnswers(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 30}, func(t *testing.T, network *readnet.Network) {
		network.SetCondition(readnet.Condition{IsStalled: true})
		time.Sleep(10 * time.Second)
		// Some timeout puts the end of the search just after the start of a long backoff. The loop ends before the leases do.
		for timeout := time.Second; timeout <= 8*time.Second; timeout += 100 * time.Millisecond {
			client, startedAt := network.NewSeeker(func(config *seeker.Config) { config.Options.Timeout = timeout }), time.Now()
			result, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 1, AllowPartial: true})
			if elapsed := time.Since(startedAt); err != nil || len(result.Providers) != 1 || elapsed > timeout*3/4 {
				t.Fatalf("timeout=%s: result=%+v, err=%v, virtual duration=%s", timeout, result, err, elapsed)
			}
		}
	})
}
