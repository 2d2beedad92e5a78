package server_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/follower"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

func TestCatchUpWithoutCommonBaseCostsLittleMoreThanItsRenewals(t *testing.T) {
	const providerCount, renewalCount, maxBytesPerRenewal = 3000, 200, 130
	runWithReplicas(t, readnet.Options{Depth: 1}, func(t *testing.T, network *readnet.Network) {
		for index := range providerCount {
			network.Register(index, 5*time.Minute, record.Content{})
		}
		time.Sleep(10 * time.Second)
		var byteCount atomic.Int64
		network.Intercept(func(peerIndex int, request, response []byte) []byte {
			decoded, err := rpc.FetchShardDelta.DecodeResponse(response)
			if !rpc.FetchShardDelta.Matches(request) || err != nil {
				return response
			}
			if byteCount.Add(int64(len(response))); peerIndex%2 == 0 && decoded.Page != nil && len(decoded.Page.Renewals) > 0 {
				decoded.Page.Renewals[0].IssuedAt++
			} else if peerIndex%2 == 0 {
				omitRecentRecord(decoded)
			}
			return rpc.FetchShardDelta.EncodeResponse(decoded)
		})
		for index := range renewalCount {
			network.Register(index, 5*time.Minute, record.Content{})
		}
		network.Register(providerCount-1, 0, record.Content{})
		network.Register(providerCount, time.Minute, record.Content{})
		network.Register(providerCount+1, time.Minute, record.Content{})
		network.AdvanceEpoch(1)
		time.Sleep(10 * time.Second)
		client := network.NewSeeker()
		if result := requireSample(t, client, network.Topic); result.Population != providerCount+1 || client.Stats().Fallbacks != 0 {
			t.Errorf("population=%d, fallbackCount=%d, expected %d and 0", result.Population, client.Stats().Fallbacks, providerCount+1)
		}
		bytesPerRenewal := int(byteCount.Load()) / network.CountReplicas() / renewalCount
		if t.Logf("bytesPerRenewal=%d", bytesPerRenewal); bytesPerRenewal > maxBytesPerRenewal {
			t.Errorf("expected at most %d", maxBytesPerRenewal)
		}
	})
}

// omitRecentRecord makes the recipient of a page without a common base need fingerprints.
func omitRecentRecord(response *message.FetchShardDeltaResponse) {
	if response.LacksBase && len(response.Page.Delta.Puts) > 0 {
		response.Page.Delta.Puts = response.Page.Delta.Puts[:len(response.Page.Delta.Puts)-1]
	}
}

func TestRefusedFingerprintsRarelyRepeatRenewals(t *testing.T) {
	const providerCount, shardCount, maxAttemptCount = 2400, 4, 8
	runWithReplicas(t, readnet.Options{ProviderCount: providerCount, Depth: 1}, func(t *testing.T, network *readnet.Network) {
		var pageCount atomic.Int64
		network.Intercept(func(_ int, request, response []byte) []byte {
			if decoded, err := rpc.FetchShardDelta.DecodeRequest(request); err == nil && decoded.Fingerprints != nil {
				return rpc.EncodeError(rpc.ErrOverloaded)
			} else if err == nil && decoded.Start == (merkle.Key{}) {
				pageCount.Add(1)
				if page, err := rpc.FetchShardDelta.DecodeResponse(response); err == nil {
					omitRecentRecord(page)
					return rpc.FetchShardDelta.EncodeResponse(page)
				}
			}
			return response
		})
		for index := range providerCount + 40 {
			network.Register(index, 5*time.Minute, record.Content{})
		}
		network.AdvanceEpoch(1)
		time.Sleep(10 * time.Second)
		attemptCount := int(pageCount.Load()) / network.CountReplicas() / shardCount
		if t.Logf("attemptCount=%d", attemptCount); attemptCount == 0 || attemptCount > maxAttemptCount {
			t.Errorf("expected 1 to %d", maxAttemptCount)
		}
	})
}

func TestInterruptedDownloadContinuesAtNextServer(t *testing.T) {
	runWithReplicas(t, readnet.Options{ProviderCount: 800}, func(t *testing.T, network *readnet.Network) {
		var hasServed [readnet.PeerCount]atomic.Bool
		network.Intercept(func(peerIndex int, request, response []byte) []byte {
			if rpc.FetchShardDelta.Matches(request) && hasServed[peerIndex].Swap(true) {
				return rpc.EncodeError(rpc.ErrOverloaded)
			}
			return response
		})
		if _, err := network.NewSeeker().Download(t.Context(), network.Topic); err != nil {
			t.Errorf("with one page from each member: %v", err)
		}
	})
}

func TestLongDeltaContinuesAtNextServer(t *testing.T) {
	const baseCount, providerCount = 10, 800
	runWithReplicas(t, readnet.Options{ProviderCount: baseCount}, func(t *testing.T, network *readnet.Network) {
		client := network.NewSeeker().Fetcher()
		base, err := follower.LoadVersion(t.Context(), client, requirePin(t, client, network.Topic), nil)
		if err != nil {
			t.Fatal(err)
		}
		for index := baseCount; index < providerCount; index++ {
			network.Register(index, 5*time.Minute, record.Content{})
		}
		time.Sleep(2 * time.Second)
		var hasServed [readnet.PeerCount]atomic.Bool
		network.Intercept(func(peerIndex int, request, response []byte) []byte {
			if rpc.FetchShardDelta.Matches(request) && hasServed[peerIndex].Swap(true) {
				return rpc.EncodeError(rpc.ErrOverloaded)
			}
			return response
		})
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if _, err := follower.LoadVersion(ctx, client, requirePin(t, client, network.Topic), base); err != nil {
			t.Errorf("with one page from each member: %v", err)
		}
	})
}

// Four shards are silent, so the first attempt times out although the link has carried about 4,500 records.
func TestRetriedDownloadRunsAsManyShardsAsTheLinkCarries(t *testing.T) {
	const providerCount, silentCount = 6000, 4
	runWithReplicas(t, readnet.Options{ProviderCount: providerCount, Depth: 2, OmitsPool: true}, func(t *testing.T, network *readnet.Network) {
		var isRequested [silentCount]atomic.Bool
		network.Intercept(func(_ int, request, response []byte) []byte {
			if query, err := rpc.FetchShardDelta.DecodeRequest(request); err == nil && query.Shard.Prefix.Parent() == epoch.RootPrefix.Children()[0] {
				isRequested[query.Shard.Prefix%silentCount].Store(true)
				return nil
			}
			return response
		})
		client := network.NewSeeker().Fetcher()
		var version *follower.Version
		for range 2 {
			time.Sleep(time.Second)
			for index := range isRequested {
				isRequested[index].Store(false)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 12*time.Second)
			version, _ = follower.LoadVersion(ctx, client, requirePin(t, client, network.Topic), version)
			cancel()
		}
		for index := range isRequested {
			if !isRequested[index].Load() {
				t.Errorf("shard=%d was not requested in the second attempt", index)
			}
		}
	})
}
