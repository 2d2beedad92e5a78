package seat

import (
	"cmp"
	"errors"

	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/mempool"
)

// ErrUnverified asks the caller to call Submission.Verify, and to submit the write again if that succeeds.
var ErrUnverified = errors.New("the signatures of the write must be verified first")

// Submission is a provider's write to one seat. A driver parses and verifies it without a lock, so that neither delays a round.
type Submission struct {
	Entry       snapshot.Entry
	IsEscalated bool
	// check is set with ErrUnverified.
	check      *entryCheck
	isVerified bool
	// refusal is decided before the verification, so that an escalation counts as one probe.
	refusal error
}

// Verify checks the record and the ticket after ErrUnverified. It can run concurrently with any call of the seat.
func (s *Submission) Verify() error {
	err := s.check.verifyEntries()
	s.isVerified = err == nil
	return err
}

func (q *writeQueue) addSubmission(submission *Submission) error {
	entry := submission.Entry
	if err := q.checkScope(entry); err != nil || q.certified.Covers(q.layout(), entry) {
		return err
	}
	if !submission.IsEscalated {
		return q.poolSubmission(submission, mempool.Submitted)
	}
	if !submission.isVerified {
		submission.refusal = q.pool.AdmitEscalation(q.now)
		if submission.refusal != nil && !q.pool.NeedsSample(q.now) {
			return submission.refusal
		}
		if submission.refusal == nil && q.hasInheritance && q.pool.Postpone(q.now, entry) {
			return nil
		}
	}
	return cmp.Or(q.poolSubmission(submission, mempool.Escalated), submission.refusal)
}

func (q *writeQueue) poolSubmission(submission *Submission, source mempool.Source) error {
	entry := submission.Entry
	if submission.isVerified {
		q.verified.addRecord(q.now, entry.Record)
	} else if q.pool.NeedsVerification(q.now, entry, source) {
		submission.check = q.prepareCheck([]snapshot.Entry{entry}, snapshot.State{})
		return ErrUnverified
	}
	return q.pool.Add(q.now, entry, source)
}
