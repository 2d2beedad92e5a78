package authority

import (
	"context"
	"time"

	"example.com/cohortnet/internal/authority/ledger"
)

const (
	// batchInterval is the longest time that a vote waits when no batch is in flight.
	batchInterval = 100 * time.Millisecond
	// batchTimeout is the time after which a batch in flight counts as lost.
	batchTimeout = 5 * time.Second
)

// submitter keeps at most one batch in flight, so batches grow with the load.
type submitter struct {
	*Authority
	sequence    uint64 // of the batch in flight
	submittedAt time.Time
}

// submitBatches runs until ctx ends.
func (a *Authority) submitBatches(ctx context.Context) {
	s := &submitter{Authority: a}
	for {
		committed := a.engine.Committed()
		var transaction []byte
		a.engine.ViewLedger(func(l *ledger.Ledger) { transaction = s.buildTransaction(l, time.Now()) })
		if transaction != nil {
			if err := a.engine.SubmitTransaction(transaction); err != nil {
				a.config.Logger.Warn("batch not submitted", "error", err)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-committed:
		case <-time.After(batchInterval):
		}
	}
}

// buildTransaction returns the next transaction, or nil if none is due.
func (s *submitter) buildTransaction(l *ledger.Ledger, now time.Time) []byte {
	index := s.signer.FindIndex(l)
	if index < 0 || !s.hasRecentBlock(l) || !s.engine.CanContinue(l) || l.GetSequence(index) < s.sequence && now.Sub(s.submittedAt) < batchTimeout {
		return nil
	}
	s.history.recordContinuity(s.engine.GetContinuousDuration(l))
	batch := s.buildBatch(l, index, now)
	if batch.IsEmpty() {
		return nil
	}
	if s.config.RewriteBatch != nil {
		s.config.RewriteBatch(batch)
	}
	s.sequence, s.submittedAt = l.GetSequence(index)+1, now
	return s.signer.SignBatch(l, batch)
}

func (s *submitter) buildBatch(l *ledger.Ledger, index int, now time.Time) *ledger.Batch {
	if s.engine.IsSuperseded(l) {
		batch := &ledger.Batch{} // Only a header of the current authorities can bring l up to date.
		s.history.guardBatch(l, batch, now)
		return batch
	}
	if history := s.signer.SelectImport(l, s.engine.History()); history != nil {
		return &ledger.Batch{Import: history}
	}
	batch := &ledger.Batch{
		Claims:   s.claims.takeClaims(l),
		Presence: s.presence.takeVotes(l, index, now),
		Activity: s.activity.takeVotes(l, index, now),
		Stalls:   l.BuildStallVote(index, s.listStalledCohorts(l, now)),
	}
	s.addBallot(l, batch)
	if err := s.signer.AddContributions(l, batch); err != nil {
		s.config.Logger.Warn("batch is incomplete", "error", err)
	}
	s.history.guardBatch(l, batch, now)
	return batch
}
