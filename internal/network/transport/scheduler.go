package transport

import (
	"bytes"
	"net/netip"
	"sync"
	"time"
)

const (
	// maxQueueDelay bounds the time for which an entry waits to start.
	maxQueueDelay = 2 * time.Second
	// maxQUICQueueDelay bounds the QUIC packets in each queue. QUIC treats a drop as congestion.
	maxQUICQueueDelay = 100 * time.Millisecond
	// maxPause bounds the time that the uplink's queue gets to drain after congestion.
	maxPause = 500 * time.Millisecond
	// minWakeInterval lets the datagrams of a paced message share timers and system calls.
	minWakeInterval = 5 * time.Millisecond
)

// Egress describes an endpoint's capacity to send.
type Egress struct {
	// BitsPerSecond is the lesser of the budget's sustained rate and the estimated rate of the uplink.
	BitsPerSecond int `json:"bits_per_second"`
	// IsLinkLimited reports that the uplink was measured to be slower than the budget.
	IsLinkLimited bool `json:"is_link_limited"`
	// Utilization is the recently used share of the capacity, from 0 to 1.
	Utilization float64 `json:"utilization"`
}

type egressQueue struct {
	entries fifo[outgoing]
	// size is the cost of all entries in bytes, and quicSize that of the QUIC packets.
	size, quicSize int
}

// addCost adds sign times the remaining cost of entry to the queue's totals.
func (q *egressQueue) addCost(entry *outgoing, sign int) {
	q.size += sign * entry.getTotalCost()
	if entry.quicPacket != nil {
		q.quicSize += sign * entry.getTotalCost()
	}
}

// scheduler is the only writer of an endpoint's socket. It sends in order of priority, as fast as
// its shaper allows, and has a timer only while entries wait. It is safe for concurrent use.
type scheduler struct {
	// replyWriter is nil without Config.HasReplyWriter.
	replyWriter *replyWriter
	conn        BatchConn
	counters    *counters

	mutex    sync.Mutex
	queues   [egressQueueCount]egressQueue
	shaper   shaper
	prober   prober
	uplink   delayController
	loss     lossController
	timer    *time.Timer
	isClosed bool
}

func newScheduler(conn BatchConn, budgetBitsPerSecond int, counters *counters) *scheduler {
	return &scheduler{
		conn: conn, counters: counters,
		shaper: newShaper(budgetBitsPerSecond, initialLinkRate), uplink: delayController{rate: initialLinkRate, stepCount: maxStepCount},
		loss: lossController{rate: maxLinkRate},
	}
}

// sendEntry writes what it can of entry and queues the rest. It fails with ErrOverloaded if the queue is full.
func (s *scheduler) sendEntry(entry *outgoing) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return ErrClosed
	}
	now := time.Now()
	entry.queuedAt = now
	if s.uplink.relaxStaleRate(now) {
		setPacingRate(s.shaper.pacer, s.uplink.rate, now)
	}
	if s.loss.finishInterval(s.uplink.decreasedAt, now) {
		setPacingRate(s.shaper.readPacer, s.loss.rate, now)
	}
	if s.countBytesAhead(entry.class) == 0 {
		if err := s.writeAllowed(entry, now); err != nil || entry.countDatagrams() == 0 {
			return err
		}
		s.scheduleWake(entry, now)
	} else if s.isQueueFull(entry, now) {
		s.counters.overloads.Add(1)
		return &OverloadError{RetryAfter: maxQueueDelay / 2}
	}
	entry.quicPacket = bytes.Clone(entry.quicPacket)
	entry.setQueued(true)
	queue := &s.queues[entry.class.getPolicy().queueIndex]
	queue.addCost(entry, 1)
	queue.entries.pushItem(*entry)
	return nil
}

// countBytesAhead returns the queued bytes that precede a new entry of class. It requires s.mutex.
func (s *scheduler) countBytesAhead(class Class) (size int) {
	for index := range class.getPolicy().queueIndex + 1 {
		size += s.queues[index].size
	}
	return size
}

// isQueueFull requires s.mutex.
func (s *scheduler) isQueueFull(entry *outgoing, now time.Time) bool {
	if entry.quicPacket != nil {
		quicSize := s.queues[entry.class.getPolicy().queueIndex].quicSize
		return computeTransferTime(float64(quicSize-minPacingBurstSize), s.shaper.getCapacity()) > maxQUICQueueDelay
	}
	return s.shaper.computeDelay(entry.class, s.countBytesAhead(entry.class), now) > maxQueueDelay
}

// scheduleWake sets the timer for the next datagram of entry, which must be the first in order of priority. It requires s.mutex.
func (s *scheduler) scheduleWake(entry *outgoing, now time.Time) {
	batchDelay := min(minWakeInterval, s.shaper.computeDelay(entry.class, entry.getTotalCost()+s.countBytesAhead(ClassBackground), now))
	delay := max(s.shaper.computeDelay(entry.class, entry.getDatagramCost()+2*probeCost, now), batchDelay) + time.Microsecond
	if s.timer == nil {
		s.timer = time.AfterFunc(delay, s.drainQueues)
	} else {
		s.timer.Reset(delay)
	}
}

func (s *scheduler) drainQueues() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	for index := range s.queues {
		for queue := &s.queues[index]; !queue.entries.isEmpty(); queue.entries.popItem() {
			entry := queue.entries.getFirst()
			queue.addCost(entry, -1)
			if !entry.isStarted && now.Sub(entry.queuedAt) > maxQueueDelay {
				s.counters.overloads.Add(1)
			} else if s.writeAllowed(entry, now) == nil && entry.countDatagrams() > 0 { // A failed write is a loss.
				s.scheduleWake(entry, now)
				queue.addCost(entry, 1)
				return
			}
			entry.setQueued(false)
		}
	}
}

