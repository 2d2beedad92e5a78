package follower

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/node/read/fetch"
)

const (
	// downloadCount shards are downloaded at once, which covers the round trips between their pages.
	downloadCount = 8
	// Liars can use up the servers' shares for downloads. After maxDownloadStall without a paced shard, a replica
	// therefore repeats each failed download like a seeker, within its own share as a host.
	maxDownloadStall = 10 * time.Second
)

// shardDownload is the state of the first copy of one shard.
type shardDownload struct {
	// base is unverified until isFinished.
	base                             fetch.Base
	isClaimed, isFinished, hasFailed bool
}

// downloadTable tracks the first copy of each shard of a new replica. The replica already follows the topic, so it
// keeps each finished shard current, and can pass it on to other new replicas. It is safe for concurrent use.
type downloadTable struct {
	mutex sync.Mutex
	// missing holds the indexes of those of pin.Shards that the last update lacked.
	pin     *fetch.Pin
	missing []int
	shards  map[epoch.Prefix]shardDownload
	// progressAt is when the last paced download finished, or the follower started.
	progressAt  time.Time
	workerCount int
	hasSeed     bool
}

func (t *downloadTable) setMissing(pin *fetch.Pin, missing []int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.pin, t.missing = pin, missing; len(missing) == 0 {
		clear(t.shards)
		t.progressAt = time.Now() // The downloads of a wider stripe start paced.
	}
}

// addWorkers returns the number of workers that the caller must start: one until the first shard has arrived,
// unless placement prefers the members.
func (t *downloadTable) addWorkers(placement *Placement, elapsed time.Duration) (addedCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maxCount := 1
	if len(t.missing) == 0 {
		return 0
	}
	if _, shardCount := placement.findShards(t.pin); placement.prefersMembers(shardCount, elapsed) {
		maxCount = fullShardCount
	} else if t.hasSeed {
		maxCount = downloadCount
	}
	addedCount = max(min(len(t.missing), maxCount)-t.workerCount, 0)
	t.workerCount += addedCount
	return addedCount
}

func (t *downloadTable) isRunning() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.workerCount > 0
}

// claimShard returns the seed shard of placement, or else a random missing shard of pin. If all are claimed,
// it returns -1 and counts the worker as ended.
// pin is then nil unless that worker was the last.
func (t *downloadTable) claimShard(placement *Placement) (pin *fetch.Pin, shard int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	order := rand.Perm(len(t.missing))
	first, shardCount := placement.findShards(t.pin)
	if i := slices.Index(t.missing, first+placement.getSeedShard(shardCount)); i >= 0 {
		order = slices.Insert(order, 0, i)
	}
	for _, i := range order {
		prefix := t.pin.Shards[t.missing[i]].Prefix
		if download := t.shards[prefix]; !download.isClaimed {
			download.isClaimed = true
			t.shards[prefix] = download
			return t.pin, t.missing[i]
		}
	}
	if t.workerCount--; t.workerCount > 0 {
		return nil, -1
	}
	return t.pin, -1
}

// getProgress returns the records of an interrupted download of prefix, and whether the next attempt is paced.
func (t *downloadTable) getProgress(prefix epoch.Prefix) (base fetch.Base, isPaced bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	download := t.shards[prefix]
	return download.base, download.base.Len() == 0 && (!download.hasFailed || time.Since(t.progressAt) < maxDownloadStall)
}

// recordAttempt stores base, and releases the claim on prefix unless isFinished.
func (t *downloadTable) recordAttempt(prefix epoch.Prefix, base fetch.Base, isPaced, isFinished bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.shards[prefix] = shardDownload{base: base, isClaimed: isFinished, isFinished: isFinished, hasFailed: !isFinished}
	if t.hasSeed = t.hasSeed || isFinished; isFinished && isPaced {
		t.progressAt = time.Now()
	}
}

// completeBases replaces each empty element of bases, which belong to pin.Shards, by its finished download.
func (t *downloadTable) completeBases(pin *fetch.Pin, bases []fetch.Base) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for i := range bases {
		if download := t.shards[pin.Shards[i].Prefix]; bases[i].Len() == 0 && download.isFinished {
			bases[i] = download.base
		}
	}
}

// runDownloads downloads missing shards until none is left. The last worker completes the first version.
func (f *Follower) runDownloads(ctx context.Context) {
	for attemptCount := 0; ctx.Err() == nil; {
		if f.areDownloadsPaused() {
			_ = request.Sleep(ctx, request.AddJitter(f.schedule.interval)) // The loop condition handles cancellation.
			continue
		}
		pin, shard := f.downloads.claimShard(f.placement.Load())
		if shard < 0 {
			if pin != nil {
				_ = f.loadVersion(ctx, fetch.Bundle{Pin: pin}) // The next update tries again.
			}
			return
		}
		prefix := pin.Shards[shard].Prefix
		base, isPaced := f.downloads.getProgress(prefix)
		var err error
		if isPaced {
			base, err = f.config.Client.DownloadShard(ctx, pin, shard, func() netip.AddrPort {
				attemptCount++
				placement := f.placement.Load()
				first, shardCount := placement.findShards(pin)
				return placement.selectDownloadPeer(shard-first, shardCount, attemptCount-1, time.Since(f.startedAt))
			})
		} else {
			base, err = f.resumeDownload(ctx, pin, shard, base)
		}
		f.downloads.recordAttempt(prefix, base, isPaced, err == nil) // A failed shard is claimed again.
		f.startDownloads()
	}
}

// areDownloadsPaused implements Placement.NeedsCompleteSnapshot. A replica that serves seekers already still loads a wider stripe.
func (f *Follower) areDownloadsPaused() bool {
	pin := f.getBasePin()
	return f.placement.Load().NeedsCompleteSnapshot && f.GetState().Latest == nil && pin != nil && !pin.IsComplete(f.config.Client.Now())
}

// resumeDownload is fetch.Client.FetchShard from the members, for as long as they retain pin.
func (f *Follower) resumeDownload(ctx context.Context, pin *fetch.Pin, shard int, base fetch.Base) (fetch.Base, error) {
	ctx, cancel := context.WithTimeout(ctx, fetch.MaxTimeout)
	defer cancel()
	f.config.Client.LocateShards(ctx, pin)
	base, err := f.config.Client.FetchShard(ctx, pin, shard, base, fetch.SourceMembers)
	if err != nil {
		_ = request.Sleep(ctx, f.schedule.interval) // The caller handles cancellation.
	}
	return base, err
}

func (f *Follower) startDownloads() {
	for range f.downloads.addWorkers(f.placement.Load(), time.Since(f.startedAt)) {
		f.goroutines.Go(func() { f.runDownloads(f.ctx) })
	}
}
