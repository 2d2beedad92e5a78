package server

import (
	"math"
	"time"
)

// estimateWindows are the time constants of a loadEstimate. The short ones detect a surge, and the last is accurate.
var estimateWindows = [...]time.Duration{500 * time.Millisecond, 2500 * time.Millisecond, 12 * time.Second}

// loadEstimate derives a topic's lookups per second from the reports that one server receives. Any server
// can activate replicas, so their number follows the highest estimate among thousands. Servers therefore
// act on confidence bounds. The zero value is ready for use.
type loadEstimate struct {
	updatedAt time.Time
	// weights and counts are sums over the reports, which decay with each of estimateWindows.
	weights, counts [len(estimateWindows)]float64
}

// addReport advances e to now, and adds a report that stands for weight lookups unless that is 0.
func (e *loadEstimate) addReport(weight int, now time.Time) {
	elapsed := max(now.Sub(e.updatedAt), 0)
	for i, window := range estimateWindows {
		decay := math.Exp(-elapsed.Seconds() / window.Seconds())
		e.weights[i], e.counts[i] = e.weights[i]*decay+float64(weight), e.counts[i]*decay+float64(min(weight, 1))
	}
	e.updatedAt = now
}

// computeBounds returns a range that holds the true rate for about 99% of the servers.
func (e *loadEstimate) computeBounds() (minRate, maxRate float64) { return e.computeBoundsFrom(0) }

// computeBoundsFrom is computeBounds without the windows before firstWindow.
func (e *loadEstimate) computeBoundsFrom(firstWindow int) (minRate, maxRate float64) {
	const deviationCount, surgeMargin = 2.5, 1.5
	for i := firstWindow; i < len(estimateWindows); i++ {
		// A decaying sum of n Poisson arrivals has the relative standard deviation 1/sqrt(2n).
		rate, margin := e.weights[i]/estimateWindows[i].Seconds(), deviationCount/math.Sqrt(2*max(e.counts[i], 1))
		minRate, maxRate = max(minRate, rate*(1-margin)), rate*(1+margin)
	}
	return minRate, max(maxRate, surgeMargin*minRate) // The last window lags behind a surge.
}
