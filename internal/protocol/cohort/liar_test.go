package cohort

import (
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
)

// proposeOnUnknownBase reports whether voter responds by downloading the base.
func (c *cluster) proposeOnUnknownBase(proposer, voter *Seat) bool {
	c.t.Helper()
	proposal := &message.Proposal{Proposer: proposer.config.SeatIndex, Checkpoint: proposer.describeCheckpoint(c.now), BaseRoot: merkle.Hash{1}}
	proposal.Checkpoint.Root = proposal.BaseRoot
	proposal.Signature = proposer.signDigest(proposal.ComputeDigest(c.directory.Network))
	if _, err := voter.HandleRequest(c.now, &message.SeatRequest{Cohort: voter.id, Proposal: proposal}); err != nil {
		c.t.Fatal(err)
	}
	return slices.ContainsFunc(voter.TakeMessages(), func(message *Message) bool {
		request := message.Request.Version
		if request != nil && !request.Offer.AllowsBulk {
			c.t.Error("download does not allow a bulk transfer")
		}
		return request != nil
	})
}

func TestProposerCannotBlockDownloadsForAnother(t *testing.T) {
	c, seats := newCluster(t, testSeatCount)
	liar, honest, voter := seats[0], seats[1], seats[2]
	downloads := []bool{c.proposeOnUnknownBase(liar, voter), c.proposeOnUnknownBase(liar, voter), c.proposeOnUnknownBase(honest, voter)}
	if expected := []bool{true, false, true}; !slices.Equal(downloads, expected) {
		t.Errorf("downloads=%v, expected %v", downloads, expected)
	}
}

func TestProposalsExhaustOnlyTheProposersOwnBudget(t *testing.T) {
	c, seats := newCluster(t, testSeatCount)
	liar, honest, voter := seats[0], seats[1], seats[2]
	padding := slices.Repeat([]snapshot.Entry{c.directory.NewEntry(0, testTopic, c.now, testLease)}, recomputeBurst)
	if _, err := c.propose(liar, voter, keepCheckpoint, padding...); err != nil {
		t.Fatal(err)
	}
	for _, proposer := range []*Seat{liar, honest} {
		if response, err := c.propose(proposer, voter, keepCheckpoint); err != nil || (response.Vote != nil) != (proposer == honest) {
			t.Errorf("proposer=%d: response=%+v, error=%v", proposer.config.SeatIndex, response, err)
		}
	}
}

func TestReplaysDoNotSpendTheProposersBudget(t *testing.T) {
	c, seats := newCluster(t, testSeatCount)
	for range 2 * recomputeBurst / recomputeCost {
		c.proposeOnUnknownBase(seats[0], seats[1])
	}
	if response, err := c.propose(seats[0], seats[1], keepCheckpoint); err != nil || response.Vote == nil {
		t.Errorf("response=%+v, error=%v; expected a vote", response, err)
	}
}

func TestUnsignedCopyCannotSupplyInputsOrRoute(t *testing.T) {
	c, seats := newCluster(t, testSeatCount)
	signed := message.Proposal{Checkpoint: seats[0].describeCheckpoint(c.now), OmitsInputs: true}
	signed.Signature = seats[0].signDigest(signed.ComputeDigest(c.directory.Network))
	withInputs, withRoute := signed, signed
	withInputs.OmitsInputs, withRoute.Route = false, []int{1, 2}
	for index, proposal := range []message.Proposal{signed, withInputs, withRoute} {
		if _, err := seats[1].HandleRequest(c.now, &message.SeatRequest{Proposal: &proposal}); (err == nil) != (index == 0) {
			t.Errorf("index=%d: error=%v", index, err)
		}
	}
}

func TestPostdatedRecordInHandoverDoesNotBlockVotes(t *testing.T) {
	c, predecessors := newCluster(t, testSeatCount)
	seats := c.addGeneration(testSeatCount, nil)
	c.setOffline(predecessors, true)
	c.runFor(12_000)

	voter, source := seats[1], predecessors[0].config
	postdated := c.directory.NewEntry(0, testTopic, c.now+maxIssueLead, testLease)
	if err := voter.importTransfer(&message.Transfer{}, snapshot.State{}.Merge(voter.scope, []snapshot.Entry{postdated}, c.now), source.Header, source.Cohort); err != nil {
		t.Fatal(err)
	}
	if response, err := c.propose(seats[0], voter, keepCheckpoint); err != nil || response.Vote == nil {
		t.Errorf("response=%+v, error=%v; expected a vote", response, err)
	}
}

func TestPaddedProposalDoesNotCensorRegistrations(t *testing.T) {
	for _, test := range []struct {
		rank, pendingCount int
		expected           bool
	}{{1, 1, false}, {0, maxProposedCount, false}, {1, maxProposedCount, true}} {
		c, seats := newCluster(t, testSeatCount)
		seat := seats[0]
		stored := c.save(seat, 0, testLease)
		for provider := range test.pendingCount {
			c.submit(seat, 1+provider, testLease)
		}
		seat.round = round{startsAt: c.now + propagationDelay, rank: test.rank}
		checkpoint := seat.describeCheckpoint(seat.round.startsAt)
		padded := seat.buildState(seat.durable.Records, slices.Repeat([]snapshot.Entry{stored}, maxProposedCount), nil, &checkpoint)
		certified := &certifiedState{certificate: &snapshot.Certificate{Checkpoint: checkpoint}, proposedState: padded}
		if actual := seat.isAdequate(certified); actual != test.expected {
			t.Errorf("rank=%d, pendingCount=%d: isAdequate=%t, expected %t", test.rank, test.pendingCount, actual, test.expected)
		}
	}
}
