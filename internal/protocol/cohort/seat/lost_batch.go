package seat

import "example.com/cohortnet/internal/format/certificate"

const (
	// After immediateLostBatchRoundCount rounds for a lost batch, each further one waits for a backoff.
	immediateLostBatchRoundCount = 3
	// minLostBatchDelay and maxLostBatchDelay bound that backoff, in milliseconds.
	minLostBatchDelay = 10_000
	maxLostBatchDelay = 60_000
)

// lostBatchRetry paces the rounds for a batch that the seat lost with its log. They fail unless a quorum has stored it.
type lostBatchRetry struct {
	*environment
	roundCount int
	// startedAt is the time of the first round.
	startedAt  int64
	retryTimer timer
	// lacksContent holds the members that have reported that they lack the batch.
	lacksContent certificate.Bitmap
}

func newLostBatchRetry(env *environment) lostBatchRetry {
	return lostBatchRetry{environment: env, lacksContent: certificate.NewBitmap(env.seatCount())}
}

// tryRound reports whether a round may start now, and counts it. Retries end once no quorum can hold the batch.
func (l *lostBatchRetry) tryRound() bool {
	hasPossibleQuorum := l.seatCount()-l.lacksContent.Count() >= l.quorumSize()
	if l.roundCount >= immediateLostBatchRoundCount && (!hasPossibleQuorum || !l.awaitTimer(&l.retryTimer)) {
		return false
	}
	if l.roundCount == 0 {
		l.startedAt = l.now
	}
	l.roundCount++
	l.startTimer(&l.retryTimer, l.computeRetryDelay(l.startedAt, minLostBatchDelay, maxLostBatchDelay))
	return true
}
