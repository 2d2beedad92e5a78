// Package devnet runs a network on the loopback interface for development and demonstrations. Its
// authorities, API nodes and peers are child processes with real sockets and data directories.
package devnet

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/cluster"
	"example.com/cohortnet/internal/testing/process"
	"example.com/cohortnet/internal/testing/scenario"
)

// apiNodeCount is the number of honest nodes with an HTTP API. They are additional to the peers and hold no seat.
const apiNodeCount = 4

// Role is what a process contains.
type Role string

// The roles.
const (
	RoleAuthority Role = "authority"
	RoleAPI       Role = "api"
	RolePeer      Role = "peer"
)

// Config describes a network.
type Config struct {
	// Directory receives all files. Those of an earlier network are replaced.
	Directory string
	// Scenario supplies the peers, topics, liars and genesis parameters. It must have no churn or
	// population changes. Its timing, streams, network conditions and faults are ignored.
	Scenario        *scenario.Scenario
	PeersPerProcess int
	LogLevel        slog.Level
}

// Manifest is the content of devnet.json.
type Manifest struct {
	// Genesis is the path of the genesis file.
	Genesis   string                `json:"genesis"`
	APIURLs   []string              `json:"api_urls"`
	Processes []Process             `json:"processes"`
	Topics    map[string][]Provider `json:"topics"`
}

// Process is one child process.
type Process struct {
	PID  int  `json:"pid"`
	Role Role `json:"role"`
}

// Provider is the ground truth about one provider.
type Provider struct {
	ID     record.PublicKey `json:"provider_id"`
	Faulty bool             `json:"faulty"`
}

// Network is a running network.
type Network struct {
	Testbed *cluster.Testbed
	// Manifest is complete once WaitReady has succeeded.
	Manifest Manifest

	definition definition
	progress   progress
	// exits receives the first reason why a process exited.
	exits chan error
	lock  io.Closer
	group *process.Group
}

// Start launches all processes. Call WaitReady next, and Close in any case.
func Start(ctx context.Context, config Config) (_ *Network, err error) {
	if config.PeersPerProcess < 1 {
		return nil, fmt.Errorf("peersPerProcess=%d, expected at least 1", config.PeersPerProcess)
	}
	if config.Directory, err = filepath.Abs(config.Directory); err != nil {
		return nil, fmt.Errorf("resolve directory: %w", err)
	}
	n := &Network{definition: definition{Config: config, CreatedAt: time.Now()}, exits: make(chan error, 1)}
	if n.lock, err = claimDirectory(config.Directory); err != nil {
		return nil, err
	}
	if err = n.createNetwork(); err == nil {
		err = n.startProcesses(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, n.Close())
	}
	return n, nil
}

func (n *Network) createNetwork() (err error) {
	d := &n.definition
	freeAddresses, err := authority.FindLoopbackAddresses(d.Scenario.AuthorityCount)
	if err != nil {
		return err
	}
	for _, addresses := range freeAddresses {
		d.AuthorityAddresses = append(d.AuthorityAddresses, addresses.Peer)
	}
	if n.Testbed, err = d.buildTestbed(io.Discard); err != nil {
		return err
	}
	n.Manifest = Manifest{Genesis: filepath.Join(d.Directory, genesisFile), Topics: map[string][]Provider{}}
	for _, group := range d.Scenario.Topics {
		n.Manifest.Topics[group.Name] = []Provider{}
	}
	for _, plan := range n.Testbed.Peers {
		for _, registration := range plan.Registrations {
			provider := Provider{ID: record.GetPublicKey(d.Scenario.DeriveKey(&plan)), Faulty: plan.Faulty}
			n.Manifest.Topics[registration.Topic] = append(n.Manifest.Topics[registration.Topic], provider)
			n.progress.registrationCount++
		}
	}
	n.progress.peerCount = len(n.Testbed.Peers)
	return errors.Join(cluster.WriteJSON(filepath.Join(d.Directory, definitionFile), d), cluster.WriteJSON(n.Manifest.Genesis, n.Testbed.Genesis))
}

func (n *Network) startProcesses(ctx context.Context) (err error) {
	d := &n.definition
	counts := map[Role]int{
		RoleAuthority: d.Scenario.AuthorityCount,
		RoleAPI:       apiNodeCount,
		RolePeer:      1 + (len(n.Testbed.Peers)-1)/d.PeersPerProcess,
	}
	if n.group, err = process.NewGroup(counts[RolePeer]); err != nil {
		return err
	}
	eventReader, eventWriter, err := os.Pipe()
	if err != nil {
		return fmt.Errorf("create event pipe: %w", err)
	}
	defer func() { _ = eventWriter.Close() }()
	go func() {
		defer func() { _ = eventReader.Close() }()
		for scanner := bufio.NewScanner(eventReader); scanner.Scan(); {
			n.progress.addEvent(scanner.Text())
		}
	}()
	for _, role := range []Role{RoleAuthority, RoleAPI, RolePeer} {
		for index := range counts[role] {
			if err := errors.Join(ctx.Err(), n.startProcess(role, index, eventWriter)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (n *Network) startProcess(role Role, index int, eventWriter *os.File) error {
	logPath := filepath.Join(n.definition.Directory, logDirectory, fmt.Sprintf("%s-%d.log", role, index))
	child, err := n.group.Start(logPath, eventWriter, WorkerCommand, n.definition.Directory, string(role), strconv.Itoa(index))
	if err != nil {
		return err
	}
	n.Manifest.Processes = append(n.Manifest.Processes, Process{PID: child.PID(), Role: role})
	go func() {
		if err := child.Wait(); err != nil {
			select {
			case n.exits <- err:
			default:
			}
		}
	}()
	return nil
}

// GetManifestPath returns the path of devnet.json.
func (n *Network) GetManifestPath() string {
	return filepath.Join(n.definition.Directory, manifestFile)
}

// DescribeProgress says what WaitReady is waiting for. It is safe for concurrent use.
func (n *Network) DescribeProgress() string { return n.progress.String() }

// Close stops all processes and waits for them.
func (n *Network) Close() (err error) {
	if n.group != nil {
		err = n.group.Close()
	}
	return errors.Join(err, n.lock.Close())
}
