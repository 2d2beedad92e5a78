package enrollment

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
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
