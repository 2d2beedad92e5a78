package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// strategy is what the lying members do once a session includes them. Every coordinator is honest, and no datagram is lost.
type strategy string

const (
	strategySign              strategy = "sign"
	strategyAbortAtOnce       strategy = "abort every session"
	strategyAbortOncePerRound strategy = "abort one session per round"
)

const noReply = time.Duration(math.MaxInt64)

// roundTripMilliseconds is the delay matrix of scenarios/meshwork-full.json.
var roundTripMilliseconds = [3][3]time.Duration{{20, 80, 140}, {80, 20, 200}, {140, 200, 20}}

type epochOutcome struct {
	roundDurations []time.Duration
	shareCount     int
}

// addEpoch gives each slot one round. If remembersAborts is set, a coordinator omits the members that aborted its earlier rounds.
func (o *epochOutcome) addEpoch(random *rand.Rand, liars strategy, remembersAborts bool) {
	var hasAborted [coordinatorCount][seatCount]bool
	for slot := range slotsPerEpoch {
		coordinator := slot % coordinatorCount
		if !remembersAborts {
			clear(hasAborted[coordinator][:])
		}
		o.addRound(liars, &hasAborted[coordinator], func(seat int) time.Duration {
			return roundTripMilliseconds[coordinator%3][seat%3]*time.Millisecond + time.Duration(random.Int64N(int64(4*time.Millisecond)))
		})
	}
}

// addRound follows ROAST: whenever quorumSize members are idle, they start a session, and each reply makes
// its sender idle again. The round ends with the first session that has all replies. The first liarCount seats lie.
func (o *epochOutcome) addRound(liars strategy, hasAborted *[seatCount]bool, drawRoundTrip func(seat int) time.Duration) {
	var idleAt [seatCount]time.Duration
	seats := make([]int, seatCount)
	for seat := range seats {
		if seats[seat] = seat; hasAborted[seat] {
			idleAt[seat] = noReply
		}
	}
	for sessionIndex := 0; ; sessionIndex++ {
		slices.SortStableFunc(seats, func(a, b int) int { return int(idleAt[a] - idleAt[b]) })
		signers, startedAt, endsAt := seats[:quorumSize], idleAt[seats[quorumSize-1]], time.Duration(0)
		o.shareCount += quorumSize
		needsAbort := liars == strategyAbortAtOnce || liars == strategyAbortOncePerRound && sessionIndex == 0
		for _, seat := range signers {
			if idleAt[seat] = startedAt + drawRoundTrip(seat); needsAbort && seat < liarCount {
				idleAt[seat], hasAborted[seat], needsAbort = noReply, true, false
			}
			endsAt = max(endsAt, idleAt[seat])
		}
		if endsAt != noReply {
			o.roundDurations = append(o.roundDurations, endsAt)
			return
		}
	}
}

func (o *epochOutcome) formatSummary() string {
	slices.Sort(o.roundDurations)
	roundCount := len(o.roundDurations)
	timelyCount, _ := slices.BinarySearch(o.roundDurations, slotDuration)
	return fmt.Sprintf("round p50=%v p99=%v, longer than a slot=%.1f%%", o.roundDurations[roundCount/2].Round(time.Millisecond),
		o.roundDurations[roundCount*99/100].Round(time.Millisecond), 100*float64(roundCount-timelyCount)/float64(roundCount))
}
