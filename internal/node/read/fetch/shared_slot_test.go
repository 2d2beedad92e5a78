package fetch

import "testing"

// Each quarter of the slots expects 10,000 of the clients, with a standard deviation of 87. The tolerance is over 11 of those.
func TestSlotsStayUniformThroughChangesOfTheServerCount(t *testing.T) {
	const clientCount, tolerance = 40_000, 1_000
	choices, previousCount := make([]serverChoice, clientCount), 0
	for _, serverCount := range []int{8, 16, 64, 296, 96} {
		var quarterCounts [4]int
		movedCount := 0
		for index := range choices {
			choice := &choices[index]
			choice.isMoving = false
			if choice.updateSlot(serverCount); choice.isMoving {
				movedCount++
			}
			quarterCounts[4*choice.slot/serverCount]++
		}
		for quarter, count := range quarterCounts {
			if max(count-clientCount/4, clientCount/4-count) > tolerance {
				t.Errorf("serverCount=%d: quarter=%d has clientCount=%d, expected %d", serverCount, quarter, count, clientCount/4)
			}
		}
		if expected := clientCount * max(serverCount-previousCount, 0) / serverCount; max(movedCount-expected, expected-movedCount) > tolerance {
			t.Errorf("serverCount=%d: movedCount=%d, expected %d", serverCount, movedCount, expected)
		}
		previousCount = serverCount
	}
}
