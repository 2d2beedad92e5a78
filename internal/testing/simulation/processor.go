package simulation

import (
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
)

// CPU times on one core, in microseconds.
const (
	timerCost = 20
	// datagramCost covers the system calls, the wakeups and the encoding at both ends.
	datagramCost = 100
	// signatureCost is that of one Ed25519 signature, and entryCost that of verifying and storing one entry of a batch.
	signatureCost = 60
	entryCost     = 50
	// voteCost covers a new state, its BLS signature and the log write.
	voteCost    = 2_000
	pairingCost = 1_500
)

const (
	// As the transport does, a node sheds a write after maxWriteWait ms in its queue, or if maxQueuedWriteCount are waiting.
	maxWriteWait, maxQueuedWriteCount = 1_000, 256
	// timeSlice is how long, in microseconds, a node can keep its processor.
	timeSlice = 10_000
)

// processor is a machine that runs the tasks of its nodes in round-robin order.
type processor struct {
	*simulation
	runnable []*runQueue
	// freeAt is when the last task ends, in microseconds.
	freeAt int64
	// slowdown multiplies all costs.
	slowdown int64
}

// task is one input of a node. kind labels its CPU time in Result.CPUTimes.
type task struct {
	kind     string
	cost     int64
	queuedAt int64
	run      func()
	// shed is nil unless the task is a write.
	shed func()
}

// runQueue holds the waiting tasks of one node. Writes wait for all others.
type runQueue struct {
	processor      *processor // nil if CPU time is unlimited
	urgent, writes []task
	isRunnable     bool
	runningKind    string
	// maxUrgentWait is the longest time in ms for which an urgent task has waited so far.
	maxUrgentWait int64
	// charged has the signatures and batches that the node has already computed or verified.
	charged map[chargeKey]bool
}

type chargeKey struct {
	operation string
	digest    merkle.Hash
}

// submitTask runs t once the processor has time for it.
func (q *runQueue) submitTask(t task) {
	p := q.processor
	if p == nil {
		t.run()
		return
	}
	t.queuedAt = p.now
	switch {
	case t.shed == nil:
		q.urgent = append(q.urgent, t)
	case len(q.writes) < maxQueuedWriteCount:
		q.writes = append(q.writes, t)
	default:
		t.shed()
	}
	if q.isRunnable {
		return
	}
	q.isRunnable = true
	if p.runnable = append(p.runnable, q); len(p.runnable) == 1 {
		p.scheduleNextTask()
	}
}

// scheduleNextTask waits in steps, because setSlowdown can change freeAt.
func (p *processor) scheduleNextTask() {
	const maxStep = 200
	if delay := p.freeAt/1_000 - p.now; delay > maxStep {
		p.schedule(maxStep, p.scheduleNextTask)
	} else {
		p.schedule(max(delay, 0), p.runNextTask)
	}
}

func (p *processor) runNextTask() {
	q := p.runnable[0]
	for endsAt := max(p.freeAt, p.now*1_000) + timeSlice; p.freeAt < endsAt && len(q.urgent)+len(q.writes) > 0; {
		q.runFirstTask()
	}
	p.runnable = p.runnable[1:]
	if q.isRunnable = len(q.urgent)+len(q.writes) > 0; q.isRunnable {
		p.runnable = append(p.runnable, q)
	}
	if len(p.runnable) > 0 {
		p.scheduleNextTask()
	}
}

func (q *runQueue) runFirstTask() {
	tasks := &q.urgent
	if len(q.urgent) == 0 {
		tasks = &q.writes
	}
	if len(q.writes) > 0 && q.processor.now > q.writes[0].queuedAt+maxWriteWait {
		tasks = &q.writes
		q.writes[0].run = q.writes[0].shed
		q.writes[0].cost = datagramCost
	}
	t := (*tasks)[0]
	*tasks = (*tasks)[1:]
	if t.shed == nil {
		q.maxUrgentWait = max(q.maxUrgentWait, q.processor.now-t.queuedAt)
	}
	q.runningKind = t.kind
	q.processor.result.TaskCounts[t.kind]++
	q.chargeTime(t.cost)
	t.run()
}

// chargeTime adds cost, in microseconds, to the running task.
func (q *runQueue) chargeTime(cost int64) {
	if p := q.processor; p != nil {
		p.result.CPUTimes[q.runningKind] += cost
		p.freeAt = max(p.freeAt, p.now*1_000) + int64(float64(cost*p.slowdown)/p.plan.CoresPerMachine)
	}
}

func (q *runQueue) chargeOnce(key chargeKey, cost int64) {
	if !q.charged[key] {
		q.charged[key] = true
		q.chargeTime(cost)
	}
}

// chargeMessage charges the signatures of body, which n has either signed or received.
func (n *node) chargeMessage(body *message.SeatMessage, isAuthor bool) {
	if n.processor == nil {
		return
	}
	n.chargeTime(signatureCost)
	switch {
	case body.Vote != nil && isAuthor:
		n.runningKind = "vote"
		n.chargeOnce(chargeKey{"vote", body.Vote.Checkpoint}, voteCost)
	case body.Certificate != nil:
		n.chargeCertificates(*body.Certificate)
	case body.Request != nil:
		n.chargeCertificates(body.Request.Certificates...)
		if request := body.Request; request.Content != nil && n.getLocalTime() < request.Timestamp+signingWindow {
			n.chargeOnce(chargeKey{"batch", request.Batch.ID.Digest}, entryCost*n.simulation.monitor.entryCounts[request.Batch.ID])
		}
	case body.Writes != nil && !isAuthor:
		n.chargeTime(entryCost * int64(len(body.Writes.Registrations)+len(body.Writes.Renewals)))
	}
}

func (n *node) chargeCertificates(certificates ...snapshot.Certificate) {
	for _, signed := range certificates {
		n.chargeOnce(chargeKey{"certificate", signed.Checkpoint.ComputeDigest(n.simulation.genesis.NetworkID())}, pairingCost)
	}
}

// chargeHeaderRequest charges the peers that a provider asks for newer headers.
func (s *simulation) chargeHeaderRequest() {
	const askedPeerCount = 3
	if len(s.processors) > 0 {
		for range askedPeerCount {
			drawElement(s.random, s.nodes...).process.handleCall("header request", func() {})
		}
	}
}

// starveProcessors slows all processors for duration.
func (s *simulation) starveProcessors(duration int64) {
	s.recordEvent("fault: starvation", "duration=%d slowdown=%d", duration, s.plan.StarvationSlowdown)
	for _, p := range s.processors {
		p.setSlowdown(s.plan.StarvationSlowdown)
		s.schedule(duration, func() { p.setSlowdown(1) })
	}
}

// setSlowdown also applies to the rest of the running task.
func (p *processor) setSlowdown(slowdown int64) {
	if remaining := p.freeAt - p.now*1_000; remaining > 0 {
		p.freeAt += remaining*slowdown/p.slowdown - remaining
	}
	p.slowdown = slowdown
}
