package follower

import (
	"bytes"
	"context"
	"fmt"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/node/read/fetch"
)

const (
	maxConcurrentShards = 32
	// After a timeout, one whole shard is downloaded at a time per recordsPerDownload records that had arrived, and at
	// least minDownloadCount. On a slow link, more would not complete one page.
	recordsPerDownload = 1000
	minDownloadCount   = 2
)

// Version is a whole topic at one snapshot. It is immutable once it is shared.
type Version struct {
	Pin *fetch.Pin
	// Shards holds the tree of each element of Pin.Shards. Those outside Placement.Stripe are empty.
	Shards []snapshot.Shard
	// Records holds each shard's live records by rank. It is nil until VerifyRecords succeeds.
	Records [][]record.Verified

	// bases is Shards, except that it keeps the last known records of an unavailable shard. Without
	// them, every replica would download the whole topic when an outage ends.
	bases []fetch.Base
	// maxDownloadCount limits the concurrent downloads of whole shards. It is maxConcurrentShards unless the last attempt timed out.
	maxDownloadCount int
	// isReplica exempts the shards with an old but whole base from maxDownloadCount. Their catch-up adds no
	// records, so it would run minDownloadCount at a time and finish stale. The retry budget paces it.
	isReplica bool
	// stripe is the part of the topic that a replica's version covers.
	stripe   epoch.StripePrefix
	loadedAt time.Time
}

// ShardError reports the shard that prevented a version from loading.
type ShardError struct {
	Prefix epoch.Prefix
	Cause  error
}

func (e *ShardError) Error() string { return fmt.Sprintf("prefix=%q: %v", e.Prefix, e.Cause) }

func (e *ShardError) Unwrap() error { return e.Cause }

// LoadVersion downloads the records of pin as a difference from base, which can be nil.
// Its error is a *ShardError. The version is then usable only as the next base.
func LoadVersion(ctx context.Context, client *fetch.Client, pin *fetch.Pin, base *Version) (*Version, error) {
	version := newVersion(pin, base)
	return version, version.fetchShards(ctx, client, version.listOutdated(), fetch.SourceAny, nil, func(_, _ snapshot.Shard) {})
}

// CountHeldRecords returns the number of records in v as a base.
func (v *Version) CountHeldRecords() (count int) {
	for _, base := range v.bases {
		count += base.Len()
	}
	return count
}

// HasExtendedDownload reports whether v holds more records than previous of a shard that
// previous, which can be nil, had not finished.
func (v *Version) HasExtendedDownload(previous *Version) bool {
	for i, entry := range v.Pin.Shards {
		if base := previous.selectPrefix(entry.Prefix); !base.IsUsableFor(&entry) && v.bases[i].Len() > base.Len() {
			return true
		}
	}
	return false
}

// newVersion returns a version of pin that has only its bases, which it takes from base.
func newVersion(pin *fetch.Pin, base *Version) *Version {
	v := &Version{Pin: pin, Shards: make([]snapshot.Shard, len(pin.Shards)), bases: make([]fetch.Base, len(pin.Shards)), maxDownloadCount: maxConcurrentShards}
	if base != nil {
		v.maxDownloadCount = base.maxDownloadCount
	}
	for i := range pin.Shards {
		v.bases[i] = base.selectPrefix(pin.Shards[i].Prefix)
	}
	return v
}

// listOutdated completes the shards whose base has the certified root, and returns the indexes of the other available ones.
func (v *Version) listOutdated() (outdated []int) {
	for i, entry := range v.Pin.Shards {
		switch {
		case entry.Incomplete && entry.Root == (merkle.Hash{}):
		case entry.Root == v.bases[i].Root():
			v.Shards[i], v.bases[i].Timestamp, v.bases[i].ResumeAt = v.bases[i].Shard, entry.Timestamp, nil
		default:
			outdated = append(outdated, i)
		}
	}
	return outdated
}

// countMinChanges returns the changes to the shards at indexes that their populations reveal.
func (v *Version) countMinChanges(indexes []int) (count int) {
	for _, i := range indexes {
		growth := int(v.Pin.Shards[i].Count) - int(v.bases[i].Weight())
		count += max(growth, -growth)
	}
	return count
}

