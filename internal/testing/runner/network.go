package runner

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"

	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/scenario"
)

// network opens the sockets of one process. An endpoint's region and its side of each partition
// are functions of its host index and port, so that all processes agree on them.
type network struct {
	scenario    *scenario.Scenario
	hostIndex   int
	hostIndexes map[netip.Addr]int
	bindAddress netip.Addr
	// authorityRegions is indexed by port. No other endpoint of any host has one of those ports.
	authorityRegions map[uint16]int
	// emulator is nil if the scenario has neither link conditions nor partitions.
	emulator *netem.Emulator
	// partitions has one element for each fault of the scenario that is a partition.
	partitions []*partition
}

// partition separates a random fraction of the endpoints from the others while it is active.
type partition struct {
	fault  *scenario.Fault
	seed   uint64
	active atomic.Bool
}

func newNetwork(config *Config, hostIndex int) (_ *network, err error) {
	n := &network{scenario: config.Scenario, hostIndex: hostIndex, hostIndexes: map[netip.Addr]int{}, bindAddress: config.Hosts[hostIndex]}
	if !n.bindAddress.IsLoopback() {
		n.bindAddress = netip.IPv4Unspecified()
	}
	for index, host := range config.Hosts {
		n.hostIndexes[host] = index
	}
	n.spreadAuthorities(config.listAuthorityAddresses())
	for index := range n.scenario.Faults {
		if fault := &n.scenario.Faults[index]; fault.IsPartition() {
			n.partitions = append(n.partitions, &partition{fault: fault, seed: n.scenario.NewRandom("fault", index).Uint64()})
		}
	}
	conditions := &n.scenario.Network
	if !conditions.IsEmulated() && len(n.partitions) == 0 {
		return n, nil
	}
	if n.emulator, err = netem.New(netem.Config{Seed: n.scenario.Seed, GetRegion: n.getRegion, Links: conditions.BuildLinks()}); err != nil {
		return nil, err
	}
	n.emulator.SetPartition(n.isBlocked)
	return n, nil
}

// openPlainSocket opens a socket without emulation, on another port if a foreign program holds port.
func (n *network) openPlainSocket(port uint16) (net.PacketConn, error) {
	conn, err := transport.ListenUDP(netip.AddrPortFrom(n.bindAddress, port))
	if port != 0 && errors.Is(err, syscall.EADDRINUSE) {
		return n.openPlainSocket(0)
	}
	if err != nil {
		return nil, err
	}
	return conn, nil
}

// openSocket is openPlainSocket with the scenario's link conditions.
func (n *network) openSocket(port uint16) (net.PacketConn, error) {
	conn, err := n.openPlainSocket(port)
	if err != nil {
		return nil, err
	}
	boundPort := transport.ConvertAddress(conn.LocalAddr()).Port()
	return n.applyConditions(conn, n.scenario.DrawAccessLink(n.hostIndex, int(boundPort))), nil
}

// openProbeSocket opens a plain socket in the region of authority, because its probes locate the hosts.
func (n *network) openProbeSocket(authority netip.AddrPort) (net.PacketConn, error) {
	const maxAttemptCount = 1000
	for range maxAttemptCount {
		conn, err := n.openPlainSocket(0)
		if err != nil || n.getRegion(transport.ConvertAddress(conn.LocalAddr())) == n.getRegion(authority) {
			return conn, err
		}
		if err := conn.Close(); err != nil {
			return nil, err
		}
	}
	return nil, fmt.Errorf("no port in the region of authority=%s after attemptCount=%d", authority, maxAttemptCount)
}

func (n *network) wrapAuthoritySocket(conn net.PacketConn) net.PacketConn {
	return n.applyConditions(conn, n.scenario.Network.GetDefaultAccessLink())
}

func (n *network) applyConditions(conn net.PacketConn, link netem.AccessLink) net.PacketConn {
	if n.emulator == nil {
		return conn
	}
	emulated := n.emulator.Wrap(conn)
	emulated.SetAccessLink(link)
	return emulated
}

// getHostIndex treats an unknown address as a local socket that is bound to all interfaces.
func (n *network) getHostIndex(address netip.AddrPort) int {
	if index, found := n.hostIndexes[address.Addr()]; found {
		return index
	}
	return n.hostIndex
}

func (n *network) countRegions() int { return max(1, len(n.scenario.Network.Regions)) }

func (n *network) getRegion(address netip.AddrPort) int {
	if region, isAuthority := n.authorityRegions[address.Port()]; isAuthority {
		return region
	}
	return (n.getHostIndex(address) + int(address.Port())) % n.countRegions()
}

// getRegionName returns "" if the scenario has no regions.
func (n *network) getRegionName(address netip.AddrPort) string {
	if len(n.scenario.Network.Regions) == 0 {
		return ""
	}
	return n.scenario.Network.Regions[n.getRegion(address)]
}

// spreadAuthorities moves each of authorities whose region has more than its share to the next region that has less.
func (n *network) spreadAuthorities(authorities []netip.AddrPort) {
	n.authorityRegions = map[uint16]int{}
	counts := make([]int, n.countRegions())
	for _, address := range authorities {
		region := n.getRegion(address)
		for counts[region] > slices.Min(counts) {
			region = (region + 1) % len(counts)
		}
		counts[region]++
		n.authorityRegions[address.Port()] = region
	}
}

// isInRegion reports whether address is in the named region. The empty name matches all.
func (n *network) isInRegion(address netip.AddrPort, region string) bool {
	return region == "" || n.getRegionName(address) == region
}

func (n *network) isIsolated(cut *partition, address netip.AddrPort) bool {
	endpointID := uint64(n.getHostIndex(address))<<16 | uint64(address.Port())
	quantile := float64(rand.NewPCG(cut.seed, endpointID).Uint64()) / (1 << 64)
	return quantile <= cut.fault.Fraction && n.isInRegion(address, cut.fault.Region)
}

// isBlocked drops what isolated endpoints send to the others, and the reverse unless the partition is one-way.
func (n *network) isBlocked(from, to netip.AddrPort) bool {
	return slices.ContainsFunc(n.partitions, func(cut *partition) bool {
		if !cut.active.Load() {
			return false
		}
		isSenderIsolated := n.isIsolated(cut, from)
		return isSenderIsolated != n.isIsolated(cut, to) && (isSenderIsolated || cut.fault.Kind == scenario.FaultPartition)
	})
}

func (n *network) setPartitionActive(fault *scenario.Fault, active bool) {
	for _, cut := range n.partitions {
		if cut.fault == fault {
			cut.active.Store(active)
		}
	}
}
