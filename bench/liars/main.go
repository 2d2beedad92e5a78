// Command liars tabulates runs of scenarios/liars.json in Markdown, and plots them against the
// attacker's share of the population.
//
//	go run ./bench/liars [-plot FILE.svg] OUTPUT_DIRECTORY...
package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"

	"example.com/cohortnet/internal/checker"
	"example.com/cohortnet/internal/plot"
)

const tableHeader = `| run | complete samples | complete | p99 ms | attacker share | population | captures | expected | z-score | violations |
|---|---|---|---|---|---|---|---|---|---|`

func main() {
	plotPath := flag.String("plot", "", "write an SVG plot to this `file`")
	flag.Parse()
	if err := summarizeRuns(flag.Args(), *plotPath); err != nil {
		fmt.Fprintln(os.Stderr, "liars:", err)
		os.Exit(1)
	}
}

func summarizeRuns(directories []string, plotPath string) error {
	if len(directories) == 0 {
		return errors.New("expected the output directory of at least one cohortnet-bench run")
	}
	reports := make([]checker.Report, len(directories))
	fmt.Println(tableHeader)
	for i, directory := range directories {
		data, err := os.ReadFile(filepath.Join(directory, "report.json"))
		if err == nil {
			err = json.Unmarshal(data, &reports[i])
		}
		if err != nil {
			return fmt.Errorf("read report: directory=%q: %w", directory, err)
		}
		fmt.Println(formatRow(filepath.Base(directory), &reports[i]))
	}
	if plotPath == "" {
		return nil
	}
	return os.WriteFile(plotPath, plot.RenderSVG(buildCharts(reports)...), 0o644)
}

func formatRow(name string, r *checker.Report) string {
	p99, fairness := math.Inf(1), &r.Fairness
	if r.LatencyMillis.P99 != nil {
		p99 = *r.LatencyMillis.P99
	}
	return fmt.Sprintf("| %s | %d | %.3f%% | %.0f | %.2f%% | %.2f%% | %.0f | %.0f | %.1f | %d |",
		name, fairness.SampleCount, 100*r.CompleteFraction, p99, 100*r.AttackerShare.Sample, 100*r.AttackerShare.Population,
		fairness.Captures.Observed, fairness.Captures.Expected, fairness.CaptureZScore, r.ViolationCount)
}

// buildCharts omits runs without a complete sample, whose population share is unknown.
func buildCharts(reports []checker.Report) []plot.Chart {
	reports = slices.DeleteFunc(reports, func(r checker.Report) bool { return r.Fairness.SampleCount == 0 })
	slices.SortFunc(reports, func(a, b checker.Report) int {
		return cmp.Compare(a.AttackerShare.Population, b.AttackerShare.Population)
	})
	buildSeries := func(name string, getFraction func(*checker.Report) float64) plot.Series {
		series := plot.Series{Name: name}
		for i := range reports {
			series.Points = append(series.Points, plot.Point{X: 100 * reports[i].AttackerShare.Population, Y: 100 * getFraction(&reports[i])})
		}
		return series
	}
	const xLabel = "attacker's share of the peers and providers (%)"
	return []plot.Chart{
		{Title: "Complete lookups (%)", XLabel: xLabel, Series: []plot.Series{
			buildSeries("measured", func(r *checker.Report) float64 { return r.CompleteFraction }),
		}},
		{Title: "Attacker's share of complete samples (%)", XLabel: xLabel, Series: []plot.Series{
			buildSeries("measured", func(r *checker.Report) float64 { return r.AttackerShare.Sample }),
			buildSeries("if servers chose (model)", func(r *checker.Report) float64 { return 1 - math.Pow(1-r.AttackerShare.Population, 2) }),
		}},
		{Title: "Distance between the sampled and the true attacker share (percentage points)", XLabel: xLabel, Series: []plot.Series{
			buildSeries("measured", func(r *checker.Report) float64 { return math.Abs(r.AttackerShare.Sample - r.AttackerShare.Population) }),
			buildSeries("tolerance", func(*checker.Report) float64 { return 0.002 }),
		}},
	}
}
