//go:build long

package sampling

import "testing"

func TestLapsedLeasesKeepSharesOfLargeTopic(t *testing.T) {
	checkShareWithLapses(t, 25, 12, 50)
	checkShareWithLapses(t, maxCensusPopulation/4+1, 14, 4)
	checkShareWithLapses(t, maxCensusPopulation/4+1, 14, 50)
	checkShareWithLapses(t, 500, 250, 50)
}
