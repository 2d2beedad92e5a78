package simulation

import (
	"maps"
	"slices"

	"example.com/cohortnet/internal/format/certificate"
)

// injector schedules a run's faults.
type injector struct {
	*simulation
	rollbacks []rollback
}

// rollback is a node that lost votes in the cohorts up to generation.
type rollback struct {
	node       *node
	generation uint64
}

// scheduleFaults spreads the faults over the plan's duration. Every one but the destruction of
// peers ends by the heal time.
func (s *simulation) scheduleFaults() {
	i := &injector{simulation: s}
	injectors := map[string]func(duration int64){
		"crash": i.crashNodes, "pause": i.pauseNodes, "full disk": i.fillDisks, "slow disk": i.slowDisks, "rollback": i.rollBackDisk,
		"clock step": i.stepClocks, "partition": i.partitionNodes, "isolated quorum": i.isolateQuorum, "congestion": i.congestNetwork,
		"censorship": i.censorBatches, "directory outage": i.stopDirectory, "overload": i.overloadNodes,
	}
	kinds := s.plan.FaultKinds
	if kinds == nil {
		kinds = append(slices.Sorted(maps.Keys(injectors)), "rollback", "partition")
	}
	for range s.plan.FaultCount {
		i.scheduleFault(injectors[drawElement(s.random, kinds...)])
	}
	if s.plan.StarvationDuration > 0 {
		s.schedule(s.plan.Duration-s.plan.StarvationDuration, func() { s.starveProcessors(s.plan.StarvationDuration) })
	}
	if s.plan.DestroysPeers {
		i.scheduleFault(i.destroyNodes)
	}
	if s.plan.FloodKeyCount > 0 {
		flood := s.addFloodKeys()
		i.scheduleFault(func(int64) {
			s.recordEvent("fault: flood", "keyCount=%d", len(flood))
			for _, p := range flood {
				p.advertise()
			}
		})
	}
}

// scheduleFault calls inject at a random time or, in half of the cases, within the next handover.
func (i *injector) scheduleFault(inject func(duration int64)) {
	const pollInterval = 1_000
	targetsHandover := i.random.IntN(2) == 0
	var injectWhenDue func()
	injectWhenDue = func() {
		remaining := i.getHealTime() - i.now
		switch untilHandover := i.directory.findHeader(i.directory.getLatestGeneration()).ActivatesAt - i.now; {
		case !targetsHandover || remaining < 5*pollInterval+max(untilHandover, 0) || i.plan.EpochDuration > i.plan.Duration:
			inject(min(remaining, drawBetween(i.random, 1, drawElement[int64](i.random, 500, 4_000, 12_000, 30_000, 90_000))))
		case untilHandover <= 0:
			i.schedule(pollInterval, injectWhenDue)
		default:
			targetsHandover = false
			i.schedule(max(0, untilHandover+drawBetween(i.random, -500, 3_000)), injectWhenDue)
		}
	}
	i.schedule(drawBetween(i.random, 8_000, drawElement(i.random, 30_000, i.plan.Duration-1)), injectWhenDue)
}