// writeAllowed writes as many datagrams of entry as the shaper allows, between any probes that are due. It requires s.mutex.
func (s *scheduler) writeAllowed(entry *outgoing, now time.Time) error {
	budgetSize, pacerSize := s.shaper.getAllowances(entry.class, now)
	if pacerSize < float64(entry.getTotalCost()) && pacerSize < budgetSize {
		s.uplink.isLimiting = true
	}
	count := min(entry.countDatagrams(), int(min(budgetSize-2*probeCost, pacerSize))/entry.getDatagramCost())
	if count <= 0 {
		return nil
	}
	size := count * entry.getDatagramCost()
	entry.isStarted = true
	s.loss.recordSent(entry, size)
	s.prober.addCandidate(entry)
	s.measureBaseRoundTrips(size, now)
	err := s.writeDatagrams(entry, count, now)
	if reference := s.prober.recordSent(size, s.uplink.getProbeSpacing(), now); reference != nil {
		s.writeProbe(reference, now)
	}
	return err
}

// measureBaseRoundTrips probes all references if they are new, and again after a pause has emptied the queue. A base
// round trip that includes the endpoint's own backlog can hide a full queue. It requires s.mutex.
func (s *scheduler) measureBaseRoundTrips(nextSize int, now time.Time) {
	references := s.prober.renewReferences(nextSize, now)
	if s.shaper.finishPause(now) {
		references = s.prober.references
	} else if delay := s.uplink.estimateBacklogDelay(now); len(references) > 0 && delay > 0 {
		s.shaper.pauseUntil(now.Add(delay))
	}
	for _, reference := range references {
		s.writeProbe(reference, now)
	}
}

// writeProbe requires s.mutex.
func (s *scheduler) writeProbe(to *reference, now time.Time) {
	header := envelope{callID: s.prober.startProbe(to, now)}
	probe := outgoing{transmission: makeControlTransmission(header, kindProbe, nil), to: to.route, queuedAt: now}
	_ = s.writeDatagrams(&probe, 1, now) // A reference that does not answer is replaced.
}

// writeDatagrams requires s.mutex, which also makes goroutines wait before they borrow a scratch buffer.
func (s *scheduler) writeDatagrams(entry *outgoing, count int, now time.Time) error {
	s.shaper.recordSent(entry.class, count*entry.getDatagramCost(), now)
	buffer := acquireScratchBuffer()
	defer scratchBuffers.Put(buffer)
	datagrams, datagramSize := entry.takeDatagrams(count, buffer, now)
	s.counters.sentBytes.Add(uint64(len(datagrams)))
	s.counters.sentDatagrams.Add(uint64(count))
	if s.replyWriter != nil && entry.quicPacket == nil && !entry.kind.isFromClient() { // A call needs the error of its write.
		return s.replyWriter.enqueueReply(datagrams, datagramSize, entry.to)
	}
	return s.conn.WriteBatch(datagrams, datagramSize, entry.to)
}

// handleEcho adjusts the pacer to the queueing delay that a probe met.
func (s *scheduler) handleEcho(echo *packet, arrivedAt time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	holdTime := time.Duration(echo.timestamp) * time.Microsecond
	if sample, ok := s.prober.finishProbe(echo.callID, arrivedAt.Add(-holdTime)); ok {
		now := time.Now()
		sample.discountStalls(holdTime + now.Sub(arrivedAt))
		if s.uplink.addSample(sample, now) {
			s.shaper.pauseUntil(now.Add(min(sample.estimateDrainTime().Sub(now), maxPause)))
		}
		setPacingRate(s.shaper.pacer, s.uplink.rate, now)
	}
}

// recordDemand notes that an allowance, which shrinks with the rate of the uplink, has refused something.
func (s *scheduler) recordDemand() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.uplink.isLimiting = s.uplink.isLimiting || s.uplink.rate < initialLinkRate
}

// recordLoss notes that the client at address missed much of a response.
func (s *scheduler) recordLoss(address netip.AddrPort) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.loss.recordLoss(address)
}

// getAdmissionDelay returns zero if a response of class can be sent soon, and otherwise the time until then.
func (s *scheduler) getAdmissionDelay(class Class) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.shaper.computeAdmissionDelay(class, s.countBytesAhead(class), time.Now())
}

// computeLinkTime returns the time for which size bytes use the whole capacity. An uplink
// counts only if it was measured to be slow. The limiters have their own locks.
func (s *scheduler) computeLinkTime(size int) time.Duration {
	if s.shaper.getLinkRate() < initialLinkRate {
		return computeTransferTime(float64(size), s.shaper.getCapacity())
	}
	return computeTransferTime(float64(size), s.shaper.getBudgetRate())
}

func (s *scheduler) getEgress() Egress {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	capacity := s.shaper.getCapacity()
	return Egress{
		BitsPerSecond: int(8 * capacity),
		IsLinkLimited: s.uplink.rate < min(s.shaper.getBudgetRate(), initialLinkRate),
		Utilization:   min(1, s.shaper.getMeanRate(time.Now())/min(capacity, s.loss.rate)),
	}
}

// Close discards the queued entries.
func (s *scheduler) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	s.queues = [egressQueueCount]egressQueue{}
	if s.timer != nil {
		s.timer.Stop()
	}
}

// ExtendBudget lets the endpoint send size bytes beyond Config.BudgetBitsPerSecond, if it does so at once.
func (e *Endpoint) ExtendBudget(size int) {
	e.scheduler.mutex.Lock()
	defer e.scheduler.mutex.Unlock()
	e.scheduler.shaper.budget.ReserveN(time.Now(), -size)
}
