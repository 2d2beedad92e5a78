// Package probe tells a coordinator when the members of its cohort have finished their queued work.
//
// A missing certificate has two causes with opposite remedies. If its coordinator is faulty, another
// must take over. If the members are busy, another round only adds to their backlog. No timeout can tell
// these apart, so the coordinator pings a few random members. A ping waits in the same queues as a
// request, and its reply shows that the member has processed all that it received before.
//
// The package performs no I/O. Times are Unix milliseconds, and durations are milliseconds.
package probe

import (
	"cmp"
	"math/rand/v2"
	"slices"
)

const (
	// A probe needs replyCount replies to sampleSize pings. With a third of the members silent, 4% of
	// the probes need a second sample.
	sampleSize = 9
	replyCount = 4
	// A probe shows a queue if it exceeds the shortest earlier one by jitterAllowance, or exceeds maxRoundTrip.
	// The first one is compared with defaultRoundTrip.
	jitterAllowance  = 100
	defaultRoundTrip = 200
	maxRoundTrip     = 650
	// minResampleDelay exceeds most round trips.
	minResampleDelay = 400
	// maxDuration is the age at which a probe says nothing about the present.
	maxDuration = 3_000
)

// Prober runs the probes of one seat, one at a time. It is not safe for concurrent use.
type Prober struct {
	SeatIndex, SeatCount int
	Random               *rand.Rand
	// SendPing calls onReply if seat replies.
	SendPing func(seat int, onReply func(now int64))
	// OnAnswer runs when a probe has enough replies.
	OnAnswer func()

	latest *probe
	// minDuration is that of the earlier probes, or 0.
	minDuration int64
}

type probe struct {
	startedAt, resamplesAt, lastReplyAt int64
	unsampledSeats                      []int
	missingReplyCount                   int
}

// Turn describes a coordinator that waits to start a round.
type Turn struct {
	// Since is the time by which the members have received all earlier requests.
	Since int64
	// HasOpenRound is set if one of those requests has no certificate.
	HasOpenRound bool
	// PrecedingCount is the number of coordinators that should start first.
	PrecedingCount int
}

// AwaitMembers sends the pings that are due, and returns when turn may start. Until they are answered, it
// returns when to call it again.
func (p *Prober) AwaitMembers(now int64, turn Turn) (readyAt int64) {
	if now < turn.Since {
		return turn.Since
	}
	if p.needsProbe(now, turn.Since) {
		p.startProbe(now, turn.Since)
	}
	if p.latest.isAnswered() {
		return p.latest.lastReplyAt + p.computeDelay(turn)
	}
	if now >= p.latest.resamplesAt {
		p.pingSample(now)
	}
	return p.latest.resamplesAt
}

// computeDelay lets the request of each preceding coordinator pass the queue that the latest probe met,
// and the votes of an open round return as a certificate.
func (p *Prober) computeDelay(turn Turn) int64 {
	duration := p.latest.getDuration()
	roundTrip := min(cmp.Or(p.minDuration, defaultRoundTrip)+jitterAllowance, maxRoundTrip)
	delay := max(duration-roundTrip, 0) * int64(1+turn.PrecedingCount)
	if turn.HasOpenRound {
		delay += duration
	}
	return delay
}

// needsProbe reports whether the latest probe cannot answer for since. An unanswered one does.
func (p *Prober) needsProbe(now, since int64) bool {
	latest := p.latest
	if latest == nil || now < latest.startedAt || now >= latest.startedAt+maxDuration {
		return true
	}
	return latest.isAnswered() && latest.lastReplyAt < since
}

// startProbe dates the probe from since, because a late timer is a sign of overload too.
func (p *Prober) startProbe(now, since int64) {
	if previous := p.latest; previous != nil && previous.isAnswered() {
		p.minDuration = max(min(cmp.Or(p.minDuration, maxRoundTrip), previous.getDuration()), 1)
	}
	seats := slices.DeleteFunc(p.Random.Perm(p.SeatCount), func(seat int) bool { return seat == p.SeatIndex })
	p.latest = &probe{startedAt: max(since, now-maxRoundTrip), resamplesAt: now, lastReplyAt: now, unsampledSeats: seats, missingReplyCount: min(replyCount, (len(seats)+1)/2)}
}

func (p *Prober) pingSample(now int64) {
	latest := p.latest
	latest.resamplesAt = now + minResampleDelay + 2*(now-latest.startedAt)
	sample := latest.unsampledSeats[:min(sampleSize, len(latest.unsampledSeats))]
	latest.unsampledSeats = latest.unsampledSeats[len(sample):]
	for _, seat := range sample {
		p.SendPing(seat, func(now int64) { p.observeReply(now, latest) })
	}
}

func (p *Prober) observeReply(now int64, target *probe) {
	if target.isAnswered() {
		return
	}
	target.missingReplyCount--
	target.lastReplyAt = now
	if target.isAnswered() {
		p.OnAnswer()
	}
}

func (p *probe) isAnswered() bool { return p.missingReplyCount == 0 }

func (p *probe) getDuration() int64 { return p.lastReplyAt - p.startedAt }
