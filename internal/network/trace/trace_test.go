package trace

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestOverlappingSpansMatchReference(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = 100
		random := rand.New(rand.NewPCG(1, 2))
		for range 50 {
			ctx, recorder := WithRecorder(t.Context())
			var highest [duration]Phase
			var spans sync.WaitGroup
			for range 8 {
				// Some spans are still open at the end.
				phase, start, length := Phase(random.IntN(int(PhaseCount))), random.IntN(duration), random.IntN(40)
				for offset := start; offset < min(start+length, duration); offset++ {
					highest[offset] = max(highest[offset], phase)
				}
				spans.Go(func() {
					time.Sleep(time.Duration(start))
					_, span := Start(ctx, phase)
					time.Sleep(time.Duration(length))
					span.End()
				})
			}
			var expected [PhaseCount]time.Duration
			for _, phase := range highest {
				expected[phase]++
			}
			time.Sleep(duration)
			if actual := recorder.Summarize().Durations; actual != expected {
				t.Errorf("durations=%v, expected %v", actual, expected)
			}
			spans.Wait()
		}
	})
}

func TestRequestBelongsToInnermostSpan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, recorder := WithRecorder(t.Context())
		ctx, fetch := Start(ctx, FetchWait)
		headerCtx, header := Start(ctx, Header)
		time.Sleep(50 * time.Nanosecond)
		AddRequest(headerCtx, Request{StartedAt: time.Now().Add(-50), EndedAt: time.Now(), ReplyTime: 40})
		header.End()
		time.Sleep(37 * time.Nanosecond)
		AddRequest(ctx, Request{StartedAt: time.Now().Add(-30), EndedAt: time.Now(), ReplyTime: 20, IsHedged: true})
		AddCalls(ctx, 2, 900)
		fetch.End()
		time.Sleep(1 * time.Nanosecond)
		expected := Summary{
			Durations: [PhaseCount]time.Duration{Header: 50, FetchWait: 7, FetchRoundTrip: 20, FetchTransfer: 10, Other: 1},
			CallCount: 2, ByteCount: 900, Fetch: Requests{ReplyTime: 20, IsHedged: true},
		}
		if actual := recorder.Summarize(); actual != expected {
			t.Errorf("summary=%+v, expected %+v", actual, expected)
		}
	})
}

func TestUntracedContextAllocatesNothing(t *testing.T) {
	allocationCount := testing.AllocsPerRun(100, func() {
		ctx, span := Start(t.Context(), PinWait)
		AddCalls(ctx, 1, 1)
		AddRequest(ctx, Request{})
		span.End()
	})
	if allocationCount != 0 {
		t.Errorf("allocationCount=%g, expected 0", allocationCount)
	}
}

// BenchmarkLookup runs the hooks of a lookup with one pin and one fetch.
func BenchmarkLookup(b *testing.B) {
	runHooks := func(ctx context.Context) {
		for _, phase := range []Phase{PinWait, FetchWait} {
			ctx, span := Start(ctx, phase)
			AddCalls(ctx, 1, 1000)
			for _, nestedPhase := range []Phase{Clock, Probes, Verification} {
				_, nested := Start(ctx, nestedPhase)
				nested.End()
			}
			AddRequest(ctx, Request{})
			span.End()
		}
	}
	b.Run("untraced", func(b *testing.B) {
		for b.Loop() {
			runHooks(b.Context())
		}
	})
	b.Run("traced", func(b *testing.B) {
		for b.Loop() {
			ctx, recorder := WithRecorder(b.Context())
			runHooks(ctx)
			recorder.Summarize()
		}
	})
}
