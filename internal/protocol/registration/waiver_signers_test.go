package registration

import (
	"testing"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/protocol/cohort/overdue"
)

// With maxLiarCount liars, a waiver needs honestSignerCount further signatures.
const maxLiarCount, honestSignerCount = 53, 54

// certifyWaiver overloads honestSignerCount members from firstSeatIndex on. If all sign, a liar returns the waiver to the provider.
func (c *censoringCohort) certifyWaiver(age int64, isForRenewals bool, firstSeatIndex int) {
	waiver := overdue.Waiver{Timestamp: c.now, Age: min(age, 46_750), IsForRenewals: isForRenewals}
	for seatIndex := firstSeatIndex; seatIndex < firstSeatIndex+honestSignerCount; seatIndex++ {
		c.pools[seatIndex].ObserveWait(c.now, 1_000)
		if !c.pools[seatIndex].GrantWaiver(c.now, waiver) {
			return
		}
	}
	call := Call{Request: &message.SubmitRequest{}, owner: c.owners.active, record: c.getLatestRecord()}
	_ = c.HandleResponse(call, &message.SubmitResponse{Certificate: c.signCheckpoint(waiver.BuildCheckpoint(call.owner.id))}, nil)
}

// requestWaivedLease requests a first record. From delay ms later, successive waivers suspend its escalation for duration ms.
func (c *censoringCohort) requestWaivedLease(delay, duration int64) (requestedAt int64) {
	requestedAt = c.requestLease(300_000).IssuedAt()
	c.runFor(delay)
	for since := c.now; c.now < since+duration; c.runFor(9_000) {
		c.certifyWaiver(c.now-since, false, maxLiarCount)
	}
	return requestedAt
}

// deliverWithAcknowledgingLiars is deliverCall with liars that acknowledge escalations.
func (c *censoringCohort) deliverWithAcknowledgingLiars(call Call) {
	if c.pools[call.seatIndex] == nil && call.Request.IsEscalated {
		c.sendMessage(func() { _ = c.HandleResponse(call, &message.SubmitResponse{}, nil) })
	}
	c.deliverCall(call)
}

// Waivers of the greatest age keep the renewal suspended while their signers change.
func TestLapseStaysFlaggedWhenWaiverSignersChange(t *testing.T) {
	c := newCensoringCohort(newHarness(t, cohortSize), maxLiarCount, 50)
	saved := c.requestLease(60_000)
	c.storeRecord(saved)
	c.sendReceipt(saved)
	c.runFor(c.getSchedule(saved).GetEscalationAge() - 1_000)
	var offsets []int64
	for since := c.now; c.now < since+100_000; {
		firstSeatIndex := maxLiarCount
		if c.now >= since+54_000 {
			firstSeatIndex = cohortSize - honestSignerCount
		}
		c.certifyWaiver(c.now-since, true, firstSeatIndex)
		for _, timestamp := range c.runFor(9_000) {
			if timestamp >= overdue.GetLapseTime(saved) {
				offsets = append(offsets, timestamp-saved.IssuedAt())
			}
		}
	}
	if len(offsets) > 0 {
		t.Errorf("complete checkpoints lack the provider at %v", offsets)
	}
}

// The provider's process was suspended until after its lease had ended, so no stored lease accounts for its renewal.
func TestWaiverForRenewalsDoesNotHideLateRenewal(t *testing.T) {
	c := newCensoringCohort(newHarness(t, cohortSize), maxLiarCount, 50)
	saved := c.requestLease(60_000)
	c.storeRecord(saved)
	c.sendReceipt(saved)
	for resumesAt := c.now + 90_000; c.now < resumesAt; c.now += 1_500 {
		c.certifyState()
	}
	requestedAt := c.now
	complete := c.runFor(3_000)
	for since := c.now; c.now < since+80_000; {
		c.certifyWaiver(c.now-since, true, maxLiarCount)
		complete = append(complete, c.runFor(9_000)...)
	}
	if offsets := listOwedOffsets(complete, requestedAt); len(offsets) > 0 {
		t.Errorf("complete checkpoints lack the provider at %v", offsets)
	}
}

