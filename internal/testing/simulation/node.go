package simulation

import (
	"net/netip"
	"slices"
	"strconv"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/protocol/cohort/host"
	"example.com/cohortnet/internal/testing/adversary/attack"
	"example.com/cohortnet/internal/testing/fixture"
)

// node is one machine. A liar runs no process: the coalition acts for it.
type node struct {
	*endpoint
	runQueue
	simulation *simulation
	keys       attack.Keys

	clockOffset int64
	disk        disk
	// storedGeneration is the latest header that the last process stored.
	storedGeneration uint64
	// slowDiskCount is positive while an fsync can take seconds.
	slowDiskCount int
	// overloadCount is positive while the node sheds most writes of providers.
	overloadCount int
	pausedUntil   int64
	isDestroyed   bool
	process       *process // nil while down
}

func getAddress(nodeIndex int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(nodeIndex+1))
}

func (s *simulation) findNode(address netip.AddrPort) *node { return s.nodes[address.Port()-1] }

// addNode puts a new node on the roster and starts it.
func (s *simulation) addNode(isLiar bool) {
	index := len(s.nodes)
	n := &node{
		endpoint:    &endpoint{index: index, isLiar: isLiar},
		simulation:  s,
		keys:        attack.Keys{Identity: fixture.DeriveKey("peer", index), Seat: certificate.NewPrivateKey(codec.ComputeDigest("seat", index))},
		clockOffset: s.drawClockOffset(),
		disk:        disk{files: map[string][]byte{}},
	}
	if len(s.processors) > 0 && !isLiar {
		n.runQueue = runQueue{processor: s.processors[index%len(s.processors)], charged: map[chargeKey]bool{}}
	}
	s.nodes = append(s.nodes, n)
	s.directory.addToRoster(n)
	n.start()
}

func (s *simulation) listHonestNodes() []*node {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n.isLiar || n.isDestroyed })
}

func (n *node) String() string { return strconv.Itoa(n.index) }

func (n *node) getLocalTime() int64 { return n.simulation.now + n.clockOffset }

// start launches a process, unless one is running or the node never runs one.
func (n *node) start() {
	if n.process == nil && !n.isDestroyed && !n.isLiar {
		n.process = startProcess(n)
	}
}

// crash ends the process without warning.
func (n *node) crash() {
	n.storedGeneration = n.getKnownGeneration()
	n.process = nil
}

func (n *node) getKnownGeneration() uint64 {
	if n.process == nil {
		return n.storedGeneration
	}
	return n.process.resolver.generation
}

// isResponsive reports whether the node runs a process that is not paused.
func (n *node) isResponsive() bool { return n.process != nil && n.simulation.now >= n.pausedUntil }

// findSeat returns the node's running seat in the cohort with id, or nil.
func (n *node) findSeat(id epoch.CohortID) *host.SeatView {
	if n.process == nil {
		return nil
	}
	seats := n.process.host.View().Seats
	if index := slices.IndexFunc(seats, func(seat host.SeatView) bool { return seat.Cohort == id }); index >= 0 {
		return &seats[index]
	}
	return nil
}
