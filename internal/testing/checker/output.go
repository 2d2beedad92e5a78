package checker

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.com/cohortnet/internal/testing/plot"
)

// WriteFiles writes report.json, timing.md, lookups.svg, replicas.svg and resources.svg into directory.
func (r *Report) WriteFiles(directory string) error {
	encoded, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return fmt.Errorf("encode report: %w", err)
	}
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return fmt.Errorf("write report: %w", err)
	}
	for name, content := range map[string][]byte{
		"report.json":   append(encoded, '\n'),
		"timing.md":     r.formatTiming(),
		"lookups.svg":   r.plotLookups(),
		"resources.svg": r.plotResources(),
		"replicas.svg":  r.plotReplicas(),
	} {
		if err := os.WriteFile(filepath.Join(directory, name), content, 0o600); err != nil {
			return fmt.Errorf("write report: %w", err)
		}
	}
	return nil
}

// WriteSummary writes the main figures and every violated check as text.
func (r *Report) WriteSummary(output io.Writer) error {
	var text strings.Builder
	addRowf := func(label, format string, arguments ...any) {
		fmt.Fprintf(&text, "%-14s %s\n", label, fmt.Sprintf(format, arguments...))
	}
	addRowf("scenario", "%q: %d peers, %.0f s", r.Scenario, r.PeerCount, r.DurationSeconds)
	if r.Join.Seconds > 0 {
		addRowf("join", "%.0f s, %d peers missing from the roster", r.Join.Seconds, r.Join.MissingPeerCount)
	}
	addRowf("lookups", "%s", r.formatFigures())
	for _, name := range slices.Sorted(maps.Keys(r.Streams)) {
		addRowf("  stream", "%q: %s", name, new(r.Streams[name]).formatFigures())
	}
	for _, reason := range slices.Sorted(maps.Keys(r.FailureReasons)) {
		addRowf("  not complete", "%q: %d", reason, r.FailureReasons[reason])
	}
	for _, fault := range r.Faults {
		addRowf("  fault", "%q at %.0f-%.0f s: recovery %s, %s",
			fault.Name, fault.StartSeconds, fault.EndSeconds, formatOptional(fault.RecoverySeconds, "s"), fault.formatFigures())
	}
	if writes := r.Registrations; writes.SavedCount+writes.UnsavedCount > 0 {
		addRowf("registrations", "%d saved, %d unsaved, %s", writes.SavedCount, writes.UnsavedCount, writes.LatencyMillis)
	}
	addRowf("cost", "%.2f CPU ms per lookup, busiest honest peer %.2f Mbit/s, busiest liar %.2f Mbit/s",
		r.CPUMillisPerLookup, r.MaxPeerEgressMbitPerSecond, r.MaxLiarEgressMbitPerSecond)
	for _, role := range slices.Sorted(maps.Keys(r.Roles)) {
		addRowf("  processes", "%q: %.2f cores, %.0f MiB", role, r.Roles[role].CPUCores, r.Roles[role].MemoryMiB)
	}
	if text := r.describeOldestReplicas(); text != "" {
		addRowf("replicas", "%s", text)
	}
	addRowf("providers", "%.2f%% attackers (population %.2f%%), %.2f%% offline",
		100*r.AttackerShare.Sample, 100*r.AttackerShare.Population, 100*r.OfflineFraction)
	addRowf("captures", "%.0f of %d samples (expected %.1f, z-score %.1f)",
		r.Fairness.Captures.Observed, r.Fairness.SampleCount, r.Fairness.Captures.Expected, r.Fairness.CaptureZScore)
	addRowf("checked", "%d lookups, %d records, %d receipts, %d statistical tests on %.1f%% of the draws",
		r.Checked.LookupCount, r.Checked.RecordCount, r.Checked.ReceiptCount, r.Checked.StatisticalTestCount, 100*r.Fairness.TestedDrawFraction)
	addRowf("violations", "%d", r.ViolationCount)
	for _, check := range slices.Sorted(maps.Keys(r.Violations)) {
		addRowf("  "+string(check), "%d\n    %s", r.Violations[check].Count, strings.Join(r.Violations[check].Examples, "\n    "))
	}
	_, err := io.WriteString(output, text.String())
	return err
}

func (f *LookupFigures) formatFigures() string {
	text := fmt.Sprintf("%.1f/s, %.3f%% complete, %s", f.LookupsPerSecond, 100*f.CompleteFraction, f.LatencyMillis)
	if f.BytesPerLookup > 0 {
		text += fmt.Sprintf(", %.1f kB", f.BytesPerLookup/1000)
	}
	if f.Partial != nil {
		text += fmt.Sprintf("; %d partial: %s", f.PartialCount, f.Partial)
	}
	return text
}

// String formats the median and the 99th percentile.
func (l Latency) String() string {
	return "p50 " + formatOptional(l.P50, "ms") + ", p99 " + formatOptional(l.P99, "ms")
}

func formatOptional(value *float64, unit string) string {
	if value == nil {
		return "infinite"
	}
	return fmt.Sprintf("%.1f %s", *value, unit)
}

// windowMetrics maps the name of each series of a chart to its value in a window.
type windowMetrics map[string]func(*WindowFigures) *float64

func (r *Report) buildChart(title string, metrics windowMetrics) plot.Chart {
	chart := plot.Chart{Title: title, XLabel: "seconds"}
	for _, name := range slices.Sorted(maps.Keys(metrics)) {
		series := plot.Series{Name: name}
		for index := range r.Windows {
			point := plot.Point{X: r.Windows[index].StartSeconds, Y: math.Inf(1)}
			if value := metrics[name](&r.Windows[index]); value != nil {
				point.Y = *value
			}
			series.Points = append(series.Points, point)
		}
		chart.Series = append(chart.Series, series)
	}
	for _, fault := range r.Faults {
		chart.Bands = append(chart.Bands, plot.Band{Name: fault.Name, Start: fault.StartSeconds, End: fault.EndSeconds})
	}
	return chart
}

func (r *Report) plotLookups() []byte {
	return plot.RenderSVG(
		r.buildChart("Latency in ms (a gap is infinite)", windowMetrics{
			"p50": func(w *WindowFigures) *float64 { return w.LatencyMillis.P50 },
			"p99": func(w *WindowFigures) *float64 { return w.LatencyMillis.P99 },
		}),
		r.buildChart("Lookups per second", windowMetrics{
			"all":      func(w *WindowFigures) *float64 { return &w.LookupsPerSecond },
			"complete": func(w *WindowFigures) *float64 { return new(w.LookupsPerSecond * w.CompleteFraction) },
		}),
		r.buildChart("Returned providers in %", windowMetrics{
			"offline": func(w *WindowFigures) *float64 { return new(100 * w.OfflineFraction) },
		}),
	)
}

func (r *Report) plotResources() []byte {
	const total = "all processes"
	return plot.RenderSVG(
		r.buildChart("CPU in cores", windowMetrics{total: func(w *WindowFigures) *float64 { return &w.CPUCores }}),
		r.buildChart("Memory in MiB", windowMetrics{
			"resident":  func(w *WindowFigures) *float64 { return &w.MemoryMiB },
			"live heap": func(w *WindowFigures) *float64 { return &w.LiveHeapMiB },
		}),
		r.buildChart("Disk in MiB", windowMetrics{total: func(w *WindowFigures) *float64 { return &w.DiskMiB }}),
		r.buildChart("Egress in Mbit/s", windowMetrics{
			"busiest honest peer": func(w *WindowFigures) *float64 { return &w.MaxPeerEgressMbitPerSecond },
		}),
	)
}
