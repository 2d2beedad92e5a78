package seeker

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/node/read/fetch"
	"example.com/cohortnet/internal/protocol/sampling"
)

// Values of ListOptions.Limit.
const (
	DefaultListLimit = 1_000
	MaxListLimit     = 5_000
)

// cursorPrefix versions the cursor format. The hexadecimal position of the page's last record, or of the end of a skipped shard, follows it.
const cursorPrefix = "c1"

// ListOptions describes one page of a listing.
type ListOptions struct {
	// Cursor is the NextCursor of the previous page, or empty for the first page.
	Cursor string
	// Limit is the number of records to examine, or 0 for DefaultListLimit. A page holds those that
	// match Filter, so it can be empty without being the last one.
	Limit        int
	AllowPartial bool
	Filter       sampling.Filter
}

// List returns one page of topic's providers in position order. Each page uses a fresh snapshot
// and is proven to start directly after its cursor, so complete pages list each provider that stays
// registered exactly once.
func (s *Seeker) List(ctx context.Context, topic record.TopicID, options ListOptions) (*Result, error) {
	if options.Limit < 0 || options.Limit > MaxListLimit {
		return nil, fmt.Errorf("%w: limit=%d, expected 0 to %d", ErrInvalidArgument, options.Limit, MaxListLimit)
	}
	if err := options.Filter.Validate(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	after, err := parseCursor(options.Cursor)
	if err != nil {
		return nil, err
	}
	ctx, cancel := s.applyTimeout(ctx)
	defer cancel()
	result, err := s.pinSnapshot(ctx, topic, options.AllowPartial)
	if err != nil {
		return nil, err
	}
	start, err := s.locateCursor(ctx, result, after)
	if err != nil {
		result.addFault(newFault(result.Shards[start.Shard].Prefix, err))
		result.skipShard(start.Shard)
		return s.finishLookup(result, options.AllowPartial)
	}
	page, isLastPage := selectPage(result.Shards, start, cmp.Or(options.Limit, DefaultListLimit))
	removeExcludedRanks(page, &options.Filter, s.fetchTagRanks(ctx, result, &options.Filter))
	selections := s.fetchPage(ctx, result, page)
	// One unavailable shard can use up the timeout of the others, so the next page continues with those.
	isLastPage = isLastPage && isPageEndFetched(page, selections)
	if !isLastPage && len(selections) == 0 {
		result.skipShard(page[slices.IndexFunc(page, func(selection fetch.Selection) bool { return len(selection.Ranks) > 0 })].Shard)
	} else if !isLastPage {
		last := selections[len(selections)-1].Record
		result.NextCursor = formatCursor(epoch.ComputePosition(last.Topic(), last.Provider()))
	}
	s.addAccepted(ctx, result, selections, options.Filter.WithCache())
	return s.finishLookup(result, options.AllowPartial)
}

// locateCursor returns the first position that follows after, which can be nil. With an error, it returns the shard that failed.
func (s *Seeker) locateCursor(ctx context.Context, result *Result, after *merkle.Key) (sampling.Position, error) {
	if after == nil {
		return sampling.Position{}, nil
	}
	shard := result.findShard(*after)
	if *after == computeLastPosition(result.Shards[shard].Prefix) {
		return sampling.Position{Shard: shard + 1}, nil
	}
	located, err := s.fetcher.FetchKey(ctx, result.Pin, shard, *after)
	return sampling.Position{Shard: shard, Rank: uint64(located.NextRank)}, err
}

// skipShard lets a partial listing continue behind r.Shards[shard], which is unavailable.
func (r *Result) skipShard(shard int) {
	if shard < len(r.Shards)-1 {
		r.NextCursor = formatCursor(computeLastPosition(r.Shards[shard].Prefix))
	}
}

// computeLastPosition returns the digits of prefix, followed by one bits.
func computeLastPosition(prefix epoch.Prefix) merkle.Key {
	position := merkle.Key(bytes.Repeat([]byte{0xff}, len(merkle.Key{})))
	freeBitCount := 16 - 2*prefix.Depth()
	binary.BigEndian.PutUint16(position[:], uint16(prefix)<<freeBitCount|uint16(1<<freeBitCount-1))
	return position
}

// FindProvider returns the registration of provider. A complete result without providers proves
// that it has none. Only the shard that would hold it needs to be available, so the result
// describes only that shard.
func (s *Seeker) FindProvider(ctx context.Context, topic record.TopicID, provider record.PublicKey) (*Result, error) {
	ctx, cancel := s.applyTimeout(ctx)
	defer cancel()
	result, err := s.describeSnapshot(ctx, topic, false)
	if err != nil {
		return nil, err
	}
	position := epoch.ComputePosition(topic, provider)
	result.Faults = slices.DeleteFunc(result.Faults, func(fault Fault) bool { return !fault.Prefix.Contains(position) })
	if len(result.Faults) > 0 {
		return s.finishLookup(result, false)
	}
	shard := result.findShard(position)
	result.SnapshotTime = result.Shards[shard].Timestamp
	located, err := s.fetcher.FetchKey(ctx, result.Pin, shard, position)
	if err != nil {
		result.addFault(newFault(result.Shards[shard].Prefix, err))
		return s.finishLookup(result, false)
	}
	if located.IsLive {
		s.addAccepted(ctx, result, []sampling.Selection{{Position: sampling.Position{Shard: shard}, Record: located.Record}}, sampling.Filter{})
	}
	result.Shards, result.Population = result.Shards[shard:shard+1], result.Shards[shard].Count
	return s.finishLookup(result, false)
}

// findShard returns the index of the shard that contains position. A verified manifest covers all positions.
func (r *Result) findShard(position merkle.Key) int {
	return slices.IndexFunc(r.Shards, func(shard Shard) bool { return shard.Prefix.Contains(position) })
}

func formatCursor(position merkle.Key) string { return cursorPrefix + hex.EncodeToString(position[:]) }

// parseCursor returns nil for the empty cursor.
func parseCursor(cursor string) (*merkle.Key, error) {
	if cursor == "" {
		return nil, nil
	}
	digits, hasPrefix := strings.CutPrefix(cursor, cursorPrefix)
	position, err := hex.DecodeString(digits)
	if !hasPrefix || err != nil || len(position) != len(merkle.Key{}) {
		return nil, fmt.Errorf("%w: cursor=%.80q is not the next cursor of a page", ErrInvalidArgument, cursor)
	}
	return (*merkle.Key)(position), nil
}

// selectPage returns up to limit consecutive positions from start, and whether no position follows them.
func selectPage(shards []Shard, start sampling.Position, limit int) (page []fetch.Selection, isLastPage bool) {
	for shard, rank := start.Shard, start.Rank; shard < len(shards); shard, rank = shard+1, 0 {
		selection := fetch.Selection{Shard: shard}
		for ; rank < shards[shard].Count && limit > 0; rank, limit = rank+1, limit-1 {
			selection.Ranks = append(selection.Ranks, uint32(rank))
		}
		if page = append(page, selection); rank < shards[shard].Count {
			return page, false
		}
	}
	return page, true
}

// isPageEndFetched reports whether page is empty, or selections ends with its last rank.
func isPageEndFetched(page []fetch.Selection, selections []sampling.Selection) bool {
	last, exists := findLastPosition(page)
	return !exists || len(selections) > 0 && selections[len(selections)-1].Position == last
}

func findLastPosition(page []fetch.Selection) (last sampling.Position, exists bool) {
	for _, selection := range page {
		if len(selection.Ranks) > 0 {
			last, exists = sampling.Position{Shard: selection.Shard, Rank: uint64(slices.Max(selection.Ranks))}, true
		}
	}
	return last, exists
}

// removeExcludedRanks removes the ranks that filter is proven to reject. The page's last rank stays, as its cursor.
func removeExcludedRanks(page []fetch.Selection, filter *sampling.Filter, tagRanks []snapshot.TagRanks) {
	last, _ := findLastPosition(page)
	rankFilter := filter.NewRankFilter(tagRanks)
	for i, selection := range page {
		page[i].Ranks = slices.DeleteFunc(selection.Ranks, func(rank uint32) bool {
			position := sampling.Position{Shard: selection.Shard, Rank: uint64(rank)}
			return position != last && rankFilter.Excludes(position)
		})
	}
}

// fetchPage returns the records of page that are available, and adds a fault to result for the others.
func (s *Seeker) fetchPage(ctx context.Context, result *Result, page []fetch.Selection) (selections []sampling.Selection) {
	for _, outcome := range s.queue.fetchRanks(ctx, result.Pin, page, s.fetcher.FetchRanks) {
		if outcome.Err != nil {
			result.addFault(newFault(result.Shards[outcome.Shard].Prefix, outcome.Err))
		}
		for i, fetched := range outcome.Records {
			position := sampling.Position{Shard: outcome.Shard, Rank: uint64(outcome.Ranks[i])}
			selections = append(selections, sampling.Selection{Position: position, Record: fetched})
		}
	}
	return selections
}

// addAccepted verifies the selections that filter accepts and adds them to result.
func (s *Seeker) addAccepted(ctx context.Context, result *Result, selections []sampling.Selection, filter sampling.Filter) {
	verifier := s.newRecordVerifier(result.Pin, len(selections))
	// Signature checks take time, so leases are judged again after them.
	for isPending := true; isPending; isPending = verifier.verifyPending(ctx, selections) || s.hasExpiredSelection(&filter, selections) {
		result.CheckedAt = s.getLeaseHorizon()
		selections = slices.DeleteFunc(selections, func(selection sampling.Selection) bool {
			result.addLapse(selection.Position.Shard, selection.Record, &filter)
			return !filter.Accepts(selection.Record, result.CheckedAt)
		})
	}
	result.Providers = verifier.listProviders(result, selections)
}
