package memory

import (
	"runtime"
	"testing"

	"golang.org/x/sync/errgroup"

	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/testing/testnet"
)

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
			_, err := p.Advertise(ctx, "transcode-av1", provider.Advertisement{})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	heap, stack := measureMemory()
	heap, stack = (heap-heapBefore)/peerCount, (stack-stackBefore)/peerCount
	t.Logf("per peer: heap=%d KiB, stack=%d KiB", heap>>10, stack>>10)
	if 2*heap+stack > budget { // the garbage collector lets the heap double
		t.Errorf("a peer exceeds budget=%d bytes", budget)
	}
}
