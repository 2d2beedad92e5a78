package health

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
)

func TestCallersShareProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		probeCount := 0
		monitor := NewMonitor(func(context.Context) error {
			probeCount++
			return nil
		})
		var callers sync.WaitGroup
		for range 20 {
			callers.Go(func() {
				for start := time.Now(); time.Since(start) < time.Minute; time.Sleep(100 * time.Millisecond) {
					if err := monitor.Check(t.Context()); err != nil {
						t.Error(err)
					}
				}
			})
		}
		callers.Wait()
		time.Sleep(time.Hour)
		monitor.Close()
		if expected := int(time.Minute / ProbeInterval); probeCount != expected {
			t.Errorf("probeCount=%d after a minute with callers and an hour without, expected %d", probeCount, expected)
		}
	})
}

func TestOldSuccessIsNotReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var failure error
		monitor := NewMonitor(func(context.Context) error {
			time.Sleep(probeTimeout)
			return failure
		})
		defer monitor.Close()
		if err := monitor.Check(t.Context()); err != nil {
			t.Fatal(err)
		}
		failure = errors.New("refused")
		time.Sleep(maxVerdictAge)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := monitor.Check(ctx); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("Check with a short deadline = %v", err)
		}
		if err := monitor.Check(t.Context()); !errors.Is(err, failure) || !errors.Is(monitor.GetFailure(), failure) {
			t.Errorf("Check = %v, GetFailure = %v, expected %v", err, monitor.GetFailure(), failure)
		}
	})
}

func TestProbesShrinkAsTheRosterGrows(t *testing.T) {
	for rosterSize, expectedCount := range map[int]int{160: 16, 5_000: 16, 20_000: 4, 200_000: 1} {
		header := &epoch.Header{RosterSize: rosterSize, Layout: epoch.Layout{CohortCount: 16}, Cohorts: slices.Repeat([]epoch.CohortInfo{{Size: 160}}, 16)}
		if topics := drawTopics(header, false); len(topics) != expectedCount {
			t.Errorf("rosterSize=%d: %d topics, expected %d", rosterSize, len(topics), expectedCount)
		}
		if topics := drawTopics(header, true); len(topics) != 16 {
			t.Errorf("rosterSize=%d: %d topics with a seat, expected 16", rosterSize, len(topics))
		}
	}
}
