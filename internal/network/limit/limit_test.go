package limit

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

func TestGetHost(t *testing.T) {
	for _, test := range []struct {
		first, second string
		isSameHost    bool
	}{
		{"192.0.2.1:1", "192.0.2.1:2", true},
		{"192.0.2.1:1", "[::ffff:192.0.2.1]:2", true},
		{"192.0.2.1:1", "192.0.2.2:1", false},
		{"[2001:db8::1]:1", "[2001:db8::ffff:2]:2", true},
		{"[2001:db8::1]:1", "[2001:db8:0:1::1]:1", false},
		{"127.0.0.1:1", "127.0.0.1:2", false},
		{"10.0.0.1:1", "10.0.0.1:2", false},
	} {
		isSameHost := GetHost(netip.MustParseAddrPort(test.first)) == GetHost(netip.MustParseAddrPort(test.second))
		if isSameHost != test.isSameHost {
			t.Errorf("%+v: isSameHost=%t", test, isSameHost)
		}
	}
}

func TestKeyedAllowsBurstAndRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewKeyed[string](10, 20, 4)
		allowedCount := 0
		for range 30_001 {
			if limiter.Allow("heavy", 1) {
				allowedCount++
			}
			time.Sleep(time.Millisecond)
		}
		if allowedCount != 20+300 || !limiter.Allow("other", 20) {
			t.Errorf("allowedCount=%d, expected 320 and a full bucket for another key", allowedCount)
		}
	})
}

func TestKeyedRepaysDebt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewKeyed[string](10, 20, 4)
		limiter.Charge("key", 50)
		if delay := limiter.GetDelay("key"); delay != 3*time.Second || limiter.Allow("key", 1) {
			t.Errorf("delay=%s, expected 3s and a refusal", delay)
		}
		time.Sleep(3100 * time.Millisecond)
		if delay := limiter.GetDelay("key"); delay != 0 || !limiter.Allow("key", 1) {
			t.Errorf("delay=%s, expected 0s and one token", delay)
		}
	})
}

func TestFullTableStillLimitsOldAndNewKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxKeyCount, oldKey, newKey = 64, -1, -2
		limiter := NewKeyed[int](1, 10, maxKeyCount)
		limiter.Charge(oldKey, 10)
		for key := range 100 * maxKeyCount {
			limiter.Charge(key, 5)
		}
		limiter.Charge(newKey, 10)
		if limiter.Allow(oldKey, 1) || limiter.Allow(newKey, 1) || len(limiter.fullAt) > maxKeyCount {
			t.Errorf("an empty bucket was evicted, or keyCount=%d exceeds %d", len(limiter.fullAt), maxKeyCount)
		}
		time.Sleep(sweepInterval)
		limiter.Charge(newKey, 1)
		if len(limiter.fullAt) != 1 {
			t.Errorf("keyCount=%d after all buckets refilled, expected 1", len(limiter.fullAt))
		}
	})
}

func TestDebtIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewKeyed[string](1, 1, 1)
		limiter.Charge("key", 1e6)
		if delay := limiter.GetDelay("key"); delay != maxDebtFactor*time.Second {
			t.Errorf("delay=%s, expected %ds", delay, maxDebtFactor)
		}
	})
}

func TestGreedyKeysCannotExhaustSemaphore(t *testing.T) {
	const capacity, greedyCount = 1000, 100
	semaphore := NewSemaphore[int](capacity)
	for key := range greedyCount {
		for range capacity {
			semaphore.TryAcquire(key, 1)
		}
	}
	if held := semaphore.GetHeldAmount(0); held < capacity/6 || !semaphore.TryAcquire(greedyCount, 1) {
		t.Errorf("the first key holds %d units, expected at least %d and one unit for a new key", held, capacity/6)
	}
	for key := range greedyCount + 1 {
		semaphore.Release(key, semaphore.GetHeldAmount(key))
	}
	if semaphore.free != capacity || len(semaphore.held) != 0 {
		t.Errorf("free=%d, keyCount=%d after all releases", semaphore.free, len(semaphore.held))
	}
}
