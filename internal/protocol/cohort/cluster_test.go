package cohort

import (
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/testing/fixture"
)

const (
	testSeatCount = 10 // quorum 7, fence 6
	testLease     = 300_000
)

var testTopic = record.TopicID{7}

// cluster connects seats by a lossless network without delay. Package simulation adds random faults.
type cluster struct {
	t            testing.TB
	now          int64
	parameters   epoch.Parameters
	directory    *fixture.Directory
	seats        []*Seat
	isOffline    map[*Seat]bool
	clockOffsets map[*Seat]int64
	// interceptRequest, if it returns a response, answers in place of recipient.
	interceptRequest func(recipient *Seat, request *message.SeatRequest) *message.SeatResponse
	// filterMessage, if set, sees each message and reports whether to deliver it.
	filterMessage func(sender *Seat, message *Message) bool
}

func newCluster(t testing.TB, seatCount int) (*cluster, []*Seat) {
	c := &cluster{t: t, now: 1_800_000_000_000, parameters: epoch.DefaultParameters(), directory: fixture.NewDirectory(), isOffline: map[*Seat]bool{}}
	seats := c.addGeneration(seatCount, nil)
	c.runFor(5_000)
	return c, seats
}

// addGeneration starts a generation with one cohort, which activates after 4 s.
func (c *cluster) addGeneration(seatCount int, splits []epoch.ShardID) (seats []*Seat) {
	peers := fixture.NewPeers(seatCount)
	header := c.directory.AddGeneration(c.now+4_000, c.now+c.parameters.HeaderLifetime, splits, peers)
	for _, seat := range c.seats {
		seat.ObserveHeader(c.now, header)
	}
	for index, peer := range peers {
		seats = append(seats, NewSeat(c.now, Config{
			Parameters:  &c.parameters,
			Header:      header,
			Cohort:      c.directory.FindCohort(epoch.CohortID{Generation: header.Generation}),
			SeatIndex:   index,
			IdentityKey: peer.IdentityKey,
			SeatKey:     peer.SeatKey,
			Directory:   c.directory,
			RandomSeed:  [32]byte{byte(index)},
			State:       NewDurableState(header, c.directory.FindHeader(header.Generation-1), 0),
		}))
	}
	c.seats = append(c.seats, seats...)
	return seats
}

func (c *cluster) restartSeat(seat *Seat, disk DurableState) *Seat {
	config := seat.config
	config.State, config.ProcessStartedAt = disk, c.now
	restarted := NewSeat(c.now, config)
	c.seats[slices.Index(c.seats, seat)] = restarted
	return restarted
}

func (c *cluster) setOffline(seats []*Seat, isOffline bool) {
	for _, seat := range seats {
		c.isOffline[seat] = isOffline
	}
}

func (c *cluster) getLocalTime(seat *Seat) int64 { return c.now + c.clockOffsets[seat] }

func (c *cluster) runFor(duration int64) {
	for end := c.now + duration; c.now < end; c.now += 50 {
		for _, seat := range c.seats {
			if !c.isOffline[seat] {
				seat.Tick(c.getLocalTime(seat))
				c.deliverMessages(seat)
			}
		}
	}
}

func (c *cluster) deliverMessages(sender *Seat) {
	for _, message := range sender.TakeMessages() {
		if c.filterMessage != nil && !c.filterMessage(sender, message) {
			continue
		}
		for _, seat := range c.seats {
			index := slices.Index(message.Recipients, seat.config.Cohort.Members[seat.config.SeatIndex].Address)
			if index < 0 || seat.id != message.Request.Cohort || c.isOffline[seat] {
				continue
			}
			response, err := c.handleRequest(seat, message.Request)
			if err == nil && message.Timeout > 0 {
				err = sender.HandleResponse(c.getLocalTime(sender), message, index, response)
			}
			if err != nil {
				c.t.Fatalf("an honest seat rejected another's message: %v", err)
			}
		}
	}
}

func (c *cluster) handleRequest(recipient *Seat, request *message.SeatRequest) (*message.SeatResponse, error) {
	if c.interceptRequest != nil {
		if response := c.interceptRequest(recipient, request); response != nil {
			return response, nil
		}
	}
	return recipient.HandleRequest(c.getLocalTime(recipient), request)
}

// replaceByLiars makes the last of every stride seats send nothing, and answer with respond.
func (c *cluster) replaceByLiars(stride int, respond func(*message.SeatRequest) *message.SeatResponse) {
	isLiar := func(seat *Seat) bool { return seat.config.SeatIndex%stride == stride-1 }
	c.filterMessage = func(sender *Seat, _ *Message) bool { return !isLiar(sender) }
	c.interceptRequest = func(recipient *Seat, request *message.SeatRequest) *message.SeatResponse {
		if isLiar(recipient) {
			return respond(request)
		}
		return nil
	}
}

func (c *cluster) submit(seat *Seat, provider int, lease int64) snapshot.Entry {
	c.t.Helper()
	entry := c.directory.NewEntry(provider, testTopic, c.now, lease)
	if err := seat.Submit(c.now, entry.Registration()); err != nil {
		c.t.Fatal(err)
	}
	return entry
}

func (c *cluster) verifyReceipt(seat *Seat, entry snapshot.Entry) error {
	receipt := seat.View().FindReceipt(entry)
	if receipt == nil {
		return rpc.ErrUnavailable
	}
	_, err := receipt.Verify(seat.config.Header, seat.config.Cohort)
	return err
}

func (c *cluster) save(seat *Seat, provider int, lease int64) snapshot.Entry {
	c.t.Helper()
	entry := c.submit(seat, provider, lease)
	c.runFor(4_000)
	if err := c.verifyReceipt(seat, entry); err != nil {
		c.t.Fatalf("provider=%d is not saved: %v", provider, err)
	}
	return entry
}

// assertTopic checks the verified population and completeness that seat serves.
func (c *cluster) assertTopic(seat *Seat, expectedCount uint32, expectComplete bool) {
	c.t.Helper()
	proof := seat.View().GetIndexProof(testTopic, c.now)
	if proof == nil {
		c.t.Fatal("seat serves no proof")
	}
	if err := proof.Verify(seat.config.Header, seat.config.Cohort, epoch.GetRootShard(testTopic)); err != nil {
		c.t.Fatal(err)
	}
	var count uint32
	for _, entry := range proof.ListEntries() {
		count += entry.Count
	}
	if isComplete := snapshot.RateEntries(proof.ListEntries(), c.now).UsableFraction == 1; count != expectedCount || isComplete != expectComplete {
		c.t.Fatalf("count=%d, isComplete=%t; expected %d, %t", count, isComplete, expectedCount, expectComplete)
	}
}

// propose sends voter a validly signed proposal of exactly entries, after modify has changed it.
func (c *cluster) propose(proposer, voter *Seat, modify func(*snapshot.Checkpoint), entries ...snapshot.Entry) (*message.SeatResponse, error) {
	proposal := &message.Proposal{Proposer: proposer.config.SeatIndex, Checkpoint: proposer.describeCheckpoint(c.now), Registrations: encodeEntries(entries)}
	state := proposer.buildState(snapshot.State{}, entries, nil, &proposal.Checkpoint)
	proposal.Checkpoint.Root, proposal.Checkpoint.RecordCount = state.indexed.Root(), state.records.RecordCount()
	modify(&proposal.Checkpoint)
	proposal.Signature = proposer.signDigest(proposal.ComputeDigest(c.directory.Network))
	return voter.HandleRequest(c.now, &message.SeatRequest{Cohort: voter.id, Proposal: proposal})
}
