package probe

import (
	"math/rand/v2"
	"testing"
)

const startTime = 1_000_000

// testProber records the pings of a Prober at seat 0.
type testProber struct {
	Prober
	pings       []func(now int64)
	isPinged    map[int]bool
	answerCount int
}

func newTestProber(seatCount int) *testProber {
	p := &testProber{isPinged: map[int]bool{}}
	p.Prober = Prober{SeatCount: seatCount, Random: rand.New(rand.NewPCG(1, 1)), OnAnswer: func() { p.answerCount++ }}
	p.SendPing = func(seat int, onReply func(now int64)) {
		p.isPinged[seat] = true
		p.pings = append(p.pings, onReply)
	}
	return p
}

// measureDelay answers the probe of turn after duration, and returns how much longer turn waits.
func (p *testProber) measureDelay(turn Turn, duration int64) int64 {
	p.pings = nil
	p.AwaitMembers(turn.Since, turn)
	answeredAt := turn.Since + duration
	for _, reply := range p.pings {
		reply(answeredAt)
	}
	return p.AwaitMembers(answeredAt, turn) - answeredAt
}

func TestDelayFollowsQueueingAndNotDistance(t *testing.T) {
	for name, test := range map[string]struct {
		earlierDuration, duration int64
		turn                      Turn
		expectedDelay             int64
	}{
		"idle members":           {80, 80, Turn{PrecedingCount: 3}, 0},
		"distant members":        {500, 500, Turn{PrecedingCount: 3}, 0},
		"open round":             {80, 80, Turn{HasOpenRound: true}, 80},
		"busy members":           {80, 500, Turn{}, 320},
		"busy members, rank 3":   {80, 500, Turn{PrecedingCount: 3}, 1_280},
		"busy since first probe": {1_000, 1_000, Turn{}, 350},
	} {
		p := newTestProber(160)
		p.measureDelay(Turn{Since: startTime}, test.earlierDuration)
		test.turn.Since = startTime + 1_500
		if delay := p.measureDelay(test.turn, test.duration); delay != test.expectedDelay || p.answerCount != 2 {
			t.Errorf("%s: delay=%d ms after answerCount=%d, expected %d ms", name, delay, p.answerCount, test.expectedDelay)
		}
	}
}

func TestUnansweredProbePingsFewOtherMembers(t *testing.T) {
	p := newTestProber(160)
	for now := int64(startTime); now < startTime+maxDuration; now += 10 {
		if readyAt := p.AwaitMembers(now, Turn{Since: now}); readyAt <= now {
			t.Fatalf("turn starts after %d ms without a reply", now-startTime)
		}
	}
	if len(p.pings) != 3*sampleSize || len(p.isPinged) != len(p.pings) || p.isPinged[0] {
		t.Errorf("pingCount=%d, seatCount=%d, pingedItself=%t", len(p.pings), len(p.isPinged), p.isPinged[0])
	}
}

func TestSingleSeatNeedsNoReply(t *testing.T) {
	if readyAt := newTestProber(1).AwaitMembers(startTime, Turn{Since: startTime}); readyAt != startTime {
		t.Errorf("turn waits %d ms", readyAt-startTime)
	}
}
