package seeker

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
)

// testFetchLength takes half a second at testRate, so one fits the window.
const testRate, testFetchLength = 100_000, 50_000

type fetchOutcome struct {
	err     error
	endedAt time.Duration
}

// runFetches queues one fetch per timeout, in that order. Each takes its element of durations, and is delivered if that is within the timeout.
func runFetches(t *testing.T, timeouts, durations []time.Duration) (outcomes []fetchOutcome) {
	synctest.Test(t, func(t *testing.T) {
		queue, startedAt := &fetchQueue{estimateRate: func() float64 { return testRate }}, time.Now()
		outcomes = make([]fetchOutcome, len(timeouts))
		var fetches sync.WaitGroup
		for index, timeout := range timeouts {
			fetches.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				err := queue.runFetch(ctx, record.TopicID{}, testFetchLength, func() bool {
					time.Sleep(durations[index])
					return durations[index] < timeout
				})
				outcomes[index] = fetchOutcome{err, time.Since(startedAt)}
			})
			synctest.Wait()
		}
		if fetches.Wait(); queue.heldLength != 0 || len(queue.waiting) != 0 {
			t.Errorf("heldLength=%d and waitingCount=%d remain", queue.heldLength, len(queue.waiting))
		}
	})
	return outcomes
}

func TestFetchOfTheOldestLookupStartsFirst(t *testing.T) {
	const step = time.Second / 2
	outcomes := runFetches(t, []time.Duration{5 * time.Second, 5 * time.Second, 4 * time.Second}, []time.Duration{step, step, step})
	if expected := []fetchOutcome{{nil, step}, {nil, 3 * step}, {nil, 2 * step}}; !slices.Equal(outcomes, expected) {
		t.Errorf("outcomes=%v, expected %v", outcomes, expected)
	}
}

func TestFetchesBeyondTheLinkAreRefusedAtOnce(t *testing.T) {
	const fetchCount, timeout = 40, 5200 * time.Millisecond
	outcomes := runFetches(t, slices.Repeat([]time.Duration{timeout}, fetchCount), slices.Repeat([]time.Duration{time.Second / 2}, fetchCount))
	for index, outcome := range outcomes {
		if index < 10 && outcome.err != nil || index >= 15 && (!errors.Is(outcome.err, errLinkOverloaded) || outcome.endedAt != 0) {
			t.Errorf("index=%d: err=%v after %s", index, outcome.err, outcome.endedAt)
		}
	}
}

func TestStalledFetchLeavesTheWindow(t *testing.T) {
	outcomes := runFetches(t, []time.Duration{5 * time.Second, 5 * time.Second}, []time.Duration{5 * time.Second, time.Second / 2})
	if expected := (fetchOutcome{nil, 2 * time.Second}); outcomes[1] != expected {
		t.Errorf("outcome=%v, expected %v", outcomes[1], expected)
	}
}

func TestSmallFetchDoesNotWaitForALargeOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, startedAt := &fetchQueue{estimateRate: func() float64 { return testRate }}, time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		var smallErr error
		largeErr := queue.runFetch(ctx, record.TopicID{}, 10*testFetchLength, func() bool {
			smallErr = queue.runFetch(ctx, record.TopicID{}, minLargeLength-1, func() bool { return true })
			return true
		})
		if largeErr != nil || smallErr != nil || time.Since(startedAt) != 0 || queue.heldSmallCount != 0 {
			t.Errorf("largeErr=%v, smallErr=%v after %s, heldSmallCount=%d", largeErr, smallErr, time.Since(startedAt), queue.heldSmallCount)
		}
	})
}

// fastRate gives a window of 1,125,000 bytes.
const fastRate = maxUnconfirmedRate

// testQueue starts fetches with a timeout of 5 s.
type testQueue struct {
	fetchQueue
	t        *testing.T
	linkRate atomic.Int64
	fetches  sync.WaitGroup
}

func runOnQueue(t *testing.T, test func(*testing.T, *testQueue)) {
	synctest.Test(t, func(t *testing.T) {
		queue := &testQueue{t: t}
		queue.linkRate.Store(fastRate)
		queue.estimateRate = func() float64 { return float64(queue.linkRate.Load()) }
		test(t, queue)
		if queue.fetches.Wait(); queue.heldLength != 0 || queue.heldSmallCount != 0 || len(queue.held)+len(queue.smallCountsByTopic)+len(queue.waiting) != 0 {
			t.Errorf("heldLength=%d, heldSmallCount=%d, heldCount=%d, topicCount=%d and waitingCount=%d remain",
				queue.heldLength, queue.heldSmallCount, len(queue.held), len(queue.smallCountsByTopic), len(queue.waiting))
		}
	})
}

