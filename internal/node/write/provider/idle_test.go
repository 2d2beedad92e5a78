package provider_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/node/discovery/address"
	"example.com/cohortnet/internal/node/write/provider"
)

// idleLease makes the poll interval of an idle worker much longer than the interval of the peer's clock checks.
const idleLease = 10 * time.Minute

// startIdleProvider returns a harness with a confirmed registration, whose local clock is readClock.
func startIdleProvider(t *testing.T, readClock func() time.Time) *harness {
	t.Helper()
	h := newHarness(t, nil)
	h.network.StopPeer(memberCount)
	h.network.GetConfig(memberCount).Now = readClock
	h.network.RestartPeer(memberCount)
	h.Peer = h.network.Peers[memberCount]
	time.Sleep(settleTime)
	h.requireNoError(h.advertiseContent(provider.Advertisement{Capacity: 1, Lease: idleLease, Addresses: []string{"/ip4/127.0.0.1/udp/1"}}))
	time.Sleep(settleTime)
	return h
}

func TestIdleRegistrationRarelyReadsTheClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration, maxReadCount = time.Minute, 120
		var readCount atomic.Int64
		startIdleProvider(t, func() time.Time { readCount.Add(1); return time.Now() })
		readCount.Store(0)
		time.Sleep(duration)
		if count := readCount.Load(); count > maxReadCount {
			t.Errorf("readCount=%d in %v, expected at most %d", count, duration, maxReadCount)
		}
	})
}

// A forward step of the wall clock is all that a process sees of a suspension.
func TestIdleRegistrationMeasuresTheClockSoonAfterAStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const step, maxDelay = 20 * time.Second, 5 * time.Second
		var clockError atomic.Int64
		h := startIdleProvider(t, func() time.Time { return time.Now().Add(time.Duration(clockError.Load())) })
		for stepIndex := range 4 {
			clockError.Add(int64(step))
			time.Sleep(maxDelay)
			if offset := time.Until(h.Now()); offset.Abs() > time.Second {
				t.Errorf("stepIndex=%d: the corrected time is wrong by %v after %v", stepIndex, offset, maxDelay)
			}
			time.Sleep(settleTime)
		}
	})
}

func TestIdleRegistrationWithTheDefaultAddressSleepsUntilThatChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration, maxReadCount = time.Minute, 120
		var readCount atomic.Int64
		h := startIdleProvider(t, func() time.Time { readCount.Add(1); return time.Now() })
		h.requireNoError(h.advertiseContent(provider.Advertisement{Capacity: 1, Lease: idleLease}))
		time.Sleep(settleTime)
		readCount.Store(0)
		time.Sleep(duration)
		if count := readCount.Load(); count > maxReadCount {
			t.Errorf("readCount=%d in %v, expected at most %d", count, duration, maxReadCount)
		}

		previous, signedCount := h.Status().PublicAddress, h.countSignedRecords()
		h.isBehindNAT.Store(true)
		for h.Status().PublicAddress == previous {
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(address.CheckInterval)
		if h.countSignedRecords() == signedCount {
			t.Errorf("no record was signed within %v of the change from address=%s", address.CheckInterval, previous)
		}
	})
}
