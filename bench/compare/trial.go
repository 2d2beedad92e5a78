package main

import (
	"fmt"
	"io"
	"text/tabwriter"

	"example.com/cohortnet/internal/testing/checker"
)

// trial is one run of one system.
type trial struct {
	system     string
	rateScale  float64
	reportPath string
	figures
}

// figures are the fields that the reports of both systems have.
type figures struct {
	LookupsPerSecond           float64               `json:"lookups_per_second"`
	CompleteFraction           float64               `json:"complete_fraction"`
	LatencyMillis              checker.Latency       `json:"latency_ms"`
	CPUMillisPerLookup         float64               `json:"cpu_ms_per_lookup"`
	MaxPeerEgressMbitPerSecond float64               `json:"max_peer_egress_mbit_s"`
	AttackerShare              checker.AttackerShare `json:"attacker_share"`
}

func (f *figures) computeBusyCores() float64 {
	return f.CPUMillisPerLookup / 1000 * f.LookupsPerSecond * f.CompleteFraction
}

func writeTable(output io.Writer, trials ...trial) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	// The table buffers its rows, so only Flush can fail.
	_, _ = fmt.Fprintln(table, "system\tlookups/s\tcomplete\tp50 ms\tp99 ms\tCPU ms/lookup\tbusy cores\tbusiest peer Mbit/s\tattacker share (population)")
	for _, t := range trials {
		_, _ = fmt.Fprintf(table, "%s\t%.0f\t%.2f%%\t%s\t%s\t%.2f\t%.1f\t%.1f\t%.1f%% (%.1f%%)\n",
			t.system, t.LookupsPerSecond, 100*t.CompleteFraction, formatLatency(t.LatencyMillis.P50), formatLatency(t.LatencyMillis.P99),
			t.CPUMillisPerLookup, t.computeBusyCores(), t.MaxPeerEgressMbitPerSecond, 100*t.AttackerShare.Sample, 100*t.AttackerShare.Population)
	}
	return table.Flush()
}

func formatLatency(millis *float64) string {
	if millis == nil {
		return "infinite"
	}
	return fmt.Sprintf("%.1f", *millis)
}
