package registration

import (
	"cmp"
	"slices"

	"example.com/cohortnet/internal/backoff"
	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/overdue"
)

const (
	// pacingInterval is the time, in ms, after which an escalation that exhausted the uplink continues.
	pacingInterval = 50
	// Each pass starts with sampleSize calls, and makes callsPerAck more for each
	// acknowledgement. It reaches 160 members in three round trips, and costs little in an outage.
	sampleSize, callsPerAck = 12, 3
	// A replaced cohort can certify only while a third of it is uninformed. The sample and maxReplacedAckCount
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
	// ackedSince is the earliest issue time whose acknowledgement counts. needsRestart is set if the entry is later.
	ackedSince   int64
	needsRestart bool
	// allowedCount is the number of calls that may be made before the next acknowledgement.
	allowedCount int
	// passCount includes the passes of earlier records. The current one began at passStartedAt.
	passCount     int
	passStartedAt int64
	backoff       backoff.Exponential[int64]
	retryAt       int64
	// acceptedAt is the latest time at which the cohort was not active yet, or more than f members held the record.
	acceptedAt int64
	// refusalExcess is the number of refusals minus that of acknowledgements since passStartedAt.
	refusalExcess int
	// wasWaived is set once a waiver has suspended the escalation. Only its signers then start their timers
	// in time, and neither a sample nor a quorum need include all of them.
	wasWaived bool
	// pollsAt is the earliest time of the next call for a later waiver.
	pollsAt int64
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
		w.escalatedAt = cmp.Or(w.escalatedAt, min(now, r.getEscalationTime(w)))
		if resumesAt := r.findWaiverExpiry(now, w, target); now < resumesAt {
			previous[index].suspendPasses(w.entry)
			r.pollWaiver(now, w, previous[index], resumesAt, out)
		} else {
			r.advanceEscalation(now, w, previous[index], out)
		}
		w.escalations = append(w.escalations, previous[index])
	}
}

func (r *Registration) newEscalation(now int64, target *owner) *escalation {
	return &escalation{
		destination: destination{owner: target},
		backoff:     backoff.Exponential[int64]{Initial: 2_000, Max: 4_000, Random: r.random},
		acceptedAt:  max(now, target.header.FindCohortInfo(target.id).ActivatesAt),
	}
}

// suspendPasses makes the next advanceEscalation start a first pass with entry.
func (e *escalation) suspendPasses(entry snapshot.Entry) {
	*e = escalation{destination: destination{e.owner, entry}, backoff: e.backoff, acceptedAt: e.acceptedAt, pollsAt: e.pollsAt, needsRestart: true, wasWaived: true}
}

func (r *Registration) advanceEscalation(now int64, w *write, e *escalation, out *Output) {
	isAccepted := e.isAccepted()
	if isAccepted {
		e.acceptedAt = max(e.acceptedAt, now)
	}
	// A running pass continues with a new record, because starting again would delay the quorum. Once more than f
	// members have acknowledged, it only finishes its allowed calls: those members can have restarted since.
	isRunning := !isAccepted || min(e.allowedCount, e.unsentCount) > 0
	e.needsRestart = e.updateEntry(w.entry) || e.needsRestart
	if restartsAt := e.passStartedAt + overdue.MaxPassDuration; e.needsRestart && isRunning && now < min(restartsAt, e.getRetryTime()) {
		out.addDeadline(restartsAt)
	} else if e.needsRestart {
		e.restartPasses(now, r.random.Perm(len(e.owner.cohort.Members)), isAccepted)
	}
	if e.hasQuorum() && e.unsentCount == 0 {
		return
	}
	if now >= e.getRetryTime() {
		e.startPass(now)
		if e.passCount == 1 && r.isRenewal(w) && !r.getSchedule(w.entry.Record).HasSampleAllowance() {
			e.allowedCount = e.unsentCount
		}
	}
	escalated := message.SubmitRequest{IsEscalated: true}
	if e.countAcks() == 0 && e.allowedCount <= sampleSize {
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
	e.needsRestart = false
	e.ackedSince = e.entry.Record.IssuedAt()
	e.unacknowledged = seatIndexes
	e.unsentCount = 0
	e.retryAt = now
}

func (e *escalation) startPass(now int64) {
	e.passCount++
	e.refusalExcess = 0
	e.passStartedAt = now
	e.unsentCount = len(e.unacknowledged)
	e.allowedCount = sampleSize
	if e.wasWaived {
		e.allowedCount = e.unsentCount
	}
	e.retryAt = now + e.backoff.NextDelay()
}

// getRetryTime returns when the next pass starts. If the members refuse, or have accepted nothing for as long as
// a stall, either the provider is disconnected, or their loss intervals allow for overdue.MaxPassInterval.
func (e *escalation) getRetryTime() int64 {
	if e.hasQuorum() {
		return Never
	}
	// If the last pass was accepted but its acknowledgements were lost, a new short lease cannot wait for that long.
	isUrgent := e.ackedSince > e.passStartedAt && e.entry.Record.Lease() < minDeferrableLease
	if (e.isStalled() || e.isRefused()) && !isUrgent {
		return max(e.retryAt, e.passStartedAt+overdue.MaxPassInterval)
	}
	return e.retryAt
}

// isRefused ignores the refusals of a new cohort. They can be lies, and the seats that start then expect an earlier pass.
func (e *escalation) isRefused() bool {
	return e.refusalExcess > 0 && e.passStartedAt >= e.owner.header.FindCohortInfo(e.owner.id).ActivatesAt+overdue.MinStallDuration
}

func (e *escalation) isStalled() bool {
	return e.passStartedAt >= e.acceptedAt+overdue.MinStallDuration
}

func (e *escalation) countAcks() int {
	if e.passCount == 0 {
		return 0
	}
	return len(e.owner.cohort.Members) - len(e.unacknowledged)
}

func (e *escalation) isAccepted() bool {
	return e.countAcks() > certificate.ComputeFaultLimit(len(e.owner.cohort.Members))
}

// isHeld reports whether members account for the write, by their timers or by a waiver.
func (e *escalation) isHeld() bool { return e.wasWaived || e.isAccepted() }

// hasQuorum reports whether the other members need no call.
func (e *escalation) hasQuorum() bool {
	return e.countAcks() >= e.owner.cohort.Keys.QuorumSize() && (!e.wasWaived || len(e.unacknowledged) == 0)
}

// takeRecipients returns the seats that the pass and uplink allow to be called at now.
func (e *escalation) takeRecipients(now int64, uplink *Uplink, isUrgent bool, out *Output) (seatIndexes []int) {
	length := len(e.entry.Record.Bytes()) + len(e.entry.Ticket)
	for e.unsentCount > 0 && e.allowedCount > 0 {
		if !uplink.allowCall(now, length, isUrgent) {
			e.retryAt = max(e.retryAt, now+e.backoff.Initial)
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
	e.refusalExcess--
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
