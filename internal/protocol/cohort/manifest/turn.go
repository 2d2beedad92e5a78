package manifest

import (
	"slices"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/local"
)

const (
	// retransmitInterval exceeds the three hops from a coordinator through a relay and back.
	retransmitInterval = 700
	// Once a majority has voted, the proposal has left the uplink. After voteIdleTimeout without a vote, relays have probably failed.
	voteIdleTimeout = 200
	// turnTimeout is how long a coordinator collects votes once it has sent its proposal.
	turnTimeout = 3_000
	// lingerPercent of a slot is spent on votes beyond the quorum. Each absent signer costs every seeker a key.
	lingerPercent = 13
)

// turn is one coordinator's attempt to certify one proposal.
type turn struct {
	seat         local.Seat
	proposal     *message.HostRequest
	digest       merkle.Hash // of the proposed checkpoint
	collector    *certificate.Collector
	voters       certificate.Bitmap
	retransmitAt int64
	// hasRetransmitted is set once direct copies were due.
	hasRetransmitted bool
	decidesAt        int64
	endsAt           int64
	isDecided        bool
}

func startTurn(seat local.Seat, timestamp int64, reports []snapshot.IndexProof, index snapshot.State) *turn {
	checkpoint := buildCheckpoint(seat, timestamp, index)
	digest := checkpoint.ComputeVoteDigest(seat.Peer.Network, false)
	proposal := BuildProposal(seat.Header, listTopics(seat), reports)
	deliveredAt := seat.Peer.Now + estimateDelivery(seat, proposal)
	t := &turn{
		seat:         seat,
		proposal:     signMessage(seat, message.ManifestMessage{Timestamp: timestamp, Proposal: proposal}),
		digest:       digest,
		collector:    certificate.NewCollector(seat.Cohort.Keys, digest[:]),
		voters:       certificate.NewBitmap(len(seat.Cohort.Members)),
		retransmitAt: deliveredAt + retransmitInterval,
		decidesAt:    local.NoDeadline,
		endsAt:       deliveredAt + turnTimeout,
	}
	// The backups would otherwise learn of a relayed proposal too late to wait for it.
	if len(seat.Cohort.Members) > countDirectCopies(proposal) {
		coordinators := local.ListOtherSeats(seat.Cohort, nil)[:local.CountCoordinators(seat.Cohort)]
		seat.Peer.Send(seat.Cohort, coordinators, signMessage(seat, message.ManifestMessage{Timestamp: timestamp}))
	}
	// The coordinator's own copy tells its voter of the proposal whatever the relays do.
	recipients := planRelays(seat, t.proposal.Manifest).listRelays()
	if !slices.Contains(recipients, seat.SeatIndex) {
		recipients = append(recipients, seat.SeatIndex)
	}
	seat.Peer.Send(seat.Cohort, recipients, t.proposal)
	return t
}

func (t *turn) getTimestamp() int64 { return t.proposal.Manifest.Timestamp }

func (t *turn) isFinished() bool { return t.isDecided || t.seat.Peer.Now >= t.endsAt }

func (t *turn) handleVote(m *message.ManifestMessage) error {
	if t.isFinished() || m.Vote.Checkpoint != t.digest || t.voters.Contains(m.Sender) {
		return nil
	}
	if err := verifySender(t.seat, m); err != nil {
		return err
	}
	t.voters.Add(m.Sender)
	t.collector.Add(m.Sender, m.Vote.Signature)
	switch now := t.seat.Peer.Now; {
	case t.countMissingVotes() > 0:
		if !t.hasRetransmitted && 2*t.voters.Count() > len(t.seat.Cohort.Members) {
			t.retransmitAt = now + voteIdleTimeout
		}
	case t.voters.Count() == len(t.seat.Cohort.Members):
		t.decidesAt = now
	default:
		t.decidesAt = min(t.decidesAt, now+t.seat.Parameters.RoundInterval*lingerPercent/100)
	}
	return nil
}

// publishDecision sends the certificate, if that is due and enough votes were valid.
func (t *turn) publishDecision() {
	if t.seat.Peer.Now < min(t.decidesAt, t.endsAt) || t.countMissingVotes() > 0 {
		return
	}
	t.decidesAt = local.NoDeadline
	decision, _ := t.collector.Aggregate()
	if t.countMissingVotes() <= 0 {
		t.isDecided = true
		request := signMessage(t.seat, message.ManifestMessage{Timestamp: t.getTimestamp(), Decision: &decision})
		t.seat.Peer.Send(t.seat.Cohort, local.ListOtherSeats(t.seat.Cohort, nil), request)
	}
}

func (t *turn) countMissingVotes() int { return t.seat.Cohort.Keys.QuorumSize() - t.collector.Count() }

// retransmitProposal sends direct copies to some silent members, if that is due. The next ones wait
// until a slow uplink has sent these, because silence often means that the uplink is congested.
func (t *turn) retransmitProposal() {
	peer, cohort := t.seat.Peer, t.seat.Cohort
	if peer.Now < t.retransmitAt {
		return
	}
	t.retransmitAt, t.hasRetransmitted = peer.Now+retransmitInterval, true
	if t.countMissingVotes() <= 0 {
		return
	}
	silent := local.ListOtherSeats(cohort, t.voters)
	peer.Random.Shuffle(len(silent), func(i, j int) { silent[i], silent[j] = silent[j], silent[i] })
	proposal := t.proposal.Manifest.Proposal
	copyCount := max(countRelays(t.seat), countDirectCopies(proposal), 1)
	recipients := silent[:min(copyCount, len(silent))]
	peer.Send(cohort, recipients, t.proposal)
	t.retransmitAt += int64(len(recipients) * proposal.Length() / uplinkRate)
}
