package attack

import (
	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/snapshot"
)

// tally collects the votes for one of the coalition's checkpoints.
type tally struct {
	*target
	sender     int
	tactic     Tactic
	checkpoint snapshot.Checkpoint
	digest     merkle.Hash

	voters               certificate.Bitmap
	complete, incomplete *certificate.Collector
	isFinished           bool
}

func (t *target) newTally(sender int, tactic Tactic, checkpoint snapshot.Checkpoint) *tally {
	digest, incompleteDigest := checkpoint.ComputeVoteDigest(t.Header.Network, false), checkpoint.ComputeVoteDigest(t.Header.Network, true)
	return &tally{
		target: t, sender: sender, tactic: tactic, checkpoint: checkpoint, digest: digest,
		voters:     certificate.NewBitmap(len(t.Cohort.Members)),
		complete:   certificate.NewCollector(t.Cohort.Keys, digest[:]),
		incomplete: certificate.NewCollector(t.Cohort.Keys, incompleteDigest[:]),
	}
}

func (t *tally) getCollector(isIncomplete bool) *certificate.Collector {
	if isIncomplete {
		return t.incomplete
	}
	return t.complete
}

// addVote returns the certificate once the votes and the controlled seats first make a quorum, and otherwise nil.
func (t *tally) addVote(seat int, signature certificate.Signature, isIncomplete bool) *snapshot.Certificate {
	if t.isFinished || t.voters.Contains(seat) {
		return nil
	}
	t.voters.Add(seat)
	t.getCollector(isIncomplete).Add(seat, signature)
	if t.voters.Count()+len(t.controlledSeats) < t.Cohort.Keys.QuorumSize() {
		return nil
	}
	digest := t.checkpoint.ComputeVoteDigest(t.Header.Network, t.tactic.IsIncomplete)
	for _, controlled := range t.controlledSeats {
		t.getCollector(t.tactic.IsIncomplete).Add(controlled, t.Keys[controlled].Seat.Sign(digest[:]))
	}
	result := &snapshot.Certificate{Checkpoint: t.checkpoint}
	if multisignature, _ := t.complete.Aggregate(); t.complete.Count() > 0 {
		result.Multisignature = multisignature
	}
	if multisignature, _ := t.incomplete.Aggregate(); t.incomplete.Count() > 0 {
		result.Incomplete = &multisignature
	}
	if result.CountSigners() < t.Cohort.Keys.QuorumSize() {
		return nil
	}
	t.isFinished = true
	return result
}
