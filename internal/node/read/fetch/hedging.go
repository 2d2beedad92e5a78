package fetch

import (
	"sync"
	"time"
)

const (
	// initialHedgeDelay applies until a request has succeeded.
	initialHedgeDelay = 150 * time.Millisecond
	// minHedgeDelay keeps scheduling noise on a fast network from multiplying the load.
	minHedgeDelay = 100 * time.Millisecond
	// maxHedgeDelay bounds what servers gain by delaying their responses.
	maxHedgeDelay = 600 * time.Millisecond
	// congestedRoundTrip is more than distance explains for the fastest of several servers.
	congestedRoundTrip = 300 * time.Millisecond
)

// roundTripEstimator smooths the durations of pin requests, with the gains of RFC 6298.
type roundTripEstimator struct {
	mutex               sync.Mutex
	smoothed, variation time.Duration
}

func (e *roundTripEstimator) addSample(sample time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if sample = min(sample, maxHedgeDelay); e.smoothed == 0 {
		e.smoothed = sample
	}
	e.variation += ((sample - e.smoothed).Abs() - e.variation) / 4
	e.smoothed += (sample - e.smoothed) / 8
}

// getHedgeDelay returns the time after which a request of one round trip counts as withheld.
func (e *roundTripEstimator) getHedgeDelay() time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.smoothed == 0 {
		return initialHedgeDelay
	}
	return min(max(e.smoothed+max(e.smoothed/4, e.variation), minHedgeDelay), maxHedgeDelay)
}

// fetchPlan says how many servers a fetch asks at once and per hedge, and what round trip it expects.
type fetchPlan struct {
	initialCount, hedgeCount int
	roundTrip                time.Duration
}

// planFetch spends requests where servers are failing, and saves them where servers are busy.
func planFetch(winner *offer, wereServersSilent bool) fetchPlan {
	switch {
	case winner.roundTrip > congestedRoundTrip:
		return fetchPlan{1, 1, 2 * winner.roundTrip}
	case winner.servesRecords:
		return fetchPlan{1, pinRaceWidth - 1, winner.roundTrip}
	case wereServersSilent:
		return fetchPlan{pinRaceWidth, pinRaceWidth, winner.roundTrip}
	default: // The server has not answered yet, and may be on another continent.
		return fetchPlan{1, pinRaceWidth - 1, max(winner.roundTrip, min(winner.longRoundTrip, congestedRoundTrip))}
	}
}
