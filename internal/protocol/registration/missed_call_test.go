package registration

import (
	"fmt"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/protocol/cohort/mempool"
)

// pauseMembers keeps every call in the sockets until resumesAt. None is lost, and none times out.
func (c *censoringCohort) pauseMembers(resumesAt int64) {
	var queued []Call
	pausedAt := c.now
	c.isStalled = true
	c.runWithDelivery(resumesAt-c.now, func(call Call) { queued = append(queued, call) })
	c.isStalled = false
	for _, pool := range c.pools {
		if c.now > pausedAt {
			pool.ObserveSuspension(pausedAt, c.now)
		}
	}
	for _, call := range queued {
		c.deliverCall(call)
	}
}

func (c *censoringCohort) restartWithWatermark(seatIndex int) {
	c.pools[seatIndex] = mempool.New(mempool.Config{
		Parameters: &c.config.Genesis.Parameters, SeatIndex: seatIndex, CoordinatorCount: epoch.CoordinatorCount,
		StartedAt: c.now, ActivatesAt: startTime, IsRestart: true, Watermark: c.pools[seatIndex].ComputeWatermark(c.now),
	})
}

func listOwedOffsets(completeTimestamps []int64, requestedAt int64) (offsets []int64) {
	for _, timestamp := range completeTimestamps {
		if timestamp >= requestedAt+registrationBound {
			offsets = append(offsets, timestamp-requestedAt)
		}
	}
	return offsets
}

func TestPausedMembersFlagFirstRecordInTime(t *testing.T) {
	t.Parallel()
	template := newHarness(t, cohortSize)
	for _, liarCount := range []int{32} {
		for _, resumeOffset := range []int64{16_000, 24_500, 27_000} {
			failureCount, longest := 0, []int64(nil)
			for seed := range uint64(8) {
				template.config.Seed = seed
				c := newCensoringCohort(template, liarCount, 50)
				requestedAt := c.requestLease(300_000).IssuedAt()
				c.runFor(9_000)
				c.pauseMembers(requestedAt + resumeOffset)
				if offsets := listOwedOffsets(c.runFor(65_000), requestedAt); len(offsets) > 0 {
					failureCount, longest = failureCount+1, offsets
				}
			}
			if failureCount > 0 {
				t.Errorf("liarCount=%d, resumeOffset=%d: %d of 8 seeds fail, complete at %v", liarCount, resumeOffset, failureCount, longest)
			}
		}
	}
}

func TestPauseAfterRestartKeepsProviderFlagged(t *testing.T) {
	t.Parallel()
	for _, pauseDuration := range []int64{0, 6_000} {
		c := newCensoringCohort(newHarness(t, cohortSize), 32, 50)
		requestedAt := c.requestLease(300_000).IssuedAt()
		c.runFor(73_000)
		for seatIndex := range c.pools {
			c.restartWithWatermark(seatIndex)
		}
		complete := c.runFor(10_000)
		c.pauseMembers(c.now + pauseDuration)
		if offsets := listOwedOffsets(append(complete, c.runFor(65_000)...), requestedAt); len(offsets) > 0 {
			t.Errorf("pauseDuration=%d: complete checkpoints lack the provider at %v", pauseDuration, offsets)
		}
	}
}

// The liars acknowledge. Each half of the honest members restarts with its disk, and sheds the provider's next call.
func TestShedCallCountsUntilNextRecord(t *testing.T) {
	t.Parallel()
	for _, doLiarsAcknowledge := range []bool{false, true} {
		c := newCensoringCohort(newHarness(t, cohortSize), 53, 50)
		requestedAt := c.requestLease(300_000).IssuedAt()
		shedsNextCall := map[int]bool{}
		deliverCall := func(call Call) {
			switch pool := c.pools[call.seatIndex]; {
			case pool == nil && doLiarsAcknowledge && call.Request.IsEscalated:
				c.sendMessage(func() { _ = c.HandleResponse(call, &message.SubmitResponse{}, nil) })
			case shedsNextCall[call.seatIndex]:
				delete(shedsNextCall, call.seatIndex)
				pool.ObserveShedWrite(c.now)
			default:
				c.deliverCall(call)
			}
		}
		complete := c.runWithDelivery(74_000, deliverCall)
		for _, seatRange := range [][2]int{{53, 80}, {80, 107}} {
			for seatIndex := seatRange[0]; seatIndex < seatRange[1]; seatIndex++ {
				c.restartWithWatermark(seatIndex)
				shedsNextCall[seatIndex] = true
			}
			complete = append(complete, c.runWithDelivery(12_000, deliverCall)...)
		}
		if offsets := listOwedOffsets(append(complete, c.runWithDelivery(70_000, deliverCall)...), requestedAt); len(offsets) > 0 {
			t.Errorf("doLiarsAcknowledge=%t: complete checkpoints lack the provider at %v", doLiarsAcknowledge, offsets)
		}
	}
}

// Members postpone as seat.writeQueue does. A write is shed between the arrival and the verification of the escalation.
func TestPostponedEscalationKeepsBackdating(t *testing.T) {
	t.Parallel()
	for _, isShed := range []bool{false, true} {
		t.Run(fmt.Sprint("isShed=", isShed), func(t *testing.T) {
			c := newCensoringCohort(newHarness(t, cohortSize), 32, 50)
			requestedAt := c.requestLease(300_000).IssuedAt()
			c.runFor(24_300)
			restartedAt := c.now
			for seatIndex := range c.pools {
				c.restartWithWatermark(seatIndex)
			}
			var complete []int64
			for c.now < requestedAt+100_000 {
				for _, pool := range c.pools {
					if isShed && c.now == restartedAt+15_000 {
						pool.ObserveShedWrite(c.now)
					}
					addPostponed(pool, pool.TakePostponed(c.now, false))
				}
				complete = append(complete, c.runWithDelivery(tickDuration, func(call Call) {
					entry, _ := call.Request.Registration.Parse()
					if pool := c.pools[call.seatIndex]; pool != nil && pool.AdmitEscalation(c.now) == nil && pool.Postpone(c.now, entry) {
						c.sendMessage(func() { _ = c.HandleResponse(call, &message.SubmitResponse{}, nil) })
					} else {
						c.deliverCall(call)
					}
				})...)
			}
			if offsets := listOwedOffsets(complete, requestedAt); len(offsets) > 0 {
				t.Errorf("complete checkpoints lack the provider at %v", offsets)
			}
		})
	}
}
