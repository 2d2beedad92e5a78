//go:build acceptance && linux

package memory

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/cohortnet/internal/testing/scenario"
)

// TestStandaloneNodesWithFullSeatsFitTheirBudget takes 7 minutes and 4 cores. With probability 98%,
// one of the nodes is a coordinator in one of the two epochs.
func TestStandaloneNodesWithFullSeatsFitTheirBudget(t *testing.T) {
	const scenarioPath, nodeCount, maxMebibytes, maxCPUPercent = "../../scenarios/full-seat.json", 24, 50, 5
	plan, err := scenario.Load(scenarioPath)
	requireSuccess(t, err)
	directory := t.TempDir()
	buildExecutables(t, directory)
	network := startProcess(t, directory, "./cohortnet-bench", "run", getAbsolutePath(t, scenarioPath), "--output", ".",
		"--set", fmt.Sprint("peer_count=", plan.PeerCount-nodeCount))
	time.Sleep(time.Duration(plan.Timing.Join)) // the first cohort forms once the nodes have joined too
	nodes, startedAt := make([]*exec.Cmd, nodeCount), time.Now()
	for index := range nodes {
		nodes[index] = startProcess(t, directory, "./cohortnet", "node", "--genesis", "genesis.json", "--dir", fmt.Sprint("node-", index),
			"--listen", "127.0.0.1:0", "--api-listen", "127.0.0.1:0", "--log-level", "error")
	}
	requireSuccess(t, network.Wait())

	var peakMebibytes, anonymousMebibytes, cpuPercents []float64
	for _, node := range nodes {
		peakMebibytes = append(peakMebibytes, readMebibytes(t, node, "VmHWM"))
		anonymousMebibytes = append(anonymousMebibytes, readMebibytes(t, node, "RssAnon"))
		requireSuccess(t, cmp.Or(node.Process.Signal(syscall.SIGTERM), node.Wait()))
		cpuPercents = append(cpuPercents, 100*(node.ProcessState.UserTime()+node.ProcessState.SystemTime()).Seconds()/time.Since(startedAt).Seconds())
	}
	checkMaximum(t, "peak resident MiB", peakMebibytes, maxMebibytes)
	checkMaximum(t, "final anonymous MiB", anonymousMebibytes, maxMebibytes)
	checkMaximum(t, "mean CPU percentage", cpuPercents, maxCPUPercent)
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func getAbsolutePath(t *testing.T, path string) string {
	absolute, err := filepath.Abs(path)
	requireSuccess(t, err)
	return absolute
}

// buildExecutables leaves the node's executable uncached, as after a reboot. Linux can cache a newly
// written file in 2 MiB units, and then counts a whole unit as resident if one of its pages is used.
func buildExecutables(t *testing.T, directory string) {
	requireSuccess(t, startProcess(t, ".", "go", "build", "-o", directory, "../../cmd/...").Wait())
	file, err := os.Open(filepath.Join(directory, "cohortnet"))
	requireSuccess(t, err)
	requireSuccess(t, cmp.Or(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
}

func startProcess(t *testing.T, workingDirectory, name string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Dir, command.Stdout, command.Stderr = workingDirectory, os.Stdout, os.Stderr
	requireSuccess(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // the end of the test kills the process
	return command
}

// readMebibytes returns a field of the process's status file.
func readMebibytes(t *testing.T, command *exec.Cmd, field string) float64 {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", command.Process.Pid))
	requireSuccess(t, err)
	_, value, _ := strings.Cut(string(status), field+":")
	var kibibytes float64
	_, err = fmt.Sscan(value, &kibibytes)
	requireSuccess(t, err)
	return kibibytes / 1024
}

func checkMaximum(t *testing.T, name string, values []float64, limit float64) {
	t.Helper()
	slices.Sort(values)
	t.Logf("%s: %.1f", name, values)
	if maximum := slices.Max(values); maximum > limit {
		t.Errorf("%s: maximum=%.1f, expected at most %.0f", name, maximum, limit)
	}
}
