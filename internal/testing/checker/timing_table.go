package checker

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// markdown builds the tables of timing.md.
type markdown struct{ bytes.Buffer }

var markupPattern = regexp.MustCompile("[\\\\|`*_<>\\[\\]&~]")

// escapeMarkdown keeps a name from a scenario or a host list literal, and on one line.
func escapeMarkdown(name string) string {
	quoted := strconv.QuoteToGraphic(name)
	return markupPattern.ReplaceAllString(quoted[1:len(quoted)-1], `\$0`)
}

func (m *markdown) addTextf(format string, arguments ...any) {
	fmt.Fprintf(&m.Buffer, format, arguments...)
}

func (m *markdown) addRow(label string, cells ...string) {
	m.addTextf("| %s | %s |\n", label, strings.Join(cells, " | "))
}

func (m *markdown) startTable(label string, columns ...string) {
	m.WriteString("\n")
	m.addRow(label, columns...)
	m.WriteString(strings.Repeat("|---", 1+len(columns)) + "|\n")
}

// formatTiming returns timing.md, with one section for each time range.
func (r *Report) formatTiming() []byte {
	var m markdown
	m.addTextf("# Where the time goes: %s\n\n%d peers. The checker found %d violations in %d lookups.\n",
		escapeMarkdown(r.Scenario), r.PeerCount, r.ViolationCount, r.Checked.LookupCount)
	m.WriteString("Latency counts from the scheduled time, and is infinite for a lookup that was not complete. The phases cover complete lookups.\n")
	for index := range r.Timings {
		timing := &r.Timings[index]
		m.addTextf("\n## From %d to %d s\n", timing.StartSeconds, timing.EndSeconds)
		m.addStreamTables(timing)
		m.addMachineTable(timing)
		m.startTable("Role", "Cores")
		for _, role := range slices.Sorted(maps.Keys(timing.CPUCores)) {
			m.addRow(escapeMarkdown(role), fmt.Sprintf("%.2f", timing.CPUCores[role]))
		}
		m.addTextf("\nCPU time per complete lookup: %.1f ms.\n", timing.CPUMillisPerLookup)
	}
	return m.Bytes()
}

// streamTable has one column for each stream.
type streamTable struct {
	*markdown
	columns []string
	streams []StreamFigures
}

// addStreamRow omits a row for which formatCell returns only empty strings.
func (t streamTable) addStreamRow(label string, formatCell func(*StreamFigures) string) {
	cells := make([]string, len(t.streams))
	for index := range t.streams {
		cells[index] = formatCell(&t.streams[index])
	}
	if strings.Join(cells, "") != "" {
		t.addRow(label, cells...)
	}
}

func (m *markdown) addStreamTables(timing *TimingFigures) {
	table, regions := streamTable{markdown: m}, map[string]LookupFigures{}
	for _, name := range slices.Sorted(maps.Keys(timing.Streams)) {
		table.columns, table.streams = append(table.columns, escapeMarkdown(name)), append(table.streams, timing.Streams[name])
		maps.Copy(regions, timing.Streams[name].Regions)
	}
	if len(table.streams) > 0 {
		table.addLatencyTable(slices.Sorted(maps.Keys(regions)), len(timing.Machines))
		table.addPhaseTables(timing.Phases)
	}
}

func (t streamTable) addLatencyTable(regions []string, machineCount int) {
	t.startTable("Stream", t.columns...)
	t.addStreamRow("Lookups per second", func(s *StreamFigures) string { return fmt.Sprintf("%.1f", s.LookupsPerSecond) })
	t.addStreamRow("Complete, %", func(s *StreamFigures) string { return fmt.Sprintf("%.3f", 100*s.CompleteFraction) })
	t.addStreamRow("p50 / p90 / p99, ms", func(s *StreamFigures) string {
		return formatMillis(s.LatencyMillis.P50, s.LatencyMillis.P90, s.LatencyMillis.P99)
	})
	t.addStreamRow("kB per lookup", func(s *StreamFigures) string { return fmt.Sprintf("%.1f", s.BytesPerLookup/1000) })
	for _, region := range regions {
		t.addStreamRow("p50 / p99 in "+escapeMarkdown(region), func(s *StreamFigures) string {
			if figures, found := s.Regions[region]; found {
				return formatMillis(figures.LatencyMillis.P50, figures.LatencyMillis.P99)
			}
			return ""
		})
	}
	t.addStreamRow("p99 on the quarter of machines with the least steal time / the tenth with the most", func(s *StreamFigures) string {
		if machineCount < 2 || s.QuietLatencyMillis == nil {
			return ""
		}
		return formatMillis(s.QuietLatencyMillis.P99, s.StarvedLatencyMillis.P99)
	})
	t.addStreamRow("Partial samples", func(s *StreamFigures) string {
		if s.Partial == nil {
			return ""
		}
		return fmt.Sprintf("%d: %s", s.PartialCount, s.Partial)
	})
}