// One signer sheds the call that follows the waivers. The provider does not repeat it before its next record,
// because it has a quorum of acknowledgements. That quorum includes members that did not sign, whose timers start late.
func TestSignerThatShedsResumedCallKeepsProviderFlagged(t *testing.T) {
	for _, waiverDelay := range []int64{8_000, 8_500, 9_000} { // The provider resumes before, with and after a new record.
		checkShedResumedCall(t, waiverDelay)
	}
}

func checkShedResumedCall(t *testing.T, waiverDelay int64) {
	c := newCensoringCohort(newHarness(t, cohortSize), maxLiarCount, 50)
	requestedAt := c.requestWaivedLease(waiverDelay, 27_000)
	hasShed := false
	complete := c.runWithDelivery(70_000, func(call Call) {
		if call.seatIndex == maxLiarCount && !hasShed {
			hasShed = true
			c.pools[call.seatIndex].ObserveShedWrite(c.now)
			return
		}
		c.deliverWithAcknowledgingLiars(call)
	})
	if offsets := listOwedOffsets(complete, requestedAt); len(offsets) > 0 {
		t.Errorf("complete checkpoints lack the provider at %v", offsets)
	}
}

// Only the signers acknowledge the pass that follows the waivers: the liars are silent, and the others shed it.
func TestResumedPassReachesEverySigner(t *testing.T) {
	template := newHarness(t, cohortSize)
	for seed := range uint64(5) {
		template.config.Seed = seed
		c := newCensoringCohort(template, maxLiarCount, 50)
		requestedAt := c.requestWaivedLease(8_000, 27_000)
		shedsUntil := c.now + 7_000
		complete := c.runWithDelivery(70_000, func(call Call) {
			if call.seatIndex >= maxLiarCount+honestSignerCount && c.now < shedsUntil {
				c.pools[call.seatIndex].ObserveShedWrite(c.now)
			} else {
				c.deliverCall(call)
			}
		})
		if offsets := listOwedOffsets(complete, requestedAt); len(offsets) > 0 {
			t.Errorf("seed=%d: complete checkpoints lack the provider at %v", seed, offsets)
		}
	}
}

// A successor allows 6 s for its discovery, which must suffice although two requests miss its header.
func TestSuspendedProviderPollsHeadersAsOftenAsAcknowledgedOne(t *testing.T) {
	c := newCensoringCohort(newHarness(t, cohortSize), maxLiarCount, 50)
	c.requestLease(300_000)
	c.runFor(9_000)
	c.certifyWaiver(0, false, maxLiarCount)
	c.runFor(2_000)
	const duration = 6_000
	pollCount := 0
	for until := c.now + duration; c.now < until; c.now += tickDuration {
		if c.Advance(c.now).NeedsHeaders {
			pollCount++
		}
	}
	if expected := duration / heldRefreshInterval; pollCount < expected {
		t.Errorf("pollCount=%d, expected %d", pollCount, expected)
	}
}

// The losses of the members that did not sign start too late, so one signer that a sample misses completes their quorum.
func TestResumedPassReachesOnlySignerThatDoesNotShed(t *testing.T) {
	template := newHarness(t, cohortSize)
	for seed := range uint64(5) {
		template.config.Seed = seed
		c := newCensoringCohort(template, maxLiarCount, 50)
		requestedAt := c.requestWaivedLease(8_000, 45_000)
		complete := c.runWithDelivery(30_000, func(call Call) {
			if call.seatIndex <= maxLiarCount {
				c.deliverCall(call)
			}
			for seatIndex := maxLiarCount + 1; seatIndex < cohortSize; seatIndex++ {
				c.pools[seatIndex].ObserveShedWrite(c.now)
			}
		})
		if offsets := listOwedOffsets(complete, requestedAt); len(offsets) > 0 {
			t.Errorf("seed=%d: complete checkpoints lack the provider at %v", seed, offsets)
		}
	}
}
