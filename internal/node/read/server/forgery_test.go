package server_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/fetch"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

func requirePin(t *testing.T, client *fetch.Client, topic record.TopicID) *fetch.Pin {
	t.Helper()
	pin, err := client.PinSnapshot(t.Context(), topic)
	if err == nil {
		pin, err = client.AttachHashes(t.Context(), pin, fetch.SourceMembers)
	}
	if err != nil {
		t.Fatal(err)
	}
	return pin
}

// No peer retains an old descriptor, so a query for one would take the whole timeout of a lookup or an update.
func TestForgedProofOfEndedCohortStartsNoDescriptorQuery(t *testing.T) {
	runWithReplicas(t, readnet.Options{ProviderCount: 8, Depth: 1}, func(t *testing.T, network *readnet.Network) {
		earlier := network.NewSeeker().Fetcher()
		ended, err := earlier.AttachDescriptor(t.Context(), requirePin(t, earlier, network.Topic))
		if err != nil {
			t.Fatal(err)
		}
		network.AdvanceEpoch(1)
		time.Sleep(30 * time.Second)
		current := requirePin(t, network.NewSeeker().Fetcher(), network.Topic)
		forged := *ended.Proof
		forged.Summary.Manifest = slices.Clone(current.Shards)
		forged.Summary.Manifest[0].Incomplete = true

		network.Intercept(func(_ int, request, response []byte) []byte {
			if rpc.Pin.Matches(request) || rpc.Poll.Matches(request) {
				return rpc.Pin.EncodeResponse(&message.PinResponse{Proof: &forged, Headers: []epoch.HeaderUpdate{{Whole: ended.SignedHeader}}})
			}
			return response
		})
		for name, findPin := range map[string]func(*fetch.Client) (*fetch.Pin, error){
			"PollSnapshot": func(c *fetch.Client) (*fetch.Pin, error) { return c.PollSnapshot(t.Context(), network.Topic, nil) },
			"PinSnapshot":  func(c *fetch.Client) (*fetch.Pin, error) { return c.PinSnapshot(t.Context(), network.Topic) },
		} {
			client := network.NewSeeker().Fetcher()
			pin, _ := findPin(client)
			if hasDescriptor := client.Config().Resolver.FindCachedCohort(ended.GetCohortID()) != nil; pin != nil || hasDescriptor {
				t.Errorf("%s: pin=%v, hasDescriptor=%t; expected neither", name, pin, hasDescriptor)
			}
		}
	})
}

func TestInterruptedFalseDeltaCausesNoFullDownload(t *testing.T) {
	const providerCount = 400
	runWithReplicas(t, readnet.Options{ProviderCount: providerCount}, func(t *testing.T, network *readnet.Network) {
		client := network.NewSeeker().Fetcher()
		basePin := requirePin(t, client, network.Topic)
		base, err := client.FetchShard(t.Context(), basePin, 0, fetch.Base{}, fetch.SourceMembers)
		if err != nil {
			t.Fatal(err)
		}
		network.Register(providerCount, time.Minute, record.Content{})
		time.Sleep(3 * time.Second)

		falsePage := &snapshot.DeltaPage{Next: &merkle.Key{1}}
		for bucket := range len(snapshot.Fingerprints{}) {
			falsePage.ReplacedBuckets = append(falsePage.ReplacedBuckets, byte(bucket))
		}
		var requestCount, putCount atomic.Int64
		network.Intercept(func(_ int, request, response []byte) []byte {
			if !rpc.FetchShardDelta.Matches(request) {
				return response
			}
			switch requestCount.Add(1) {
			case 1:
				return rpc.FetchShardDelta.EncodeResponse(&message.FetchShardDeltaResponse{Page: falsePage, LacksBase: true})
			case 2:
				return rpc.EncodeError(rpc.ErrUnavailable)
			}
			if decoded, err := rpc.FetchShardDelta.DecodeResponse(response); err == nil {
				putCount.Add(int64(len(decoded.Page.Delta.Puts)))
			}
			return response
		})
		if _, err := client.FetchShard(t.Context(), requirePin(t, client, network.Topic), 0, base, fetch.SourceMembers); err != nil || putCount.Load() != 1 {
			t.Errorf("putCount=%d, err=%v; expected only the new record", putCount.Load(), err)
		}
	})
}
