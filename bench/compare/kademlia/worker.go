package kademlia

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cohortnet/bench/compare/jsonfile"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/node/tuning"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/process"
)

// workerResult is what one worker observed in the measured interval.
type workerResult struct {
	Lookups     []lookupResult
	CPUTime     time.Duration
	MemoryBytes int64
	// PeakEgressBytesPerSecond is that of the busiest peer in its worst egress window.
	PeakEgressBytesPerSecond float64
	FailedProvideCount       int
}

// worker hosts every peer whose index, modulo WorkerCount, is WorkerIndex.
type worker struct {
	workerConfig
	roster   *roster
	emulator *netem.Emulator
	tasks    *errgroup.Group
	// lookupSlots bounds the lookups in flight, so that an overloaded run does not exhaust memory.
	lookupSlots chan struct{}

	mutex  sync.Mutex
	nodes  map[int]*node // By peer index.
	result workerResult
}

// RunWorker executes the share of a run that the file at configPath describes.
// It leaves the hosts running, so the process must exit afterwards.
func RunWorker(ctx context.Context, configPath string) (err error) {
	w := &worker{nodes: map[int]*node{}, lookupSlots: make(chan struct{}, maxLookupsInFlight)}
	if err := jsonfile.Read(configPath, &w.workerConfig); err != nil {
		return err
	}
	if w.roster, err = newRoster(&w.workerConfig); err != nil {
		return err
	}
	links := w.Scenario.Network.BuildLinks()
	w.emulator, err = netem.New(netem.Config{Seed: w.Scenario.Seed, Links: links, GetRegion: func(address netip.AddrPort) int {
		return getHostIndex(address) % max(1, len(links))
	}})
	if err != nil {
		return err
	}
	w.tasks, ctx = errgroup.WithContext(ctx)
	for _, planned := range w.roster.peers {
		if w.ownsHost(planned.Index) {
			w.tasks.Go(func() error { return w.runPeer(ctx, planned) })
		}
	}
	for streamIndex := range w.Scenario.Streams {
		w.tasks.Go(func() error { return w.runStream(ctx, streamIndex) })
	}
	w.tasks.Go(func() error { return w.measureResources(ctx) })
	if err := w.tasks.Wait(); err != nil {
		return err
	}
	return jsonfile.Write(w.ResultPath, &w.result)
}

func (w *worker) ownsHost(hostIndex int) bool { return hostIndex%w.WorkerCount == w.WorkerIndex }

func (w *worker) getOffset() time.Duration { return time.Since(w.MeasurementStart) }

func (w *worker) sleepUntil(ctx context.Context, offset time.Duration) error {
	return request.Sleep(ctx, offset-w.getOffset())
}

func (w *worker) runLocked(operation func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	operation()
}

// measureResources records the cost of the measured interval, then keeps the worker
// alive until the last lookup of any worker has ended.
func (w *worker) measureResources(ctx context.Context) error {
	const egressWindow = 10 * time.Second
	if err := w.sleepUntil(ctx, 0); err != nil {
		return err
	}
	end, initialCPUTime := time.Duration(w.Scenario.Timing.Duration), tuning.MeasureCPUTime()
	w.takeMaxSentBytes()
	for start := time.Duration(0); start < end; start += egressWindow {
		length := min(egressWindow, end-start)
		if err := w.sleepUntil(ctx, start+length); err != nil {
			return err
		}
		w.result.PeakEgressBytesPerSecond = max(w.result.PeakEgressBytesPerSecond, float64(w.takeMaxSentBytes())/length.Seconds())
	}
	w.result.CPUTime, w.result.MemoryBytes = tuning.MeasureCPUTime()-initialCPUTime, process.MeasureMemory()
	return w.sleepUntil(ctx, end+lookupTimeout)
}

// takeMaxSentBytes resets the peers' byte counters and returns the highest.
func (w *worker) takeMaxSentBytes() (maxBytes int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, n := range w.nodes {
		maxBytes = max(maxBytes, n.egress.sentBytes.Swap(0))
	}
	return maxBytes
}
