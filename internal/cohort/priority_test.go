package cohort

import (
	"errors"
	"testing"

	"example.com/cohortnet/internal/record"
	"example.com/cohortnet/internal/wire"
)

const floodLease = 300_000

func TestRenewalIsSavedWhileFirstRecordsFillThePool(t *testing.T) {
	t.Parallel()
	c, seats := newCluster(t, 1)
	c.save(seats[0], 0, floodLease)
	c.runFor(c.parameters.MinLease / 3)
	oldest := c.submit(seats[0], 1, floodLease)
	c.now++
	for provider := 2; provider <= maxPendingCount; provider++ {
		c.submit(seats[0], provider, floodLease)
	}
	excess := c.directory.NewEntry(maxPendingCount+1, testTopic, c.now, floodLease)
	if err := seats[0].Submit(c.now, excess.Registration()); !errors.Is(err, wire.ErrOverloaded) {
		t.Fatalf("error=%v, expected a full pool", err)
	}
	c.save(seats[0], 0, floodLease)
	if err := c.verifyReceipt(seats[0], oldest); err != nil {
		t.Errorf("the oldest first record is not saved: %v", err)
	}
}

func TestKeysWithManyOlderRecordsDoNotDelayRenewal(t *testing.T) {
	t.Parallel()
	const keyCount, topicCount = 4 * maxProposedCount, 2
	for name, pause := range map[string]int64{"all topics at once": 0, "one topic at a time": 8_000} {
		c, seats := newCluster(t, 1)
		submitFlood := func() {
			for topic := range byte(topicCount) {
				c.runFor(pause)
				for provider := 1; provider <= keyCount; provider++ {
					if err := seats[0].Submit(c.now, c.directory.NewEntry(provider, record.TopicID{topic}, c.now, floodLease).Registration()); err != nil {
						t.Fatal(err)
					}
				}
			}
		}
		submitFlood()
		c.runFor(15_000)
		c.save(seats[0], 0, floodLease)
		c.runFor(40_000)
		submitFlood()
		c.now++
		renewal := c.submit(seats[0], 0, floodLease)
		c.runFor(2 * c.parameters.RoundInterval)
		if err := c.verifyReceipt(seats[0], renewal); err != nil {
			t.Errorf("%s: the renewal is not saved: %v", name, err)
		}
	}
}
