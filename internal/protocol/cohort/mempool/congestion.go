package mempool

import (
	"errors"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/protocol/cohort/overdue"
)

// Durations in milliseconds.
const (
	// A write is late after maxSaveDuration in a coordinator's pool.
	maxSaveDuration = 4_500
	// A seat is overloaded in a stall, once its CPU has been busy for maxExcessBusyTime longer than idle, and for shedDuration before each shed write.
	maxExcessBusyTime, shedDuration = 1_000, 500
	// Each millisecond of overload adds congestionFactor ms of congestion, up to maxCongestionDuration ahead. Anyone can
	// feign a backlog, so this makes a congested cohort cost an attacker its CPU time for a quarter of the time.
	congestionFactor, maxCongestionDuration = 4, 20_000
	// An overloaded seat refuses escalations for refusalDuration if it sheds a write or holds a backlog.
	refusalDuration = 2_000
	// Late changes justify a waiver only for maxOverloadAge after an overload, because such a waiver soon flags every checkpoint.
	maxOverloadAge = 5_000
	// The renewal of a waiver passes many queues, so each ms that a wait exceeds maxRoutineWait extends it by
	// extensionFactor ms. That decays by extensionDecayRate ms per ms.
	maxRoutineWait, extensionFactor, extensionDecayRate = 250, 16, 2
)

// minBacklogCount escalated writes cost a full cohort 5,000 calls.
const minBacklogCount = 32

// ErrCongested reports an escalation to a cohort that cannot save it now. The provider repeats it.
var ErrCongested = errors.New("the cohort is congested")

// congestion follows from a seat's own evidence of overload.
type congestion struct {
	// The latest congestion lasts from startedAt to endsAt. The overload before overloadedUntil is included in it.
	startedAt, endsAt, overloadedUntil int64
	// excessBusyTime is the recent busy time minus the idle time, as of sampledAt. It was last full at saturatedAt.
	excessBusyTime, sampledAt, saturatedAt int64
	// extension is the overdue.Waiver.Extension that the recent waits call for.
	extension int64
	// The seat refuses escalations before refusesUntil. The flag has a loss interval for that time.
	refusesUntil int64
	// It makes no offers before refusesUntil and waivedUntil, because the coordinators have more writes than they can save.
	waivedUntil int64
}

func (c *congestion) observeOverload(since, now int64) {
	if since > c.endsAt+overdue.RetryPeriod {
		c.startedAt = since
	}
	duration := max(now-max(since, c.overloadedUntil), 0)
	c.endsAt = min(max(c.endsAt, now)+congestionFactor*duration, now+maxCongestionDuration)
	c.overloadedUntil = now
}

// ObserveWait records that a request has waited for CPU time since now-wait. On average it arrived in the
// middle of a busy period, which therefore lasted twice that long.
func (p *Pool) ObserveWait(now, wait int64) {
	p.observeStall(now)
	c := &p.congestion
	elapsed := max(now-c.sampledAt, 0)
	busyTime := min(2*wait, elapsed)
	c.sampledAt = now
	c.extension = min(max(c.extension-extensionDecayRate*elapsed, extensionFactor*(wait-maxRoutineWait), 0), overdue.MaxWaiverExtension)
	c.excessBusyTime = min(max(c.excessBusyTime-(elapsed-busyTime), 0)+busyTime, maxExcessBusyTime)
	if c.excessBusyTime < maxExcessBusyTime {
		return
	}
	c.saturatedAt = now
	c.observeOverload(now-maxExcessBusyTime, now)
	if !p.isCoordinator() && p.Len() >= minBacklogCount && now >= c.waivedUntil {
		p.refuseEscalations(now)
	}
}

func (p *Pool) refuseEscalations(now int64) {
	p.congestion.refusesUntil = now + refusalDuration
	p.Flag.RecordLoss(now, p.congestion.refusesUntil)
}

// ObserveShedWrite records that overload kept a write, which may have been due, from reaching Add.
func (p *Pool) ObserveShedWrite(now int64) {
	p.Flag.RecordShedWrite(now)
	if p.IsCongested(now) {
		p.refuseEscalations(now)
		p.congestion.extension = overdue.MaxWaiverExtension
	}
	p.congestion.observeOverload(now-shedDuration, now)
}

// observeStall ignores shorter gaps, which liars can cause by withholding their certificates.
func (p *Pool) observeStall(now int64) {
	if since, isStalled := p.Flag.FindStall(now); isStalled {
		p.congestion.observeOverload(since, now)
	}
}

// IsCongested reports whether the seat has recent evidence of overload. It then signs waivers.
func (p *Pool) IsCongested(now int64) bool {
	p.observeStall(now)
	return now < p.congestion.endsAt
}

// AdmitEscalation returns ErrCongested if the seat refuses an escalation at now. A provider whose sample of
// members refuses calls no others.
func (p *Pool) AdmitEscalation(now int64) error {
	if _, isStalled := p.Flag.FindStall(now); isStalled || now < p.congestion.refusesUntil {
		return ErrCongested
	}
	return nil
}

// IsSaturated reports whether the seat has signed a valid waiver, and has itself been short of CPU time.
func (p *Pool) IsSaturated(now int64) bool {
	return now < min(p.congestion.waivedUntil, p.congestion.saturatedAt+maxCongestionDuration)
}

// ObserveReceiptThreshold takes the message.SubmitRequest.ReceiptSince of r. That is when its provider began the write,
// unless it is over half of the renewal age ago. The write is then at most as old as its ticket.
func (p *Pool) ObserveReceiptThreshold(now int64, r record.Record, receiptSince int64) {
	for w := range p.registrations[overdue.GetKey(r)].iterateWrites {
		w.receiptSince, w.earliestStart = receiptSince, min(w.earliestStart, receiptSince)
		if now-receiptSince > p.getSchedule(r).GetRenewalAge(1)/2 {
			w.earliestStart = min(w.earliestStart, w.Grant.ExpiresAt-p.config.Parameters.TicketLifetime)
		}
	}
}

// ProposeWaiver returns the waiver for slot if the coordinator is congested, and many of its writes are late.
func (p *Pool) ProposeWaiver(now, slot int64) (_ overdue.Waiver, isNeeded bool) {
	if !p.IsCongested(now) {
		return overdue.Waiver{}, false
	}
	var lateCounts [kindCount]int
	since, earliestAt := now, now
	for w, stored := range p.iterateWrites {
		schedule, startedAt := p.getSchedule(w.Record), min(w.queuedAt, w.Record.IssuedAt())
		// A restarted provider repeats its content before that is due, and escalates it like a change.
		scope, escalatesAt, notBefore := kindChange, startedAt+schedule.GetChangeTimeout(), w.earliestStart
		if w.kind == kindRenewal && w.isDue {
			scope, escalatesAt = kindRenewal, stored.Record.IssuedAt()+schedule.GetEscalationAge()
			notBefore = escalatesAt - overdue.EscalationDelay
		}
		isAwaited := w.isDue || w.kind != kindWithdrawal && w.receiptSince > stored.Record.IssuedAt()
		if isAwaited && (now >= min(escalatesAt, startedAt+maxSaveDuration) || w.isHeld()) {
			lateCounts[scope]++
			since, earliestAt = min(since, escalatesAt, startedAt+maxSaveDuration), min(earliestAt, notBefore)
		}
	}
	waiver := p.Flag.ProposeWaiver(earliestAt, max(since, p.congestion.startedAt)-maxSaveDuration, slot, lateCounts[kindChange] < minBacklogCount)
	waiver.Extension = min(p.congestion.extension, (p.congestion.endsAt-now)*3/4) // Other members can be less congested.
	if now-p.congestion.overloadedUntil > maxOverloadAge {
		lateCounts[kindChange] = 0
	}
	return waiver, lateCounts[kindRenewal]+lateCounts[kindChange] >= minBacklogCount
}

// GrantWaiver reports whether the seat may sign w, and if so accounts for the escalations that w suspends.
func (p *Pool) GrantWaiver(now int64, w overdue.Waiver) bool {
	// The extension gives w no later end than the waivers that the seat would sign during its congestion.
	if extendedTo := w.Timestamp + w.Extension; now < w.Timestamp || now >= extendedTo+overdue.WaiverWindow || !p.IsCongested(now) || extendedTo >= p.congestion.endsAt {
		return false
	}
	p.Flag.RecordWaiver(w)
	p.congestion.waivedUntil = max(p.congestion.waivedUntil, w.GetExpiry())
	return true
}
