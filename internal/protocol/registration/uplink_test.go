package registration

import (
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// The provider has the least bit rate for its topics. All of them are censored at the same time, and a successor is announced.
func TestAllTopicsWithinMinBitRateAreFlaggedInTime(t *testing.T) {
	const topicCount, linkDelay = 8, 250
	template := newHarness(t, cohortSize)
	template.directory.latest = template.directory.AddGeneration(endTime-1, endTime, nil, template.peers)
	for _, test := range []struct {
		lease    int64
		isChange bool
	}{{30_000, false}, {30_000, true}, {60_000, true}} {
		var topics []*censoringCohort
		passLength := 0
		for range topicCount {
			c := newCensoringCohort(template, 53, linkDelay)
			c.clockOffset = -2 * epoch.ClockAllowance
			saved := c.requestLease(test.lease)
			c.storeRecord(saved)
			c.sendReceipt(saved)
			passLength += ComputePassLength(len(saved.Bytes())+len(c.ticket), cohortSize)
			topics = append(topics, c)
		}
		uplink := NewUplink(ComputeMinBitRate(passLength))
		uplink.SetPassLength(passLength)
		for _, c := range topics {
			c.config.Uplink = uplink
			if test.isChange {
				_ = c.SetContent(record.Content{ExpiresAt: test.lease, Capacity: 1})
			}
		}
		for range (test.lease + 30_000) / tickDuration {
			for index, c := range topics {
				if complete := c.runFor(tickDuration); len(complete) > 0 && !c.listed.IsLive(complete[0]+epoch.ReadHorizon) {
					t.Fatalf("%+v: topic %d is complete %d ms after its issue time", test, index, complete[0]-c.listed.IssuedAt())
				}
			}
		}
	}
}
