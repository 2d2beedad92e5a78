package main

import (
	"fmt"
	"math"
)

const (
	// A rate is sustained if 99% of its lookups are complete within maxSustainedLatencyMillis.
	maxSustainedLatencyMillis = 1000
	// targetUtilization is the share of the cores that each extrapolation aims at.
	targetUtilization = 0.85
	// The search ends when the next rate would be less than minRateGain times the best, or after maxTrialCount runs.
	minRateGain   = 1.15
	maxTrialCount = 6
)

func (f *figures) isSustained() bool {
	return f.LatencyMillis.P99 != nil && *f.LatencyMillis.P99 <= maxSustainedLatencyMillis
}

// findSaturation returns the trial with the highest sustained rate. It raises the rate in proportion
// to the idle cores, and bisects once a rate has failed.
func findSaturation(rateScale float64, coreCount int, runTrial func(rateScale float64) (trial, error)) (trial, error) {
	var best trial
	lowestFailedScale := math.Inf(1)
	for trialCount := 0; trialCount < maxTrialCount && rateScale >= minRateGain*best.rateScale; trialCount++ {
		result, err := runTrial(rateScale)
		if err != nil {
			return trial{}, err
		}
		if result.isSustained() {
			best = result
		} else {
			lowestFailedScale = rateScale
		}
		if best.rateScale == 0 {
			rateScale /= 2
			continue
		}
		extrapolated := best.rateScale * targetUtilization * float64(coreCount) / best.computeBusyCores()
		rateScale = math.Round(1000*min(extrapolated, math.Sqrt(best.rateScale*lowestFailedScale))) / 1000
	}
	if best.rateScale == 0 {
		return trial{}, fmt.Errorf("no rate was sustained, down to rate_scale=%g", lowestFailedScale)
	}
	return best, nil
}
