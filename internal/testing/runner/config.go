// Package runner executes a scenario on real processes, sockets and disks, and records its history.
//
// A supervisor on each host starts that host's workers. A worker is a process that contains one
// authority, a share of the peers, or a share of the seekers. Each derives its work from the Config
// and the clock, so the processes exchange nothing but protocol traffic, and a restarted one
// continues at the current offset of the schedule.
package runner

import (
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/testing/scenario"
)

// Options are the settings that a user chooses for both local and multi-host runs.
type Options struct {
	Scenario *scenario.Scenario
	// DataDirectory holds the peers' and authorities' state.
	DataDirectory string
	// OutputDirectory receives histories, logs and profiles.
	OutputDirectory string
	// PeerProcessCount and SeekerProcessCount are totals over all hosts. Zero selects a default.
	PeerProcessCount, SeekerProcessCount int
	// Profile makes each worker write a CPU profile of the measured interval and a heap profile.
	Profile  bool
	LogLevel slog.Level
}

// Config determines a run. Apart from directories and diagnostics, it must be equal on all hosts.
type Config struct {
	Options
	Hosts []netip.Addr
	// HostNames has the name of each host. It is empty in a local run.
	HostNames []string
	// FirstPort and LastPort bound the ports that the run uses on each host.
	FirstPort, LastPort uint16
	// StartTime is when the first peer joins.
	StartTime time.Time
	// ClockError bounds the difference between the hosts' clocks.
	ClockError time.Duration
}

// Role is what a worker contains.
type Role string

// The roles.
const (
	RoleAuthority Role = "authority"
	RolePeer      Role = "peer"
	RoleSeeker    Role = "seeker"
	// roleSupervisor only names the history files of supervisors.
	roleSupervisor Role = "supervisor"
)

// WorkerID identifies a worker among those of all hosts.
type WorkerID struct {
	Role  Role
	Index int
}

// String returns the name of the worker's files, such as "peer-3".
func (w WorkerID) String() string { return fmt.Sprintf("%s-%d", w.Role, w.Index) }

func (c *Config) validate() error {
	switch {
	case len(c.Hosts) == 0:
		return errors.New("hosts is empty, expected at least one host")
	case c.DataDirectory == "" || c.OutputDirectory == "":
		return fmt.Errorf("dataDirectory=%q, outputDirectory=%q, expected two paths", c.DataDirectory, c.OutputDirectory)
	case c.PeerProcessCount < 1 || c.SeekerProcessCount < 1:
		return fmt.Errorf("peerProcessCount=%d, seekerProcessCount=%d, expected at least 1", c.PeerProcessCount, c.SeekerProcessCount)
	case c.FirstPort == 0 || c.locateWorker(WorkerID{Role: RolePeer}).portCount < 1:
		return fmt.Errorf("firstPort=%d, lastPort=%d, expected at least one port for each process", c.FirstPort, c.LastPort)
	case len(c.Scenario.Streams) == 0:
		return errors.New("scenario has no streams, expected at least one")
	}
	return nil
}

func (c *Config) listWorkers(role Role) []WorkerID {
	counts := map[Role]int{RoleAuthority: c.Scenario.AuthorityCount, RolePeer: c.PeerProcessCount, RoleSeeker: c.SeekerProcessCount}
	workers := make([]WorkerID, counts[role])
	for index := range workers {
		workers[index] = WorkerID{Role: role, Index: index}
	}
	return workers
}

// selectPeers returns the elements of peers, the result of PlanPeers, that worker contains.
func (c *Config) selectPeers(peers []scenario.Peer, worker WorkerID) (selected []scenario.Peer) {
	regularCount := divideRoundingUp(c.PeerProcessCount, countProcessGroups(c.Scenario))
	var regularIndex, flooderIndex int
	for _, peer := range peers {
		var processIndex int
		if peer.Unreachable && peer.FloodedTopic != "" && regularCount < c.PeerProcessCount {
			processIndex = regularCount + flooderIndex%(c.PeerProcessCount-regularCount)
			flooderIndex++
		} else {
			processIndex = regularIndex % regularCount
			regularIndex++
		}
		if worker == (WorkerID{RolePeer, processIndex}) {
			selected = append(selected, peer)
		}
	}
	return selected
}

// countProcessGroups returns 2 if the unreachable providers of a flood get half of the peer processes. A Go runtime
// serves its goroutines in turn, so the members would otherwise wait behind thousands of those providers.
func countProcessGroups(s *scenario.Scenario) int {
	if slices.ContainsFunc(s.Topics, func(group scenario.TopicGroup) bool { return group.Floods }) {
		return 2
	}
	return 1
}

// location is a worker's host and its exclusive range of ports.
type location struct{ hostIndex, firstPort, portCount int }

// locateWorker spaces the authorities evenly over the host list, and deals the other workers in turn.
func (c *Config) locateWorker(worker WorkerID) location {
	hostCount, authorityCount := len(c.Hosts), c.Scenario.AuthorityCount
	if worker.Role == RoleAuthority {
		return location{hostIndex: worker.Index * hostCount / authorityCount, firstPort: int(c.FirstPort) + worker.Index, portCount: 1}
	}
	peerRangeCount := divideRoundingUp(c.PeerProcessCount, hostCount)
	rangeCount := peerRangeCount + divideRoundingUp(c.SeekerProcessCount, hostCount)
	rangeIndex := worker.Index / hostCount
	if worker.Role == RoleSeeker {
		rangeIndex += peerRangeCount
	}
	firstPort := int(c.FirstPort) + authorityCount
	portCount := (int(c.LastPort) + 1 - firstPort) / rangeCount
	return location{hostIndex: worker.Index % hostCount, firstPort: firstPort + rangeIndex*portCount, portCount: portCount}
}

// getPort returns the port with the given index in the range. Beyond the range it returns zero,
// which lets the system choose.
func (l location) getPort(index int) uint16 {
	if index >= l.portCount {
		return 0
	}
	return uint16(l.firstPort + index)
}

func (c *Config) listAuthorityAddresses() []netip.AddrPort {
	var addresses []netip.AddrPort
	for _, worker := range c.listWorkers(RoleAuthority) {
		location := c.locateWorker(worker)
		addresses = append(addresses, netip.AddrPortFrom(c.Hosts[location.hostIndex], location.getPort(0)))
	}
	return addresses
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }
