package checker

import (
	"math"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"example.com/cohortnet/internal/testing/history"
)

// writeTimedHost writes 5 lookups/s of 100 ms. Before 100 s, every 50th lookup of host 1 loses 400 ms
// in its fetch, and that host has 30% steal time. Afterwards all lookups return 2 of 2 or 4 providers as partial.
func writeTimedHost(m *model, host int, records []*modelRecord) {
	snapshot := m.takeSnapshot(2)
	for index := range 5 * modelDuration {
		at := float64(index) / 5
		lookup := snapshot.newLookup(at)
		lookup.Stream, lookup.Host, lookup.Region, lookup.Count = "hot|topic", host, []string{"europe", "asia"}[host], 2
		lookup.Trace = &history.Trace{Phases: map[string]int64{"pin_round_trip": 40_000, "fetch_round_trip": 60_000}, CallCount: 2}
		if at >= 100 {
			lookup.Status, lookup.AllowPartial, lookup.Reason, lookup.AffectedPrefixes = history.StatusPartial, true, "stale", []string{"00"}
			lookup.Count += 2 * host
		} else if host == 1 && index%50 == 0 {
			lookup.End, lookup.Trace.Phases["fetch_wait"], lookup.Trace.Fetch.IsHedged = getModelTime(at+0.5), 400_000, true
		}
		m.writeLookup(lookup, records...)
	}
	for second := -1.0; second < modelDuration+2; second += 2 {
		steal, startedAt, base := 0.3*float64(host)*min(second, 101), getModelTime(-1), 1000.0
		if second > 150 {
			startedAt, base = getModelTime(151), 5000 // Another machine has replaced the host.
		}
		m.writer.Write(history.Event{Machine: &history.Machine{Time: getModelTime(second), Host: host, StartedAt: startedAt, MachineCounters: history.MachineCounters{
			UserSeconds: base + second/2, StealSeconds: steal, IdleSeconds: second/2 - steal, CPUPressureSeconds: second / 10, SentBytes: 250_000 * second,
		}}})
		m.writer.Write(history.Event{Resource: &history.Resource{Time: getModelTime(second), CPUSeconds: 10 + second/4}})
	}
}

func TestTimingOfMergedTallies(t *testing.T) {
	t.Parallel()
	m := newModel(t, 1)
	records := []*modelRecord{m.saveRecord(m.addProvider(false), 0, 600), m.saveRecord(m.addProvider(false), 0, 600)}
	truthPaths := []string{m.writer.Path()}
	writeTally := func(options Options) string {
		truth, err := LoadTruth(truthPaths, options)
		requireNoError(t, err)
		tally, err := truth.CheckLookups([]string{m.writer.Path()})
		requireNoError(t, err)
		path := filepath.Join(t.TempDir(), "tally")
		requireNoError(t, tally.WriteFile(path))
		return path
	}
	var tallyPaths []string
	for host := range 2 {
		m.startFile()
		writeTimedHost(m, host, records)
		tallyPaths = append(tallyPaths, writeTally(Options{TimeRanges: []TimeRange{{20, 100}, {100, 900}}}))
	}
	if _, err := ReadTallies([]string{tallyPaths[0], writeTally(Options{})}); err == nil || !strings.Contains(err.Error(), "intervals=") {
		t.Errorf("error=%v for tallies with different intervals", err)
	}
	tally, err := ReadTallies(tallyPaths)
	requireNoError(t, err)
	truth, err := LoadTruth(truthPaths, Options{})
	requireNoError(t, err)
	report, err := truth.BuildReport(tally)
	requireNoError(t, err)
	if expected := []TimeRange{{0, 200}, {20, 100}, {100, 200}}; !reflect.DeepEqual(tally.listTimeRanges(), expected) {
		t.Fatalf("timeRanges=%v, expected %v", tally.listTimeRanges(), expected)
	}

	early, late := report.Timings[1], report.Timings[2]
	stream, partial := early.Streams["hot|topic"], late.Streams["hot|topic"].Partial
	for name, figure := range map[string]struct{ actual, expected float64 }{
		"lookups_per_second":        {stream.LookupsPerSecond, 10},
		"typical.total_ms":          {stream.Typical.TotalMillis, 100},
		"typical.pin_round_trip":    {stream.Typical.PhaseMillis["pin_round_trip"], 40},
		"typical.fetch_wait":        {stream.Typical.PhaseMillis["fetch_wait"], 0},
		"slowest.fetch_wait":        {stream.Slowest.PhaseMillis["fetch_wait"], 400},
		"slowest.hedged_fetch":      {stream.Slowest.CauseFractions["hedged_fetch"], 1},
		"all.hedged_fetch":          {stream.All.CauseFractions["hedged_fetch"], 0.01},
		"regions.asia.p99":          {*stream.Regions["asia"].LatencyMillis.P99, 500},
		"least_steal.p99":           {*stream.QuietLatencyMillis.P99, 100},
		"most_steal.p99":            {*stream.StarvedLatencyMillis.P99, 500},
		"machines.steal_percent":    {early.Machines[1].StealPercent, 30},
		"machines.pressure_percent": {early.Machines[1].CPUPressurePercent, 10},
		"machines.sent_mbit_s":      {early.Machines[0].SentMbitPerSecond, 2},
		"replaced.user_percent":     {late.Machines[0].UserPercent, 50},
		"cpu_cores":                 {early.CPUCores["model"], 0.5},
		"cpu_ms_per_lookup":         {early.CPUMillisPerLookup, 50},
		"partial.mean_size":         {partial.MeanSize, 2},
		"partial.usable_fraction":   {partial.UsableFraction, 0.5},
		"partial.p99":               {*partial.LatencyMillis.P99, 100},
	} {
		if math.Abs(figure.actual-figure.expected) > 0.01*figure.expected+1e-6 {
			t.Errorf("%s=%v, expected %v", name, figure.actual, figure.expected)
		}
	}
	table := string(report.formatTiming())
	for _, expected := range []string{"## From 20 to 100 s", `| Stream | hot\|topic |`, "| Total | 100.0 / 500.0 |", "| Steal time, % | 30.0 | 30.0 | 30.0 |", "| 1000: 2.0 providers, 50.0% usable"} {
		if !strings.Contains(table, expected) {
			t.Errorf("expected %q in:\n%s", expected, table)
		}
	}
}

func TestInvalidTimeRangeIsAnError(t *testing.T) {
	t.Parallel()
	for _, text := range []string{"", "5", "5-5", "-1-5", "1.5-3", "1-2-3"} {
		if parsed, err := ParseTimeRange(text); err == nil {
			t.Errorf("text=%q parses as %v", text, parsed)
		}
	}
	if _, err := LoadTruth([]string{newModel(t, 1).writer.Path()}, Options{TimeRanges: []TimeRange{{modelDuration, 300}}}); err == nil {
		t.Error("a range after the measured interval is accepted")
	}
}
