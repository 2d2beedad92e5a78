package cohort

import (
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
)

func TestRelaysBoundEgressDespiteSilentMembers(t *testing.T) {
	c, seats := newCluster(t, 160)
	for index := 4; index < len(seats); index += 5 {
		c.isOffline[seats[index]] = true
	}
	sentBytes := make([]int, len(seats))
	c.filterMessage = func(sender *Seat, message *Message) bool {
		if message.Request.Proposal != nil {
			sentBytes[sender.config.SeatIndex] += len(message.Recipients) * len(codec.Encode(message.Request))
		}
		return true
	}
	var inputLength int
	for provider := range maxProposedCount {
		inputLength += len(codec.Encode(c.submit(seats[0], provider, testLease).Registration()))
	}
	c.runFor(3_000)
	c.assertTopic(seats[0], maxProposedCount, true)
	if busiest := slices.Max(sentBytes); busiest > defaultFanOutBurst || inputLength*len(seats) < 2*defaultFanOutBurst {
		t.Errorf("busiest seat sent %d bytes for inputs of %d bytes, limit is %d", busiest, inputLength, defaultFanOutBurst)
	}
}

func TestLargeProposalReachesQuorumIfLiarsDemandInputs(t *testing.T) {
	c, seats := newCluster(t, 160)
	c.replaceByLiars(3, func(*message.SeatRequest) *message.SeatResponse { return &message.SeatResponse{NeedsInputs: true} })
	for provider := range maxProposedCount {
		c.submit(seats[0], provider, testLease)
	}
	c.runFor(4_000)
	c.assertTopic(seats[0], maxProposedCount, true)
}

func TestProposerCannotAmplifyThroughRelay(t *testing.T) {
	c, seats := newCluster(t, 36)
	liar, relay := seats[0], seats[30]
	proposal := &message.Proposal{Checkpoint: liar.describeCheckpoint(c.now), OmitsInputs: true}
	proposal.Route = append([]int{30}, selectSeats(liar.config.Cohort, func(int) bool { return true })...)
	proposal.Signature = liar.signDigest(proposal.ComputeDigest(c.directory.Network))
	for range 10 {
		if _, err := relay.HandleRequest(c.now, &message.SeatRequest{Cohort: relay.id, Proposal: proposal}); err != nil {
			t.Fatal(err)
		}
	}
	if messages := relay.TakeMessages(); len(messages) != 1 || len(messages[0].Recipients) != 5 {
		t.Errorf("messages=%v, expected one message to 5 seats", messages)
	}
}

func TestRenewalsTravelWithoutRegistrations(t *testing.T) {
	c, seats := newCluster(t, testSeatCount)
	c.save(seats[0], 0, testLease)
	c.filterMessage = func(_ *Seat, message *Message) bool {
		return message.Request.Proposal == nil || len(message.Request.Proposal.Registrations) == 0
	}
	c.save(seats[0], 0, testLease)
}

func TestImportPollsAreBalancedAndDoNotRepeat(t *testing.T) {
	_, seats := newCluster(t, testSeatCount)
	for i := range seats {
		bySeat, byPoll := map[int]bool{}, map[int]bool{}
		for j := range seats {
			bySeat[seats[i].selectSourceSeat(epoch.CohortID{}, len(seats), j)] = true
			byPoll[seats[j].selectSourceSeat(epoch.CohortID{}, len(seats), i)] = true
		}
		if len(bySeat) != len(seats) || len(byPoll) != len(seats) {
			t.Errorf("index=%d: the seat reaches %d members and the poll %d, expected %d", i, len(bySeat), len(byPoll), len(seats))
		}
	}
}

func TestRenewalSucceedsDespiteExpiredTicketsAndReplays(t *testing.T) {
	c, seats := newCluster(t, testSeatCount)
	entry := c.directory.NewEntry(0, testTopic, c.now-60_000, testLease)
	for _, seat := range seats {
		held := entry
		if seat.config.SeatIndex%2 == 0 {
			held.Ticket = c.directory.NewEntry(0, testTopic, c.now, testLease).Ticket
		}
		seat.mergeRecords(snapshot.State{}.Merge(seat.scope, []snapshot.Entry{held}, c.now), c.now)
		seat.view = &View{scope: seat.scope}
	}
	renewed := c.submit(seats[0], 0, testLease)
	c.replaceByLiars(5, func(request *message.SeatRequest) *message.SeatResponse {
		for replay := 0; replay < 1_000 && request.Proposal != nil && len(request.Proposal.Renewals) > 0; replay++ {
			_, _ = seats[replay%len(seats)].HandleRequest(c.now, request)
		}
		return &message.SeatResponse{}
	})
	c.filterMessage = func(sender *Seat, message *Message) bool {
		return sender == seats[0] || message.Request.Proposal == nil
	}
	seats[0].startTurn()
	c.runFor(1_000)
	if err := c.verifyReceipt(seats[0], renewed); err != nil {
		t.Fatal(err)
	}
}

func TestLaggingProposerAdoptsTheMembersState(t *testing.T) {
	c, seats := newCluster(t, testSeatCount)
	c.isOffline[seats[1]] = true
	for provider := range maxProposedCount {
		c.submit(seats[0], provider, testLease)
	}
	c.runFor(4_000)
	c.isOffline[seats[1]] = false
	c.filterMessage = func(sender *Seat, message *Message) bool {
		proposal := message.Request.Proposal
		return proposal == nil || sender == seats[1] && proposal.CountEntries() <= 1
	}
	entry := c.submit(seats[1], maxProposedCount, testLease)
	seats[1].startTurn()
	c.runFor(1_000)
	if err := c.verifyReceipt(seats[1], entry); err != nil {
		t.Fatal(err)
	}
}
