//go:build acceptance && unix

package acceptance

import (
	"bytes"
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

var useFullSize = flag.Bool("full", false, "run 2,000 peers with default cohorts, which needs about 16 cores")

const (
	hotTopic        = "transcode-av1"
	visibilityDelay = 10 * time.Second
	startupTimeout  = 4 * time.Minute
	recoveryTimeout = time.Minute

	smallDevnetFlags = "--peers 120 --peers-per-process 20 --cohort-size 64 --cohort-count 2 --split-threshold 12 --topic " + hotTopic + "=100"
	fullDevnetFlags  = "--peers 2000 --peers-per-process 100 --split-threshold 128 --topic " + hotTopic + "=1500"
)

// devnet is a running `cohortnet devnet` and the content of its devnet.json.
type devnet struct {
	binaryPath string

	GenesisPath string   `json:"genesis"`
	APIURLs     []string `json:"api_urls"`
	Processes   []struct {
		PID  int
		Role string
	}
	Topics map[string][]struct {
		ProviderID string `json:"provider_id"`
		Faulty     bool
	}
}

func TestDevnet(t *testing.T) {
	flags := smallDevnetFlags
	if *useFullSize {
		flags = fullDevnetFlags
	}
	network := startDevnet(t, flags)
	t.Run("samples are valid and fair", network.testFairness)
	t.Run("writes become visible", network.testWriteVisibility)
	t.Run("malformed input is rejected", network.testMalformedInput)
	t.Run("pausing half the peers is explicit", network.testPause)
	t.Run("banned liars lose their records and seats", network.testBanOfLiars)
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// waitUntil polls condition and logs how long it took to become true.
func waitUntil(t *testing.T, timeout time.Duration, description string, condition func() bool) {
	t.Helper()
	start := time.Now()
	for !condition() {
		if time.Since(start) > timeout {
			t.Fatalf("%s: not within timeout=%v", description, timeout)
		}
		time.Sleep(100 * time.Millisecond)
	}
	t.Logf("%s after %.1f s", description, time.Since(start).Seconds())
}

func startDevnet(t *testing.T, flags string) *devnet {
	directory := t.TempDir()
	network := &devnet{binaryPath: buildBinary(t, "cohortnet")}
	command := exec.Command(network.binaryPath, append([]string{"devnet", "--dir", directory, "--faulty", "0.2"}, strings.Fields(flags)...)...)
	command.Stdout, command.Stderr = t.Output(), t.Output()
	requireNoError(t, command.Start())
	exited := make(chan error, 1)
	go func() { exited <- command.Wait() }()
	t.Cleanup(func() {
		_ = command.Process.Signal(syscall.SIGTERM) // It fails if the process has exited.
		if err := <-exited; err != nil {
			t.Errorf("devnet: %v", err)
		}
		for _, process := range network.Processes {
			if syscall.Kill(process.PID, 0) == nil {
				t.Errorf("pid=%d role=%s outlived the devnet", process.PID, process.Role)
			}
		}
	})
	waitUntil(t, startupTimeout, "devnet.json is written", func() bool {
		if len(exited) > 0 {
			t.Fatal("devnet exited during startup")
		}
		content, err := os.ReadFile(filepath.Join(directory, "devnet.json"))
		return err == nil && json.Unmarshal(content, network) == nil
	})
	return network
}

// runCommand returns the exit code and the standard error of the binary.
func (d *devnet) runCommand(t *testing.T, arguments ...string) (exitCode int, errorOutput string) {
	t.Helper()
	var stderr bytes.Buffer
	command := exec.CommandContext(t.Context(), d.binaryPath, arguments...)
	command.Stderr = &stderr
	command.Env = []string{"HOME=" + t.TempDir()}
	if err := command.Run(); command.ProcessState == nil {
		t.Fatal(err)
	}
	return command.ProcessState.ExitCode(), strings.TrimSpace(stderr.String())
}