// fetchShards completes the shards at indexes, and calls onFetched concurrently for each. source and parents are those
// of fetch.Client.FetchShard. After an error, v is still usable as a base.
func (v *Version) fetchShards(ctx context.Context, client *fetch.Client, indexes []int, source fetch.Source, parents []netip.AddrPort, onFetched func(base, shard snapshot.Shard)) error {
	if len(indexes) > 0 && len(parents) == 0 {
		client.LocateShards(ctx, v.Pin)
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentShards)
	var addedCount atomic.Int64
	downloads := semaphore.NewWeighted(int64(v.maxDownloadCount))
	for _, i := range indexes {
		group.Go(func() (err error) {
			entry, base := &v.Pin.Shards[i], v.bases[i]
			if !base.IsUsableFor(entry) && (!v.isReplica || !base.IsWhole()) {
				if err := downloads.Acquire(ctx, 1); err != nil {
					return &ShardError{entry.Prefix, err}
				}
				defer downloads.Release(1)
			}
			v.bases[i], err = client.FetchShard(ctx, v.Pin, i, base, source, parents...)
			if addedCount.Add(int64(v.bases[i].Len() - base.Len())); err != nil {
				return &ShardError{entry.Prefix, err}
			}
			v.Shards[i] = v.bases[i].Shard
			onFetched(base.Shard, v.Shards[i])
			return nil
		})
	}
	err := group.Wait()
	if v.maxDownloadCount = maxConcurrentShards; err != nil && ctx.Err() != nil {
		v.maxDownloadCount = min(max(int(addedCount.Load())/recordsPerDownload, minDownloadCount), maxConcurrentShards)
	}
	return err
}

// selectPrefix returns the records of v under prefix, so a split or a merge needs no new download.
func (v *Version) selectPrefix(prefix epoch.Prefix) (selected fetch.Base) {
	if v == nil {
		return selected
	}
	changes := merkle.Changes[snapshot.Entry]{}
	for i, entry := range v.Pin.Shards {
		if entry.Prefix == prefix {
			return v.bases[i]
		}
		if !entry.Prefix.Overlaps(prefix) {
			continue
		}
		selected.Timestamp = max(selected.Timestamp, v.bases[i].Timestamp)
		for leaf := range v.bases[i].All() {
			if prefix.Contains(leaf.Key) {
				changes.Put(leaf)
			}
		}
	}
	selected.Tree = selected.Update(changes)
	return selected
}

// VerifyRecords checks the signature, network and topic of every live record that base, which can
// be nil, does not hold verified already. Its error is a *ShardError.
func (v *Version) VerifyRecords(base *Version) (err error) {
	records := make([][]record.Verified, len(v.Shards))
	for i, entry := range v.Pin.Shards {
		if records[i], err = v.verifyShard(i, base); err != nil {
			return &ShardError{entry.Prefix, err}
		}
	}
	v.Records = records
	return nil
}

func (v *Version) verifyShard(shard int, base *Version) ([]record.Verified, error) {
	known := base.indexRecords(v.Pin.Shards[shard].Prefix)
	verified := make([]record.Verified, 0, v.Shards[shard].Weight())
	var pending []record.Record
	var pendingRanks []int
	for leaf := range v.Shards[shard].All() {
		if leaf.Weight == 0 {
			continue
		}
		held := leaf.Value.Record
		previous := known[held.Provider()]
		if !bytes.Equal(previous.Bytes(), held.Bytes()) {
			pending, pendingRanks = append(pending, held), append(pendingRanks, len(verified))
		}
		verified = append(verified, previous)
	}
	checked, err := record.VerifyAll(v.Pin.Header.Network, v.Pin.Topic, pending)
	if err != nil {
		return nil, err
	}
	for i, rank := range pendingRanks {
		verified[rank] = checked[i]
	}
	return verified, nil
}

// indexRecords returns the verified records of the shards that overlap prefix, by provider.
func (v *Version) indexRecords(prefix epoch.Prefix) map[record.PublicKey]record.Verified {
	if v == nil {
		return nil
	}
	byProvider := map[record.PublicKey]record.Verified{}
	for i, records := range v.Records {
		if v.Pin.Shards[i].Prefix.Overlaps(prefix) {
			for _, verified := range records {
				byProvider[verified.Provider()] = verified
			}
		}
	}
	return byProvider
}
