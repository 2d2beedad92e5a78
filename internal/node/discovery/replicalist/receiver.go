package replicalist

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
)

const (
	// maxWaitingOfferCount bounds the offers that wait for their header, and maxOfferWait the time for which they do.
	maxWaitingOfferCount = 64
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
	// The offers of the authorities have their own queue, because each is sent once and anyone can fill the other.
	offers, authorityOffers chan *message.PageOffer

	// The other fields belong to Run.
	waiting []waitingOffer
	// forwarded holds, by list, the draw whose page the host has passed on.
	forwarded map[epoch.ListID]epoch.ListInfo
}

type waitingOffer struct {
	*message.PageOffer
	expiresAt       time.Time
	isFromAuthority bool
}

// NewReceiver adds the handler for offers to the Mux of cache, which must have one and a Client. getAddress returns the host's public address.
func NewReceiver(cache *Cache, headers HeaderSource, getAddress func() netip.AddrPort) *Receiver {
	r := &Receiver{
		cache: cache, headers: headers, getAddress: getAddress, forwarded: make(map[epoch.ListID]epoch.ListInfo),
		offers: make(chan *message.PageOffer, maxWaitingOfferCount), authorityOffers: make(chan *message.PageOffer, maxWaitingOfferCount),
	}
	rpc.OfferPage.Handle(cache.config.Mux, r.handleOffer)
	return r
}

func (r *Receiver) handleOffer(_ context.Context, from netip.AddrPort, offer *message.PageOffer) (*rpc.Empty, error) {
	queue := r.offers
	if slices.Contains(r.cache.config.ListAuthorities(), from) {
		queue = r.authorityOffers
	}
	select {
	case queue <- offer:
		return &rpc.Empty{}, nil
	default:
		return nil, rpc.ErrOverloaded
	}
}

// Run processes offers, and confirms the host's slots after each draw, until ctx ends. It uses no timer while neither is due.
func (r *Receiver) Run(ctx context.Context) {
	refreshes := retryTimer{backoff: request.Backoff{Initial: minRefreshDelay, Max: maxRefreshDelay}}
	confirmations := retryTimer{backoff: request.Backoff{Initial: 2 * minConfirmationDelay, Max: maxConfirmationDelay}}
	for ctx.Err() == nil {
		changed, header := r.headers.Changed(), r.headers.GetLatestHeader()
		r.waiting = slices.DeleteFunc(r.waiting, func(offer waitingOffer) bool {
			return r.applyOffer(header, offer.PageOffer) || time.Now().After(offer.expiresAt)
		})
		refreshes.setActive(len(r.waiting) > 0)
		confirmations.setActive(len(r.listUnconfirmedSlots(header)) > 0)
		select {
		case <-ctx.Done():
		case <-changed:
		case offer := <-r.offers:
			r.addOffer(header, offer, false)
		case offer := <-r.authorityOffers:
			r.addOffer(header, offer, true)
		case <-refreshes.expired:
			refreshes.expired = nil
			r.refreshHeader(ctx)
		case <-confirmations.expired:
			confirmations.expired = nil
			r.confirmSlots(ctx, header)
		}
	}
}

// addOffer applies offer or lets it wait. Beyond maxWaitingOfferCount it drops the oldest offer, and that of an authority last.
func (r *Receiver) addOffer(header *epoch.Header, offer *message.PageOffer, isFromAuthority bool) {
	if r.applyOffer(header, offer) {
		return
	}
	if r.waiting = append(r.waiting, waitingOffer{offer, time.Now().Add(maxOfferWait), isFromAuthority}); len(r.waiting) > maxWaitingOfferCount {
		index := max(slices.IndexFunc(r.waiting, func(other waitingOffer) bool { return !other.isFromAuthority }), 0)
		r.waiting = slices.Delete(r.waiting, index, index+1)
	}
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
