package registration

import (
	"slices"
	"time"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/protocol/cohort/mempool"
)

const (
	// pacingInterval is the time, in ms, after which an escalation that exhausted the uplink continues.
	pacingInterval = 50
	// Each pass starts with mempool.ProbeCount calls, and makes callsPerAck more for each
	// acknowledgement. It reaches 160 members in three round trips, and costs little in an outage.
	callsPerAck = 3
	// A replaced cohort can certify only while a third of it is uninformed. The probes and maxReplacedAckCount
	// further calls miss that third with a probability below one in a million.
	maxReplacedAckCount = 24
	// firstPassRetransmissionDelay, in ms, exceeds the time after which a busy member sheds a request.
	firstPassRetransmissionDelay = 700
)

// escalation sends one record to the members of one cohort until a quorum has acknowledged it. It also
// finishes that pass, because a member's flag can depend on its timers for several records.
type escalation struct {
	destination
	// unacknowledged is a queue of seat indexes. Its first unsentCount have no call in the current pass.
	unacknowledged []int
	unsentCount    int
	// omittedCount seats of a replaced cohort get no calls, because they knew a later header before the entry.
	omittedCount int
	// ackedSince is the earliest issue time whose acknowledgement counts. needsRestart is set if the entry is later.
	ackedSince   int64
	needsRestart bool
	// allowedCount is the number of calls that may be made before the next acknowledgement.
	allowedCount int
	// passCount includes the passes of earlier records. The current one began at passStartedAt.
	passCount     int
	passStartedAt int64
	backoff       request.Backoff
	retryAt       int64
	// acceptedAt is the latest time at which the cohort was not active yet, or more than f members held the record.
	acceptedAt int64
}

func (r *Registration) escalateWrite(now int64, w *write, targets []*owner, out *Output) {
	previous := w.escalations
	w.escalations = nil
	for _, target := range targets {
		if target == nil {
			continue
		}
		index := slices.IndexFunc(previous, func(e *escalation) bool { return e.owner.id == target.id })
		if index < 0 {
			index = len(previous)
			previous = append(previous, r.newEscalation(now, target))
		}
		r.advanceEscalation(now, w, previous[index], out)
		w.escalations = append(w.escalations, previous[index])
	}
}

func (r *Registration) newEscalation(now int64, target *owner) *escalation {
	return &escalation{
		destination: destination{owner: target},
		backoff:     request.Backoff{Initial: 2 * time.Second, Max: 4 * time.Second, Random: r.random},
		acceptedAt:  max(now, target.header.FindCohortInfo(target.id).ActivatesAt),
	}
}

func (r *Registration) advanceEscalation(now int64, w *write, e *escalation, out *Output) {
	isAccepted := e.isAccepted()
	if isAccepted {
		e.acceptedAt = max(e.acceptedAt, now)
	}
	if active := r.owners.active; e.hasQuorum() && w == r.requested && e.ackedSince >= r.contentSince && active != nil && active.id == e.owner.id {
		r.hold.observeQuorum(now, e.ackedSince)
	}
	// A running pass continues with a new record, because starting again would delay the quorum. Once more than f
	// members have acknowledged, it only finishes its allowed calls: those members can have restarted since.
	isRunning := !isAccepted || min(e.allowedCount, e.unsentCount) > 0
	e.needsRestart = e.updateEntry(w.entry) || e.needsRestart
	if restartsAt := e.passStartedAt + mempool.MaxPassDuration; e.needsRestart && isRunning && now < min(restartsAt, e.getRetryTime()) {
		out.addDeadline(restartsAt)
	} else if e.needsRestart {
		e.restartPasses(now, r.owners.listUninformedSeats(e.owner, r.random.Perm(len(e.owner.cohort.Members))), isAccepted)
	}
	if e.hasQuorum() && e.unsentCount == 0 {
		return
	}
	if now >= e.getRetryTime() {
		e.startPass(now)
		isRenewal := r.isRenewal(w) || r.findProvisionalRecord(w) != nil && !r.owners.isPredecessor(e.owner)
		if e.passCount == 1 && isRenewal && !r.getSchedule(w.entry.Record).HasProbeAllowance() {
			e.allowedCount = e.unsentCount
		}
	}
	escalated := message.SubmitRequest{IsEscalated: true}
	if e.countAcks() == 0 && e.allowedCount <= mempool.ProbeCount {
		escalated.ReceiptSince = r.getReceiptThreshold(now, w)
	}
	retransmissionDelay := int64(CallTimeout) // The next pass repeats a lost call.
	if e.passCount == 1 {
		retransmissionDelay = firstPassRetransmissionDelay
	}
	isUrgent := (r.renewal == nil || w == r.renewal) && !r.owners.isPredecessor(e.owner)
	e.addCalls(escalated, e.takeRecipients(now, r.config.Uplink, isUrgent, out), retransmissionDelay, out)
	out.addDeadline(e.getRetryTime())
}

