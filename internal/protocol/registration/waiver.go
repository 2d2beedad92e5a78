package registration

import (
	"slices"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/overdue"
)

const (
	// maxWaiverCount unverified waivers are kept, so that those of liars rarely displace the valid one.
	maxWaiverCount = 4
	// From waiverPollLead ms before a waiver expires, one member per waiverPollInterval ms is asked for a later one.
	waiverPollLead, waiverPollInterval = 3_000, 400
)

// waiverCache holds the waivers that seats have returned for one write.
type waiverCache struct {
	unverified []*snapshot.Certificate
	// verified has the latest waiver of two successive generations, by their parity.
	verified [2]snapshot.Checkpoint
}

func isWaiver(signed *snapshot.Certificate) bool {
	return signed != nil && signed.Checkpoint.Kind == snapshot.KindWaiver
}

// addCertificate keeps signed, which can be nil, if it claims to be a waiver.
func (c *waiverCache) addCertificate(signed *snapshot.Certificate) {
	if isWaiver(signed) {
		c.unverified = append(c.unverified[max(len(c.unverified)+1-maxWaiverCount, 0):], signed)
	}
}

// findWaiverExpiry returns until when target needs no escalation of w. It verifies a waiver only once the previous one is about to expire.
func (r *Registration) findWaiverExpiry(now int64, w *write, target *owner) int64 {
	var scheduledAt int64
	if r.status.IsConfirmed && r.isRenewal(w) {
		scheduledAt = r.listed.IssuedAt() + r.getSchedule(*r.listed).GetEscalationAge()
	}
	getExpiry := func(checkpoint *snapshot.Checkpoint) int64 {
		waiver, ok := overdue.ParseWaiver(checkpoint, target.id)
		if !ok || !waiver.CoversEscalation(w.escalatedAt, scheduledAt) {
			return 0
		}
		return waiver.GetExpiry()
	}
	c := &w.waivers
	verified := &c.verified[target.id.Generation%2]
	if shared := r.config.Uplink.waiver.Load(); shared != nil && getExpiry(shared) > getExpiry(verified) {
		*verified = *shared
	}
	for index := len(c.unverified) - 1; index >= 0 && now+waiverPollLead >= getExpiry(verified); index-- {
		if signed := c.unverified[index]; max(now, getExpiry(verified)) < getExpiry(&signed.Checkpoint) {
			c.unverified = slices.Delete(c.unverified, index, index+1)
			if signed.Verify(target.header, target.cohort) == nil {
				*verified = signed.Checkpoint
				r.config.Uplink.waiver.Store(&signed.Checkpoint)
			}
		}
	}
	return getExpiry(verified)
}

// pollWaiver spends a few calls to avoid the pass over all members that e starts at resumesAt.
func (r *Registration) pollWaiver(now int64, w *write, e *escalation, resumesAt int64, out *Output) {
	if e.pollsAt = max(e.pollsAt, resumesAt-waiverPollLead); now >= e.pollsAt {
		e.pollsAt = now + waiverPollInterval
		e.addCalls(message.SubmitRequest{ReceiptSince: r.getReceiptThreshold(now, w)}, []int{r.random.IntN(len(e.owner.cohort.Members))}, CallTimeout, out)
	}
	out.addDeadline(min(e.pollsAt, resumesAt))
}
