package fetch

import (
	"context"
	"errors"
	"net/netip"
	"sync"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/network/hedge"
)

// backgroundTask runs at most one function at a time. The zero value is ready for use.
type backgroundTask struct {
	mutex    sync.Mutex
	cancel   context.CancelFunc // nil unless a function is running
	isClosed bool
	running  sync.WaitGroup
}

// tryStart does nothing if a function is running or t is closed.
func (t *backgroundTask) tryStart(run func(context.Context)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.cancel != nil || t.isClosed {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	t.cancel = cancel
	t.running.Go(func() {
		defer cancel()
		run(ctx)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.cancel = nil
	})
}

func (t *backgroundTask) close() {
	t.mutex.Lock()
	if t.isClosed = true; t.cancel != nil {
		t.cancel()
	}
	t.mutex.Unlock()
	t.running.Wait()
}

// prefetchDescriptor accepts the offer of the next epoch's descriptor. It first waits for the
// records of the current lookup, which use the same link.
func (c *Client) prefetchDescriptor(server netip.AddrPort, digest merkle.Hash) {
	c.prefetch.tryStart(func(ctx context.Context) {
		if hedge.Sleep(ctx, maxHedgeDelay) != nil {
			return
		}
		// After any failure, a later lookup obtains the descriptor.
		if err := c.config.Resolver.FetchOfferedDescriptor(ctx, server, digest); errors.Is(err, codec.ErrMalformed) {
			_ = c.banServer(server, err)
		}
	})
}
