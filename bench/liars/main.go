// Command liars tabulates runs of scenarios/liars.json in Markdown, and plots them against the
// attacker's share of the population. Each directory is named BEHAVIOR-PERCENTAGE, such as mix-20.
//
//	go run ./bench/liars [-plot FILE.svg] OUTPUT_DIRECTORY...
package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.com/cohortnet/internal/testing/checker"
	"example.com/cohortnet/internal/testing/plot"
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
	reportsByBehavior := map[string][]*checker.Report{}
	fmt.Println(tableHeader)
	for _, directory := range directories {
		report := new(checker.Report)
		data, err := os.ReadFile(filepath.Join(directory, "report.json"))
		if err == nil {
			err = json.Unmarshal(data, report)
		}
		if err != nil {
			return fmt.Errorf("read report: directory=%q: %w", directory, err)
		}
		fmt.Println(formatRow(filepath.Base(directory), report))
		behavior, _, _ := strings.Cut(filepath.Base(directory), "-")
		reportsByBehavior[behavior] = append(reportsByBehavior[behavior], report)
	}
	if plotPath == "" {
		return nil
	}
	return os.WriteFile(plotPath, plot.RenderSVG(buildCharts(reportsByBehavior)...), 0o644)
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

// buildCharts draws one line per behavior. It omits runs without a complete sample, whose
// population share is unknown.
func buildCharts(reportsByBehavior map[string][]*checker.Report) []plot.Chart {
	buildChart := func(title string, getFraction func(*checker.Report) float64) plot.Chart {
		chart := plot.Chart{Title: title, XLabel: "attacker's share of the peers and providers (%)"}
		for _, behavior := range slices.Sorted(maps.Keys(reportsByBehavior)) {
			series := plot.Series{Name: behavior}
			for _, r := range reportsByBehavior[behavior] {
				if r.Fairness.SampleCount > 0 {
					series.Points = append(series.Points, plot.Point{X: 100 * r.AttackerShare.Population, Y: 100 * getFraction(r)})
				}
			}
			slices.SortFunc(series.Points, func(a, b plot.Point) int { return cmp.Compare(a.X, b.X) })
			chart.Series = append(chart.Series, series)
		}
		return chart
	}
	return []plot.Chart{
		buildChart("Complete lookups (%)", func(r *checker.Report) float64 { return r.CompleteFraction }),
		buildChart("Attacker's share of complete samples (%)", func(r *checker.Report) float64 { return r.AttackerShare.Sample }),
		buildChart("Distance from the attacker's true share (percentage points)", func(r *checker.Report) float64 {
			return math.Abs(r.AttackerShare.Sample - r.AttackerShare.Population)
		}),
	}
}