// addFetch returns the outcome of a fetch that takes duration once it has started. It is valid after q.fetches.Wait.
func (q *testQueue) addFetch(topicIndex byte, length int, duration time.Duration) *fetchOutcome {
	const timeout = 5 * time.Second
	outcome, addedAt := &fetchOutcome{}, time.Now()
	q.fetches.Go(func() {
		ctx, cancel := context.WithTimeout(q.t.Context(), timeout)
		defer cancel()
		outcome.err = q.runFetch(ctx, record.TopicID{topicIndex}, length, func() bool {
			time.Sleep(duration)
			return duration < timeout
		})
		outcome.endedAt = time.Since(addedAt)
	})
	synctest.Wait()
	return outcome
}

func (q *testQueue) requireNoWait(duration time.Duration, outcomes ...*fetchOutcome) {
	q.t.Helper()
	q.fetches.Wait()
	for index, outcome := range outcomes {
		if outcome.err != nil || outcome.endedAt != duration {
			q.t.Fatalf("index=%d: err=%v after %s, expected success after %s", index, outcome.err, outcome.endedAt, duration)
		}
	}
}

const shortDuration, stalledDuration = 100 * time.Millisecond, 5 * time.Second

func TestDefaultSampleOfALargeTopicIgnoresTheRateEstimate(t *testing.T) {
	runOnQueue(t, func(_ *testing.T, queue *testQueue) {
		queue.linkRate.Store(10_000)
		// 50 providers, 5 reserves and 2 prefetched records, of 250,000 in 64 shards.
		length := 57 * snapshot.EstimateRankProofLength(1, 250_000/64)
		queue.requireNoWait(shortDuration, queue.addFetch(0, length, shortDuration), queue.addFetch(0, length, shortDuration))
	})
}

func TestFilteredSampleDoesNotWaitForAMuchLargerFetch(t *testing.T) {
	runOnQueue(t, func(_ *testing.T, queue *testQueue) {
		queue.addFetch(0, 3_000_000, 2*time.Second)
		queue.requireNoWait(shortDuration, queue.addFetch(0, 100_000, shortDuration))
	})
}

func TestSlowSendersDoNotLowerTheRateAtOnce(t *testing.T) {
	runOnQueue(t, func(_ *testing.T, queue *testQueue) {
		queue.requireNoWait(time.Second, queue.addFetch(0, 20_000, time.Second))
		queue.linkRate.Store(10_000)
		queue.requireNoWait(time.Second, queue.addFetch(0, 20_000, time.Second))
		var outcomes []*fetchOutcome
		for range 8 {
			outcomes = append(outcomes, queue.addFetch(0, 100_000, shortDuration))
		}
		queue.requireNoWait(shortDuration, outcomes...)
	})
}

// Three quarters of 100 fetches per second wait for a silent server.
func TestStalledFetchesDelayNoOthersOnAnIdleLink(t *testing.T) {
	runOnQueue(t, func(_ *testing.T, queue *testQueue) {
		var outcomes []*fetchOutcome
		for index := range 400 {
			if time.Sleep(10 * time.Millisecond); index%4 != 0 {
				queue.addFetch(0, 40_000, stalledDuration)
			} else {
				outcomes = append(outcomes, queue.addFetch(0, 40_000, shortDuration))
			}
		}
		queue.requireNoWait(shortDuration, outcomes...)
	})
}

func TestStalledTopicDoesNotBlockAnother(t *testing.T) {
	runOnQueue(t, func(_ *testing.T, queue *testQueue) {
		for range 400 {
			queue.addFetch(0, 30_000, stalledDuration)
		}
		queue.requireNoWait(shortDuration, queue.addFetch(1, 30_000, shortDuration), queue.addFetch(2, 30_000, shortDuration))
	})
}

// The servers are not at fault, so the reason must not be ReasonUnavailable.
func TestTimeoutInTheQueueIsAnOverload(t *testing.T) {
	runOnQueue(t, func(t *testing.T, queue *testQueue) {
		queue.addFetch(0, 6_000_000, stalledDuration)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := queue.runFetch(ctx, record.TopicID{}, 1_000_000, func() bool { return true }); !rpc.IsOverload(err) {
			t.Errorf("err=%v, expected an overload", err)
		}
	})
}
