package authority

import (
	"context"
	"time"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/message"
)

const (
	possessionBatchLength = 32
	possessionBatchDelay  = 20 * time.Millisecond
	// maxRetryAfter is in milliseconds.
	maxRetryAfter = 20_000
)

// estimateDelay returns the milliseconds for which a peer with a new seat key should wait: one for
// each queued claim. Early retries would cost more than the proofs themselves.
func (q *claimQueue) estimateDelay() uint16 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return uint16(min(len(q.isQueued), maxRetryAfter))
}

// verifySeatKeys checks proofs of possession, the main cost of admission, until ctx ends. Several
// goroutines may run it. Secondary claims wait for primary ones, so during a burst other
// authorities admit them first and this one skips them.
func (a *Authority) verifySeatKeys(ctx context.Context) {
	q := a.claims
	for ctx.Err() == nil {
		batch := drainQueue(drainQueue(nil, q.primary), q.secondary)
		if len(batch) == 0 {
			batch = q.waitForBatch(ctx)
		}
		if batch = a.dropDecidedClaims(batch); len(batch) > 0 {
			q.verifyBatch(batch)
		}
	}
}

// waitForBatch returns the next claim and the primary ones that follow within possessionBatchDelay.
func (q *claimQueue) waitForBatch(ctx context.Context) []queuedClaim {
	select {
	case <-ctx.Done():
		return nil
	case queued := <-q.secondary:
		return []queuedClaim{queued}
	case queued := <-q.primary:
		time.Sleep(possessionBatchDelay)
		return drainQueue([]queuedClaim{queued}, q.primary)
	}
}

// drainQueue fills batch from queue without blocking.
func drainQueue(batch []queuedClaim, queue <-chan queuedClaim) []queuedClaim {
	for len(batch) < possessionBatchLength {
		select {
		case queued := <-queue:
			batch = append(batch, queued)
		default:
			return batch
		}
	}
	return batch
}

func (a *Authority) dropDecidedClaims(batch []queuedClaim) (pending []queuedClaim) {
	a.engine.ViewLedger(func(l *ledger.Ledger) {
		for _, queued := range batch {
			if l.EvaluateClaim(queued.claim) == message.OutcomePending {
				pending = append(pending, queued)
			} else {
				a.claims.finishVerification(queued.claim, false)
			}
		}
	})
	return pending
}

func (q *claimQueue) verifyBatch(batch []queuedClaim) {
	keys, proofs := make([]certificate.PublicKey, len(batch)), make([]certificate.Signature, len(batch))
	for i, queued := range batch {
		keys[i], proofs[i] = *queued.claim.SeatKey, *queued.possessionProof
	}
	areAllValid := certificate.VerifyPossessions(keys, proofs) == nil
	for i, queued := range batch {
		q.finishVerification(queued.claim, areAllValid || keys[i].VerifyPossession(proofs[i]) == nil)
	}
}
