package seat

// Durations in milliseconds.
const (
	// A round is slow if its quorum takes longer than slowRoundDuration, which allows for a lost message on a long link.
	slowRoundDuration = 1_000
	minBackoff        = 1_500
	maxBackoff        = 12_000
)

// congestion slows a coordinator down while members are overloaded. Most of a round's cost does not depend
// on its batch, so fewer and larger batches free them. Only the coordinator's own rounds are evidence,
// because liars can make theirs as slow as they like.
type congestion struct {
	backoff   int64
	resumesAt int64
}

// observeRound records a round that ended at now. delay is the time that its quorum took beyond its transmission.
func (c *congestion) observeRound(now, delay int64) {
	const recoveryFactor = 4
	switch {
	case delay > slowRoundDuration:
		c.backoff = min(max(2*c.backoff, minBackoff), maxBackoff)
	case c.backoff < recoveryFactor*minBackoff:
		c.backoff = 0
	default:
		c.backoff /= recoveryFactor
	}
	c.resumesAt = now + c.backoff
}

func (c *congestion) isCongested() bool { return c.backoff > 0 }

// isBackingOff reports whether the coordinator starts only the rounds that keep snapshots fresh.
func (c *congestion) isBackingOff(now int64) bool {
	return now < c.resumesAt && c.resumesAt <= now+c.backoff
}
