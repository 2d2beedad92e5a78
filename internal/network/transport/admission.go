package transport

import (
	"errors"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/network/limit"
)

// Shares are seconds of CPU or link time per second, and bursts are in seconds.
const (
	// A host above its share of the CPU is refused.
	hostCPUShare, hostCPUBurst = 0.5, 1.0
	// A host above its share of the egress is served as ClassBackground.
	hostEgressShare, hostEgressBurst = 0.2, 0.5
	// All unvalidated sources together have this allowance in each class. Beyond it they must echo a token first.
	unvalidatedShare, unvalidatedBurst = 0.3, 1.0
	// Validated and unvalidated sources each have this allowance for replies without data.
	noticeShare, noticeBurst = 0.05, 0.1
	// idleNoticeFactor enlarges it while the egress is idle. A client without a refusal retransmits, which costs CPU time.
	idleNoticeFactor = 5

	maxHostCount = 4096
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

// account separates a host's rounds from its other requests, so that a download cannot cost it a vote.
type account struct {
	source
	isRound bool
}

func (s source) getAccount(class Class) account { return account{s, class == ClassRound} }

// admission decides which requests an endpoint serves. It is safe for concurrent use.
type admission struct {
	scheduler *scheduler
	counters  *counters
	waits     waitMonitor

	hostCPU, hostEgress *limit.Keyed[account]
	unvalidated         *limit.Keyed[Class]
	notices             *limit.Keyed[bool]
}

func newAdmission(scheduler *scheduler, counters *counters) *admission {
	return &admission{
		scheduler:   scheduler,
		counters:    counters,
		hostCPU:     limit.NewKeyed[account](hostCPUShare, hostCPUBurst, maxHostCount),
		hostEgress:  limit.NewKeyed[account](hostEgressShare, hostEgressBurst, maxHostCount),
		unvalidated: limit.NewKeyed[Class](unvalidatedShare, unvalidatedBurst, classCount),
		notices:     limit.NewKeyed[bool](noticeShare, noticeBurst, 2),
	}
}

// admitRequest bills request to its source and may lower its class. It fails with an OverloadError or errNeedsToken.
func (a *admission) admitRequest(request *requestContext, cost time.Duration) error {
	payer := request.source.getAccount(request.class)
	if payer.isValidated && !request.isOneWay && a.hostEgress.GetDelay(payer) > 0 {
		request.class = ClassBackground
	}
	if err := a.checkCapacity(request, request.class); err != nil {
		return err
	}
	switch {
	case !payer.isValidated && !a.unvalidated.Allow(request.class, cost.Seconds()):
		return errNeedsToken
	case payer.isValidated && !a.hostCPU.Allow(payer, cost.Seconds()):
		return a.refuseRequest(a.hostCPU.GetDelay(payer))
	default:
		request.payer = payer
		return nil
	}
}

// checkCapacity returns an OverloadError unless the CPU and the egress can serve request in class.
func (a *admission) checkCapacity(request *requestContext, class Class) error {
	now := time.Now()
	if wait := now.Sub(request.arrivedAt); wait > a.waits.getMaxWait(class, now) {
		a.waits.addSample(wait, class, now)
		return a.refuseRequest(overloadHoldTime)
	}
	if request.isOneWay {
		return nil
	}
	if delay := a.scheduler.getAdmissionDelay(class); delay > 0 {
		return a.refuseRequest(delay)
	}
	return nil
}

func (a *admission) refuseRequest(delay time.Duration) error {
	a.counters.overloads.Add(1)
	return &OverloadError{RetryAfter: max(delay, minRetryAfter)}
}

func (a *admission) chargeCPU(request *requestContext, cost time.Duration) {
	if request.payer.isValidated {
		a.hostCPU.Charge(request.payer, cost.Seconds())
	} else {
		a.unvalidated.Charge(request.class, cost.Seconds())
	}
}

// chargeEgress bills size bytes of a response. Capacity that was left over is free.
func (a *admission) chargeEgress(payer source, class Class, size int) {
	cost := a.scheduler.computeLinkTime(size).Seconds()
	if !payer.isValidated {
		a.unvalidated.Charge(class, cost)
	} else if class != ClassBackground {
		a.hostEgress.Charge(payer.getAccount(class), cost)
	}
}

// sendNotice sends a reply without data, unless too many were sent recently. Its loss costs the client a timeout.
func (a *admission) sendNotice(notice transmission, to Route, isValidated bool) {
	entry := outgoing{transmission: notice, to: to, class: ClassControl, isUnvalidated: true}
	cost := a.scheduler.computeLinkTime(entry.getTotalCost()).Seconds()
	if a.scheduler.getAdmissionDelay(ClassBackground) == 0 {
		cost /= idleNoticeFactor
	}
	if a.notices.Allow(isValidated, cost) {
		_ = a.scheduler.sendEntry(&entry)
	}
}
