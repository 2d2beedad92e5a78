package cohort

import (
	"errors"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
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
	if err := seats[0].Submit(c.now, excess.Registration()); !errors.Is(err, rpc.ErrOverloaded) {
		t.Fatalf("error=%v, expected a full pool", err)
	}
	c.save(seats[0], 0, floodLease)
	if err := c.verifyReceipt(seats[0], oldest); err != nil {
		t.Errorf("the oldest first record is not saved: %v", err)
	}
}

func TestEachKeyPrecedesRenewalAtMostOnce(t *testing.T) {
	t.Parallel()
	const keyCount, topicCount = 2 * maxProposedCount, maxPendingPerProvider
	// With a pause between the topics, the keys have had their turn before the renewal arrives.
	for pause, roundCount := range map[int64]int64{0: 3, 4_000: 1} {
		c, seats := newCluster(t, 1)
		floodTopics := func() {
			for topic := range byte(topicCount) {
				c.runFor(pause)
				c.submitFlood(seats[0], keyCount, topic, c.now)
			}
		}
		floodTopics()
		c.runFor(15_000)
		c.save(seats[0], 0, floodLease)
		c.runFor(40_000)
		floodTopics()
		c.now++
		renewal := c.submit(seats[0], 0, floodLease)
		c.runFor(roundCount*c.parameters.RoundInterval + 100)
		if err := c.verifyReceipt(seats[0], renewal); err != nil {
			t.Errorf("pause=%d: the renewal is not saved: %v", pause, err)
		}
	}
}

// submitFlood submits one record for each provider from 1 to keyCount, and ignores refusals.
func (c *cluster) submitFlood(seat *Seat, keyCount int, topic byte, issuedAt int64) {
	for provider := 1; provider <= keyCount; provider++ {
		_ = seat.Submit(c.now, c.directory.NewEntry(provider, record.TopicID{0, topic}, issuedAt, c.parameters.MaxLease).Registration())
	}
}

func TestBackdatedReplacementsDoNotKeepTheirPriority(t *testing.T) {
	t.Parallel()
	const keyCount = 2 * maxProposedCount
	c, seats := newCluster(t, 1)
	issuedAt := c.now - 200_000
	c.submitFlood(seats[0], keyCount, 1, issuedAt)
	c.save(seats[0], 0, floodLease)
	c.runFor(20_000)
	renewal := c.submit(seats[0], 0, floodLease)
	for range 4 {
		issuedAt++
		c.submitFlood(seats[0], keyCount, 1, issuedAt)
		for certifiedAt := seats[0].durable.CertifiedAt; seats[0].durable.CertifiedAt == certifiedAt; {
			c.runFor(50)
		}
	}
	if err := c.verifyReceipt(seats[0], renewal); err != nil {
		t.Errorf("the renewal is not saved: %v", err)
	}
}

func TestFirstRecordIsAdmittedWhileRenewalsFillThePool(t *testing.T) {
	t.Parallel()
	const keyCount = maxPendingCount / maxPendingPerProvider
	c, seats := newCluster(t, 1)
	for _, pause := range []int64{30_000, 0} {
		for topic := range byte(maxPendingPerProvider) {
			c.submitFlood(seats[0], keyCount, topic, c.now)
			c.runFor(pause)
		}
	}
	if count := seats[0].pending.countByClass[classRenewal]; count != maxPendingCount {
		t.Fatalf("renewalCount=%d, expected %d", count, maxPendingCount)
	}
	c.save(seats[0], 0, floodLease)
}

func TestEarlyReplacementsLeaveRoomInReducedQuota(t *testing.T) {
	c, seats := newCluster(t, 1)
	c.submitFlood(seats[0], maxEarlyCount, 1, c.now)
	c.runFor(2_000)
	c.submitFlood(seats[0], maxEarlyCount, 1, c.now)
	first := c.submit(seats[0], 0, floodLease)
	if selected := seats[0].selectPending(c.now, maxEarlyCount/2); !slices.ContainsFunc(selected, first.Equals) {
		t.Error("the proposal holds only early replacements")
	}
}

func TestReplacedFirstRecordKeepsItsTurn(t *testing.T) {
	c, seats := newCluster(t, 1)
	c.submit(seats[0], 0, floodLease)
	c.now++
	c.submitFlood(seats[0], maxProposedCount, 1, c.now)
	c.now++
	if replacement := c.submit(seats[0], 0, floodLease); !seats[0].selectPending(c.now, 1)[0].Equals(replacement) {
		t.Error("the replacement was queued behind later records")
	}
}

func TestLateDecisionShrinksProposalsOnlyWithoutPromptOnes(t *testing.T) {
	for silence, expected := range map[int64]int{0: maxProposedCount, 2_700: congestedProposedCount} {
		c, seats := newCluster(t, 1)
		seat := seats[0]
		seat.setTime(c.now + silence)
		seat.durable.CertifiedAt = seat.now
		if seat.detectCongestion(seat.now - 1_600); seat.getPendingQuota(0) != expected {
			t.Errorf("silence=%d ms: quota=%d, expected %d", silence, seat.getPendingQuota(0), expected)
		}
	}
}
