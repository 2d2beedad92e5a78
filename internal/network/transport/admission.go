package transport

import (
	"errors"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/network/limit"
)

// Shares are seconds of CPU or link time per second, and bursts are in seconds.
const (
	// A host above its share of the CPU is refused. During an overload the share shrinks by overloadFactor, except in ClassRound.
	hostCPUShare, hostCPUBurst = 0.5, 1.0
	overloadFactor             = 16
	// The binding requests of a host have a share of their own. Its burst is large, so that only a sustained flood causes a refusal.
	bindingBurst = 5.0
	// Above contendedUtilization, a host beyond its share of the egress is served as ClassBackground. With
	// both accounts, the 32 liars of a default cohort have 80% of a member's capacity.
	hostEgressShare, hostEgressBurst = 0.0125, 0.07
	contendedUtilization             = 0.5
	// So is ClassTransfer beyond this share, because the members of a cohort can spend their bursts together.
	transferShare, transferBurst = 0.5, 0.1
	// Up to this share, the responses of lookups are sent in a higher class, so that no wave of writes starves them.
	// ClassReplication has an equal share of its own, because lookups and writes need its headers and descriptors.
	lookupShare, lookupBurst = 0.1, 0.2
	// All unvalidated sources together have this allowance in each class. Beyond it they must echo a token first.
	unvalidatedShare, unvalidatedBurst = 0.3, 1.0
	// firstContactFactor enlarges that allowance for the responses of MarkFirstContact.
	firstContactFactor = 2
	// Validated and unvalidated sources each have this allowance for replies without data.
	noticeShare, noticeBurst = 0.05, 0.1
	// idleNoticeFactor enlarges it while the egress is idle. A client without a refusal retransmits, which costs CPU time.
	idleNoticeFactor = 5

	// maxUrgentSize is the size of the largest response that keeps ClassControl or ClassRound.
	maxUrgentSize = 3 * maxFragmentSize
	maxHostCount  = 4096
	// minRetryAfter keeps refused clients from returning within the same overload.
	minRetryAfter = 250 * time.Millisecond
)

// errNeedsToken defers a request until its source is validated.
var errNeedsToken = errors.New("source must be validated")

// source is the party to which a request is billed. The address of an unvalidated request may be
// forged, so all of those are one source: the zero value.
type source struct {
	host        limit.Host
	isValidated bool
}

func getSource(address netip.AddrPort, isValidated bool) source {
	if !isValidated {
		return source{}
	}
	return source{limit.GetHost(address), true}
}

// account separates a host's writes and rounds from its other requests, so that a download cannot cost it a vote.
type account struct {
	source
	isUrgent, isBinding bool
}

func (s source) getAccount(class Class) account {
	return account{source: s, isUrgent: class >= ClassControl}
}

// admission decides which requests an endpoint serves. It is safe for concurrent use.
type admission struct {
	scheduler *scheduler
	counters  *counters
	waits     waitController

	hostCPU, hostEgress      *limit.Keyed[account]
	unvalidated, classEgress *limit.Keyed[Class]
	bindingCPU               *limit.Keyed[source]
	notices                  *limit.Keyed[bool]
	lookupReserve            *limit.Keyed[Class]
}

func newAdmission(scheduler *scheduler, counters *counters) *admission {
	return &admission{
		scheduler:   scheduler,
		counters:    counters,
		waits:       waitController{conn: scheduler.conn},
		hostCPU:     limit.NewKeyed[account](hostCPUShare, hostCPUBurst, maxHostCount),
		hostEgress:  limit.NewKeyed[account](hostEgressShare, hostEgressBurst, maxHostCount),
		unvalidated: limit.NewKeyed[Class](unvalidatedShare, unvalidatedBurst, classCount),
		classEgress: limit.NewKeyed[Class](transferShare, transferBurst, classCount),
		bindingCPU:  limit.NewKeyed[source](hostCPUShare, bindingBurst, maxHostCount),
		notices:     limit.NewKeyed[bool](noticeShare, noticeBurst, 2),

		lookupReserve: limit.NewKeyed[Class](lookupShare, lookupBurst, 2),
	}
}

// admitRequest bills request to its source and may lower its class. It fails with an OverloadError or errNeedsToken.
func (a *admission) admitRequest(request *requestContext, cost time.Duration) error {
	payer := request.source.getAccount(request.class)
	if err := a.assignClass(request, request.class); err != nil {
		return err
	}
	if request.isBinding {
		return a.admitBindingRequest(request, cost)
	}
	if request.class != ClassRound && a.waits.isOverloaded(time.Now()) && payer.isValidated {
		cost *= overloadFactor
	}
	switch {
	case !payer.isValidated && !a.unvalidated.Allow(request.class, cost.Seconds()):
		a.scheduler.recordDemand()
		return errNeedsToken
	case payer.isValidated && !a.hostCPU.Allow(payer, cost.Seconds()):
		return a.refuseRequest(a.hostCPU.GetDelay(payer))
	default:
		request.payer = payer
		return nil
	}
}

