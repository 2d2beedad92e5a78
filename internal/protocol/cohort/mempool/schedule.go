package mempool

import "example.com/cohortnet/internal/format/epoch"

// Durations in milliseconds.
const (
	// registrationBound is how long a provider can try to register without being listed or flagged.
	registrationBound = 60_000
	// EscalationDelay is the longest that a provider submits a write that is no renewal before it escalates.
	EscalationDelay = 10_000
	// probeAllowance covers the round trip in which a provider learns that the cohort accepts escalations.
	probeAllowance = 500
	// deliveryAllowance covers the clock errors of a provider and a member, and the trip between them.
	deliveryAllowance = 2*epoch.ClockAllowance + 750
	// maxHoldTime is how long a member holds any due write before its flag is incomplete.
	maxHoldTime    = registrationBound - EscalationDelay - probeAllowance - deliveryAllowance
	maxReadHorizon = epoch.ReadHorizon
	// maxRenewalTimeout is how long a provider submits a renewal before it may escalate.
	maxRenewalTimeout = 3_750
	// maxSigningInterval is the time between the escalations of a write that stays unsaved.
	maxSigningInterval = 12_000
	// renewalMargin is how much of a lease remains at its renewal, unless the lease is too short.
	renewalMargin = 25_000
)

// Schedule is the timeline of one lease, on which providers and members agree. Its methods return
// milliseconds. With slots of 1.5 s, in seconds after the issue time:
//
//	lease  renewal     escalation  hold time  incomplete from
//	   30  10          13.75        3.5        20
//	   60  27 to 33    40           6.75       50
//	  300  135 to 165  240         46.75      290
//
// So no snapshot is complete if a lease that was renewed on time ends while seekers still use it.
// A lease under 30 s leaves no room for that, so seekers rely on it only for epoch.ComputeReadHorizon.
type Schedule struct {
	Lease        int64
	SlotDuration int64
}

// GetDueAge returns how much later than the stored record a renewal must be issued to be due.
func (s Schedule) GetDueAge() int64 { return s.Lease / 3 }

// GetRenewalAge returns the age at which a provider renews a record. jitter adds that many tenths
// of the lease, and is at most 1.
func (s Schedule) GetRenewalAge(jitter float64) int64 {
	age := s.Lease*45/100 + int64(jitter*float64(s.Lease/10))
	return max(min(age, s.Lease-renewalMargin), s.GetDueAge())
}

// GetRenewalTimeout returns the least time between the submission and the escalation of a renewal.
func (s Schedule) GetRenewalTimeout() int64 { return min(s.Lease/8, maxRenewalTimeout) }

// GetChangeTimeout returns how long a provider submits a first record or a change before it escalates. The cohort
// must save such a record before it lapses, so a short lease leaves the provider less time.
func (s Schedule) GetChangeTimeout() int64 {
	return min(max(s.Lease-renewalMargin, EscalationDelay/2), EscalationDelay)
}

// GetEscalationAge returns the age of the saved record at which a provider escalates its renewal. Of the time
// that the lease leaves beyond the least timeout and the least hold time, the provider gets half, up to
// EscalationDelay. A slow round then causes no escalations.
func (s Schedule) GetEscalationAge() int64 {
	earliestAge := s.GetRenewalAge(1) + s.GetRenewalTimeout()
	latestAge := s.Lease - maxReadHorizon - deliveryAllowance - probeAllowance
	spareTime := max(latestAge-s.getSaveDuration()-earliestAge, 0)
	return max(min(earliestAge+spareTime/2, s.GetRenewalAge(1)+EscalationDelay), latestAge-maxHoldTime)
}

// GetSigningInterval returns the age at which a provider replaces an unsaved record.
func (s Schedule) GetSigningInterval() int64 { return min(s.GetDueAge(), maxSigningInterval) }

// GetBackoffAge returns the age of the saved record up to which a provider keeps an unsaved renewal beyond GetSigningInterval.
func (s Schedule) GetBackoffAge() int64 { return s.GetEscalationAge() - s.GetSigningInterval() }

// getMaxArrivalAge returns the age above which a provider that escalates has replaced an unsaved record.
func (s Schedule) getMaxArrivalAge() int64 { return s.GetSigningInterval() + deliveryAllowance }

func (s Schedule) getReadHorizon() int64 { return min(s.Lease/3, maxReadHorizon) }

// HasProbeAllowance reports whether a renewal has the time to probe a few members before it is escalated to all.
func (s Schedule) HasProbeAllowance() bool {
	return s.getReadHorizon() == maxReadHorizon && s.getSpareTime() >= probeAllowance+s.getSaveDuration()
}

// getSpareTime returns the time from the latest arrival of the first escalated calls to the lapse.
func (s Schedule) getSpareTime() int64 {
	return s.Lease - s.GetEscalationAge() - deliveryAllowance - maxReadHorizon
}

// getHoldTime returns how long a member holds a renewal before it can make the flag incomplete.
func (s Schedule) getHoldTime() int64 {
	switch {
	case s.HasProbeAllowance():
		return s.getSpareTime() - probeAllowance
	case s.getReadHorizon() == maxReadHorizon:
		return s.getSpareTime()
	}
	return min(s.getSaveDuration(), s.Lease/2)
}

// getSaveDuration returns how long honest coordinators need for a write that they first learn of from a member.
func (s Schedule) getSaveDuration() int64 { return 2*s.SlotDuration + 2*forwardInterval }
