package endtoend

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/testing/long"
	"example.com/cohortnet/internal/testing/testnet"
)

// savedWrite is a provider's latest saved write, while it has no other write in progress.
type savedWrite struct {
	isListed   bool
	savedAt    time.Time
	isObserved bool
}

// visibilityMonitor checks every complete listing against the saved writes.
type visibilityMonitor struct {
	t      *testing.T
	mutex  sync.Mutex
	writes map[record.PublicKey]*savedWrite
	delays []time.Duration // from saved until first observed
}

// writeRecord advertises or withdraws p, and records the write once it is saved.
func (m *visibilityMonitor) writeRecord(ctx context.Context, p *node.Peer, isListed bool) {
	m.mutex.Lock()
	delete(m.writes, p.ID())
	m.mutex.Unlock()
	var err error
	if isListed {
		_, err = p.Advertise(ctx, topicName, provider.Advertisement{Lease: 30 * time.Second})
	} else {
		_, err = p.Withdraw(ctx, topicName)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err == nil {
		m.writes[p.ID()] = &savedWrite{isListed: isListed, savedAt: time.Now()}
	} else if ctx.Err() == nil {
		m.t.Error(err)
	}
}

func (m *visibilityMonitor) checkListing(calledAt time.Time, result *seeker.Result) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for key, write := range m.writes {
		isListed := slices.ContainsFunc(result.Providers, func(p seeker.Provider) bool { return p.Record.Provider() == key })
		age := calledAt.Sub(write.savedAt)
		if age > visibilityBound && (isListed != write.isListed || !write.isObserved) {
			m.t.Errorf("provider=%s, generation=%d: listed=%t at %v after write=%+v", key, result.Generation, isListed, age, *write)
		}
		if age > 0 && isListed == write.isListed && !write.isObserved {
			write.isObserved, m.delays = true, append(m.delays, time.Since(write.savedAt))
		}
	}
}

// toggleProvider alternately advertises and withdraws p, slowly enough for each write to be checked.
func (m *visibilityMonitor) toggleProvider(ctx context.Context, p *node.Peer, firstDelay time.Duration) {
	for delay, isListed := firstDelay, true; request.Sleep(ctx, delay) == nil; delay, isListed = visibilityBound+time.Second, !isListed {
		m.writeRecord(ctx, p, isListed)
	}
}

func TestWritesAreVisibleThroughSplitMergeAndEpochChanges(t *testing.T) {
	long.Require(t)
	t.Parallel()
	const splitThreshold, togglerCount = 48, 8
	network := testnet.Start(t, testnet.Options{PeerCount: 16, AuthorityCount: 4, Parameters: func(p *epoch.Parameters) {
		p.CohortCount, p.SplitThreshold, p.EpochDuration = 3, splitThreshold, 16_000
	}})
	monitor := &visibilityMonitor{t: t, writes: map[record.PublicKey]*savedWrite{}}
	ctx, cancel := context.WithCancel(t.Context())
	var load sync.WaitGroup
	stopLoad := func() { cancel(); load.Wait() }
	defer stopLoad()

	var latest atomic.Pointer[seeker.Result]
	observer := network.AddSeeker()
	for range 3 {
		load.Go(func() {
			for request.Sleep(ctx, 50*time.Millisecond) == nil {
				calledAt := time.Now()
				if result, err := observer.Seeker().List(ctx, topicID, seeker.ListOptions{Limit: 100}); err == nil {
					monitor.checkListing(calledAt, result)
					latest.Store(result)
				} else if ctx.Err() == nil {
					t.Log(err)
				}
			}
		})
	}
	for index := range togglerCount {
		toggler := network.AddPeer(setProvideMode)
		load.Go(func() { monitor.toggleProvider(ctx, toggler, time.Duration(index)*visibilityBound/togglerCount) })
	}
	waitForLayout := func(shardCount int, minEpoch uint64) {
		testnet.WaitUntil(t, testnet.Timeout, "the topic has the expected shard count", func() bool {
			result := latest.Load()
			return result != nil && len(result.Shards) == shardCount && result.Pin.Header.Epoch >= minEpoch
		})
	}

	providers := make([]*node.Peer, splitThreshold+1)
	for index := range providers {
		providers[index] = network.AddPeer(setProvideMode)
		load.Go(func() { monitor.writeRecord(ctx, providers[index], true) })
	}
	waitForLayout(4, 0)
	splitEpoch := latest.Load().Pin.Header.Epoch
	waitForLayout(4, splitEpoch+1)
	for _, p := range providers[1:] {
		load.Go(func() { monitor.writeRecord(ctx, p, false) })
	}
	waitForLayout(1, splitEpoch+3)

	stopLoad()
	t.Logf("writeCount=%d, longest delay=%v, lookups=%+v", len(monitor.delays), slices.Max(monitor.delays), observer.Seeker().Stats())
	if len(monitor.delays) < 2*(splitThreshold+togglerCount) {
		t.Errorf("only %d writes were observed", len(monitor.delays))
	}
}