// admitBindingRequest sheds what exceeds a host's share, because an attacker can have the address of an honest sender.
func (a *admission) admitBindingRequest(request *requestContext, cost time.Duration) error {
	switch {
	case a.bindingCPU.Allow(request.source, cost.Seconds()):
		request.payer = account{source: request.source, isBinding: true}
		return nil
	case request.source.isValidated:
		return a.shedRequest(request, request.class)
	}
	return errNeedsToken
}

// assignClass gives request class or a lower one, unless the CPU or the egress cannot serve it in time.
// A write or a round takes effect even without its response, so it never depends on the egress.
func (a *admission) assignClass(request *requestContext, class Class) (err error) {
	now := time.Now()
	if wait := now.Sub(request.arrivedAt); wait > a.waits.getMaxWait(class, now) {
		a.recordWait(request, class, now)
		return a.shedRequest(request, class)
	}
	if !request.isOneWay && class < ClassControl {
		class, err = a.admitResponse(request.source, class)
	}
	if err == nil {
		request.class = class
	}
	return err
}

// recordWait omits the waits that the flood of one host causes only for that host.
func (a *admission) recordWait(request *requestContext, class Class, now time.Time) {
	if !request.isExcess {
		a.waits.addSample(now.Sub(request.arrivedAt), class, now)
	}
}

// admitResponse returns the class in which a response of class can be sent to recipient, or an OverloadError.
func (a *admission) admitResponse(recipient source, class Class) (Class, error) {
	isAboveShare := a.hostEgress.GetDelay(recipient.getAccount(class)) > 0 || class == ClassTransfer && a.classEgress.GetDelay(class) > 0
	if isAboveShare && a.scheduler.getEgress().Utilization > contendedUtilization {
		class = ClassBackground
	}
	if delay := a.scheduler.getAdmissionDelay(class); delay > 0 && !a.hasLookupReserve(class) {
		return class, a.refuseRequest(delay)
	}
	return class, nil
}

// hasLookupReserve reports whether class has a reserved share of the egress, and has not used it up.
func (a *admission) hasLookupReserve(class Class) bool {
	return class >= ClassLookup && class <= ClassReplication && a.lookupReserve.GetDelay(getReserveKey(class)) == 0
}

// getReserveKey makes both steps of a lookup share one reserve.
func getReserveKey(class Class) Class { return max(class, ClassRecords) }

// spendLookupReserve raises the class of entry, a response, if it would have to wait although its class is within its share.
func (a *admission) spendLookupReserve(entry *outgoing) {
	if !a.hasLookupReserve(entry.class) || a.scheduler.getAdmissionDelay(entry.class) <= 0 {
		return
	}
	a.lookupReserve.Charge(getReserveKey(entry.class), a.scheduler.computeLinkTime(entry.getTotalCost()).Seconds())
	entry.class = ClassControl
	if a.scheduler.getAdmissionDelay(ClassControl) > 0 {
		entry.class = ClassRound // This can delay a vote, so it is only for a backlog of receipts.
	}
}

// selectResponseClass keeps whoever asks for large responses from outranking writes.
func selectResponseClass(requestClass Class, response []byte) Class {
	if len(response) > maxUrgentSize {
		return min(requestClass, ClassTransfer)
	}
	return requestClass
}

// shedRequest refuses a request of class for lack of CPU time or memory.
func (a *admission) shedRequest(request *requestContext, class Class) error {
	if class == ClassControl && !request.isExpendable {
		a.counters.shedWrites.Add(1)
	}
	return a.refuseRequest(overloadHoldTime)
}

func (a *admission) refuseRequest(delay time.Duration) error {
	a.counters.overloads.Add(1)
	return &OverloadError{RetryAfter: max(delay, minRetryAfter)}
}

func (a *admission) chargeCPU(request *requestContext, cost time.Duration) {
	switch {
	case request.isBinding: // A penalty would let a few requests cause a shed write.
	case request.payer.isValidated:
		a.hostCPU.Charge(request.payer, cost.Seconds())
	default:
		a.unvalidated.Charge(request.class, cost.Seconds())
	}
}

// chargeEgress bills size bytes of a response that has entered the scheduler. A host in debt gets only leftover capacity, which is free.
func (a *admission) chargeEgress(payer source, class Class, size int, hasOwnQuota bool) {
	cost := a.scheduler.computeLinkTime(size).Seconds()
	if class == ClassTransfer {
		a.classEgress.Charge(class, cost)
	}
	switch {
	case !payer.isValidated:
		a.unvalidated.Charge(class, cost)
	case !hasOwnQuota && a.hostEgress.GetDelay(payer.getAccount(class)) == 0:
		a.hostEgress.Charge(payer.getAccount(class), cost)
	}
}

// sendNotice sends a reply without data, unless too many were sent recently. Its loss costs the client a timeout.
func (a *admission) sendNotice(notice transmission, class Class, to Route, isValidated bool) (isSent bool) {
	entry := outgoing{transmission: notice, to: to, class: class, isUnvalidated: true}
	cost := a.scheduler.computeLinkTime(entry.getTotalCost()).Seconds()
	if a.scheduler.getAdmissionDelay(ClassBackground) == 0 {
		cost /= idleNoticeFactor
	}
	if a.notices.Allow(isValidated, cost) {
		return a.scheduler.sendEntry(&entry) == nil
	}
	a.scheduler.recordDemand()
	return false
}
