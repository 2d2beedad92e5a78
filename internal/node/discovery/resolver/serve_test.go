package resolver

import "testing"

func TestSlowPeersUploadFewerDescriptors(t *testing.T) {
	for bitsPerSecond, expected := range map[int]int{0: 10_000, 4_250_000: 10_000, 1 << 20: 40_000, 1000: uploadBurstBytes} {
		if actual := computeUploadCharge(10_000, bitsPerSecond); actual != expected {
			t.Errorf("bitsPerSecond=%d: charge=%d, expected %d", bitsPerSecond, actual, expected)
		}
	}
}
