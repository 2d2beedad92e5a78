package registration

import (
	"errors"
	"fmt"
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/mempool"
	"example.com/cohortnet/internal/testing/long"
)

func requireNoneAfterExpiry(t *testing.T, name string, completeTimestamps []int64, stored record.Record) {
	t.Helper()
	var ages []int64
	for _, timestamp := range completeTimestamps {
		if timestamp >= stored.ExpiresAt() {
			ages = append(ages, timestamp-stored.IssuedAt())
		}
	}
	if len(ages) > 0 {
		t.Errorf("%s, lease=%d: complete checkpoints lack the provider at ages %v", name, stored.Lease(), ages)
	}
}

// A liar escalates each renewal that the provider sends it, with the provider's previous, unexpired ticket.
func TestReplayWithPreviousTicketKeepsRenewalTimer(t *testing.T) {
	t.Parallel()
	for name, isReplayed := range map[string]bool{"control": false, "replay": true} {
		for _, lease := range []int64{30_000, 60_000} {
			c := newCensoringCohort(newHarness(t, cohortSize), 32, 50)
			lifetime := c.config.Genesis.Parameters.TicketLifetime
			previousTicket := codec.Encode(c.issueTicket(c.now+lifetime/4, 4))
			c.SetTicket(c.issueTicket(c.now+3*lifetime/4, 4))
			saved := c.requestLease(lease)
			c.storeRecord(saved)
			c.sendReceipt(saved)
			isSeen := map[int64]bool{}
			complete := c.runWithDelivery(100_000, func(call Call) {
				c.deliverCall(call)
				if !isReplayed || c.pools[call.seatIndex] != nil || isSeen[call.record.IssuedAt()] {
					return
				}
				isSeen[call.record.IssuedAt()] = true
				entry, _ := snapshot.Registration{Record: call.record.Bytes(), Ticket: previousTicket}.Parse()
				if err := c.checkTicket(previousTicket, entry.Record); err != nil {
					t.Fatal(err)
				}
				c.sendMessage(func() {
					for _, pool := range c.pools {
						_ = pool.Add(c.now, entry, mempool.Escalated)
					}
				})
			})
			requireNoneAfterExpiry(t, name, complete, saved)
		}
	}
}

// The change keeps its ticket, and the renewal of the previous content reveals the next one. The censor saves the change with that.
func TestChangeSavedWithNextTicketIsFlagged(t *testing.T) {
	t.Parallel()
	for name, isReplaced := range map[string]bool{"control": false, "next ticket": true} {
		c := newListedCohort(t, 300_000)
		c.runFor(c.Status().RenewsAt - 2_000 - c.now)
		change := c.requestLease(30_000)
		if isReplaced {
			c.SetTicket(c.issueTicket(endTime+7_200_000, 30))
		}
		c.runFor(3_000)
		c.state = entryState{{Record: change, Grant: snapshot.ReadGrant(c.renewal.ticket)}}
		requireNoneAfterExpiry(t, name, c.runFor(100_000), change)
	}
}

