package registration

import (
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// newListedTopics returns topics of one provider, whose uplink has the least bit rate for them.
func newListedTopics(template *harness, topicCount int, lease int64) (topics []*censoringCohort) {
	const liarCount, linkDelay = 53, 250
	passLength := 0
	for range topicCount {
		template.config.Seed++
		c := newCensoringCohort(template, liarCount, linkDelay)
		c.clockOffset = -2 * epoch.ClockAllowance
		saved := c.requestLease(lease)
		c.storeRecord(saved)
		c.sendReceipt(saved)
		passLength += ComputePassLength(len(saved.Bytes())+len(c.ticket), cohortSize)
		topics = append(topics, c)
	}
	uplink := NewUplink(ComputeMinBitRate(passLength, lease))
	uplink.SetPassLength(passLength)
	for _, c := range topics {
		c.config.Uplink = uplink
	}
	return topics
}

// findUnflaggedLapse returns the index of a signed record that has lapsed, and that a complete checkpoint can hold now, or -1.
func (c *censoringCohort) findUnflaggedLapse() int {
	return slices.IndexFunc(c.signed, func(signed record.Record) bool {
		lapseAge := c.now + epoch.ReadHorizon - signed.ExpiresAt()
		return lapseAge >= 0 && lapseAge < tickDuration && c.isComplete(entryState{{Record: signed, Grant: snapshot.ReadGrant(c.ticket)}})
	})
}

// All topics are censored at the same time, and a successor is announced.
func TestAllTopicsWithinMinBitRateAreFlaggedInTime(t *testing.T) {
	t.Parallel()
	template := newHarness(t, cohortSize)
	template.directory.latest = template.directory.AddGeneration(endTime-1, endTime, nil, template.peers)
	for _, test := range []struct{ lease, changeDelay int64 }{{30_000, Never}, {30_000, 0}, {30_000, 1_000}, {30_000, 3_000}, {30_000, 8_000}, {36_000, 2_000}, {60_000, 0}, {60_000, 14_000}} {
		topics := newListedTopics(template, 8, test.lease)
		for elapsed := int64(0); elapsed < test.lease+20_000; elapsed += tickDuration {
			for topicIndex, c := range topics {
				if elapsed == test.changeDelay {
					_ = c.SetContent(record.Content{ExpiresAt: test.lease, Capacity: 1})
				}
				c.runFor(tickDuration)
				if index := c.findUnflaggedLapse(); index >= 0 {
					t.Errorf("%+v: topic %d is complete at the lapse of its record of %d ms", test, topicIndex, c.signed[index].IssuedAt()-c.listed.IssuedAt())
				}
			}
		}
	}
}
