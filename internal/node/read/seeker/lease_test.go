package seeker_test

import (
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// steppingClock advances by step once it has been read readLimit times with isArmed set. That stands for
// a slow computation, which takes no virtual time.
type steppingClock struct {
	step      time.Duration
	readLimit int32
	readCount atomic.Int32
	isArmed   atomic.Bool
}

func (c *steppingClock) readTime() time.Time {
	if c.isArmed.Load() && c.readCount.Add(1) > c.readLimit {
		return time.Now().Add(c.step)
	}
	return time.Now()
}

// Checking the false endorsements of 10,000 providers takes a draw about 2 s.
func TestLeaseThatEndsDuringDrawIsNotReturned(t *testing.T) {
	for name, isLocal := range map[string]bool{"local replica": true, "network": false} {
		t.Run(name, func(t *testing.T) {
			runOnNetwork(t, readnet.Options{ProviderCount: 5}, func(t *testing.T, network *readnet.Network) {
				clock := &steppingClock{step: 2 * time.Second, readLimit: 2} // one draw precedes the signature checks, and one follows
				client := network.NewSeeker(func(config *seeker.Config) { config.Now = clock.readTime })
				if isLocal {
					clock.readLimit = 1
					defer client.Follow(network.Topic).Close()
				}
				network.Register(5, shortLease, record.Content{})
				time.Sleep(shortLease - 1500*time.Millisecond)
				options := seeker.SampleOptions{Count: 6}
				requireSample(t, client, network.Topic, options, 6)
				clock.isArmed.Store(isLocal)
				network.Intercept(func(_ int, request, response []byte) []byte {
					clock.isArmed.CompareAndSwap(false, rpc.FetchRanks.Matches(request))
					return response
				})
				requireSample(t, client, network.Topic, options, 5)
			})
		})
	}
}
