package seat_test

import (
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/testing/long"
)

func TestBacklogOfAStallIsSavedAtFullRate(t *testing.T) {
	long.Require(t)
	t.Parallel()
	const seatCount, providerCount, fanOut, stallDuration, minRenewalsPerSecond = 15, 2_000, 6, 40_000, 500
	c, nodes := newRunningCluster(t, seatCount)
	providers := c.registerProviders(nodes, providerCount, 150)
	c.runFor(lease / 3)
	stopNodes(nodes[1], nodes[6], nodes[13])
	c.isDelivered = func(_, _ *node, body *message.SeatMessage) bool { return body.Vote == nil }
	var unsaved []snapshot.Entry
	for _, p := range providers {
		entry := p.signEntry(c.now, lease)
		unsaved = append(unsaved, entry)
		for _, index := range c.random.Perm(epoch.CoordinatorCount)[:fanOut] {
			nodes[index].submitEntry(entry, false)
		}
		c.runFor(stallDuration / providerCount)
	}
	c.isDelivered = nil
	duration := c.waitUntil(20_000, "95% of the backlog to be saved", func() bool {
		_, state := nodes[0].seat.View().GetLatest()
		unsaved = slices.DeleteFunc(unsaved, func(entry snapshot.Entry) bool { return state.Covers(&nodes[0].config.Header.Layout, entry) })
		return len(unsaved) <= providerCount/20
	})
	renewalsPerSecond := int64(providerCount-len(unsaved)) * 1_000 / duration
	t.Logf("renewalsPerSecond=%d", renewalsPerSecond)
	if renewalsPerSecond < minRenewalsPerSecond {
		t.Errorf("expected at least %d renewals per second from the end of the stall", minRenewalsPerSecond)
	}
}
