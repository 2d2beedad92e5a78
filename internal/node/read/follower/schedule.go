package follower

import (
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// minCertificationDelay is the usual time from a checkpoint's timestamp until members hold its certificate.
	minCertificationDelay = 300 * time.Millisecond
	// Polls start 1/marginDivisor of a round before the last observed delay. That start moves later by at most
	// 1/riseDivisor of the margin per certificate, because a late root delays its whole subtree.
	marginDivisor, riseDivisor = 5, 4
)

// pollSchedule predicts when the next certificate can be fetched. That of a manifest follows its timestamp
// by a round or more, and by longer still if the cohorts are busy. It is safe for concurrent use.
type pollSchedule struct {
	interval time.Duration

	mutex sync.Mutex
	// timestamp is that of the latest certificate, in Unix milliseconds, or 0.
	timestamp          int64
	certificationDelay time.Duration
}

// recordCertificate takes the time at which a certificate with timestamp arrived, both in Unix milliseconds.
func (s *pollSchedule) recordCertificate(timestamp, arrivedAt int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if timestamp <= s.timestamp {
		return
	}
	observed, margin := time.Duration(arrivedAt-timestamp)*time.Millisecond, s.interval/marginDivisor
	delay := observed - margin
	if s.timestamp != 0 {
		delay = min(delay, s.certificationDelay+margin/riseDivisor)
	}
	s.timestamp, s.certificationDelay = timestamp, max(delay, minCertificationDelay)
}

// computePollDelay returns the time from now until the next certificate is due. Once it is overdue, polls
// are frequent at first and slow down to one per round during an outage.
func (s *pollSchedule) computePollDelay(now int64) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var untilDue time.Duration
	if s.timestamp != 0 {
		untilDue = s.interval + s.certificationDelay - time.Duration(now-s.timestamp)*time.Millisecond
	}
	return min(max(untilDue, -untilDue/16, s.interval/8), s.interval) + rand.N(s.interval/16)
}
