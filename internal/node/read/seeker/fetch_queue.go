package seeker

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/record"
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
	maxUnconfirmedRate, minLargeLength = 1_500_000, 48_000
	// exemptSmallCount smaller fetches start at once, so ordinary samples wait neither for a large one nor for a wrong estimate.
	// So does the first of each of that many topics, because the others can all be waiting for the servers of one.
	exemptSmallCount = 32
	// A fetch does not wait for one of dominanceFactor times its length.
	dominanceFactor = 8
	// recentLinkRate loses this share with each fetch.
	linkRateDecay = 1.0 / 16
	// A fetch that takes holdFactor times as long as the window needs, or as a later one of similar length, is waiting for servers, and leaves the window.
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

	mutex sync.Mutex
	// held is the window, by ascending startedAt.
	waiting, held []*queuedFetch
	// smallCountsByTopic divides heldSmallCount, and has no zero values.
	smallCountsByTopic map[record.TopicID]int
	// heldLength is the sum of the lengths in the window, and deliveredLength that of all successful fetches.
	heldLength, deliveredLength int
	heldSmallCount              int
	goodput                     float64
	goodputAt                   time.Time
	// recentLinkRate is the decaying maximum of estimateRate, up to maxUnconfirmedRate. Two slow servers can lower estimateRate.
	recentLinkRate float64
}

type queuedFetch struct {
	topic    record.TopicID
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
	err := q.runFetch(ctx, pin.Topic, length, func() bool {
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
func (q *fetchQueue) runFetch(ctx context.Context, topic record.TopicID, length int, download func() (isDelivered bool)) error {
	if length == 0 || ctx.Err() != nil || length < minLargeLength && q.estimateRate() == 0 {
		download()
		return nil
	}
	queued := &queuedFetch{topic: topic, length: length, decision: make(chan error, 1)}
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
		return fmt.Errorf("%w: %w", errLinkOverloaded, ctx.Err())
	}
}

// updateQueue applies change, and then starts the fetches that fit the window and refuses those that would miss their deadline.
func (q *fetchQueue) updateQueue(change func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	change()
	now, linkRate, precedingLength := time.Now(), max(q.estimateRate(), q.recentLinkRate), 0
	rate := max(linkRate, q.goodput)
	remaining := q.waiting[:0]
	for _, queued := range q.waiting {
		windowLength, windowRate := q.heldLength+queued.length, rate
		if queued.length >= minLargeLength || rate == 0 {
			windowRate = cmp.Or(max(min(linkRate, maxUnconfirmedRate), q.goodput), maxUnconfirmedRate)
		}
		isFirst := precedingLength == 0
		if isFirst {
			windowLength -= q.sumDominantLengths(queued)
		}
		fitsWindow := isFirst && float64(windowLength) <= windowRate*windowSeconds
		// The fetches in the window share the link, so each takes as long as all of them.
		isLate := rate > 0 && float64(windowLength)+float64(precedingLength)/refusalFactor > rate*queued.deadline.Sub(now).Seconds()
		switch {
		case q.heldLength == 0, q.isExempt(queued), fitsWindow && !isLate:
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

func (q *fetchQueue) isExempt(queued *queuedFetch) bool {
	return queued.length < minLargeLength &&
		(q.heldSmallCount < exemptSmallCount || q.smallCountsByTopic[queued.topic] == 0 && len(q.smallCountsByTopic) < exemptSmallCount)
}

// sumDominantLengths returns the part of heldLength for which queued does not wait.
func (q *fetchQueue) sumDominantLengths(queued *queuedFetch) (length int) {
	for _, other := range q.held {
		if other.length >= dominanceFactor*queued.length {
			length += other.length
		}
	}
	return length
}

// countHeld takes 1 for a fetch that enters the window, and -1 for one that leaves it.
func (q *fetchQueue) countHeld(queued *queuedFetch, change int) {
	if q.heldLength += change * queued.length; queued.length >= minLargeLength {
		return
	}
	if q.smallCountsByTopic == nil {
		q.smallCountsByTopic = map[record.TopicID]int{}
	}
	q.heldSmallCount += change
	if q.smallCountsByTopic[queued.topic] += change; q.smallCountsByTopic[queued.topic] == 0 {
		delete(q.smallCountsByTopic, queued.topic)
	}
}

func (q *fetchQueue) startFetch(queued *queuedFetch, now time.Time, holdSeconds float64) {
	q.held = append(q.held, queued)
	q.countHeld(queued, 1)
	queued.startedAt, queued.initialDeliveredLength = now, q.deliveredLength
	queued.holdTimer = time.AfterFunc(time.Duration(holdSeconds*float64(time.Second)), func() { q.updateQueue(func() { q.releaseWindow(queued) }) })
	queued.decision <- nil
}

func (q *fetchQueue) releaseWindow(queued *queuedFetch) {
	if queued.holdTimer != nil {
		queued.holdTimer.Stop()
		queued.holdTimer, q.held = nil, slices.DeleteFunc(q.held, func(other *queuedFetch) bool { return other == queued })
		q.countHeld(queued, -1)
	}
}

// releaseOvertaken removes the fetches that have taken holdFactor times as long as delivered. The link cannot have delayed only them.
func (q *fetchQueue) releaseOvertaken(delivered *queuedFetch) {
	maxAge := holdFactor * time.Since(delivered.startedAt)
	for index := 0; index < len(q.held) && time.Since(q.held[index].startedAt) > maxAge; {
		if other := q.held[index]; 2*other.length <= 3*delivered.length {
			q.releaseWindow(other)
		} else {
			index++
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
	q.releaseOvertaken(queued)
	q.recentLinkRate = max(min(q.estimateRate(), maxUnconfirmedRate), (1-linkRateDecay)*q.recentLinkRate)
	q.deliveredLength += queued.length
	goodput := float64(q.deliveredLength-queued.initialDeliveredLength) / max(time.Since(queued.startedAt), time.Millisecond).Seconds()
	if goodput >= q.goodput || time.Since(q.goodputAt) > goodputLifetime {
		q.goodput, q.goodputAt = goodput, time.Now()
	}
}
