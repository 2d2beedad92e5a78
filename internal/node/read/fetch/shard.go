package fetch

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/request"
)

const (
	// recordsPerPage is the typical number of records in a delta page.
	recordsPerPage = 200
	// A delta may have basePageLimit pages, for withdrawn and expired records, plus one page per
	// minRecordsPerPage live records. The limit stops a liar from sending pages forever.
	basePageLimit     = 256
	minRecordsPerPage = 16
	// largeDeltaHedgeDelay replaces the estimate from reply times, which concurrent large deltas inflate.
	largeDeltaHedgeDelay = 700 * time.Millisecond
	// freeParentCallCount parents, and then one member, are asked for the update of a split topic's shard outside the retry budget.
	freeParentCallCount = 2
	// baseRetention is how long servers hold a version that a delta can start from, in milliseconds.
	baseRetention = 20_000
)

// Base is what a client holds of a shard before a download. The zero value is empty.
type Base struct {
	// Shard may hold any earlier records under the shard's prefix.
	snapshot.Shard
	// Timestamp is when they were certified.
	Timestamp int64
	// ResumeAt, unless nil, is the position from which an interrupted download lacks the records.
	ResumeAt *merkle.Key
}

// IsWhole reports whether b has records and covers all positions, so that an update is probably small.
func (b Base) IsWhole() bool { return b.Len() > 0 && b.ResumeAt == nil }

// IsUsableFor reports whether servers probably retain b, so that they can send the exact delta to entry.
func (b Base) IsUsableFor(entry *snapshot.ManifestEntry) bool {
	return b.IsWhole() && entry.Timestamp-b.Timestamp < baseRetention
}

// Source selects the servers of a download.
type Source int

// Values of Source.
const (
	// SourceAny prefers the replicas.
	SourceAny Source = iota
	// SourceMembers is for the latest snapshot, which only the members hold yet.
	SourceMembers
)

// FetchShard returns all records of pin.Shards[shard], which must have its hashes. It transfers only their difference from base. With an
// error it returns the unverified base for the next attempt, so that a download can outlast its snapshot.
// With SourceMembers, it asks parents before the members.
func (c *Client) FetchShard(ctx context.Context, pin *Pin, shard int, base Base, source Source, parents ...netip.AddrPort) (Base, error) {
	entry := &pin.Shards[shard]
	if entry.Root == (merkle.Hash{}) {
		return Base{Timestamp: entry.Timestamp}, nil
	}
	var err error
	if base.ResumeAt != nil && base.Root() != entry.Root {
		if base, err = c.runTransfer(ctx, pin, shard, base, source, parents); err != nil {
			return base, err
		}
	}
	if base.Root() != entry.Root {
		if base, err = c.runTransfer(ctx, pin, shard, base, source, parents); err != nil {
			return base, err
		}
	}
	return Base{Shard: base.Shard, Timestamp: entry.Timestamp}, nil
}

// runTransfer downloads the records from base.ResumeAt, which yields an unverified base, or else the delta from base.
func (c *Client) runTransfer(ctx context.Context, pin *Pin, shard int, base Base, source Source, parents []netip.AddrPort) (result Base, err error) {
	entry := &pin.Shards[shard]
	transfer := c.newShardTransfer(pin, shard, base)
	e := exchange[snapshot.Shard]{client: c, pin: pin, policy: planDownload(entry, base), isSpread: true, call: transfer.downloadShard}
	if base.ResumeAt != nil {
		transfer.request.BaseRoot, transfer.request.BaseTimestamp, transfer.request.Start = merkle.Hash{}, 0, *base.ResumeAt
		e.call = transfer.downloadRemainder
	}
	e.accept = func(downloaded snapshot.Shard) error {
		if base.ResumeAt == nil && downloaded.Root() != entry.Root {
			return fmt.Errorf("delta does not lead to root=%x", entry.Root[:8])
		}
		result = Base{Shard: downloaded, Timestamp: base.Timestamp}
		return nil
	}
	switch {
	case source == SourceAny:
		err = e.askAnyServer(ctx, shard)
	case len(parents) == 0:
		err = e.askMembers(ctx, shard, e.policy.IsRetry)
	case e.queryParents(ctx, parents) != nil:
		c.LocateShards(ctx, pin)
		e.policy.IsPrepaid = !e.policy.IsRetry && len(pin.Shards) > 1
		err = e.askMembers(ctx, shard, true)
	}
	if err != nil {
		return transfer.applyProgress(base, entry.Timestamp), err
	}
	return result, nil
}

// queryParents makes one pass over parents, which hold the request while they load the shard themselves. A busy parent refuses the
// deltas of many shards at once. With one token of the retry budget each, the replica would fall further behind in every slot.
func (e exchange[Response]) queryParents(ctx context.Context, parents []netip.AddrPort) error {
	e.policy.HedgeDelay, e.policy.MaxCallCount = DeltaHoldTime, maxParentCallCount
	if len(e.pin.Shards) > 1 && !e.policy.IsRetry {
		e.policy.MaxCallCount, e.policy.IsFree = freeParentCallCount, true
	}
	ctx, cancel := context.WithTimeout(ctx, limitToHalf(ctx, MaxTimeout))
	defer cancel()
	return e.askServers(ctx, request.NewTier(parents))
}

// planDownload returns the policy for the delta from base to entry. After an outage all replicas need
// large deltas at once, so the retry budget pays for each and limits how many are in flight.
func planDownload(entry *snapshot.ManifestEntry, base Base) request.Policy {
	growth := int(entry.Count) - int(base.Weight())
	const withdrawalsPerRecord = 3 // by their length
	changeCount := max(growth, -growth/withdrawalsPerRecord, 1)
	policy := request.Policy{RoundTripCount: 2 + changeCount/recordsPerPage, ResponseLength: estimateDeltaLength(changeCount)}
	if base.IsUsableFor(entry) && max(growth, -growth) > recordsPerPage {
		policy.HedgeDelay = largeDeltaHedgeDelay
	}
	if base.Timestamp != 0 && entry.Timestamp-base.Timestamp >= baseRetention {
		policy.IsRetry, policy.ResponseLength = true, estimateDeltaLength(int(entry.Count))
	}
	return policy
}

func estimateDeltaLength(recordCount int) int {
	return snapshot.EstimateRankProofLength(recordCount, recordCount)
}
