package follower

import (
	"testing"
	"time"
)

func TestPollsFollowTheCertificationDelay(t *testing.T) {
	const interval, warmupRoundCount, lateRound, maxPollCount, maxLag = 1500, 10, 15, 3, 400
	for _, delay := range []int64{400, 2000} {
		schedule, now := pollSchedule{interval: interval * time.Millisecond}, int64(0)
		for round := int64(1); round < 20; round++ {
			certifiedAt := round*interval + delay
			if round == lateRound {
				certifiedAt += interval / 2
			}
			pollCount := 0
			for ; now < certifiedAt; pollCount++ {
				now += schedule.computePollDelay(now).Milliseconds()
			}
			schedule.recordCertificate(round*interval, now)
			if now-certifiedAt > maxLag || round > warmupRoundCount && round != lateRound && pollCount > maxPollCount {
				t.Errorf("delay=%d ms, round=%d: lag=%d ms, pollCount=%d, expected at most %d and %d", delay, round, now-certifiedAt, pollCount, maxLag, maxPollCount)
			}
		}
	}
}