// A censored first record is overdue when a successor is announced. Liars answer the provider's first missCount refreshes.
func TestMissedRefreshKeepsProviderFlagged(t *testing.T) {
	t.Parallel()
	template := newHarness(t, cohortSize)
	previous := template.directory.latest
	const activatesAt = startTime + 125_000
	next := template.directory.AddGeneration(activatesAt, endTime, nil, template.peers)
	for _, lead := range []int64{3_000, 6_250} {
		const runCount, missCount = 24, 3
		violationCount, maxCompleteCount := 0, 0
		for index := range int64(runCount) {
			template.directory.latest = previous
			c := newCensoringCohort(template, 32, 100)
			c.runFor(500 * index)
			c.requestLease(300_000)
			c.runFor(activatesAt - lead - c.now)
			predecessors := c.pools
			c.pools = map[int]*mempool.Pool{}
			for seatIndex := range predecessors {
				c.pools[seatIndex] = mempool.New(mempool.Config{
					Parameters: &c.config.Genesis.Parameters, SeatIndex: seatIndex, CoordinatorCount: 12, StartedAt: c.now, ActivatesAt: activatesAt,
				})
			}
			deliverCall := func(call Call) {
				pool, response := c.pools[call.seatIndex], &message.SubmitResponse{}
				if call.Request.Cohort.Generation == 1 {
					pool = predecessors[call.seatIndex]
				}
				entry, _ := call.Request.Registration.Parse()
				switch {
				case pool == nil:
					return
				case call.Request.Cohort.Generation == 1 && c.now >= activatesAt:
					response.ActiveGeneration = 2
				case pool.AdmitEscalation(c.now) != nil || pool.Add(c.now, entry, mempool.Escalated) != nil:
					return
				}
				c.sendMessage(func() { _ = c.HandleResponse(call, response, nil) })
			}
			refreshCount, completeCount := 0, 0
			for ; c.now < activatesAt+65_000; c.now += tickDuration {
				for _, handleEvent := range c.events[c.now] {
					handleEvent()
				}
				out := c.Advance(c.now)
				if out.NeedsHeaders {
					if refreshCount++; refreshCount > missCount {
						// The header takes one round trip, and the descriptor two.
						arrivesAt := c.now + 6*c.linkDelay
						c.events[arrivesAt] = append(c.events[arrivesAt], func() { c.directory.latest = next })
					}
				}
				for _, call := range out.Calls {
					c.sendMessage(func() { deliverCall(call) })
				}
				if c.now == activatesAt+slotDuration {
					for _, pool := range c.pools {
						pool.InheritOverdueWrites()
						pool.InheritIncomplete()
					}
				}
				if c.now >= activatesAt && c.now%slotDuration == 0 && c.certifyState() && c.now > activatesAt {
					completeCount++
				}
			}
			violationCount += min(completeCount, 1)
			maxCompleteCount = max(maxCompleteCount, completeCount)
		}
		if violationCount > 0 {
			t.Errorf("lead=%d, missCount=%d: in %d of %d runs, up to %d complete checkpoints lack the provider", lead, missCount, violationCount, runCount, maxCompleteCount)
		}
	}
}

// The first cohort misses the header and keeps certifying. Its successor has a gap, and returns provisional receipts. No seat lies.
func TestProvisionalReceiptKeepsEscalationToPredecessor(t *testing.T) {
	long.Require(t)
	t.Parallel()
	for name, hasReceipts := range map[string]bool{"control": false, "provisional receipts": true} {
		for _, lease := range []int64{30_000, 60_000, 300_000} {
			c := newListedCohort(t, lease)
			saved := *c.listed
			c.directory.latest = c.directory.AddGeneration(c.now+3_000, endTime, nil, c.peers)
			predecessorCallCount := 0
			complete := c.runWithDelivery(lease+15_000, func(call Call) {
				if call.Request.Cohort.Generation == 1 {
					predecessorCallCount++
				}
				if call.Request.Cohort.Generation == 1 || call.Request.IsEscalated || !hasReceipts {
					c.deliverCall(call)
					return
				}
				entry := snapshot.Entry{Record: call.record}
				state := snapshot.State{}.Merge(snapshot.Scope{Parameters: &c.config.Genesis.Parameters, Header: call.owner.header}, []snapshot.Entry{entry}, c.now)
				signed := c.signCheckpoint(snapshot.Checkpoint{Cohort: call.owner.id, Timestamp: c.now, Root: state.Root(), Kind: snapshot.KindProvisional, HasGap: true})
				shard := call.owner.header.Layout.FindShard(call.record.Topic(), entry.ComputePosition())
				receipt := &snapshot.Receipt{Index: *state.Prove(signed, shard), Key: state.GetShard(shard).ProveKey(entry.ComputePosition())}
				c.sendMessage(func() {
					if err := c.HandleResponse(call, &message.SubmitResponse{Receipt: receipt}, nil); !errors.Is(err, snapshot.ErrProvisional) {
						t.Fatalf("err=%v, expected ErrProvisional", err)
					}
				})
			})
			requireNoneAfterExpiry(t, fmt.Sprint(name, ", predecessorCallCount=", predecessorCallCount), complete, saved)
		}
	}
}
