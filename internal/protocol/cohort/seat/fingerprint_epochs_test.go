package seat_test

import (
	"fmt"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/testing/long"
)

const (
	fingerprintSeatCount            = 19
	epochDuration, announcementLead = 300_000, 6_000 // ms
)

// scheduleFingerprintRefresh sends the coordinator of rank 0, 500 ms before the end of each slot from firstSlot until
// endsAt, escalated and a later record that expires with that slot. The later one replaces escalated and is never selected.
func (c *cluster) scheduleFingerprintRefresh(nodes []*node, p *provider, escalated snapshot.Entry, firstSlot, endsAt int64) {
	for slot := firstSlot; slot < endsAt; slot += slotDuration {
		leader, nextSlot := slot/slotDuration%epoch.CoordinatorCount, slot+slotDuration
		c.scheduleWrites(nextSlot-500, nodes[leader:leader+1], false, p.signEntry(nextSlot-shortestLease, shortestLease), escalated)
	}
}

// scheduleHonestRenewals registers 100 providers, whose renewals are spread evenly until endsAt.
func (c *cluster) scheduleHonestRenewals(endsAt int64, getNodes func() []*node) {
	const providerCount, renewalAge = 100, lease / 2
	for index := range providerCount {
		p, issuedAt := c.newProvider(index), c.now-int64(index)*renewalAge/providerCount
		getNodes()[index%epoch.CoordinatorCount].submitEntry(p.signEntry(issuedAt, lease), false)
		for at := issuedAt + renewalAge; at < endsAt; at += renewalAge {
			c.schedule(at, func() { getNodes()[index%epoch.CoordinatorCount].submitEntry(p.signEntry(c.now, lease), false) })
		}
	}
}

// The control sends the same stored records and the same escalation, but shows the escalated record to no coordinator.
func TestOneKeyCannotKeepRunningCohortIncomplete(t *testing.T) {
	long.Require(t)
	t.Parallel()
	for _, isControl := range []bool{true, false} {
		t.Run(fmt.Sprintf("isControl=%t", isControl), func(t *testing.T) {
			t.Parallel()
			const firstSlot, endsAt = startTime + 6*slotDuration, startTime + epochDuration
			const issuedAt, refreshSlot = firstSlot - 5_000, firstSlot + 18*slotDuration
			c, nodes := newRunningCluster(t, fingerprintSeatCount)
			c.scheduleHonestRenewals(endsAt, func() []*node { return nodes })
			p, coordinators := c.newProviderWithReservedUnits(10_000), nodes[:epoch.CoordinatorCount]
			escalated := p.signEntry(issuedAt, longestLease)

			// A first record is saved. Its due renewal is in a certified batch one slot later, and in a checkpoint after another.
			c.scheduleWrites(firstSlot-300, coordinators, false, p.signEntry(issuedAt-longestLease/2, longestLease))
			c.scheduleWrites(firstSlot+slotDuration-300, coordinators, false, p.signEntry(issuedAt-2, longestLease))
			c.scheduleWrites(firstSlot+2*slotDuration+1_000, nodes[epoch.CoordinatorCount:], true, escalated)
			c.scheduleWrites(firstSlot+3*slotDuration-300, coordinators, false, p.signEntry(issuedAt-1, 0))
			if !isControl {
				// That checkpoint makes Pool.refreshRegistration drop the later renewal, and remove only its fingerprint.
				c.scheduleWrites(firstSlot+slotDuration+1_000, coordinators, false, p.signEntry(issuedAt+1, longestLease), escalated)
				c.scheduleWrites(refreshSlot-100, coordinators, false, p.signEntry(refreshSlot-shortestLease, shortestLease), escalated)
				c.scheduleFingerprintRefresh(nodes, p, escalated, refreshSlot, endsAt)
			}
			timeline := ""
			for c.runUntil(startTime + slotDuration - 100); len(timeline) < epochDuration/slotDuration; {
				timeline += c.observeSlot(nodes)
			}
			expectNoRefusedSlot(t, timeline)
		})
	}
}

// Two keys take turns, one per epoch. A successor pools the later record before its import, and drops it after the import.
// Timers that start before a handover need no hold time. The timeline covers two epochs from the first handover.
func TestTwoKeysCannotKeepSuccessorsIncomplete(t *testing.T) {
	long.Require(t)
	t.Parallel()
	for _, isControl := range []bool{true, false} {
		t.Run(fmt.Sprintf("isControl=%t", isControl), func(t *testing.T) {
			t.Parallel()
			const firstActivation, epochCount = startTime + 30_000, 2
			c, nodes := newRunningCluster(t, fingerprintSeatCount)
			servers := nodes
			c.scheduleHonestRenewals(firstActivation+epochCount*epochDuration, func() []*node { return nodes })
			for index := range epochCount {
				p, activatesAt := c.newProviderWithReservedUnits(10_000+index%2), firstActivation+int64(index)*epochDuration
				issuedAt := activatesAt - announcementLead
				c.schedule(activatesAt-announcementLead, func() {
					successors, escalated := c.addCohort(activatesAt, fingerprintSeatCount), p.signEntry(issuedAt, longestLease)
					servers = slices.Concat(nodes, successors)
					submitToNodes(nodes[:epoch.CoordinatorCount], p.signEntry(issuedAt-2, longestLease), false)
					c.schedule(activatesAt, func() { nodes = successors })
					c.scheduleWrites(activatesAt-1_000, successors[epoch.CoordinatorCount:], true, escalated)
					c.scheduleWrites(activatesAt+2_500, successors[:epoch.CoordinatorCount], false, p.signEntry(issuedAt-1, 0))
					if !isControl {
						c.scheduleWrites(activatesAt-2_000, successors[:epoch.CoordinatorCount], false, p.signEntry(issuedAt+1, longestLease), escalated)
						c.scheduleFingerprintRefresh(successors, p, escalated, activatesAt+17*slotDuration, activatesAt+epochDuration-slotDuration)
					}
				})
			}
			timeline := ""
			for c.runUntil(firstActivation - 100); len(timeline) < epochCount*epochDuration/slotDuration; {
				timeline += c.observeSlot(servers)
			}
			expectNoRefusedSlot(t, timeline)
		})
	}
}
