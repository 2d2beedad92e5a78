//go:build acceptance && unix

package upgrade

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"example.com/cohortnet/internal/authority"
)

const stepTimeout = 2 * time.Minute

func buildReleasedBinary(t *testing.T, releasedCommit string) string {
	directory := t.TempDir()
	archivePath := filepath.Join(directory, "source.tar")
	if _, err := runCommand(t, "git", "-C", "../..", "archive", "--output", archivePath, releasedCommit); err != nil {
		t.Skipf("the git history lacks commit=%s: %v", releasedCommit, err)
	}
	requireSuccess(t, "tar", "-xf", archivePath, "-C", directory)
	return buildBinary(t, directory)
}

// processNetwork runs every authority and node as a process of binaryPath, on loopback.
type processNetwork struct {
	t            *testing.T
	directory    string
	binaryPath   string
	apiAddresses []string
	// processes is keyed by data directory.
	processes map[string]*exec.Cmd
}

// newProcessNetwork returns a network in directory, which need not have a genesis file yet.
func newProcessNetwork(t *testing.T, binaryPath, directory string) *processNetwork {
	n := &processNetwork{t: t, directory: directory, binaryPath: binaryPath, processes: map[string]*exec.Cmd{}}
	addresses, err := authority.FindLoopbackAddresses(nodeCount)
	requireNoError(t, err)
	for _, address := range addresses {
		n.apiAddresses = append(n.apiAddresses, address.Peer.String())
	}
	t.Cleanup(n.stopProcesses)
	return n
}

// createGenesis runs init with flags. Without --authority, that also creates the authorities.
func (n *processNetwork) createGenesis(flags ...string) {
	n.run(append([]string{"init", "--dir", n.directory, "--set", fmt.Sprint("cohort_size=", nodeCount),
		"--set", "cohort_count=2", "--set", "split_threshold=4", "--set", "puzzle_bits=8"}, flags...)...)
}

func (n *processNetwork) getPath(format string, values ...any) string {
	return filepath.Join(n.directory, fmt.Sprintf(format, values...))
}

func (n *processNetwork) getGenesisFlag() string { return "--genesis=" + n.getPath("genesis.json") }

func (n *processNetwork) getAPIFlag(nodeIndex int) string {
	return "--api=http://" + n.apiAddresses[nodeIndex]
}

func (n *processNetwork) run(arguments ...string) []byte {
	n.t.Helper()
	return requireSuccess(n.t, n.binaryPath, arguments...)
}

// runUntilSuccess repeats a command until it exits with 0, and returns its output.
func (n *processNetwork) runUntilSuccess(arguments ...string) []byte {
	n.t.Helper()
	for start := time.Now(); ; time.Sleep(250 * time.Millisecond) {
		output, err := runCommand(n.t, n.binaryPath, arguments...)
		if err == nil {
			return output
		}
		if time.Since(start) > stepTimeout {
			n.t.Fatalf("timeout=%v (-artifacts keeps the logs); last attempt: %v", stepTimeout, err)
		}
	}
}

// startProcesses starts the authorities and the first runningNodeCount nodes, and returns those nodes' IDs.
func (n *processNetwork) startProcesses(runningNodeCount int) (providerIDs []string) {
	for index := range authorityCount {
		n.startProcess("authority", index)
	}
	for index := range runningNodeCount {
		n.startNode(index)
	}
	for index := range runningNodeCount {
		var status struct {
			ProviderID string `json:"provider_id"`
		}
		requireNoError(n.t, json.Unmarshal(n.runUntilSuccess("status", "--json", n.getAPIFlag(index)), &status))
		providerIDs = append(providerIDs, status.ProviderID)
	}
	return providerIDs
}

func (n *processNetwork) startNode(index int) {
	n.startProcess("node", index, "--listen", "127.0.0.1:0", "--api-listen", n.apiAddresses[index])
}

// startProcess first stops the process that has the same role and index.
func (n *processNetwork) startProcess(role string, index int, flags ...string) {
	directory := n.getPath("%s-%d", role, index)
	if running := n.processes[directory]; running != nil {
		requireNoError(n.t, errors.Join(running.Process.Signal(syscall.SIGTERM), running.Wait()))
	}
	log, err := os.OpenFile(n.getPath("%s-%d.log", role, index), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	requireNoError(n.t, err)
	command := exec.Command(n.binaryPath, append([]string{role, n.getGenesisFlag(), "--dir", directory}, flags...)...)
	command.Stderr = log
	requireNoError(n.t, command.Start())
	requireNoError(n.t, log.Close())
	n.processes[directory] = command
}

func (n *processNetwork) stopProcesses() {
	for _, command := range n.processes {
		_ = command.Process.Signal(syscall.SIGTERM) // Wait reports a process that has already failed
	}
	for _, command := range n.processes {
		if err := command.Wait(); err != nil {
			n.t.Errorf("stop %s: %v", command, err)
		}
	}
	clear(n.processes)
}

// waitForListing returns the first complete listing of topic.
func (n *processNetwork) waitForListing(topic string) (result listing) {
	n.t.Helper()
	requireNoError(n.t, json.Unmarshal(n.runUntilSuccess("list", topic, "--json", n.getAPIFlag(0)), &result))
	return result
}
