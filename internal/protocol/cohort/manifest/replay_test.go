package manifest

import (
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/testing/fixture"
)

// Seat 0 obtains votes for an empty proposal before each slot, and passes them to every other
// coordinator as soon as it receives that coordinator's proposal.
func TestReplayedVotesDoNotStallHonestCoordinators(t *testing.T) {
	const rootSize, slotCount = 16, 10
	peers := fixture.NewPeers(rootSize + 4)
	n := newTestNetwork(t, peers)
	n.addGeneration(startsAt, listSplits(1), peers[:rootSize], peers[rootSize:])
	rootID := n.cohorts[0].id
	liar := n.certifiers[0][rootID].seat
	votes := map[int64][]*message.ManifestMessage{}
	n.AdvancePeer = func(index int) {
		if index == 0 && n.Now%slotInterval == 0 {
			proposal := signMessage(liar, message.ManifestMessage{Timestamp: n.Now + slotInterval, Proposal: message.NewManifestProposal(nil)})
			for seat := 1; seat < rootSize; seat++ {
				liar.Peer.Send(liar.Cohort, []int{seat}, proposal)
			}
		}
		n.advancePeer(index)
	}
	n.HandleRequest = func(index int, request *message.HostRequest) *message.HostResponse {
		switch m := request.Manifest; {
		case index != 0:
			return n.handleRequest(index, request)
		case m != nil && m.Vote != nil:
			votes[m.Timestamp] = append(votes[m.Timestamp], m)
		case m != nil && m.Proposal != nil:
			for _, vote := range votes[m.Timestamp] {
				_ = n.certifiers[m.Sender][rootID].HandleMessage(vote) // a rejection is the correct outcome
			}
		}
		return nil
	}
	n.RunUntil(startsAt + epoch.MaxSnapshotAge + slotInterval)
	for ; n.Now < startsAt+slotCount*slotInterval; n.RunUntil(n.Now + slotInterval/4) {
		n.measureAge(rootSize - 1)
	}
}