func (t streamTable) addPhaseTables(phases []string) {
	addBandRow := func(label string, getValue func(*BandFigures) float64) {
		t.addStreamRow(label, func(s *StreamFigures) string {
			return fmt.Sprintf("%.1f / %.1f", getValue(&s.Typical), getValue(&s.Slowest))
		})
	}
	t.startTable("Mean ms of a typical lookup / of the slowest 1%", t.columns...)
	for _, phase := range phases {
		addBandRow(escapeMarkdown(strings.ReplaceAll(phase, "_", " ")), func(band *BandFigures) float64 { return band.PhaseMillis[phase] })
	}
	addBandRow("Total", func(band *BandFigures) float64 { return band.TotalMillis })
	addBandRow("Number of calls", func(band *BandFigures) float64 { return band.CallCount })
	t.startTable("% of all lookups / of the slowest 1%", t.columns...)
	for _, cause := range causes {
		t.addStreamRow(cause.description, func(s *StreamFigures) string {
			return fmt.Sprintf("%.0f / %.0f", 100*s.All.CauseFractions[cause.name], 100*s.Slowest.CauseFractions[cause.name])
		})
	}
}

func (m *markdown) addMachineTable(timing *TimingFigures) {
	if len(timing.Machines) == 0 {
		return
	}
	m.startTable(fmt.Sprintf("Per machine, of %d", len(timing.Machines)), "Median", "90%", "Last")
	// getValue returns NaN for a machine without a value.
	addSpreadRow := func(label string, getValue func(*MachineFigures) float64) {
		var values []float64
		for index := range timing.Machines {
			if value := getValue(&timing.Machines[index]); !math.IsNaN(value) {
				values = append(values, value)
			}
		}
		if slices.Sort(values); len(values) > 0 {
			m.addRow(label, formatNumber(values[len(values)/2], 1), formatNumber(values[len(values)*9/10], 1), formatNumber(values[len(values)-1], 1))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(timing.Streams)) {
		addSpreadRow("p99 of "+escapeMarkdown(name)+", ms", func(machine *MachineFigures) float64 {
			if p99, found := machine.P99Millis[name]; found {
				return convertPercentile(p99)
			}
			return math.NaN()
		})
	}
	addSpreadRow("Computing in user space, %", func(machine *MachineFigures) float64 { return machine.UserPercent })
	addSpreadRow("In the kernel, %", func(machine *MachineFigures) float64 { return machine.KernelPercent })
	addSpreadRow("Idle, %", func(machine *MachineFigures) float64 { return machine.IdlePercent })
	addSpreadRow("Steal time, %", func(machine *MachineFigures) float64 { return machine.StealPercent })
	addSpreadRow("Some task waits for a CPU, %", func(machine *MachineFigures) float64 { return machine.CPUPressurePercent })
	addSpreadRow("Some task waits for the disk, %", func(machine *MachineFigures) float64 { return machine.DiskPressurePercent })
	addSpreadRow("Sent, Mbit/s", func(machine *MachineFigures) float64 { return machine.SentMbitPerSecond })
}

// convertPercentile converts a field of Latency.
func convertPercentile(percentile *float64) float64 {
	if percentile == nil {
		return math.Inf(1)
	}
	return *percentile
}

func formatNumber(value float64, decimalCount int) string {
	if math.IsInf(value, 1) {
		return "infinite"
	}
	return strconv.FormatFloat(value, 'f', decimalCount, 64)
}

func formatMillis(percentiles ...*float64) string {
	texts := make([]string, len(percentiles))
	for index, percentile := range percentiles {
		texts[index] = formatNumber(convertPercentile(percentile), 0)
	}
	return strings.Join(texts, " / ")
}
