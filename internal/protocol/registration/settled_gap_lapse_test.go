package registration

import (
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/mempool"
	"example.com/cohortnet/internal/testing/fixture"
)

// Generation 2 saves each record of the first lease, returns no receipt, and censors the second lease.
func TestShorterLeaseNeverLapsesUnflaggedAfterPredecessorSavesChange(t *testing.T) {
	successorPeers := fixture.NewPeers(cohortSize)
	template := newHarness(t, 4)
	template.directory.latest = template.directory.AddGeneration(startTime, endTime, nil, successorPeers)
	for _, confirmsChange := range []bool{false, true} {
		for _, lease := range []int64{10_000, 30_000, 60_000} {
			for _, changeDelay := range []int64{70_000, 78_000} {
				c := newCensoringCohort(template, epoch.CoordinatorCount, 50)
				var savedAt int64
				deliverCall := func(call Call) {
					entry, _ := call.Request.Registration.Parse()
					if call.owner.id.Generation == 2 && call.record.Lease() == lease && (len(c.state) == 0 || call.record.Supersedes(c.state[0].Record)) {
						c.storeRecord(call.record)
					}
					switch pool := c.pools[call.seatIndex]; {
					case call.owner.id.Generation == 1 && call.record.IssuedAt() > savedAt && (confirmsChange || call.record.Lease() == lease):
						savedAt = call.record.IssuedAt()
						_ = c.issueReceipt(call, snapshot.KindState, c.now)
					case call.owner.id.Generation == 2 && pool != nil && pool.AdmitEscalation(c.now) == nil && pool.Add(c.now, entry, mempool.Escalated) == nil:
						c.sendMessage(func() { _ = c.HandleResponse(call, &message.SubmitResponse{}, nil) })
					}
				}
				_ = c.SetContent(record.Content{ExpiresAt: lease})
				c.runWithDelivery(changeDelay, deliverCall)
				_ = c.SetContent(record.Content{ExpiresAt: 300_000})
				changedAt := c.now
				var offsets []int64
				for range 90 {
					for _, timestamp := range c.runWithDelivery(1_000, deliverCall) {
						if !c.state[0].Record.IsLive(timestamp) {
							offsets = append(offsets, (timestamp-changedAt)/1_000)
						}
					}
				}
				if len(offsets) > 0 {
					t.Errorf("confirmsChange=%t, lease=%d, changeDelay=%d: unflagged checkpoints lack the provider at offsets=%v s after the change",
						confirmsChange, lease, changeDelay, offsets)
				}
			}
		}
	}
}
