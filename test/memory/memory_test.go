package memory

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/discovery/enrollment"
	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/testing/fixture"
	"example.com/cohortnet/internal/testing/long"
	"example.com/cohortnet/internal/testing/testnet"
	"example.com/cohortnet/internal/testing/testnet/virtualnet"
)

// measureMemory returns the live heap and the goroutine stacks, in bytes.
func measureMemory() (heapBytes, stackBytes int64) {
	runtime.GC()
	runtime.GC() // the second cycle empties sync.Pools
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc), int64(stats.StackInuse)
}

// measureRetainedHeap returns the smallest live heap of many readings, in bytes. A leak is in all of them,
// whereas the buffers of a round or a call in progress are only in some.
func measureRetainedHeap() int64 {
	readings := make([]int64, 30)
	for index := range readings {
		readings[index], _ = measureMemory()
		time.Sleep(50 * time.Millisecond)
	}
	return slices.Min(readings)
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

// The peak capacity of maps and slices, and the runtime's threads, vary by about 1 MB with the machine's load.
// topicCount makes a leak of one record per topic and member more than twice that.
const topicCount, memberCount = 3000, 4

func shortenLeases(p *epoch.Parameters) {
	p.MinLease, p.DefaultLease, p.MaxLease, p.TicketLifetime, p.TopicSlotCount = 4_000, 4_000, 4_000, 12_000, epoch.MaxTopicSlotCount
	p.CohortCapacity = topicCount * epoch.CountUnits(0, p.DefaultLease)
}

// measureHeapGrowth calls useTopic for batchCount batches of new topics, and compares the heap at retention after the last two.
// It returns bytes per topic.
func measureHeapGrowth(t *testing.T, batchCount int, retention time.Duration, useTopic func(ctx context.Context, name string) error) int64 {
	runBatch := func(batch int) (heapBytes int64) {
		group, batchContext := errgroup.WithContext(t.Context())
		group.SetLimit(200)
		for index := range topicCount {
			group.Go(func() error {
				ctx, cancel := context.WithTimeout(batchContext, testnet.Timeout)
				defer cancel()
				return useTopic(ctx, fmt.Sprintf("job-%d-%d", batch, index))
			})
		}
		if err := group.Wait(); err != nil {
			t.Fatal(err)
		}
		time.Sleep(retention)
		return measureRetainedHeap()
	}
	heapBytes := make([]int64, batchCount)
	for batch := range heapBytes {
		heapBytes[batch] = runBatch(batch)
		t.Logf("batch=%d: heap=%d KiB", batch, heapBytes[batch]>>10)
	}
	return (heapBytes[batchCount-1] - heapBytes[batchCount-2]) / topicCount
}

// partVariable names the measurement that a child process takes.
const partVariable = "COHORTNET_TEST_MEMORY_PART"

// The peers and the authority share one limit. Each has a process of its own, so they can be measured at once.
func TestMemoryLevelsOffWithShortLivedTopics(t *testing.T) {
	long.Require(t)
	const recordLength = 200
	measurements := map[string]func(*testing.T) int64{"peers": measurePeerGrowth, "authority": measureAuthorityGrowth}
	if part := os.Getenv(partVariable); part != "" {
		t.Logf("growth=%d", measurements[part](t))
		return
	}
	var peerGrowth, authorityGrowth int64
	var children errgroup.Group
	children.Go(func() error { return measureInChildProcess(t, "peers", &peerGrowth) })
	children.Go(func() error { return measureInChildProcess(t, "authority", &authorityGrowth) })
	if err := children.Wait(); err != nil {
		t.Fatal(err)
	}
	if growth := max(peerGrowth, 0) + max(authorityGrowth, 0); growth > memberCount*recordLength {
		t.Errorf("the heap grew by %d bytes per topic: peerGrowth=%d, authorityGrowth=%d", growth, peerGrowth, authorityGrowth)
	}
}

func measureInChildProcess(t *testing.T, part string, growth *int64) error {
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), partVariable+"="+part)
	output, err := command.CombinedOutput()
	t.Logf("part=%s:\n%s", part, output)
	if err == nil {
		_, value, _ := strings.Cut(string(output), "growth=")
		_, err = fmt.Sscan(value, growth)
	}
	if err != nil {
		return fmt.Errorf("measure part=%s: %w", part, err)
	}
	return nil
}

// measurePeerGrowth uses virtual time, because a busy machine cannot save the writes within their leases of 4 s.
func measurePeerGrowth(t *testing.T) (growth int64) {
	synctest.Test(t, func(t *testing.T) {
		// A tombstone lasts for the longest lease plus 10 s, and members serve a snapshot for 33 s more.
		const retention, headerLead = (4 + 10 + 33 + 2) * time.Second, 5 * time.Second
		parameters := epoch.LocalParameters()
		parameters.CohortSize, parameters.CohortCount, parameters.RoundInterval = memberCount, 2, 500
		shortenLeases(&parameters)
		network, members := virtualnet.New(t, parameters, memberCount), []int{0, 1, 2, 3}
		network.StartEpoch(headerLead, nil, members, members)
		time.Sleep(headerLead)
		p := network.AddPeer(node.ModeProvide)
		// The second batch still adds up to 1.2 MB, which the third does not repeat.
		growth = measureHeapGrowth(t, 3, retention, func(ctx context.Context, name string) error {
			saved, err := p.Advertise(ctx, name, provider.Advertisement{})
			if err == nil {
				_, _ = p.Seeker().DescribeTopic(ctx, saved.Record.Topic()) // only fills the read path's caches
				_, err = p.Withdraw(ctx, name)
			}
			network.ClearWriteTimes()
			return err
		})
	})
	return growth
}

// measureAuthorityGrowth sends a real authority, which cannot run in virtual time, the requests of the provider in measurePeerGrowth.
func measureAuthorityGrowth(t *testing.T) int64 {
	// The ledger removes a ticket of 12 s in its next sweep, within 10 s.
	const retention = (12 + 10 + 2) * time.Second
	network := testnet.Start(t, testnet.Options{PeerCount: memberCount, Parameters: shortenLeases})
	client, err := enrollment.New(enrollment.Config{
		Genesis: network.Genesis, Client: network.AddSeeker().Client(), IdentityKey: fixture.DeriveKey("provider", 0),
	})
	if err != nil {
		t.Fatal(err)
	}
	var checkIns sync.WaitGroup
	t.Cleanup(checkIns.Wait)
	checkIns.Go(func() { client.Run(t.Context()) })
	return measureHeapGrowth(t, 2, retention, func(ctx context.Context, name string) error {
		topic := record.TopicID(sha256.Sum256([]byte(name)))
		if _, err := client.RequestTicket(ctx, topic, epoch.CountUnits(0, network.Genesis.Parameters.DefaultLease)); err != nil {
			return err
		}
		if err := client.ReportChange(ctx, topic, time.Now().UnixMilli()); err != nil {
			return err
		}
		return client.ReleaseTicket(ctx, topic, time.Now().UnixMilli())
	})
}
