package seat_test

import (
	"strings"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/testing/long"
)

// The registrations fit the topic slots of 10 keys. Each is renewed just before its lapse, with a long
// record that reaches f+1 members and no coordinator.
func TestLateLongRenewalsDoNotForceIncompleteFlag(t *testing.T) {
	long.Require(t)
	t.Parallel()
	const seatCount, targetCount, shortLease = 19, 7, 30_000
	const burstCount, burstSize, burstInterval = 14, 45, slotDuration
	c, nodes := newRunningCluster(t, seatCount)
	var providers []*provider
	for index := range burstCount * burstSize {
		p := c.newProvider(index)
		p.content.Payload = make([]byte, 200)
		for tagIndex := range 16 {
			p.content.Tags = append(p.content.Tags, strings.Repeat(string(rune('a'+tagIndex)), 64))
		}
		providers = append(providers, p)
	}
	// Each hold time ends just before a slot begins.
	c.runUntil(startTime + 4*slotDuration - 3_500 - 2*burstSize)
	incompleteCount := 0
	for step := range 3 * burstCount {
		for index, p := range providers[step%burstCount*burstSize:][:burstSize] {
			entry := p.signEntry(c.now, shortLease)
			if step < burstCount {
				nodes[index%epoch.CoordinatorCount].submitEntry(entry, false)
			} else {
				for _, member := range nodes[seatCount-targetCount:] {
					member.submitEntry(entry, true)
				}
			}
			c.runFor(1)
		}
		c.runFor(burstInterval - burstSize)
		if _, isComplete := nodes[0].readTopic(); !isComplete {
			incompleteCount++
		}
	}
	if incompleteCount > 0 {
		t.Errorf("no fresh snapshot is complete in %d of %d reads during the flood", incompleteCount, 2*burstCount)
	}
}
