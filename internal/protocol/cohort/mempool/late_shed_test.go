package mempool

import "testing"

// A restarted member sheds the repetition of an overdue write, and learns of that only after its retry period.
func TestLateShedReportContinuesOverload(t *testing.T) {
	const restartedAt = startTime + 60_000
	const shedAt = restartedAt + maxSigningInterval
	p := newMemberPool(newState())
	p.config.StartedAt = 1
	addEntry(t, p, startTime, newEntry(1, startTime, 300_000, 0), Escalated)
	config := p.config
	config.IsRestart, config.StartedAt, config.Watermark = true, restartedAt, p.ComputeWatermark(restartedAt)
	p = New(config)
	completeCount := 0
	for now := int64(restartedAt); now < restartedAt+90_000; now += 500 {
		if now == shedAt+MaxPassDuration {
			p.ObserveShedWrite(now)
		}
		if now > shedAt && (now-shedAt)%maxSigningInterval == 0 {
			addEntry(t, p, now, newEntry(1, now, 300_000, 0), Escalated)
		}
		if !p.IsIncomplete(newState(), now) {
			completeCount++
		}
		p.ObserveCheckpoint(now, newState(), now)
	}
	if completeCount > 0 {
		t.Errorf("complete for %d ms without the overdue provider", completeCount*500)
	}
}
