package manifest

import (
	"testing"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/testing/fixture"
)

// One liar delays the first rank with a notice, certifies the same manifest itself, and sends the
// decision only to the coordinators, which then stay silent. Seekers and replicas ask the other members.
func TestDecisionSentOnlyToCoordinatorsReachesMembers(t *testing.T) {
	for _, delay := range []int64{50, 250} {
		withholdDecisions(t, delay)
	}
}

func withholdDecisions(t *testing.T, delay int64) {
	t.Helper()
	const rootSize = 48
	peers := fixture.NewPeers(rootSize + 4)
	n := newTestNetwork(t, peers)
	n.Delay = delay
	n.addGeneration(startsAt, listSplits(1), peers[:rootSize], peers[rootSize:])
	n.IsBlocked = func(sender, recipient int, request *message.HostRequest) bool {
		return sender == 0 && recipient >= epoch.CoordinatorCount && request.Manifest != nil && request.Manifest.Decision != nil
	}
	liar, proposedAt := n.certifiers[0][n.cohorts[0].id].coordinator, int64(0)
	n.AdvancePeer = func(index int) {
		if timestamp := n.Now - n.Now%slotInterval; index == 0 && timestamp > startsAt {
			liar.plannedUntil = timestamp
			liar.plans = nil
			if n.Now == timestamp+n.getCertificateDelay()-2*n.Delay {
				liar.seat.Peer.Send(liar.seat.Cohort, []int{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}, signMessage(liar.seat, message.ManifestMessage{Timestamp: timestamp}))
			}
			if proposedAt < timestamp && liar.reports.hasAllReports(timestamp) {
				proposedAt = timestamp
				reports := liar.reports.selectReports()
				proposed, _ := liar.reports.buildIndex(reports)
				liar.turns = append(liar.turns, startTurn(liar.seat, timestamp, reports, proposed))
			}
		}
		n.advancePeer(index)
	}
	n.measureMaxAge(20, rootSize-1)
}

// Five coordinators in a row have the first rank, and send their decisions only to the coordinators.
// The other members get an invalid one.
func TestConsecutiveLeadersCannotHideManifests(t *testing.T) {
	const rootSize, liarCount = 24, 5
	for _, delay := range []int64{50, 150} {
		peers := fixture.NewPeers(rootSize + 4)
		n := newTestNetwork(t, peers)
		n.Delay = delay
		n.addGeneration(startsAt, listSplits(1), peers[:rootSize], peers[rootSize:])
		n.HandleRequest = func(recipient int, request *message.HostRequest) *message.HostResponse {
			if m := request.Manifest; m != nil && m.Decision != nil && m.Sender < liarCount && recipient >= epoch.CoordinatorCount {
				invalid := *m
				invalid.Decision = &certificate.Multisignature{Signers: m.Decision.Signers}
				request = signMessage(n.certifiers[m.Sender][m.Cohort].seat, invalid)
			}
			return n.handleRequest(recipient, request)
		}
		t.Logf("delay=%d ms: maxAge=%d ms", delay, n.measureMaxAge(20, rootSize-1))
	}
}
