//go:build acceptance && unix

package acceptance

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/cohortnet/internal/authority"
)

// service is one long-running process of an operatedNetwork.
type service struct {
	directory string
	arguments []string
	stop      func()
	// inUse is held for reading during a lookup, as a load balancer would drain the node before a restart.
	inUse sync.RWMutex
}

// operatedNetwork is built as in docs/operations.md, and changed as in docs/governance.md. Every node provides hotTopic.
type operatedNetwork struct {
	devnet
	t           *testing.T
	directory   string
	authorities []*service
	nodes       []*service
}

// authorityStatus is declared here, not imported, so that a renamed field fails the tests.
type authorityStatus struct {
	Problem          string
	Epoch            int
	ProtocolVersion  int `json:"protocol_version"`
	Parameters       map[string]any
	Authorities      []struct{ Key string }
	RosterSize       int `json:"roster_size"`
	Versions         map[int]int
	PendingApprovals []struct{ Change string } `json:"pending_approvals"`
}

type nodeStatus struct {
	ProviderID string `json:"provider_id"`
	Epoch      int
	SeatCount  int `json:"seat_count"`
	Warnings   []string
}

func buildBinary(t *testing.T, name string, buildFlags ...string) string {
	path := filepath.Join(t.TempDir(), name)
	arguments := slices.Concat([]string{"build", "-o", path}, buildFlags, []string{"../../cmd/" + name})
	if output, err := exec.Command("go", arguments...).CombinedOutput(); err != nil {
		t.Fatalf("build: %v\n%s", err, output)
	}
	return path
}

func findFreeAddress(t *testing.T) string {
	addresses, err := authority.FindLoopbackAddresses(1)
	requireNoError(t, err)
	return addresses[0].Peer.String()
}

func launchNetwork(t *testing.T, nodeCount int, parameters ...string) *operatedNetwork {
	n := &operatedNetwork{t: t, directory: t.ArtifactDir()}
	n.binaryPath = buildBinary(t, "cohortnet")
	n.GenesisPath = filepath.Join(n.directory, "genesis.json")
	arguments := []string{"init", "--dir", n.directory, "--set", "puzzle_bits=8", "--set", fmt.Sprint("min_roster_size=", nodeCount)}
	for _, parameter := range parameters {
		arguments = append(arguments, "--set", parameter)
	}
	for range 4 {
		arguments = append(arguments, "--authority", n.createAuthority())
	}
	n.requireCommand(arguments...)
	for _, s := range n.authorities {
		n.startService(s, n.binaryPath)
	}
	for range nodeCount {
		n.addNode()
	}
	waitUntil(t, startupTimeout, "the first cohorts exist", func() bool { return n.getNodeStatus(0).Epoch > 0 })
	var providers sync.WaitGroup
	for index := range nodeCount {
		providers.Go(func() { n.callAPI(t, index, http.MethodPut, hotTopic+"/registration", `{"lease_seconds": 30}`) })
	}
	providers.Wait()
	waitUntil(t, startupTimeout, "every provider is saved", func() bool { return len(n.sampleTopic(t, 0).Providers) == nodeCount })
	time.Sleep(visibilityDelay)
	return n
}

// createAuthority returns the path of the new authority's public description.
func (n *operatedNetwork) createAuthority() string {
	s := &service{directory: filepath.Join(n.directory, fmt.Sprint("authority-", len(n.authorities))), arguments: []string{"authority"}}
	n.authorities = append(n.authorities, s)
	n.requireCommand("authority", "keygen", "--dir", s.directory, "--address", findFreeAddress(n.t))
	return filepath.Join(s.directory, "authority.json")
}

func (n *operatedNetwork) addNode(flags ...string) (nodeIndex int) {
	apiAddress := findFreeAddress(n.t)
	s := &service{
		directory: filepath.Join(n.directory, fmt.Sprint("node-", len(n.nodes))),
		arguments: append([]string{"node", "--listen", apiAddress, "--api-listen", apiAddress}, flags...),
	}
	n.startService(s, n.binaryPath)
	n.nodes = append(n.nodes, s)
	n.APIURLs = append(n.APIURLs, "http://"+apiAddress)
	return len(n.nodes) - 1
}

func (n *operatedNetwork) startService(s *service, binaryPath string) {
	log, err := os.OpenFile(s.directory+".log", os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	requireNoError(n.t, err)
	command := exec.Command(binaryPath, slices.Concat(s.arguments, []string{"--genesis", n.GenesisPath, "--dir", s.directory})...)
	command.Stderr = log
	requireNoError(n.t, errors.Join(command.Start(), log.Close()))
	s.stop = sync.OnceFunc(func() {
		if err := errors.Join(command.Process.Signal(syscall.SIGTERM), command.Wait()); err != nil {
			n.t.Errorf("stop %s: %v", s.directory, err)
		}
	})
	n.t.Cleanup(func() { _ = errors.Join(command.Process.Kill(), command.Wait()) }) // fails if stop has run
}

func (n *operatedNetwork) requireCommand(arguments ...string) string {
	n.t.Helper()
	command := exec.CommandContext(n.t.Context(), n.binaryPath, arguments...)
	command.Stderr = n.t.Output()
	output, err := command.Output()
	requireNoError(n.t, err)
	return strings.TrimSpace(string(output))
}

// approve runs an authority subcommand as the first operatorCount operators.
func (n *operatedNetwork) approve(operatorCount int, arguments ...string) {
	n.t.Helper()
	for _, s := range n.authorities[:operatorCount] {
		n.requireCommand(slices.Concat([]string{"authority"}, arguments, []string{"--dir", s.directory})...)
	}
}

// decodeStatus leaves target unchanged if the service is not up. An unhealthy one exits with code 1.
func (n *operatedNetwork) decodeStatus(target any, arguments ...string) {
	output, _ := exec.CommandContext(n.t.Context(), n.binaryPath, append(arguments, "--json")...).Output()
	_ = json.Unmarshal(output, target)
}

func (n *operatedNetwork) getAuthorityStatus(index int) (status authorityStatus) {
	n.decodeStatus(&status, "authority", "status", "--dir", n.authorities[index].directory)
	return status
}

func (n *operatedNetwork) getNodeStatus(index int) (status nodeStatus) {
	n.decodeStatus(&status, "status", "--api", n.APIURLs[index])
	return status
}

func (n *operatedNetwork) waitForWarning(nodeIndex int, text string) {
	n.t.Helper()
	waitUntil(n.t, recoveryTimeout, fmt.Sprintf("node %d warns of %q", nodeIndex, text), func() bool {
		return strings.Contains(strings.Join(n.getNodeStatus(nodeIndex).Warnings, "\n"), text)
	})
}

// sampleTopic asks for more providers than an operatedNetwork has.
func (d *devnet) sampleTopic(t *testing.T, nodeIndex int) response {
	return d.callAPI(t, nodeIndex, http.MethodGet, hotTopic+"/sample?count=50", "")
}
