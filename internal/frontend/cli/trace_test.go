package cli

import (
	"testing"
	"time"

	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/testing/testnet"
)

func TestSampleIsTracedOnRequest(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{})
	genesis := "--genesis=" + network.GenesisPath()
	network.AddProviders("workers", 2)
	_, remote := startNode(t, genesis, t.TempDir())
	testnet.WaitUntil(t, testnet.Timeout, "both providers are sampled", func() bool {
		return len(runForJSON[api.Result](t, "sample", "workers", genesis).Providers) == 2
	})
	for _, service := range []string{genesis, remote} {
		if untraced := runForJSON[api.Result](t, "sample", "workers", service); untraced.Trace != nil {
			t.Errorf("%s: trace=%+v without --trace", service, untraced.Trace)
		}
		startCommand(t, "sample", "workers", service, "--trace", "--tag=even", "--proof", t.TempDir()+"/proof").requireExit(exitSuccess, "fetch_round_trip", "trace: ")
	}

	startedAt := time.Now()
	trace := runForJSON[api.Result](t, "sample", "workers", genesis, "--trace").Trace
	elapsed := time.Since(startedAt).Seconds() * 1000
	durations, total := map[string]float64{}, 0.0
	for _, phase := range trace.Phases {
		durations[phase.Name], total = phase.DurationMilliseconds, total+phase.DurationMilliseconds
	}
	for _, name := range []string{"header", "pin_round_trip", "fetch_round_trip", "verification"} {
		if durations[name] <= 0 {
			t.Errorf("phase=%s took no time in a first lookup: %+v", name, trace)
		}
	}
	if total > elapsed || trace.CallCount < 3 || trace.ByteCount < 1000 {
		t.Errorf("trace=%+v, expected at most %.1f ms, and the calls for a header, a snapshot and records", trace, elapsed)
	}
}

func TestRefusedSampleIsTraced(t *testing.T) {
	t.Parallel()
	genesis := "--genesis=" + testnet.New(t, testnet.Options{PeerCount: 1}).GenesisPath()
	text := startCommand(t, "sample", "workers", genesis, "--trace")
	startCommand(t, "sample", "workers", genesis, "--trace", "--json").requireExit(exitRefused, `"trace":{"phases":[{"name":"header"`)
	text.requireExit(exitRefused, "pin_wait", "trace: ")
}
