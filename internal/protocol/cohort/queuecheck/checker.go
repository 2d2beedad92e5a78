// Package queuecheck tells a coordinator when the members of its cohort have finished their queued work.
//
// A missing certificate has two causes with opposite remedies. If its coordinator is faulty, another
// must take over. If the members are busy, another round only adds to their backlog. No timeout can tell
// these apart, so the coordinator pings a few random members. A ping waits in the same queues as a
// request, and its reply shows that the member has processed all that it received before.
//
// The package performs no I/O. Times are Unix milliseconds, and durations are milliseconds.
package queuecheck

import (
	"cmp"
	"math/rand/v2"
	"slices"
)

const (
	// A check needs replyCount replies to sampleSize pings. With a third of the members silent, 4% of
	// the checks need a second sample.
	sampleSize = 9
	replyCount = 4
	// A check shows a queue if it exceeds the shortest earlier one by jitterAllowance, or exceeds maxRoundTrip.
	// The first one is compared with defaultRoundTrip.
	jitterAllowance  = 100
	defaultRoundTrip = 200
	maxRoundTrip     = 650
	// minResampleDelay exceeds most round trips.
	minResampleDelay = 400
	// maxDuration is the age at which a check says nothing about the present.
	maxDuration = 3_000
)

// Checker runs the checks of one seat, one at a time. It is not safe for concurrent use.
type Checker struct {
	SeatIndex, SeatCount int
	Random               *rand.Rand
	// SendPing calls onReply if seat replies.
	SendPing func(seat int, onReply func(now int64))
	// OnAnswer runs when a check has enough replies.
	OnAnswer func()

	latest *check
	// minDuration is that of the earlier checks, or 0.
	minDuration int64
}

type check struct {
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
func (c *Checker) AwaitMembers(now int64, turn Turn) (readyAt int64) {
	if now < turn.Since {
		return turn.Since
	}
	if c.needsCheck(now, turn.Since) {
		c.startCheck(now, turn.Since)
	}
	if c.latest.isAnswered() {
		return c.latest.lastReplyAt + c.computeDelay(turn)
	}
	if now >= c.latest.resamplesAt {
		c.pingSample(now)
	}
	return c.latest.resamplesAt
}

// computeDelay lets the request of each preceding coordinator pass the queue that the latest check met,
// and the votes of an open round return as a certificate.
func (c *Checker) computeDelay(turn Turn) int64 {
	duration := c.latest.getDuration()
	roundTrip := min(cmp.Or(c.minDuration, defaultRoundTrip)+jitterAllowance, maxRoundTrip)
	delay := max(duration-roundTrip, 0) * int64(1+turn.PrecedingCount)
	if turn.HasOpenRound {
		delay += duration
	}
	return delay
}

// needsCheck reports whether the latest check cannot answer for since. An unanswered one does.
func (c *Checker) needsCheck(now, since int64) bool {
	latest := c.latest
	if latest == nil || now < latest.startedAt || now >= latest.startedAt+maxDuration {
		return true
	}
	return latest.isAnswered() && latest.lastReplyAt < since
}

// startCheck dates the check from since, because a late timer is a sign of overload too.
func (c *Checker) startCheck(now, since int64) {
	if previous := c.latest; previous != nil && previous.isAnswered() {
		c.minDuration = max(min(cmp.Or(c.minDuration, maxRoundTrip), previous.getDuration()), 1)
	}
	seats := slices.DeleteFunc(c.Random.Perm(c.SeatCount), func(seat int) bool { return seat == c.SeatIndex })
	c.latest = &check{startedAt: max(since, now-maxRoundTrip), resamplesAt: now, lastReplyAt: now, unsampledSeats: seats, missingReplyCount: min(replyCount, (len(seats)+1)/2)}
}

func (c *Checker) pingSample(now int64) {
	latest := c.latest
	latest.resamplesAt = now + minResampleDelay + 2*(now-latest.startedAt)
	sample := latest.unsampledSeats[:min(sampleSize, len(latest.unsampledSeats))]
	latest.unsampledSeats = latest.unsampledSeats[len(sample):]
	for _, seat := range sample {
		c.SendPing(seat, func(now int64) { c.observeReply(now, latest) })
	}
}

func (c *Checker) observeReply(now int64, target *check) {
	if target.isAnswered() {
		return
	}
	target.missingReplyCount--
	target.lastReplyAt = now
	if target.isAnswered() {
		c.OnAnswer()
	}
}

func (c *check) isAnswered() bool { return c.missingReplyCount == 0 }

func (c *check) getDuration() int64 { return c.lastReplyAt - c.startedAt }
