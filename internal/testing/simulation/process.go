package simulation

import (
	"encoding/binary"
	"log/slog"
	"slices"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/protocol/cohort/host"
	"example.com/cohortnet/internal/protocol/cohort/local"
)

// Bounds on the duration of a write with fsync.
const (
	maxSyncDelay     = 8
	maxSlowSyncDelay = 2_500
)

// process is the memory of a node between a start and a crash. It connects a host.Host to the
// models, as package member connects it to sockets and files.
type process struct {
	*node
	host     *host.Host
	resolver *resolver
	alarm    alarm
	// passedDeadlineCount counts the consecutive outputs whose deadline was not in the future.
	passedDeadlineCount int
	shedWriteCount      uint64
}

func startProcess(n *node) *process {
	s, p := n.simulation, &process{node: n}
	p.resolver = newResolver(s, n.endpoint, n.storedGeneration, func() {
		p.handleInput(func() { p.host.ObserveDirectory(p.getLocalTime()) })
	})
	config := host.Config{
		Network:           s.genesis.NetworkID(),
		Parameters:        &s.genesis.Parameters,
		IdentityKey:       n.keys.Identity,
		SeatKey:           n.keys.Seat,
		Directory:         p.resolver,
		FS:                &n.disk,
		Path:              "seats",
		Logger:            slog.New(slog.DiscardHandler),
		GetUplinkRate:     func() int64 { return s.plan.UplinkRate * 1_000 },
		GetShedWriteCount: func() uint64 { return p.shedWriteCount },
	}
	binary.BigEndian.PutUint64(config.RandomSeed[:], s.random.Uint64())
	p.host = must(host.New(p.getLocalTime(), config))
	p.schedule(s.network.drawRoundTrip(), p.checkIn)
	return p
}

// handleInput is handleTask for a timer or another local event.
func (p *process) handleInput(passInput func()) {
	p.handleTask(task{kind: "timer", cost: timerCost, run: passInput})
}

// handleCall is handleTask for a request, whose cost includes the response.
func (p *process) handleCall(kind string, passInput func()) {
	p.handleTask(task{kind: kind, cost: 2 * datagramCost, run: passInput})
}

// handleTask runs input and advances the host, once p has CPU time and is not paused. It does nothing if p is
// nil or has crashed by then.
func (p *process) handleTask(input task) {
	if p == nil {
		return
	}
	guarded := input
	guarded.run = func() {
		switch s := p.simulation; {
		case p.process != p:
		case s.now < p.pausedUntil:
			s.schedule(p.pausedUntil-s.now, func() { p.handleTask(input) })
		default:
			input.run()
			p.advanceHost()
		}
	}
	p.submitTask(guarded)
}

func (p *process) schedule(delay int64, passInput func()) {
	p.simulation.schedule(delay, func() { p.handleInput(passInput) })
}

func (p *process) checkIn() {
	p.receiveAnnouncement()
	p.schedule(p.simulation.drawCheckInDelay(), p.checkIn)
}

// receiveAnnouncement learns the latest header, and the node's seats in the last two.
func (p *process) receiveAnnouncement() {
	d := p.simulation.directory
	if !d.isReachableFrom(p.endpoint) {
		return
	}
	p.resolver.learnGeneration(d.getLatestGeneration())
	for _, header := range d.headers[max(len(d.headers)-2, 0):] {
		for index := range header.Cohorts {
			if id := header.GetCohortID(index); slices.Contains(d.cohorts[id].nodes, p.node) {
				p.host.Assign(p.getLocalTime(), id)
			}
		}
	}
}

func (p *process) advanceHost() {
	s, localTime := p.simulation, p.getLocalTime()
	output := p.host.Advance(localTime)
	p.checkDeadline(output.Deadline)
	p.alarm.set(&s.eventQueue, output.Deadline-localTime, p.handleAlarm)
	for _, outgoing := range output.Messages {
		p.sendEnvelope(outgoing.Recipients, outgoing.Envelope)
	}
	for _, fetch := range output.Fetches {
		p.sendFetch(fetch)
	}
	for _, call := range output.Calls {
		p.sendCall(call)
	}
	for _, write := range output.Writes {
		p.startWrite(write)
	}
}

func (p *process) checkDeadline(deadline int64) {
	const maxPassedDeadlineCount = 20
	p.passedDeadlineCount++
	if deadline > p.getLocalTime() {
		p.passedDeadlineCount = 0
	}
	if p.passedDeadlineCount > maxPassedDeadlineCount {
		p.simulation.reportViolation("busy loop", "node=%d: Advance keeps returning a deadline %d ms in the past", p.index, p.getLocalTime()-deadline)
	}
}

func (p *process) handleAlarm() { p.handleInput(func() {}) }

// startWrite lets a crash come before write, or between it and its completion.
func (p *process) startWrite(write host.Write) {
	maxDelay := int64(maxSyncDelay)
	if p.slowDiskCount > 0 {
		maxDelay = maxSlowSyncDelay
	}
	p.schedule(drawBetween(p.simulation.random, 1, maxDelay), func() {
		err := write.Run()
		p.schedule(1, func() { p.host.CompleteWrite(p.getLocalTime(), write, err) })
	})
}

func (p *process) sendFetch(fetch host.Fetch) {
	s, server := p.simulation, p.simulation.findNode(fetch.Recipient)
	request, length := encodeMessage(fetch.Request)
	s.network.transmit(p.endpoint, server.endpoint, packet{kind: "fetch", length: length, isReliable: true}, func() {
		server.serveFetch(request, func(response *message.FetchResponse) {
			sendResponse(&s.network, server.endpoint, p.endpoint, response, request.IsBulk(), func(response *message.FetchResponse) {
				p.handleInput(func() { p.host.HandleFetchResponse(p.getLocalTime(), fetch, response) })
			})
		})
	})
}

func (p *process) sendCall(call local.Call) {
	s := p.simulation
	if call.Timeout == 0 {
		s.coalition.observeHostRequest(call.Request)
		p.sendHostRequest(call.Recipients, call.Request)
		return
	}
	request, length := encodeMessage(call.Request)
	deadline := s.now + call.Timeout
	for index, recipient := range call.Recipients {
		server := s.findNode(recipient)
		handleResponse := func(response *message.HostResponse) {
			if response != nil && s.now <= deadline {
				p.handleInput(func() { p.host.HandleResponse(p.getLocalTime(), call, index, response) })
			}
		}
		s.network.transmit(p.endpoint, server.endpoint, packet{kind: "witness", length: length, isReliable: true}, func() {
			server.serveHostRequest(request, func(response *message.HostResponse) {
				sendResponse(&s.network, server.endpoint, p.endpoint, response, false, handleResponse)
			})
		})
	}
}
