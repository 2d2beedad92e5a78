//go:build acceptance && unix

package acceptance

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
)

// All 21 peers and 4 API nodes hold a seat in the one cohort, so stopping 10 of them leaves it without a quorum.
func TestSchedulerExampleDispatchesThroughAnOutage(t *testing.T) {
	const stoppedCount = 10
	directory := t.TempDir()
	schedulerPath, outputPath := filepath.Join(directory, "scheduler"), filepath.Join(directory, "output")
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-o", schedulerPath, "../../examples/scheduler").CombinedOutput(); err != nil {
		t.Fatalf("build the example: %v: %s", err, output)
	}
	network := startDevnet(t, "--peers 21 --cohort-size 25 --cohort-count 1")
	output, err := os.Create(outputPath)
	requireNoError(t, err)
	command := exec.Command(schedulerPath, "-genesis", network.GenesisPath, "-jobs=0")
	command.Stdout, command.Stderr = output, t.Output()
	requireNoError(t, command.Start())
	defer func() {
		_ = command.Process.Signal(syscall.SIGTERM) // It fails if the process has exited.
		if err := command.Wait(); err != nil {
			t.Errorf("scheduler: %v", err)
		}
		content, _ := os.ReadFile(outputPath)
		t.Logf("output of the scheduler:\n%s", content)
		requireNoError(t, output.Close())
	}()
	waitForJobs := func(jobCount int, pattern string) {
		t.Helper()
		waitUntil(t, startupTimeout, "jobs match "+pattern, func() bool {
			content, err := os.ReadFile(outputPath)
			return err == nil && len(regexp.MustCompile(pattern).FindAll(content, -1)) >= jobCount
		})
	}
	signalPeers := func(signal syscall.Signal) {
		remainingCount := stoppedCount
		for _, process := range network.Processes {
			if process.Role == "peer" && remainingCount > 0 {
				requireNoError(t, syscall.Kill(process.PID, signal))
				remainingCount--
			}
		}
	}

	waitForJobs(1, `replaced=[1-9] sample=complete`)
	signalPeers(syscall.SIGSTOP)
	defer signalPeers(syscall.SIGCONT)
	waitForJobs(5, `kind=gpu .* sample=partial`)
	waitForJobs(5, `kind=large .* sample=partial`)
	waitForJobs(1, `replaced=[1-9] sample=partial`)
}
