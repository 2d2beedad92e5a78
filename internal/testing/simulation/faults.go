package simulation

import (
	"slices"

	"example.com/cohortnet/internal/format/epoch"
)

// scheduleFaults spreads the faults over the plan's duration. Every one but the destruction of
// peers ends by the heal time.
func (s *simulation) scheduleFaults() {
	injectors := []func(duration int64){s.crashNodes, s.pauseNodes, s.partitionNodes, s.partitionNodes, s.isolateCohort, s.rollBackDisk, s.rollBackDisk, s.fillDisks, s.congestNetwork, s.stepClocks}
	for range s.plan.FaultCount {
		s.scheduleFault(drawElement(s.random, injectors...))
	}
	if s.plan.DestroysPeers {
		s.scheduleFault(s.destroyNodes)
	}
}

// scheduleFault calls inject at a random time or, in half of the cases, within the next handover.
func (s *simulation) scheduleFault(inject func(duration int64)) {
	targetsHandover := s.random.IntN(2) == 0
	var wait func()
	wait = func() {
		remaining, untilHandover := s.getHealTime()-s.now, s.latestHeader.ActivatesAt-s.now
		switch {
		case !targetsHandover || remaining < 2*minGenerationDuration-minAnnouncementLead:
			inject(min(remaining, drawBetween(s.random, 1, drawElement[int64](s.random, 500, 4_000, 12_000, 30_000))))
		case untilHandover <= 0 || s.latestHeader.Generation == 1:
			s.schedule(1_000, wait)
		default:
			targetsHandover = false
			s.schedule(max(0, untilHandover+drawBetween(s.random, -500, 1_500)), wait)
		}
	}
	s.schedule(drawBetween(s.random, minAnnouncementLead, s.plan.Duration-1), wait)
}

// drawNodes returns one node, about a third or half of the nodes, or all of them, with their indexes.
func (s *simulation) drawNodes() (nodes []*node, indexes []int) {
	count := len(s.nodes)
	indexes = s.random.Perm(count)[:drawElement(s.random, 1, (count+2)/3, (count+2)/3, count/2, count)]
	for _, index := range indexes {
		nodes = append(nodes, s.nodes[index])
	}
	return nodes, indexes
}

// crashNodes models power loss: only what a seat synced before a vote survives.
func (s *simulation) crashNodes(duration int64) {
	nodes, indexes := s.drawNodes()
	s.recordEvent("fault: crash", "nodes=%v duration=%d", indexes, duration)
	for _, n := range nodes {
		n.process = nil
		s.schedule(drawBetween(s.random, duration/2, duration), n.start)
	}
}

func (s *simulation) pauseNodes(duration int64) {
	nodes, indexes := s.drawNodes()
	s.recordEvent("fault: pause", "nodes=%v duration=%d", indexes, duration)
	for _, n := range nodes {
		n.pausedUntil = max(n.pausedUntil, s.now+duration)
	}
}

func (s *simulation) fillDisks(duration int64) {
	nodes, indexes := s.drawNodes()
	s.recordEvent("fault: full disk", "nodes=%v duration=%d", indexes, duration)
	for _, n := range nodes {
		n.diskFullUntil = max(n.diskFullUntil, s.now+duration)
	}
}

// stepClocks moves clocks forwards or backwards within the plan's bound.
func (s *simulation) stepClocks(int64) {
	nodes, _ := s.drawNodes()
	for _, n := range nodes {
		n.clockOffset = s.drawClockOffset()
		s.recordEvent("fault: clock step", "node=%d offset=%d", n.index, n.clockOffset)
	}
}

func (s *simulation) partitionNodes(duration int64) {
	nodes, _ := s.drawNodes()
	s.isolateNodes(nodes, duration)
}

// isolateCohort separates an active cohort from the directory for long enough that it can keep
// issuing receipts while its successor starts.
func (s *simulation) isolateCohort(int64) {
	header := s.getActiveHeader()
	id := epoch.CohortID{Generation: header.Generation, Index: s.random.IntN(header.Layout.CohortCount)}
	s.isolateNodes(s.members[id], min(s.getHealTime()-s.now, 4*minGenerationDuration))
}

func (s *simulation) isolateNodes(nodes []*node, duration int64) {
	direction := s.random.IntN(4)
	p := &partition{isIsolated: map[*node]bool{}, blocksInbound: direction != 0, blocksOutbound: direction != 1}
	var indexes []int
	for _, n := range nodes {
		p.isIsolated[n], indexes = true, append(indexes, n.index)
	}
	s.recordEvent("fault: partition", "nodes=%v inbound=%t outbound=%t duration=%d", indexes, p.blocksInbound, p.blocksOutbound, duration)
	s.network.partitions = append(s.network.partitions, p)
	s.schedule(duration, func() {
		s.network.partitions = slices.DeleteFunc(s.network.partitions, func(other *partition) bool { return other == p })
	})
}

func (s *simulation) congestNetwork(duration int64) {
	s.recordEvent("fault: congestion", "duration=%d", duration)
	s.network.congestionCount++
	s.schedule(duration, func() { s.network.congestionCount-- })
}

// rollBackDisk copies an honest node's disk now, or takes an empty one, and restarts the node from
// it after duration. It does nothing if that would exceed the fault tolerance of a cohort.
func (s *simulation) rollBackDisk(duration int64) {
	n := drawElement(s.random, s.nodes[s.plan.LiarCount:]...)
	backup := n.disk.clone()
	if s.random.IntN(3) == 0 {
		clear(backup.logs)
	}
	s.schedule(duration, func() {
		if s.monitor.admitRollback(n) {
			s.recordEvent("fault: disk rollback", "node=%d age=%d logCount=%d", n.index, duration, len(backup.logs))
			n.process, n.disk = nil, backup
			n.start()
		}
	})
}

// destroyNodes removes up to half of the nodes for good.
func (s *simulation) destroyNodes(int64) {
	indexes := s.random.Perm(len(s.nodes))[:drawElement(s.random, len(s.nodes)/3, len(s.nodes)/2)]
	s.recordEvent("fault: destruction", "nodes=%v", indexes)
	for _, index := range indexes {
		s.nodes[index].process, s.nodes[index].isDestroyed = nil, true
	}
}
