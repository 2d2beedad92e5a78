package seeker_test

import (
	"errors"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/fetch"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// runOnEachRoute runs test in virtual time on an unsplit topic, a direct sweep and replicas.
func runOnEachRoute(t *testing.T, providerCount int, test func(*testing.T, *readnet.Network)) {
	for name, options := range map[string]readnet.Options{
		"unsplit":      {Depth: 0, Lookup: seeker.Options{Route: fetch.RouteReplica}},
		"direct sweep": {Depth: 2, Lookup: seeker.Options{Route: fetch.RouteDirect, Transport: fetch.TransportStream}},
		"replicas":     {Depth: 2, Lookup: seeker.Options{Route: fetch.RouteReplica, Transport: fetch.TransportDatagram}},
	} {
		options.ProviderCount = providerCount
		t.Run(name, func(t *testing.T) { runOnNetwork(t, options, test) })
	}
}

func runOnNetwork(t *testing.T, options readnet.Options, test func(*testing.T, *readnet.Network)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, readnet.Start(t, options)) })
}

// requireComplete fails unless result is complete and its providers are distinct, signed and live.
func requireComplete(t *testing.T, result *seeker.Result, err error) {
	t.Helper()
	if err != nil || result.Status != seeker.StatusComplete {
		t.Fatalf("result=%+v, err=%v, expected a complete result", result, err)
	}
	seen := map[record.PublicKey]bool{}
	for _, provider := range result.Providers {
		held := provider.Record
		if seen[held.Provider()] || !held.IsLive(time.Now().UnixMilli()) || !held.Provider().VerifySignature(held.SignedBytes(), held.Signature()) {
			t.Fatalf("provider=%s is repeated, expired or forged", held.Provider())
		}
		seen[held.Provider()] = true
	}
}

func requireSample(t *testing.T, client *seeker.Seeker, topic record.TopicID, options seeker.SampleOptions, expectedCount int) *seeker.Result {
	t.Helper()
	result, err := client.Sample(t.Context(), topic, options)
	requireComplete(t, result, err)
	if len(result.Providers) != expectedCount {
		t.Fatalf("providerCount=%d, expected %d", len(result.Providers), expectedCount)
	}
	return result
}

func requireRefusal(t *testing.T, err error, expected seeker.Reason) *seeker.RefusedError {
	t.Helper()
	refusal, ok := errors.AsType[*seeker.RefusedError](err)
	if !ok || !errors.Is(err, seeker.ErrRefused) || refusal.Faults[0].Reason != expected {
		t.Fatalf("err=%v, expected a refusal with reason=%s", err, expected)
	}
	return refusal
}

func requireShardTolerance(t *testing.T, result *seeker.Result) {
	t.Helper()
	for _, shard := range result.Shards {
		drawn := slices.DeleteFunc(slices.Clone(result.Providers), func(p seeker.Provider) bool { return p.Prefix != shard.Prefix })
		share := float64(len(result.Providers)) * float64(shard.Count) / float64(result.Population)
		if math.Abs(float64(len(drawn))-share) >= float64(1+result.LapsedCount) {
			t.Fatalf("prefix=%q: drawCount=%d, share=%.2f, lapsedCount=%d", shard.Prefix, len(drawn), share, result.LapsedCount)
		}
	}
}

func listKeys(providers []seeker.Provider) (keys []record.PublicKey) {
	for _, provider := range providers {
		keys = append(keys, provider.Record.Provider())
	}
	return keys
}

// replaceProof returns the frame of a pin response with proof as its snapshot.
func replaceProof(frame []byte, proof *snapshot.IndexProof) []byte {
	response, err := rpc.Pin.DecodeResponse(frame)
	if err != nil {
		return frame
	}
	response.Proof, response.ServesRecords = proof, true
	return rpc.Pin.EncodeResponse(response)
}
