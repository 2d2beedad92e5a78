package replicalist

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
)

const (
	// maxWaitingOfferCount bounds the offers of one queue that wait for their header, and maxOfferWait the time for which they do.
	maxWaitingOfferCount = 80 // above the 65 lists of a region
	maxOfferWait         = 30 * time.Second
	// Refreshes of the header for such offers are minRefreshDelay to maxRefreshDelay apart. Anyone can send an
	// offer with a generation that does not exist.
	minRefreshDelay, maxRefreshDelay = time.Second, 16 * time.Second
	// A host fetches the page of an unconfirmed slot if no offer has brought it within minConfirmationDelay.
	minConfirmationDelay, maxConfirmationDelay = 30 * time.Second, 2 * time.Minute
	fetchTimeout                               = 5 * time.Second
)

// HeaderSource supplies verified headers. resolver.Resolver implements it.
type HeaderSource interface {
	GetLatestHeader() *epoch.Header
	// Changed returns a channel that is closed at the next new header.
	Changed() <-chan struct{}
	// Refresh asks other peers for newer headers.
	Refresh(ctx context.Context) error
}

// Receiver keeps the pages with a host's own slots in its Cache.
//
// The authorities offer each new page to a few of its hosts, which pass it on to the others. A host that has
// a new slot or has restarted also gets its pages after its next check-in.
type Receiver struct {
	cache      *Cache
	headers    HeaderSource
	getAddress func() netip.AddrPort
	arrived    chan struct{}

	mutex sync.Mutex
	// waiting has a queue for each authority, which sends an offer only once, and one at the zero address for all other senders.
	waiting map[netip.AddrPort][]waitingOffer
	// forwarded holds, by list, the draw whose page the host has passed on.
	forwarded map[epoch.ListID]epoch.ListInfo
}

type waitingOffer struct {
	*message.PageOffer
	expiresAt time.Time
}

// NewReceiver adds the handler for offers to the Mux of cache, which must have one and a Client. getAddress returns the host's public address.
func NewReceiver(cache *Cache, headers HeaderSource, getAddress func() netip.AddrPort) *Receiver {
	r := &Receiver{
		cache: cache, headers: headers, getAddress: getAddress, forwarded: make(map[epoch.ListID]epoch.ListInfo),
		arrived: make(chan struct{}, 1), waiting: make(map[netip.AddrPort][]waitingOffer),
	}
	rpc.OfferPage.Handle(cache.config.Mux, r.handleOffer)
	return r
}

func (r *Receiver) handleOffer(_ context.Context, from netip.AddrPort, offer *message.PageOffer) (*rpc.Empty, error) {
	if !slices.Contains(r.cache.config.ListAuthorities(), from) {
		from = netip.AddrPort{}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	queue := r.waiting[from]
	r.waiting[from] = append(queue[max(len(queue)+1-maxWaitingOfferCount, 0):], waitingOffer{offer, time.Now().Add(maxOfferWait)})
	select {
	case r.arrived <- struct{}{}:
	default:
	}
	return &rpc.Empty{}, nil
}

// Run processes offers, and confirms the host's slots after each draw, until ctx ends. It uses no timer while neither is due.
func (r *Receiver) Run(ctx context.Context) {
	refreshes := retryTimer{backoff: request.Backoff{Initial: minRefreshDelay, Max: maxRefreshDelay}}
	confirmations := retryTimer{backoff: request.Backoff{Initial: 2 * minConfirmationDelay, Max: maxConfirmationDelay}}
	for ctx.Err() == nil {
		changed, header := r.headers.Changed(), r.headers.GetLatestHeader()
		refreshes.setActive(r.applyOffers(header))
		confirmations.setActive(len(r.listUnconfirmedSlots(header)) > 0)
		select {
		case <-ctx.Done():
		case <-changed:
		case <-r.arrived:
		case <-refreshes.expired:
			refreshes.expired = nil
			r.refreshHeader(ctx)
		case <-confirmations.expired:
			confirmations.expired = nil
			r.confirmSlots(ctx, header)
		}
	}
}

// applyOffers removes the offers that are finished under header or have expired, and reports whether others remain.
func (r *Receiver) applyOffers(header *epoch.Header) (isWaiting bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for sender, queue := range r.waiting {
		r.waiting[sender] = slices.DeleteFunc(queue, func(offer waitingOffer) bool {
			return r.applyOffer(header, offer.PageOffer) || time.Now().After(offer.expiresAt)
		})
		if len(r.waiting[sender]) == 0 {
			delete(r.waiting, sender)
		}
	}
	return len(r.waiting) > 0
}

// applyOffer caches the page of offer if it belongs to header and lists the host, and passes it on if that is the
// host's task. It returns false if offer may become valid later. header can be nil.
func (r *Receiver) applyOffer(header *epoch.Header, offer *message.PageOffer) (isFinished bool) {
	if header == nil {
		return false
	}
	info := header.GetListInfo(offer.List)
	if info.VerifyPage(&offer.Page) != nil {
		return offer.Generation <= header.Generation
	}
	// Valid pages of other hosts could evict the own ones. A host that has just started may not know its address yet.
	address := r.getAddress()
	if !slices.Contains(offer.Page.Addresses, address) {
		return false
	}
	r.cache.insertPage(offer.List, info, &offer.Page)
	if offer.IsForAll && r.forwarded[offer.List] != info {
		if len(r.forwarded) >= peerListCount {
			clear(r.forwarded)
		}
		r.forwarded[offer.List] = info
		others := slices.DeleteFunc(slices.Clone(offer.Page.Addresses), func(other netip.AddrPort) bool { return other == address })
		rpc.OfferPage.Send(r.cache.config.Client, &message.PageOffer{Generation: header.Generation, List: offer.List, Page: offer.Page}, others...)
	}
	return true
}

func (r *Receiver) refreshHeader(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	_ = r.headers.Refresh(ctx) // Run retries while offers wait
}

func (r *Receiver) listUnconfirmedSlots(header *epoch.Header) []Slot {
	if header == nil || header.SharedStripes == nil && len(header.TopicStripes) == 0 {
		return nil
	}
	return slices.DeleteFunc(r.cache.ListSlots(header, r.getAddress()), func(slot Slot) bool { return !slot.IsUnconfirmed })
}

func (r *Receiver) confirmSlots(ctx context.Context, header *epoch.Header) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	for _, slot := range r.listUnconfirmedSlots(header) {
		_ = r.cache.FetchPages(ctx, slot.List, header.GetListInfo(slot.List), 1<<(slot.Index/epoch.ListPageLength)) // Run retries
	}
}

// retryTimer expires with growing delays while its task is needed.
type retryTimer struct {
	backoff request.Backoff
	// expired is nil while the timer is stopped.
	expired <-chan time.Time
}

func (t *retryTimer) setActive(isActive bool) {
	if !isActive {
		t.backoff.Reset()
		t.expired = nil
	} else if t.expired == nil {
		t.expired = time.After(t.backoff.NextDelay())
	}
}
