package registration

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"example.com/cohortnet/internal/network/request"
)

const (
	// uplinkBytesPerSecond is half of a 2 Mbit/s uplink. A typical record reaches 160 members in one burst.
	uplinkBytesPerSecond = 125_000
	uplinkBurstLength    = 100_000
	// callOverhead is the bytes of a datagram besides its record and ticket.
	callOverhead = 100
	// pacingInterval is the time, in ms, after which an escalation that exhausted the uplink continues.
	pacingInterval = 50
	// A repeated escalation starts with probeCount calls, and makes callsPerAck more for each
	// acknowledgement. It reaches 160 members in four round trips, and costs little in an outage.
	probeCount  = 12
	callsPerAck = 2
)

// NewUplinkLimiter returns the limiter, in bytes, for the escalations of one provider.
func NewUplinkLimiter() *rate.Limiter {
	return rate.NewLimiter(uplinkBytesPerSecond, uplinkBurstLength)
}

// escalation sends one record to the members of one cohort until a quorum has acknowledged it. Every
// quorum that signs a checkpoint then includes an honest member that holds the record.
type escalation struct {
	destination
	// unacknowledged is a queue of seat indexes. Its first unsentCount have no call in the current pass.
	unacknowledged []int
	unsentCount    int
	// allowedCount is the number of calls that may be made before the next acknowledgement.
	allowedCount int
	backoff      request.Backoff
	retryAt      int64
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
			previous = append(previous, r.newEscalation(now, w, target))
		}
		previous[index].sendCalls(now, r.config.Uplink, out)
		w.escalations = append(w.escalations, previous[index])
	}
}

func (r *Registration) newEscalation(now int64, w *write, target *owner) *escalation {
	e := &escalation{
		destination:    w.newDestination(target, true),
		unacknowledged: r.random.Perm(len(target.cohort.Members)),
		backoff:        request.Backoff{Initial: 2 * time.Second, Max: 4 * time.Second, Random: r.random},
	}
	e.startPass(now)
	if !w.hasEscalated {
		e.allowedCount = e.unsentCount // The members' timers start with the first record, so it cannot wait.
	}
	return e
}

func (e *escalation) startPass(now int64) {
	e.unsentCount = len(e.unacknowledged)
	e.allowedCount = probeCount
	e.retryAt = now + e.backoff.NextDelay().Milliseconds()
}

func (e *escalation) hasQuorum() bool {
	return len(e.owner.cohort.Members)-len(e.unacknowledged) >= e.owner.cohort.Keys.QuorumSize()
}

func (e *escalation) sendCalls(now int64, uplink *rate.Limiter, out *Output) {
	if e.hasQuorum() {
		return
	}
	if now >= e.retryAt {
		e.startPass(now)
	}
	length := len(e.request.Registration.Record) + len(e.request.Registration.Ticket) + callOverhead
	for e.unsentCount > 0 && e.allowedCount > 0 {
		if !uplink.AllowN(time.UnixMilli(now), length) {
			e.retryAt = max(e.retryAt, now+e.backoff.Initial.Milliseconds())
			out.addDeadline(now + pacingInterval)
			break
		}
		seatIndex := e.unacknowledged[0]
		e.unacknowledged = append(e.unacknowledged[1:], seatIndex)
		e.unsentCount--
		e.allowedCount--
		e.addCall(seatIndex, out)
	}
	out.addDeadline(e.retryAt)
}

func (e *escalation) recordAck(seatIndex int) {
	index := slices.Index(e.unacknowledged, seatIndex)
	if index < 0 {
		return
	}
	e.unacknowledged = slices.Delete(e.unacknowledged, index, index+1)
	if index < e.unsentCount {
		e.unsentCount--
	}
	e.allowedCount += callsPerAck
}
