package clock

import "time"

const (
	// maxCertifiedLead is how far an honest cohort's clocks can be ahead of a synchronized one.
	maxCertifiedLead = 2 * allowance
	// recheckLead exceeds the usual difference between two clocks that the authorities have corrected.
	recheckLead = allowance / 4
	// A cohort whose own clocks are wrong can refute refutationBurst measurements, and then one per refutationInterval.
	refutationInterval = 10 * time.Second
	refutationBurst    = 3
	// recheckInterval bounds the requests that failing lookups, or a lying member, add to the authorities' load.
	recheckInterval = 30 * time.Second
)

// ObserveCertificate takes the timestamp of a verified certificate, in Unix milliseconds. One from the future
// proves that the clock has fallen behind unnoticed, as in a paused virtual machine, and ends the measurement.
// A lead of at most maxCertifiedLead proves nothing, but a short pause can cause it, so it calls Recheck.
func (c *Clock) ObserveCertificate(timestamp int64) {
	if lead := time.UnixMilli(timestamp).Sub(c.Now()); lead > recheckLead && lead <= maxCertifiedLead {
		c.Recheck()
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.UnixMilli(timestamp).Sub(c.Now()) > maxCertifiedLead && c.latest.Load().isPrecise(c.readInstant()) && c.refutationLimiter.Allow() {
		refuted := *c.latest.Load()
		refuted.isRefuted = true
		c.latest.Store(&refuted)
		clear(c.authorityReadings)
	}
}

// ObserveClaim takes a timestamp, in Unix milliseconds, that another peer claims to have passed. One from the
// future starts a measurement in the background.
func (c *Clock) ObserveClaim(timestamp int64) {
	if time.UnixMilli(timestamp).Sub(c.Now()) <= maxCertifiedLead || !c.Coarse().IsSynchronized() || !c.claimLimiter.Allow() {
		return
	}
	c.mutex.Lock()
	suspect := *c.latest.Load()
	suspect.isSuspect = true
	c.latest.Store(&suspect)
	clear(c.authorityReadings)
	c.mutex.Unlock()
	c.joinAttempt()
}

// Recheck reports a failure that a wrong clock could explain, such as a stale snapshot. It asks the authorities
// in the background. The measurement stays in force, so an outage of one cohort affects nothing else.
func (c *Clock) Recheck() {
	latest := c.latest.Load()
	if latest == nil || time.Since(latest.monotonic) < recheckInterval || !c.recheckLimiter.Allow() {
		return
	}
	c.mutex.Lock()
	clear(c.authorityReadings) // They would confirm the measurement that they have produced.
	c.mutex.Unlock()
	c.joinAttempt()
}
