package simulation

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/protocol/cohort"
)

const checkInInterval = 3_000

// process is the memory of a node between a start and a crash. It models packages member and
// resolver, and implements cohort.Directory.
type process struct {
	*node
	startedAt  int64
	seats      []*seatDriver
	isAssigned map[epoch.CohortID]bool
	// descriptorArrivals holds the time from which each requested descriptor is available.
	descriptorArrivals map[epoch.CohortID]int64
	isRefreshing       bool
}

// start launches a process, unless one is running or the machine is destroyed.
func (n *node) start() {
	if n.process != nil || n.isDestroyed {
		return
	}
	p := &process{node: n, startedAt: n.simulation.now, isAssigned: map[epoch.CohortID]bool{}, descriptorArrivals: map[epoch.CohortID]int64{}}
	n.process = p
	for _, id := range slices.SortedFunc(maps.Keys(n.disk.logs), compareCohortIDs) {
		p.assignSeat(id)
	}
	p.schedule(n.simulation.drawRoundTrip(), p.checkIn)
}

func compareCohortIDs(a, b epoch.CohortID) int {
	return cmp.Or(cmp.Compare(a.Generation, b.Generation), cmp.Compare(a.Index, b.Index))
}

func (s *simulation) drawRoundTrip() int64 {
	return drawBetween(s.random, s.plan.MaxLinkDelay, 2*s.plan.MaxLinkDelay)
}

// execute calls run once p is not paused, or never if p is nil or has crashed by then.
func (p *process) execute(run func()) {
	switch {
	case p == nil || p.process != p:
	case p.simulation.now < p.pausedUntil:
		p.schedule(p.pausedUntil-p.simulation.now, run)
	default:
		run()
	}
}

func (p *process) schedule(delay int64, run func()) {
	p.simulation.schedule(delay, func() { p.execute(run) })
}

func (p *process) checkIn() {
	p.receiveAnnouncement()
	p.schedule(drawBetween(p.simulation.random, checkInInterval/2, checkInInterval), p.checkIn)
}

// receiveAnnouncement learns the latest header, and the node's seats in the last two generations.
func (p *process) receiveAnnouncement() {
	s := p.simulation
	if !s.network.canReach(nil, p.node) {
		return
	}
	latest := s.latestHeader.Generation
	p.learnGeneration(latest)
	for generation := max(latest-1, 1); generation <= latest; generation++ {
		for index := range s.directory.FindHeader(generation).Layout.CohortCount {
			p.assignSeat(epoch.CohortID{Generation: generation, Index: index})
		}
	}
}

func (p *process) learnGeneration(generation uint64) {
	if generation > p.disk.latestGeneration {
		p.disk.latestGeneration = generation
		for _, driver := range p.seats {
			driver.observeHeaders()
		}
	}
}

// FindHeader implements cohort.Directory. On a miss it asks a random peer for its latest header.
func (p *process) FindHeader(generation uint64) *epoch.Header {
	s := p.simulation
	if generation <= p.disk.latestGeneration {
		return s.directory.FindHeader(generation)
	}
	if !p.isRefreshing {
		p.isRefreshing = true
		p.schedule(s.drawRoundTrip(), func() {
			p.isRefreshing = false
			if source := drawElement(s.random, s.nodes...); source.process != nil && source.liar == nil && s.network.canReach(source, p.node) {
				p.learnGeneration(source.disk.latestGeneration)
			}
		})
	}
	return nil
}

// FindCohort implements cohort.Directory. A descriptor arrives one round trip after the first miss.
func (p *process) FindCohort(id epoch.CohortID) *epoch.Cohort {
	s := p.simulation
	if p.FindHeader(id.Generation) == nil {
		return nil
	}
	if p.descriptorArrivals[id] == 0 {
		p.descriptorArrivals[id] = s.now + s.drawRoundTrip()
	}
	if s.now < p.descriptorArrivals[id] {
		return nil
	}
	return s.directory.FindCohort(id)
}

// findSeat returns the running seat in the cohort with id, or nil. p can be nil.
func (p *process) findSeat(id epoch.CohortID) *seatDriver {
	if p != nil {
		if index := slices.IndexFunc(p.seats, func(driver *seatDriver) bool { return driver.id == id }); index >= 0 {
			return p.seats[index]
		}
	}
	return nil
}

// requireSeat is findSeat for a request, which can be the first news of a seat.
func (p *process) requireSeat(id epoch.CohortID) (*seatDriver, error) {
	if driver := p.findSeat(id); driver != nil {
		return driver, nil
	}
	if p != nil && p.FindHeader(id.Generation) != nil {
		p.assignSeat(id)
	}
	return nil, fmt.Errorf("%w: no seat in cohort=%s", rpc.ErrUnavailable, id)
}

func (p *process) assignSeat(id epoch.CohortID) {
	if seatIndex := slices.Index(p.simulation.members[id], p.node); seatIndex >= 0 && !p.isAssigned[id] && !slices.Contains(p.disk.retiredSeats, id) {
		p.isAssigned[id] = true
		p.schedule(p.simulation.drawRoundTrip(), func() { p.startSeat(id, seatIndex) })
	}
}

func (p *process) startSeat(id epoch.CohortID, seatIndex int) {
	s := p.simulation
	config := cohort.Config{
		Parameters:        &s.genesis.Parameters,
		Header:            s.directory.FindHeader(id.Generation),
		Cohort:            s.directory.FindCohort(id),
		SeatIndex:         seatIndex,
		IdentityKey:       p.IdentityKey,
		SeatKey:           p.SeatKey,
		Directory:         p,
		FanOutBurst:       s.plan.FanOutBurst,
		ProcessStartedAt:  p.startedAt + p.clockOffset,
		LocalPredecessors: map[epoch.CohortID]snapshot.State{},
	}
	binary.BigEndian.PutUint64(config.RandomSeed[:], s.random.Uint64())
	var hasLog bool
	if config.State, hasLog = p.disk.logs[id]; !hasLog {
		config.State = cohort.NewDurableState(config.Header, s.directory.FindHeader(id.Generation-1), id.Index)
	}
	for _, gap := range config.State.Gaps {
		if predecessor := p.findSeat(gap.Source); predecessor != nil {
			config.LocalPredecessors[gap.Source] = predecessor.seat.GetDurableState().Records
		}
	}
	driver := &seatDriver{process: p, id: id, seat: cohort.NewSeat(p.getLocalTime(), config)}
	p.seats = append(p.seats, driver)
	s.recordEvent("seat started", "node=%d cohort=%s seat=%d hasLog=%t", p.index, id, seatIndex, hasLog)
	driver.observeHeaders()
}
