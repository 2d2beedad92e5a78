package runner

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/node/tuning"
	"example.com/cohortnet/internal/testing/history"
	"example.com/cohortnet/internal/testing/process"
)

const (
	samplingInterval = 2 * time.Second
	// diskScanInterval keeps the cost of walking thousands of data directories negligible.
	diskScanInterval = 30 * time.Second
)

// startSampling records the resource usage of this process until stop is called. describePeers may be nil.
func (e *environment) startSampling(ctx context.Context, dataDirectory string, describePeers func(*history.Resource)) (stop func()) {
	return startTask(ctx, func(ctx context.Context) {
		var diskBytes atomic.Int64
		go func() { // A busy disk must not delay the other measurements.
			for e.sleepUntil(ctx, e.getOffset()+diskScanInterval) {
				diskBytes.Store(measureDirectory(dataDirectory))
			}
		}()
		for isLast := false; !isLast; {
			// Samples fall on multiples of the interval, so that one coincides with offset 0.
			isLast = !e.sleepUntil(ctx, (e.getOffset() + samplingInterval).Round(samplingInterval))
			sample := &history.Resource{
				Time: e.history.Now(), CPUSeconds: tuning.MeasureCPUTime().Seconds(),
				MemoryBytes: process.MeasureMemory(), LiveHeapBytes: process.MeasureLiveHeap(), DiskBytes: diskBytes.Load(),
			}
			if describePeers != nil {
				describePeers(sample)
			}
			e.history.Write(history.Event{Resource: sample})
		}
	})
}

// measureDirectory returns the total size of the files under directory, skipping those that vanish.
func measureDirectory(directory string) (byteCount int64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			byteCount += info.Size()
		}
		return nil
	})
	return byteCount
}

// writeProfiles writes a CPU profile of the measured interval and a heap profile of its end.
func (e *environment) writeProfiles(ctx context.Context, worker WorkerID) error {
	if !e.sleepUntil(ctx, 0) {
		return nil
	}
	var cpuProfile, heapProfile bytes.Buffer
	if err := pprof.StartCPUProfile(&cpuProfile); err != nil {
		return fmt.Errorf("start CPU profile: %w", err)
	}
	e.sleepUntil(ctx, e.getEndOffset())
	pprof.StopCPUProfile()
	runtime.GC()
	basePath := filepath.Join(e.OutputDirectory, profileDirectory, worker.String())
	return errors.Join(
		pprof.WriteHeapProfile(&heapProfile),
		os.MkdirAll(filepath.Dir(basePath), 0o750),
		os.WriteFile(basePath+".cpu.pprof", cpuProfile.Bytes(), 0o600),
		os.WriteFile(basePath+".heap.pprof", heapProfile.Bytes(), 0o600),
	)
}
