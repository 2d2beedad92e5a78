package clock

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/message"
)

func (f *fixture) proveTime(t *testing.T, authorityIndex int, nonce [16]byte) *message.TimeProof {
	proof, err := f.batchers[authorityIndex].proveTime(t.Context(), nonce)
	if err != nil {
		t.Error(err)
	}
	return &proof
}

func TestOneAuthorityCorrectsManyClocksDespiteLyingCosigner(t *testing.T) {
	const clientCount, arrivalInterval = 301, 3 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, -20*time.Second)
		f.addAuthorities([]time.Duration{0, -20 * time.Second, 0, 0})
		var clients sync.WaitGroup
		for range clientCount {
			clients.Go(func() {
				client := New(f.config)
				nonce, finishReading := client.startProofReading()
				finishReading(f.proveTime(t, 0, nonce))
				if clockError := time.Until(client.Now()); !client.IsSynchronized() || clockError.Abs() > batchInterval {
					t.Errorf("synchronized=%t, clockError=%v", client.IsSynchronized(), clockError)
				}
			})
			time.Sleep(arrivalInterval)
		}
		clients.Wait()
		if limit := int64(3 * (2 + clientCount*arrivalInterval/batchInterval)); f.network.CallCount.Load() > limit {
			t.Errorf("callCount=%d among the authorities, limit is %d", f.network.CallCount.Load(), limit)
		}
	})
}

// Authority 0 lies by as much as the client's clock is slow, and holds a genuine proof of that time.
func TestLyingAuthorityCannotConfirmSlowClock(t *testing.T) {
	const lag = 30 * time.Second
	for name, forgeProof := range map[string]func(fresh, recorded *message.TimeProof){
		"honest cosigner": func(_, _ *message.TimeProof) {},
		"replayed proof":  func(fresh, recorded *message.TimeProof) { *fresh = *recorded },
		"replayed cosigners": func(fresh, recorded *message.TimeProof) {
			fresh.Timestamps = append(fresh.Timestamps[:1], recorded.Timestamps...)
		},
		"repeated signature":  func(fresh, _ *message.TimeProof) { fresh.Timestamps = slices.Repeat(fresh.Timestamps[:1], 4) },
		"truncated path hash": func(fresh, _ *message.TimeProof) { fresh.Path = []byte{1} },
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, -lag)
			f.addAuthorities([]time.Duration{-lag, 0, 0, 0})
			recorded := f.proveTime(t, 1, [16]byte{})
			time.Sleep(lag)
			nonce, finishReading := f.startProofReading()
			proof := f.proveTime(t, 0, nonce)
			backdated := signTimestamp(f.config.Network, f.batchers[0].Key, newRootRequest(hashPair(nonce[:], nil)), time.Now().Add(-lag))
			proof.Timestamps[0] = newSignedTimestamp(f.authorities[0].Key, backdated)
			forgeProof(proof, recorded)
			if finishReading(proof); f.IsSynchronized() {
				t.Errorf("%s: the clock is synchronized with clockError=%v", name, time.Until(f.Now()))
			}
		})
	}
}
