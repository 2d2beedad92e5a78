package checker

import (
	"encoding/json"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/cohortnet/internal/testing/history"
)

// writeMeasuredRun writes 10 lookups/s of 100 ms, refused from 50 s to 64 s,
// in a process that uses half a core. One of two providers leaves at 107 s.
func writeMeasuredRun(m *model) {
	honest, attacker := m.saveRecord(m.addProvider(false), 0, 600), m.saveRecord(m.addProvider(true), 0, 600)
	m.writer.Write(history.Event{Presence: &history.Presence{Time: getModelTime(107.05), PublicKey: honest.PublicKey}})
	m.writer.Write(history.Event{Fault: &history.Fault{Name: "partition", Start: getModelTime(50), End: getModelTime(60)}})
	snapshot := m.takeSnapshot(2)
	for index := range 10 * modelDuration {
		lookup := snapshot.newLookup(float64(index) / 10)
		if 500 <= index && index < 640 {
			lookup.Status, lookup.Reason = history.StatusRefused, "stale"
			m.writeLookup(lookup)
		} else {
			m.writeLookup(lookup, honest, attacker)
		}
	}
	var sentBytes int64
	for second := -10; second <= modelDuration+10; second += 2 {
		if second == 150 {
			sentBytes = 0 // The peer restarts.
		}
		sentBytes += 250_000 + 5_000_000*int64(countIf(second == 100))
		m.writer.Write(history.Event{Resource: &history.Resource{
			Time: getModelTime(float64(second)), CPUSeconds: 100 + float64(second)/2, MemoryBytes: 8 << 20, LiveHeapBytes: 3 << 20,
			JoiningPeerCount: max(0, -5-second),
			Peers:            []history.PeerTraffic{{Peer: 1, SentBytes: sentBytes}, {Peer: 2, SentBytes: 2 * sentBytes, Faulty: true}},
		}})
	}
}

func TestReportFigures(t *testing.T) {
	t.Parallel()
	m, directory := newModel(t, 1), t.TempDir()
	writeMeasuredRun(m)
	requireNoError(t, m.checkHistory(Options{}).WriteFiles(directory))
	content, err := os.ReadFile(filepath.Join(directory, "report.json"))
	requireNoError(t, err)
	var report Report
	requireNoError(t, json.Unmarshal(content, &report))

	for name, figure := range map[string]struct{ actual, expected float64 }{
		"violation_count":        {float64(report.ViolationCount), 0},
		"lookups_per_second":     {report.LookupsPerSecond, 10},
		"complete_fraction":      {report.CompleteFraction, 0.93},
		"latency_ms.p50":         {*report.LatencyMillis.P50, 100},
		"cpu_ms_per_lookup":      {report.CPUMillisPerLookup, 100_000.0 / 1860},
		"max_peer_egress_mbit_s": {report.MaxPeerEgressMbitPerSecond, 5},
		"max_liar_egress_mbit_s": {report.MaxLiarEgressMbitPerSecond, 10},
		"egress_mbit_s.worst":    {report.PeerCost.EgressMbitPerSecond.Worst, 1.2},
		"attacker_share.sample":  {report.AttackerShare.Sample, 0.5},
		"offline_fraction":       {report.OfflineFraction, 0.25},
		"recovery_seconds":       {*report.Faults[0].RecoverySeconds, 4},
		"failure_reasons":        {float64(report.FailureReasons["stale"]), 140},
		"registrations.p99":      {*report.Registrations.LatencyMillis.P99, 2000},
		"windows.memory_mib":     {report.Windows[19].MemoryMiB, 8},
		"windows.live_heap_mib":  {report.Windows[19].LiveHeapMiB, 3},
		"join.seconds":           {report.Join.Seconds, 6},
	} {
		if math.Abs(figure.actual-figure.expected) > 0.01*figure.expected {
			t.Errorf("%s=%v, expected %v", name, figure.actual, figure.expected)
		}
	}
	if report.LatencyMillis.P99 != nil {
		t.Errorf("latency_ms.p99=%v, expected null with 7%% refused", *report.LatencyMillis.P99)
	}
}

func TestInconsistentHistoryIsAnError(t *testing.T) {
	t.Parallel()
	for expected, event := range map[string]history.Event{
		"no lookup event":     {Fault: &history.Fault{}},
		"run events differ":   {Run: &history.Run{Scenario: "other"}},
		"has no issued event": {Saved: &history.Saved{Record: 1}},
		"has no record event": {Lookup: &history.Lookup{Records: history.Fingerprints{1}}},
		"parse record":        {Issued: &history.Issued{}},
	} {
		m := newModel(t, 1)
		m.writer.Write(event)
		if _, err := Check([]string{m.writer.Path()}, Options{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error=%v, expected %q", err, expected)
		}
	}
}

func TestCheckerImportsNoProtocolPackage(t *testing.T) {
	t.Parallel()
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "-f", "{{if and .Module .Module.Main}}{{.Name}}{{end}}").Output()
	requireNoError(t, err)
	actual, expected := slices.Sorted(strings.FieldsSeq(string(output))), []string{"checker", "history", "plot"}
	if !slices.Equal(actual, expected) {
		t.Errorf("packages=%q, expected %q", actual, expected)
	}
}

func TestReplacedWriteLastsUntilItsReplacementIsSaved(t *testing.T) {
	t.Parallel()
	for replacedAt, expectedUnsavedCount := range map[float64]int64{17.5: 0, 18.5: 1} {
		m := newModel(t, 1)
		writeMeasuredRun(m)
		provider := m.addProvider(false)
		m.writer.Write(history.Event{Issued: &history.Issued{Time: getModelTime(10), Topic: modelTopic, Record: provider.signRecord(10, 30).Record}})
		m.saveRecord(provider, replacedAt, 30) // takes 2 s
		figures := m.checkHistory(Options{}).Registrations
		if p99 := figures.LatencyMillis.P99; figures.UnsavedCount != expectedUnsavedCount || p99 != nil && *p99 < 9_400 {
			t.Errorf("replacedAt=%v: unsavedCount=%d, %s; expected %d and a p99 of 9.5 s or more", replacedAt, figures.UnsavedCount, figures.LatencyMillis, expectedUnsavedCount)
		}
	}
}
