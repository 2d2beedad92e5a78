package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/cohortnet/internal/frontend/cli"
	"example.com/cohortnet/internal/testing/checker"
	"example.com/cohortnet/internal/testing/long"
	"example.com/cohortnet/internal/testing/runner"
)

const testScenario = "testdata/small.json"

// TestMain lets the test binary act as a worker.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == runner.WorkerCommand {
		main()
	}
	m.Run()
}

func executeCommand(ctx context.Context, arguments ...string) (exitCode int, output string) {
	var buffer bytes.Buffer
	root := newRootCommand()
	root.SetOut(&buffer)
	root.SetErr(&buffer)
	return cli.Execute(ctx, root, arguments), buffer.String()
}

func requireSuccess(t *testing.T, arguments ...string) {
	t.Helper()
	if exitCode, output := executeCommand(t.Context(), arguments...); exitCode != 0 {
		t.Errorf("arguments=%q: exitCode=%d\n%s", arguments, exitCode, output)
	}
}

func readReport(t *testing.T, directory string) (report checker.Report) {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(directory, "report.json"))
	if err == nil {
		err = json.Unmarshal(data, &report)
	}
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestRunRecordsFaultsAndRemovesData(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	requireSuccess(t, "run", testScenario, "--output", directory, "--peer-processes", "2", "--profile")
	if report := readReport(t, directory); len(report.Faults) != 2 || report.Checked.ReceiptCount < 10 {
		t.Errorf("faults=%+v, checked=%+v, expected 2 faults and at least 10 receipts", report.Faults, report.Checked)
	}
	for pattern, expected := range map[string]int{"history.jsonl": 1, "profiles/peer-*.pprof": 4, "data-*": 0} {
		if paths, _ := filepath.Glob(filepath.Join(directory, pattern)); len(paths) != expected {
			t.Errorf("pattern=%s: paths=%q, expected %d", pattern, paths, expected)
		}
	}
}

func TestRestartedHostResumesAndTalliesEqualCentralCheck(t *testing.T) {
	long.Require(t)
	if runtime.GOOS != "linux" {
		t.Skip("needs several loopback addresses")
	}
	t.Parallel()
	root := t.TempDir()
	hosts := fmt.Sprintf("127.255.%[1]d.1,127.255.%[1]d.2", rand.IntN(255))
	start := fmt.Sprint(time.Now().Unix() + 2)
	getDirectory := func(index int) string { return filepath.Join(root, fmt.Sprint(index)) }
	getArguments := func(index int) []string {
		return []string{"host", testScenario, "--set", "faults=[]", "--hosts", hosts, "--index", fmt.Sprint(index), "--start", start, "--output", getDirectory(index)}
	}
	var firstHost sync.WaitGroup
	firstHost.Go(func() { requireSuccess(t, getArguments(0)...) })
	ctx, cancel := context.WithTimeout(t.Context(), 17*time.Second)
	defer cancel()
	if exitCode, output := executeCommand(ctx, getArguments(1)...); exitCode == 0 {
		t.Errorf("exitCode=0 after an interruption\n%s", output)
	}
	requireSuccess(t, getArguments(1)...)
	firstHost.Wait()

	truthPath := filepath.Join(root, "truth.jsonl.gz")
	requireSuccess(t, "extract", root, "--output", truthPath)
	for index := range 2 {
		requireSuccess(t, "tally", getDirectory(index), "--truth", truthPath, "--output", getDirectory(index)+".tally")
	}
	distributed, central := t.TempDir(), t.TempDir()
	requireSuccess(t, "report", getDirectory(0)+".tally", getDirectory(1)+".tally", "--truth", truthPath, "--output", distributed)
	requireSuccess(t, "check", root, "--output", central)
	if checked, expected := readReport(t, distributed).Checked, readReport(t, central).Checked; checked != expected {
		t.Errorf("checked=%+v, expected %+v", checked, expected)
	}
	extracts, compact := t.TempDir(), t.TempDir()
	for index := range 2 {
		requireSuccess(t, "extract", getDirectory(index), "--output", filepath.Join(extracts, fmt.Sprint(index, checker.ExtractSuffix)))
	}
	requireSuccess(t, "report", getDirectory(0)+".tally", getDirectory(1)+".tally", "--truth", extracts, "--output", compact)
	timing := readReport(t, distributed).Timings[0]
	if len(timing.Machines) != 2 || timing.Streams["sample"].All.PhaseMillis["fetch_round_trip"] == 0 {
		t.Errorf("timing=%+v, expected 2 machines and traced lookups", timing)
	}
}

func TestInvalidArgumentsAreNamed(t *testing.T) {
	for arguments, expected := range map[string]string{
		`run --set liars.phases=[{"behaviors":["polite"]}]`:    "liars.phases.0.behaviors",
		"run --peer-processes -1":                              "peerProcessCount=-1",
		"host --hosts 127.0.0.1 --index 1 --start 1":           "hostIndex=1",
		"host --hosts 127.0.0.1 --index 0 --start 1":           "already ended",
		"host --hosts 127.0.0.1,127.0.0.1 --index 0 --start 1": "expected distinct addresses",
	} {
		exitCode, output := executeCommand(t.Context(), append(strings.Fields(arguments), testScenario, "--output", t.TempDir())...)
		if exitCode == 0 || !strings.Contains(output, expected) {
			t.Errorf("arguments=%s: exitCode=%d, output=%q, expected an error with %q", arguments, exitCode, output, expected)
		}
	}
}
