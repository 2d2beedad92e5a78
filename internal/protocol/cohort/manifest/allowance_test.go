package manifest

import (
	"testing"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/testing/fixture"
)

func TestMemberVerifiesOnlyTheAllowanceOfEachCoordinator(t *testing.T) {
	const slotCount, honestLength, paddedLength = 60, 24_000, 144_000
	peers := fixture.NewPeers(4)
	n := newTestNetwork(t, peers)
	n.addGeneration(startsAt, listSplits(1), peers)
	id := n.cohorts[0].id
	member, verifiedCounts := n.certifiers[2][id], map[int]int{}
	member.voter.verifyProposal = func(proposal *message.ManifestProposal) (snapshot.State, error) {
		verifiedCounts[proposal.Length()]++
		return snapshot.State{}, nil
	}
	for slot := range int64(slotCount) {
		n.Peers[2].Now = startsAt + slot*slotInterval
		for sender, length := range []int{paddedLength, honestLength} {
			proposal := message.ManifestMessage{Timestamp: n.Peers[2].Now, Proposal: &message.ManifestProposal{Compressed: make([]byte, length)}}
			if err := member.HandleMessage(signMessage(n.certifiers[sender][id].seat, proposal).Manifest); err != nil {
				t.Fatal(err)
			}
		}
	}
	const expected = slotCount * honestLength / paddedLength
	if count := verifiedCounts[paddedLength]; count < expected || count > expected+1 || verifiedCounts[honestLength] != slotCount {
		t.Errorf("verifiedCounts=%v by length, expected %d padded proposals and %d honest ones", verifiedCounts, expected, slotCount)
	}
}
