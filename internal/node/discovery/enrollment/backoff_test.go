package enrollment

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/transport"
)

func TestConcurrentRequestsDoNotMultiplyTheBackoffOfAShortOutage(t *testing.T) {
	// The third retry follows the outage, and comes at most 0.5 s + 1 s + 2 s after the first failure.
	const requestCount, outageDuration, maxDelay = 8, time.Second, 4 * time.Second
	d := newMockDirectory(t)
	var isDown atomic.Bool
	d.rewrite = func(int, *message.CheckInResponse) bool { return !isDown.Load() }
	d.runClient(t, func(ctx context.Context, client *Client) {
		time.Sleep(time.Second) // for the admission
		isDown.Store(true)
		time.AfterFunc(outageDuration, func() { isDown.Store(false) })
		var requests sync.WaitGroup
		for range requestCount {
			requests.Go(func() {
				startedAt := time.Now()
				if _, err := client.RequestTicket(ctx, record.TopicID{}, 1); err != nil || time.Since(startedAt) > maxDelay {
					t.Errorf("err=%v after %s, expected a ticket within maxDelay=%s", err, time.Since(startedAt), maxDelay)
				}
			})
		}
		requests.Wait()
	})
}

func TestDelayedTicketIsCollectedBeforeItsRenewalIsDue(t *testing.T) {
	const requestCount, ticketLifetime, grantDelay = 20, 8 * time.Second, 20 * time.Second
	d := newMockDirectory(t)
	d.genesis.Parameters.TicketLifetime = ticketLifetime.Milliseconds()
	var isPending atomic.Bool
	d.rewrite = func(_ int, response *message.CheckInResponse) bool {
		if isPending.Load() && response.Ticket != nil {
			response.Outcome, response.Ticket = message.OutcomePending, nil
		}
		return true
	}
	d.runClient(t, func(ctx context.Context, client *Client) {
		isPending.Store(true)
		time.AfterFunc(grantDelay, func() { isPending.Store(false) })
		ctx, cancel := context.WithTimeout(ctx, grantDelay+ticketLifetime/4)
		defer cancel()
		var requests sync.WaitGroup
		for range requestCount {
			requests.Go(func() {
				if _, err := client.RequestTicket(ctx, record.TopicID{}, 1); err != nil {
					t.Errorf("err=%v, expected a ticket within a quarter of ticketLifetime=%s after its grant", err, ticketLifetime)
				}
			})
		}
		requests.Wait()
	})
}

func TestOnlyPeersOutsideTheSampleBackOffFurtherInAnOverload(t *testing.T) {
	const shortDelay, longDelay, failureCount = 20 * time.Second, time.Minute, 10
	overloadError := &transport.OverloadError{RetryAfter: time.Second}
	for name, test := range map[string]struct {
		sample     *epoch.RosterSample
		isOnRoster bool
		err        error
		maxDelay   time.Duration
	}{
		"outside the sample":     {sample: &epoch.RosterSample{}, err: overloadError, maxDelay: longDelay},
		"timeout":                {sample: &epoch.RosterSample{}, err: transport.ErrTimeout, maxDelay: shortDelay},
		"on the roster":          {sample: &epoch.RosterSample{}, isOnRoster: true, err: overloadError, maxDelay: shortDelay},
		"selected by the sample": {sample: &epoch.RosterSample{Threshold: 1 << 32}, err: overloadError, maxDelay: shortDelay},
		"no sample":              {err: overloadError, maxDelay: shortDelay},
	} {
		synctest.Test(t, func(t *testing.T) {
			client := &Client{config: Config{Genesis: newMockDirectory(t).genesis}, sample: test.sample, status: Status{Reachable: true}}
			s := newSession(epoch.Authority{})
			s.response.Reachable = test.isOnRoster
			var delay time.Duration
			for range failureCount {
				delay = client.recordOutcome(s, nil, test.err)
				time.Sleep(delay)
			}
			if delay < test.maxDelay/2 || delay > test.maxDelay {
				t.Errorf("%s: delay=%s, expected between half and all of maxDelay=%s", name, delay, test.maxDelay)
			}
		})
	}
}
