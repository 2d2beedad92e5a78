package seat

import (
	"slices"

	"example.com/cohortnet/internal/format/snapshot"
)

// Durations in milliseconds.
const (
	// A cohort whose rounds take longer than maxFastDuration is slow: its links are long or its members busy.
	maxFastDuration = 450
	// Beyond maxFollowUpDuration, the next slot yields a receipt almost as soon as a follow-up would.
	maxFollowUpDuration = 650
)

// paceSampleCount coordinators determine the estimate, so two liars cannot move it.
const paceSampleCount = 5

// roundSample is the duration of the first round that a coordinator ran in a slot.
type roundSample struct {
	seat int
	key  ballotKey
	// duration is negative until the certificate arrives.
	seenAt, duration int64
}

// pace estimates the time from a round's request to its certificate, as one coordinator sees them.
type pace struct {
	samples []roundSample // one per coordinator, the most recent first
}

func (p *pace) observeRequest(now int64, seat int, key ballotKey) {
	if index := slices.IndexFunc(p.samples, func(s roundSample) bool { return s.seat == seat }); index >= 0 {
		if p.samples[index].key.timestamp == key.timestamp {
			return
		}
		p.samples = slices.Delete(p.samples, index, index+1)
	}
	p.samples = slices.Insert(p.samples, 0, roundSample{seat: seat, key: key, seenAt: now, duration: -1})
}

func (p *pace) observeCertificate(now int64, checkpoint *snapshot.Checkpoint) {
	key := ballotKey{checkpoint.Timestamp, checkpoint.Vector, checkpoint.Batch, checkpoint.IsSealed()}
	// A later request for the same checkpoint did not wait for a whole round.
	for index, sample := range slices.Backward(p.samples) {
		if sample.key == key {
			if sample.duration < 0 {
				p.samples[index].duration = now - sample.seenAt
			}
			return
		}
	}
}

// getRoundDuration returns the median of the latest samples, or 0 without any.
func (p *pace) getRoundDuration() int64 {
	var durations []int64
	for _, sample := range p.samples {
		if sample.duration >= 0 && len(durations) < paceSampleCount {
			durations = append(durations, sample.duration)
		}
	}
	if len(durations) == 0 {
		return 0
	}
	slices.Sort(durations)
	return durations[len(durations)/2]
}

func (p *pace) isSlow() bool { return p.getRoundDuration() > maxFastDuration }

// getRepeatDelay returns how long a round waits for votes before it repeats its request.
func (p *pace) getRepeatDelay() int64 {
	return min(max(p.getRoundDuration()*3/4, repeatDelay), 2*repeatDelay)
}
