package seeker

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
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
				err := queue.runFetch(ctx, testFetchLength, func() bool {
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
		largeErr := queue.runFetch(ctx, 10*testFetchLength, func() bool {
			smallErr = queue.runFetch(ctx, minLargeLength-1, func() bool { return true })
			return true
		})
		if largeErr != nil || smallErr != nil || time.Since(startedAt) != 0 || queue.heldSmallCount != 0 {
			t.Errorf("largeErr=%v, smallErr=%v after %s, heldSmallCount=%d", largeErr, smallErr, time.Since(startedAt), queue.heldSmallCount)
		}
	})
}
