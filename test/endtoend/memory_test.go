package endtoend

import (
	"fmt"
	"runtime"
	"testing"

	"golang.org/x/sync/errgroup"

	"example.com/cohortnet/internal/epoch"
	"example.com/cohortnet/internal/merkle"
	"example.com/cohortnet/internal/provider"
	"example.com/cohortnet/internal/testnet"
)

// The tests of this file measure the whole process, so they do not run in parallel.

// measureMemory returns the live heap and the goroutine stacks, in bytes.
func measureMemory() (heapBytes, stackBytes int64) {
	runtime.GC()
	runtime.GC() // the second cycle empties sync.Pools
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc), int64(stats.StackInuse)
}

func TestPeerWithoutASeatFitsItsMemoryBudget(t *testing.T) {
	const peerCount, budget = 50, 1 << 20
	network := testnet.Start(t, testnet.Options{})
	heapBefore, stackBefore := measureMemory()
	group, ctx := errgroup.WithContext(testnet.NewContext(t))
	for range peerCount {
		p := network.AddPeer(nil)
		group.Go(func() error {
			_, err := p.Advertise(ctx, topicName, provider.Advertisement{})
			return err
		})
	}
	requireNoError(t, group.Wait())
	heap, stack := measureMemory()
	heap, stack = (heap-heapBefore)/peerCount, (stack-stackBefore)/peerCount
	t.Logf("per peer: heap=%d KiB, stack=%d KiB", heap>>10, stack>>10)
	if 2*heap+stack > budget { // the garbage collector lets the heap double
		t.Errorf("a peer exceeds budget=%d bytes", budget)
	}
}

func TestMemoryLevelsOffWithShortLivedTopics(t *testing.T) {
	const topicCount, peerCount = 1000, 4
	network := testnet.Start(t, testnet.Options{PeerCount: peerCount, Parameters: func(p *epoch.Parameters) {
		p.DefaultLease, p.MaxLease, p.TicketLifetime, p.TopicSlotCount = 4_000, 4_000, 12_000, epoch.MaxTopicSlotCount
	}})
	p := network.AddPeer(setProvideMode)
	runBatch := func(batch int) (heapBytes int64) {
		group, ctx := errgroup.WithContext(testnet.NewContext(t))
		group.SetLimit(200)
		for index := range topicCount {
			group.Go(func() error {
				name := fmt.Sprintf("job-%d-%d", batch, index)
				saved, err := p.Advertise(ctx, name, provider.Advertisement{})
				if err == nil {
					_, _ = p.Seeker().DescribeTopic(ctx, saved.Record.Topic()) // only fills the read path's caches
					_, err = p.Withdraw(ctx, name)
				}
				return err
			})
		}
		requireNoError(t, group.Wait())
		_, err := p.Withdraw(testnet.NewContext(t), topicName)
		requireNoError(t, err)
		testnet.WaitUntil(t, testnet.Timeout, "the last tombstone is collected", func() bool {
			return sampleLaterSnapshot(t, network, 1).Pin.Shards[0].Root == merkle.Hash{}
		})
		heapBytes, _ = measureMemory()
		return heapBytes
	}
	first, second := runBatch(0), runBatch(1)
	t.Logf("heap after each batch: %d KiB, %d KiB", first>>10, second>>10)
	const recordLength = 200
	if growth := (second - first) / topicCount; growth > peerCount*recordLength {
		t.Errorf("the heap grew by %d bytes per topic", growth)
	}
}
