package seat_test

// Invariant 11: forcing the incomplete flag costs no less than stalling the cohort. In these tests all seats are honest
// and no message is lost. A key without a seat escalates a record to the members, and makes each coordinator replace it
// by a later record that is not due or expires at once.

import (
	"slices"
	"strings"
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// Durations in milliseconds.
const (
	longestLease, shortestLease = 600_000, 30_000
)

// newProviderWithReservedUnits returns a provider whose ticket has the 4 units that every admitted key can obtain.
func (c *cluster) newProviderWithReservedUnits(index int) *provider {
	p := c.newProvider(index)
	ticket := epoch.Ticket{ExpiresAt: startTime + 4*headerLifetime, UnitCount: 4}
	ticket.Signatures = []epoch.AuthoritySignature{epoch.SignAsAuthority(0, c.Key, ticket.ComputeDigest(c.Network, record.GetPublicKey(p.key), testTopic))}
	p.ticket = codec.Encode(&ticket)
	return p
}

func (c *cluster) scheduleWrites(at int64, recipients []*node, isEscalated bool, entries ...snapshot.Entry) {
	c.schedule(at, func() {
		for _, entry := range entries {
			submitToNodes(recipients, entry, isEscalated)
		}
	})
}

// observeSlot runs one slot. It returns "R" if no element of servers then has a fresh complete snapshot, and "." otherwise.
func (c *cluster) observeSlot(servers []*node) string {
	c.runFor(slotDuration)
	if slices.ContainsFunc(servers, func(n *node) bool {
		proof := n.seat.View().GetIndexProof(epoch.GetRootShard(testTopic), c.now)
		return proof != nil && proof.IsComplete(c.now)
	}) {
		return "."
	}
	return "R"
}

func expectNoRefusedSlot(t *testing.T, timeline string) {
	t.Logf("slots (R: no seat has a fresh complete snapshot): %s", timeline)
	if refusedCount := strings.Count(timeline, "R"); refusedCount > 0 {
		t.Errorf("refusedCount=%d of slotCount=%d, firstRefusedSlot=%d, expected refusedCount=0", refusedCount, len(timeline), strings.Index(timeline, "R"))
	}
}
