package seat

import (
	"math/bits"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
)

// tally collects the votes for one checkpoint.
type tally struct {
	*environment
	checkpoint           snapshot.Checkpoint
	digest               merkle.Hash
	voters               certificate.Bitmap
	complete, incomplete *certificate.Collector
	// envelopes holds each seat's vote as it arrived, which is the evidence if it is invalid.
	envelopes []*message.Envelope
	// quorumAt is when the unverified votes first made a quorum, or 0.
	quorumAt int64
}

func newTally(env *environment, checkpoint snapshot.Checkpoint) *tally {
	newCollector := func(isIncomplete bool) *certificate.Collector {
		digest := checkpoint.ComputeVoteDigest(env.Header.Network, isIncomplete)
		return certificate.NewCollector(env.Cohort.Keys, digest[:])
	}
	return &tally{
		environment: env,
		checkpoint:  checkpoint,
		digest:      checkpoint.ComputeDigest(env.Header.Network),
		voters:      certificate.NewBitmap(env.seatCount()),
		envelopes:   make([]*message.Envelope, env.seatCount()),
		complete:    newCollector(false),
		incomplete:  newCollector(true),
	}
}

func (t *tally) addVote(envelope *message.Envelope, vote *message.Vote) {
	seat := envelope.Sender
	if t.voters.Contains(seat) {
		return
	}
	t.voters.Add(seat)
	t.envelopes[seat] = envelope
	if vote.IsIncomplete {
		t.incomplete.Add(seat, vote.Signature)
	} else {
		t.complete.Add(seat, vote.Signature)
	}
	if t.quorumAt == 0 && t.hasQuorum() {
		t.quorumAt = t.now
	}
}

func (t *tally) countVotes() int { return t.complete.Count() + t.incomplete.Count() }

func (t *tally) hasMajority() bool { return 2*t.countVotes() >= t.seatCount() }

func (t *tally) hasQuorum() bool { return t.countVotes() >= t.quorumSize() }

func (t *tally) hasCompleteQuorum() bool { return t.complete.Count() >= t.quorumSize() }

// isAwaited reports whether a vote of seat can still arrive.
func (t *tally) isAwaited(seat int) bool { return !t.voters.Contains(seat) && !t.banned.Contains(seat) }

func (t *tally) countAwaited() int {
	count := t.seatCount()
	for index := range t.voters {
		count -= bits.OnesCount8(t.voters[index] | t.banned[index])
	}
	return count
}

func (t *tally) canBecomeComplete() bool {
	return t.complete.Count()+t.countAwaited() >= t.quorumSize()
}

// aggregate returns the best certificate that the valid votes make, or nil. It bans the senders of the others.
func (t *tally) aggregate() *snapshot.Certificate {
	result := &snapshot.Certificate{Checkpoint: t.checkpoint}
	if complete := t.verifyVotes(t.complete); t.complete.Count() > 0 {
		result.Multisignature = complete
	}
	if !t.hasCompleteQuorum() {
		result.Incomplete = new(t.verifyVotes(t.incomplete))
	}
	if !t.hasQuorum() {
		return nil
	}
	return result
}

func (t *tally) verifyVotes(collector *certificate.Collector) certificate.Multisignature {
	multisignature, invalidSeats := collector.Aggregate()
	for _, seat := range invalidSeats {
		t.banSender(t.envelopes[seat], certificate.ErrInvalidSignature)
	}
	return multisignature
}
