package follower

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node/read/fetch"
)

// downloadCount shards are downloaded at once, which covers the round trips between their pages.
const downloadCount = 8

// downloadTable tracks the first copy of each shard of a new replica. The replica already follows the topic, so it
// keeps each finished shard current, and can pass it on to other new replicas. It is safe for concurrent use.
type downloadTable struct {
	mutex sync.Mutex
	// missing holds the indexes of those of pin.Shards that the last update lacked.
	pin     *fetch.Pin
	missing []int
	// bases has an entry for each claimed prefix, which is empty until its download has finished.
	bases       map[epoch.Prefix]fetch.Base
	workerCount int
	hasSeed     bool
}

func (t *downloadTable) setMissing(pin *fetch.Pin, missing []int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.pin, t.missing = pin, missing; len(missing) == 0 {
		clear(t.bases)
	}
}

// addWorkers returns the number of workers that the caller must start: one until the first shard has arrived.
func (t *downloadTable) addWorkers() (addedCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maxCount := 1
	if t.hasSeed {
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
	if i := slices.Index(t.missing, placement.getSeedShard(len(t.pin.Shards))); i >= 0 {
		order = slices.Insert(order, 0, i)
	}
	for _, i := range order {
		prefix := t.pin.Shards[t.missing[i]].Prefix
		if _, isClaimed := t.bases[prefix]; !isClaimed {
			t.bases[prefix] = fetch.Base{}
			return t.pin, t.missing[i]
		}
	}
	if t.workerCount--; t.workerCount > 0 {
		return nil, -1
	}
	return t.pin, -1
}

// finishShard stores base, or releases the claim on prefix if base is empty.
func (t *downloadTable) finishShard(prefix epoch.Prefix, base fetch.Base) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.hasSeed = t.hasSeed || base.Len() > 0
	if t.bases[prefix] = base; base.Len() == 0 {
		delete(t.bases, prefix)
	}
}

// completeBases replaces each empty element of bases, which belong to pin.Shards, by its finished download.
func (t *downloadTable) completeBases(pin *fetch.Pin, bases []fetch.Base) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for i := range bases {
		if downloaded := t.bases[pin.Shards[i].Prefix]; bases[i].Len() == 0 && downloaded.Len() > 0 {
			bases[i] = downloaded
		}
	}
}

// runDownloads downloads missing shards until none is left. The last worker completes the first version.
func (f *Follower) runDownloads(ctx context.Context) {
	for attemptCount := 0; ctx.Err() == nil; {
		pin, shard := f.downloads.claimShard(f.placement.Load())
		if shard < 0 {
			if pin != nil {
				_ = f.loadVersion(ctx, fetch.Bundle{Pin: pin}) // The next update tries again.
			}
			return
		}
		base, _ := f.config.Client.DownloadShard(ctx, pin, shard, func() netip.AddrPort { // A failed shard is claimed again.
			attemptCount++
			return f.placement.Load().selectDownloadPeer(shard, len(pin.Shards), attemptCount-1)
		})
		f.downloads.finishShard(pin.Shards[shard].Prefix, base)
		f.startDownloads()
	}
}

func (f *Follower) startDownloads() {
	for range f.downloads.addWorkers() {
		f.goroutines.Go(func() { f.runDownloads(f.ctx) })
	}
}