// drawNodes returns one honest node, a tenth, a third or half of them, or all.
func (i *injector) drawNodes() []*node {
	nodes := i.listHonestNodes()
	count := len(nodes)
	i.random.Shuffle(count, func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	return nodes[:drawElement(i.random, 1, (count+9)/10, (count+2)/3, count/2, count)]
}

// holdFault increments counter for duration.
func (i *injector) holdFault(counter *int, duration int64) {
	*counter++
	i.schedule(duration, func() { *counter-- })
}

// crashNodes models power loss: only completed writes survive.
func (i *injector) crashNodes(duration int64) { i.restartNodes(i.drawNodes(), duration) }

func (i *injector) restartNodes(nodes []*node, duration int64) {
	i.recordEvent("fault: crash", "nodes=%v duration=%d", nodes, duration)
	for _, n := range nodes {
		n.crash()
		i.schedule(drawBetween(i.random, duration/2, duration), n.start)
	}
}

func (i *injector) pauseNodes(duration int64) {
	nodes := i.drawNodes()
	i.recordEvent("fault: pause", "nodes=%v duration=%d", nodes, duration)
	for _, n := range nodes {
		n.pausedUntil = max(n.pausedUntil, i.now+duration)
	}
}

func (i *injector) overloadNodes(duration int64) {
	nodes := i.drawNodes()
	i.recordEvent("fault: overload", "nodes=%v duration=%d", nodes, duration)
	for _, n := range nodes {
		i.holdFault(&n.overloadCount, duration)
	}
}

func (i *injector) fillDisks(duration int64) {
	nodes := i.drawNodes()
	i.recordEvent("fault: full disk", "nodes=%v duration=%d", nodes, duration)
	for _, n := range nodes {
		i.holdFault(&n.disk.fullCount, duration)
	}
}

// slowDisks ends with a power loss, which then finds many writes in progress.
func (i *injector) slowDisks(duration int64) {
	nodes := i.drawNodes()
	i.recordEvent("fault: slow disk", "nodes=%v duration=%d", nodes, duration)
	for _, n := range nodes {
		i.holdFault(&n.slowDiskCount, duration)
	}
	i.schedule(duration, func() { i.restartNodes(nodes, 0) })
}

// stepClocks moves clocks forwards or backwards within the plan's bound.
func (i *injector) stepClocks(int64) {
	for _, n := range i.drawNodes() {
		n.clockOffset = i.drawClockOffset()
		i.recordEvent("fault: clock step", "node=%d offset=%d", n.index, n.clockOffset)
	}
}

func (i *injector) partitionNodes(duration int64) {
	i.isolateNodes(i.drawNodes(), i.random.IntN(4), duration)
}

// isolateQuorum separates from the directory the fewest members of a cohort that can certify with
// the liars, so that they can keep issuing receipts while the successor starts.
func (i *injector) isolateQuorum(int64) {
	header := i.directory.findHeader(i.directory.getLatestGeneration())
	target := i.directory.cohorts[header.GetCohortID(i.random.IntN(len(header.Cohorts)))]
	honest := slices.DeleteFunc(slices.Clone(target.nodes), func(n *node) bool { return n.isLiar })
	const bothDirections = 2
	count := drawElement(i.random, target.Keys.QuorumSize()-len(target.lyingSeats), len(honest))
	i.isolateNodes(honest[:count], bothDirections, i.getHealTime()-i.now)
}

// isolateNodes also isolates about half of the providers. Direction 0 blocks only outbound messages, and 1 only inbound ones.
func (i *injector) isolateNodes(nodes []*node, direction int, duration int64) {
	p := &partition{isIsolated: map[*endpoint]bool{}, blocksInbound: direction != 0, blocksOutbound: direction != 1}
	for _, n := range nodes {
		p.isIsolated[n.endpoint] = true
	}
	canCertify := len(nodes)+i.plan.LiarCount >= certificate.ComputeQuorumSize(i.plan.CohortSize)
	for _, provider := range i.providers {
		p.isIsolated[provider.endpoint] = i.random.IntN(2) == 0
		if canCertify || p.isIsolated[provider.endpoint] {
			provider.history.disconnectUntil(i.now + duration)
		}
	}
	i.recordEvent("fault: partition", "nodes=%v inbound=%t outbound=%t duration=%d", nodes, p.blocksInbound, p.blocksOutbound, duration)
	i.network.partitions = append(i.network.partitions, p)
	i.schedule(duration, func() {
		i.network.partitions = slices.DeleteFunc(i.network.partitions, func(other *partition) bool { return other == p })
	})
}

func (i *injector) congestNetwork(duration int64) {
	i.recordEvent("fault: congestion", "duration=%d", duration)
	for _, provider := range i.providers {
		provider.history.disconnectUntil(i.now + duration)
	}
	i.holdFault(&i.network.congestionCount, duration)
}

// censorBatches has the effect of a cohort whose coordinators all lie: it certifies, but saves no honest write.
func (i *injector) censorBatches(int64) {
	duration := i.getHealTime() - i.now
	i.recordEvent("fault: censorship", "duration=%d", duration)
	i.holdFault(&i.network.censorshipCount, duration)
}

func (i *injector) stopDirectory(duration int64) {
	duration = drawElement(i.random, duration, i.getHealTime()-i.now)
	i.recordEvent("fault: directory outage", "duration=%d", duration)
	i.holdFault(&i.directory.outageCount, duration)
}

// rollBackDisk copies an honest node's disk now, or takes an empty one, and restarts the node from
// it after duration. It does nothing if more than f nodes would then be faulty.
func (i *injector) rollBackDisk(duration int64) {
	n := drawElement(i.random, i.listHonestNodes()...)
	backup, generation := n.disk.backUpFiles(), n.getKnownGeneration()
	if i.random.IntN(3) == 0 {
		clear(backup)
	}
	i.schedule(duration, func() {
		i.rollbacks = slices.DeleteFunc(i.rollbacks, i.hasCaughtUp)
		if i.plan.LiarCount+len(i.rollbacks) >= certificate.ComputeFaultLimit(i.plan.CohortSize) {
			return
		}
		i.recordEvent("fault: disk rollback", "node=%d age=%d fileCount=%d", n.index, duration, len(backup))
		i.rollbacks = append(i.rollbacks, rollback{n, i.directory.getLatestGeneration()})
		n.crash()
		n.disk.files = backup
		n.storedGeneration = generation
		n.start()
	})
}

// hasCaughtUp reports whether the node knows the headers that it lost, and has recovered each seat that any member still runs.
func (i *injector) hasCaughtUp(r rollback) bool {
	for id, c := range i.directory.cohorts {
		isRunning := slices.ContainsFunc(c.nodes, func(n *node) bool { return !n.isLiar && n.process == nil || n.findSeat(id) != nil })
		if seat := r.node.findSeat(id); id.Generation <= r.generation && isRunning && slices.Contains(c.nodes, r.node) && (seat == nil || seat.IsCatchingUp) {
			return false
		}
	}
	return r.node.getKnownGeneration() >= r.generation
}

// destroyNodes replaces up to half of the nodes for good.
func (i *injector) destroyNodes(int64) {
	nodes := i.listHonestNodes()
	nodes = nodes[:drawElement(i.random, (i.plan.PeerCount+5)/6, i.plan.PeerCount/3, i.plan.PeerCount/2)]
	i.recordEvent("fault: destruction", "nodes=%v", nodes)
	for _, n := range nodes {
		n.crash()
		n.isDestroyed = true
		i.directory.removeFromRoster(n)
		i.addNode(false)
	}
}
