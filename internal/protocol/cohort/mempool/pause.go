package mempool

// Durations in milliseconds.
const (
	// minPauseDuration exceeds the age of the latest certificate in a running cohort.
	minPauseDuration = 5_000
	// resumeDuration covers the two round trips of a pass that follow its probes.
	resumeDuration = 1_500
)

// findPause returns the latest period of minPauseDuration or more in which the seat saw no certificate.
func (p *Pool) findPause(now int64) stall {
	since := max(p.certifiedAt, p.config.StartedAt)
	if now-since < minPauseDuration {
		return p.pause
	}
	return stall{since, now}
}

// getPauseStart returns the start of the pause that can have delayed a write that arrives at now, or else now.
// Suspended members read a provider's probes late, and the provider calls the others only then.
func (p *Pool) getPauseStart(now int64) int64 {
	if pause := p.findPause(now); now <= pause.endedAt+resumeDuration {
		return min(pause.startedAt, now)
	}
	return now
}