// restartPasses makes the escalation send a new record to the seats in seatIndexes. Unless more than f have
// accepted the previous one, those that acknowledged it come last: they can be liars that only provoke more calls.
func (e *escalation) restartPasses(now int64, seatIndexes []int, isAccepted bool) {
	if e.hasQuorum() {
		e.backoff.Reset()
	}
	if !isAccepted {
		acknowledged := slices.DeleteFunc(seatIndexes, func(seatIndex int) bool { return slices.Contains(e.unacknowledged, seatIndex) })
		seatIndexes = slices.Concat(e.unacknowledged, acknowledged)
	}
	e.omittedCount = len(e.owner.cohort.Members) - len(seatIndexes)
	e.needsRestart = false
	e.ackedSince = e.entry.Record.IssuedAt()
	e.unacknowledged = seatIndexes
	e.unsentCount = 0
	e.retryAt = now
}

func (e *escalation) startPass(now int64) {
	e.passCount++
	e.passStartedAt = now
	e.unsentCount = len(e.unacknowledged)
	e.allowedCount = mempool.ProbeCount
	e.retryAt = now + e.backoff.NextDelay().Milliseconds()
}

// getRetryTime returns when the next pass starts. If the cohort has accepted nothing for as long as a stall,
// either the provider is disconnected, or the members will flag for longer than mempool.MaxProbeInterval.
func (e *escalation) getRetryTime() int64 {
	if e.hasQuorum() {
		return Never
	}
	// If the last pass was accepted but its acknowledgements were lost, a new short lease cannot wait for that long.
	isUrgent := e.ackedSince > e.passStartedAt && e.entry.Record.Lease() < minDeferrableLease
	if e.isStalled() && !isUrgent {
		return max(e.retryAt, e.passStartedAt+mempool.MaxProbeInterval)
	}
	return e.retryAt
}

func (e *escalation) isStalled() bool {
	return e.passStartedAt >= e.acceptedAt+mempool.MinStallDuration
}

func (e *escalation) countAcks() int {
	if e.passCount == 0 {
		return 0
	}
	return len(e.owner.cohort.Members) - e.omittedCount - len(e.unacknowledged)
}

func (e *escalation) isAccepted() bool {
	return e.countAcks() > certificate.ComputeFaultLimit(len(e.owner.cohort.Members))
}

func (e *escalation) hasQuorum() bool {
	return e.countAcks()+e.omittedCount >= e.owner.cohort.Keys.QuorumSize()
}

// takeRecipients returns the seats that the pass and uplink allow to be called at now.
func (e *escalation) takeRecipients(now int64, uplink *Uplink, isUrgent bool, out *Output) (seatIndexes []int) {
	length := len(e.entry.Record.Bytes()) + len(e.entry.Ticket)
	for e.unsentCount > 0 && e.allowedCount > 0 {
		if !uplink.allowCall(now, length, isUrgent) {
			e.retryAt = max(e.retryAt, now+e.backoff.Initial.Milliseconds())
			out.addDeadline(now + pacingInterval)
			break
		}
		seatIndexes = append(seatIndexes, e.unacknowledged[0])
		e.unacknowledged = append(e.unacknowledged[1:], e.unacknowledged[0])
		e.unsentCount--
		e.allowedCount--
	}
	return seatIndexes
}

// recordAck takes the reply of a seat. isReplaced means that the seat knows a later owner, and holds no write.
func (e *escalation) recordAck(seatIndex int, isReplaced bool) {
	index := slices.Index(e.unacknowledged, seatIndex)
	if index < 0 {
		return
	}
	e.unacknowledged = slices.Delete(e.unacknowledged, index, index+1)
	if index < e.unsentCount {
		e.unsentCount--
	}
	switch {
	case isReplaced:
		if e.countAcks() <= maxReplacedAckCount {
			e.allowedCount++ // A burst would take the uplink from the escalation to the active owner.
		}
	case e.passCount == 1:
		e.allowedCount = e.unsentCount // The members' timers start with the first pass, so it cannot take more round trips.
	default:
		e.allowedCount += callsPerAck
	}
}
