package fetch

import (
	"fmt"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// ClockObserver is implemented by clock.Clock.
type ClockObserver interface {
	ObserveCertificate(timestamp int64)
	Recheck()
	IsDisputed() bool
}

// CheckClockDispute returns ErrClock if Now has taken a disputed time, which can happen after CheckClock has passed.
func (c *Client) CheckClockDispute() error {
	if c.config.ClockObserver != nil && c.config.ClockObserver.IsDisputed() {
		return fmt.Errorf("%w: its sources contradict each other", ErrClock)
	}
	return nil
}

// reportFutureProof shows the timestamp of proof to the ClockObserver if proof is valid and ahead of the clock.
func (c *Client) reportFutureProof(topic record.TopicID, proof *snapshot.IndexProof) {
	timestamp := proof.Certificate.Checkpoint.Timestamp
	if c.config.ClockObserver == nil || timestamp <= c.Now() {
		return
	}
	if _, err := c.VerifyCached(topic, proof); err == nil {
		c.config.ClockObserver.ObserveCertificate(timestamp)
	}
}

// recheckClockIfStale takes the best snapshot that the client has found, or nil. A fast clock makes every
// snapshot look stale, and a slow one selects a cohort that has ended.
func (c *Client) recheckClockIfStale(best *Pin) {
	if c.config.ClockObserver != nil && (best == nil || c.Now()-best.Proof.Certificate.Checkpoint.Timestamp > epoch.MaxSnapshotAge) {
		c.config.ClockObserver.Recheck()
	}
}
