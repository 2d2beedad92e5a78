package seeker

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/fetch"
)

// See journal/link-sharing.md.
const (
	// windowSeconds of the downlink's rate are in flight at once. It exceeds the time of an uncongested fetch, so the window can grow.
	windowSeconds = 0.75
	// Fetches of at least minLargeLength bytes get more than maxUnconfirmedRate, in bytes per second, only once the goodput has
	// shown it. A response that was read from a full socket buffer suggests any rate. Smaller fetches queue only on a slow link.
	maxUnconfirmedRate, minLargeLength = 1_500_000, 32_000
	// exemptSmallCount smaller fetches start at once, so ordinary samples wait neither for a large one nor for a wrong estimate.
	exemptSmallCount = 32
	// A fetch that takes holdFactor times as long as the window needs is waiting for servers, and leaves the window.
	holdFactor = 2
	// The queue is refused beyond what refusalFactor times the estimated rate would deliver, because the estimate is a lower bound.
	refusalFactor = 1.5
	// goodputLifetime is how long the best goodput outlasts worse ones.
	goodputLifetime = 2 * time.Second
)

var errLinkOverloaded = fmt.Errorf("%w: earlier lookups of this node fill its downlink until the timeout", rpc.ErrOverloaded)

// fetchQueue shares the downlink among the lookups of a seeker. Without it, too many would each get a part
// of their records and time out. Fetches start by ascending deadline. It is safe for concurrent use.
type fetchQueue struct {
	// estimateRate is request.Engine.EstimateDownlinkRate.
	estimateRate func() float64

	mutex   sync.Mutex
	waiting []*queuedFetch
	// heldLength is the sum of the lengths in the window, and deliveredLength that of all successful fetches.
	heldLength, deliveredLength int
	heldSmallCount              int
	goodput                     float64
	goodputAt                   time.Time
}

type queuedFetch struct {
	length   int
	deadline time.Time
	// decision receives nil when the fetch may start, or errLinkOverloaded.
	decision chan error

	startedAt              time.Time
	initialDeliveredLength int
	// holdTimer is nil unless the fetch is in the window.
	holdTimer *time.Timer
}

// rankFetcher is fetch.Client.FetchRanks or FetchAllRanks.
type rankFetcher func(context.Context, *Pin, []fetch.Selection) []fetch.RankResult

// fetchRanks calls download behind the queue. ctx needs a deadline.
func (q *fetchQueue) fetchRanks(ctx context.Context, pin *Pin, selections []fetch.Selection, download rankFetcher) (results []fetch.RankResult) {
	length := 0
	for _, selection := range selections {
		if len(selection.Ranks) > 0 {
			length += snapshot.EstimateRankProofLength(len(selection.Ranks), int(pin.Shards[selection.Shard].Count))
		}
	}
	err := q.runFetch(ctx, length, func() bool {
		results = download(ctx, pin, selections)
		return !slices.ContainsFunc(results, func(result fetch.RankResult) bool { return result.Err != nil })
	})
	for _, selection := range selections {
		if err != nil && len(selection.Ranks) > 0 {
			results = append(results, fetch.RankResult{Selection: selection, Err: err})
		}
	}
	return results
}

// runFetch calls download once the window has room for length bytes, or returns an error.
func (q *fetchQueue) runFetch(ctx context.Context, length int, download func() (isDelivered bool)) error {
	if length == 0 || length < minLargeLength && q.estimateRate() == 0 {
		download()
		return nil
	}
	queued := &queuedFetch{length: length, decision: make(chan error, 1)}
	queued.deadline, _ = ctx.Deadline()
	q.updateQueue(func() {
		index := len(q.waiting)
		for index > 0 && q.waiting[index-1].deadline.After(queued.deadline) {
			index--
		}
		q.waiting = slices.Insert(q.waiting, index, queued)
	})
	isDelivered := false
	defer q.updateQueue(func() { q.finishFetch(queued, isDelivered) })
	select {
	case err := <-queued.decision:
		isDelivered = err == nil && download()
		return err
	case <-ctx.Done():
		return fmt.Errorf("wait for earlier lookups of this node: %w", ctx.Err())
	}
}

// updateQueue applies change, and then starts the fetches that fit the window and refuses those that would miss their deadline.
func (q *fetchQueue) updateQueue(change func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	change()
	now, linkRate, precedingLength := time.Now(), q.estimateRate(), 0
	rate := max(linkRate, q.goodput)
	remaining := q.waiting[:0]
	for _, queued := range q.waiting {
		windowLength, windowRate := q.heldLength+queued.length, rate
		if queued.length >= minLargeLength || rate == 0 {
			windowRate = cmp.Or(max(min(linkRate, maxUnconfirmedRate), q.goodput), maxUnconfirmedRate)
		}
		isFirst, fitsWindow := precedingLength == 0, float64(windowLength) <= windowRate*windowSeconds
		// The fetches in the window share the link, so each takes as long as all of them.
		isLate := rate > 0 && float64(windowLength)+float64(precedingLength)/refusalFactor > rate*queued.deadline.Sub(now).Seconds()
		switch {
		case q.heldLength == 0, queued.length < minLargeLength && q.heldSmallCount < exemptSmallCount, isFirst && fitsWindow && !isLate:
			q.startFetch(queued, now, min(holdFactor*max(float64(windowLength)/windowRate, windowSeconds), fetch.MaxTimeout.Seconds()))
		case isLate && (!isFirst || fitsWindow): // The first one may still be on time once the window has drained.
			queued.decision <- errLinkOverloaded
		default:
			remaining, precedingLength = append(remaining, queued), precedingLength+queued.length
		}
	}
	clear(q.waiting[len(remaining):])
	q.waiting = remaining
}

func (q *fetchQueue) startFetch(queued *queuedFetch, now time.Time, holdSeconds float64) {
	q.heldLength += queued.length
	if queued.length < minLargeLength {
		q.heldSmallCount++
	}
	queued.startedAt, queued.initialDeliveredLength = now, q.deliveredLength
	queued.holdTimer = time.AfterFunc(time.Duration(holdSeconds*float64(time.Second)), func() { q.updateQueue(func() { q.releaseWindow(queued) }) })
	queued.decision <- nil
}

func (q *fetchQueue) releaseWindow(queued *queuedFetch) {
	if queued.holdTimer != nil {
		queued.holdTimer.Stop()
		queued.holdTimer, q.heldLength = nil, q.heldLength-queued.length
		if queued.length < minLargeLength {
			q.heldSmallCount--
		}
	}
}

// finishFetch measures the goodput as all that was delivered while queued ran.
func (q *fetchQueue) finishFetch(queued *queuedFetch, isDelivered bool) {
	q.releaseWindow(queued)
	if !isDelivered {
		q.waiting = slices.DeleteFunc(q.waiting, func(other *queuedFetch) bool { return other == queued })
		return
	}
	q.deliveredLength += queued.length
	goodput := float64(q.deliveredLength-queued.initialDeliveredLength) / max(time.Since(queued.startedAt), time.Millisecond).Seconds()
	if goodput >= q.goodput || time.Since(q.goodputAt) > goodputLifetime {
		q.goodput, q.goodputAt = goodput, time.Now()
	}
}
