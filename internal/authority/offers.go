package authority

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"sync"

	"golang.org/x/time/rate"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/discovery/replicalist"
)

const (
	// offersPerSecond offers take about 2 Mbit/s.
	offersPerSecond, offerBurst = 400, 32
	// minOffersPerPage hosts of each new page get it from the authorities and pass it on. With 20% liars, none
	// of them does with probability 0.16%; the check-ins of the page's hosts then repair that.
	minOffersPerPage   = 4
	maxQueuedHostCount = 4096
)

// listedHost is a holder of slots in the published lists.
type listedHost struct {
	offers []*message.PageOffer
	// isInformed is set once offers are queued for the run of the host with runID.
	isInformed bool
	runID      uint32
}

// offerSender serves the pages of the latest replica lists, and tells their hosts of their slots.
type offerSender struct {
	client    *rpc.Client
	cache     *replicalist.Cache
	limiter   *rate.Limiter
	hostQueue chan netip.AddrPort

	mutex sync.Mutex
	// published is replaced, and never modified. Only replaceLists does that, so it reads without mutex.
	published map[epoch.ListID]publishedList
	hosts     map[netip.AddrPort]*listedHost
	// isQueued holds the elements of hostQueue, so that one host cannot fill it.
	isQueued map[netip.AddrPort]bool
}

type publishedList struct {
	info      epoch.ListInfo
	addresses epoch.AddressList
	offers    []*message.PageOffer // by page index
}

func newOfferSender(client *rpc.Client, cache *replicalist.Cache) *offerSender {
	return &offerSender{
		client: client, cache: cache, limiter: rate.NewLimiter(offersPerSecond, offerBurst),
		hostQueue: make(chan netip.AddrPort, maxQueuedHostCount), isQueued: make(map[netip.AddrPort]bool),
	}
}

// publishLists follows the ledger until ctx ends.
func (a *Authority) publishLists(ctx context.Context) {
	for generation := uint64(0); ctx.Err() == nil; {
		committed, lists := a.engine.Committed(), make(map[epoch.ListID]publishedList)
		var index, authorityCount int
		var header *epoch.Header
		var isCurrent bool // An authority that catches up serves its lists, but offers none.
		a.engine.ViewLedger(func(l *ledger.Ledger) {
			if latest := l.GetLatestHeader(); latest != nil && latest.Generation != generation && !a.engine.IsSuperseded(l) {
				header, index, authorityCount, isCurrent = latest, a.signer.FindIndex(l), len(l.Authorities()), a.isCurrent(l)
				for id, info := range latest.IterateLists() {
					lists[id] = publishedList{info: info, addresses: l.GetListAddresses(info)}
				}
			}
		})
		if header != nil {
			generation = header.Generation
			if offers := a.offers.replaceLists(generation, lists); len(offers) > 0 && index >= 0 && isCurrent {
				logLists(a.config.Logger, header, len(lists))
				a.goroutines.Go(func() { a.offers.seedPages(ctx, offers, index, authorityCount) })
			}
		}
		select {
		case <-ctx.Done():
		case <-committed:
		}
	}
}

func logLists(logger *slog.Logger, header *epoch.Header, listCount int) {
	var regions []string
	for index, center := range header.Regions {
		var milliseconds []int64
		for _, roundTrip := range center {
			milliseconds = append(milliseconds, int64(roundTrip)*epoch.RoundTripUnit.Milliseconds())
		}
		regions = append(regions, fmt.Sprintf("%d slots at %v ms", header.SharedStripes.Lists[0][index].Length, milliseconds))
	}
	logger.Info("replica lists published", "generation", header.Generation, "list_count", listCount, "regions", strings.Join(regions, ", "))
}

// replaceLists publishes lists, which are those of generation. It returns the offers of the new ones, first pages first.
func (s *offerSender) replaceLists(generation uint64, lists map[epoch.ListID]publishedList) (newOffers []*message.PageOffer) {
	for id, list := range lists {
		if previous := s.published[id]; previous.info == list.info {
			lists[id] = previous
			continue
		}
		_, pages := epoch.BuildListPages(list.addresses)
		if err := s.cache.AddPages(id, list.info, pages...); err != nil {
			panic(fmt.Sprintf("directory: the ledger produced an invalid list=%s: %v", id, err))
		}
		for _, page := range pages {
			list.offers = append(list.offers, &message.PageOffer{Generation: generation, List: id, Page: page})
		}
		lists[id], newOffers = list, append(newOffers, list.offers...)
	}
	if len(newOffers) > 0 || len(lists) != len(s.published) {
		s.replaceHosts(lists)
	}
	s.mutex.Lock()
	s.published = lists
	s.mutex.Unlock()
	slices.SortFunc(newOffers, func(a, b *message.PageOffer) int { return cmp.Compare(a.Page.Index, b.Page.Index) })
	return newOffers
}

// replaceHosts indexes lists by address. A host without a new slot remains informed, because it confirms its slots itself.
func (s *offerSender) replaceHosts(lists map[epoch.ListID]publishedList) {
	hosts := make(map[netip.AddrPort]*listedHost)
	for id, list := range lists {
		previous := s.published[id].addresses
		for slot, address := range list.addresses {
			if hosts[address] == nil {
				hosts[address] = &listedHost{isInformed: true}
			}
			host := hosts[address]
			host.offers = append(host.offers, list.offers[slot/epoch.ListPageLength])
			host.isInformed = host.isInformed && slot < len(previous) && previous[slot] == address
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for address, previous := range s.hosts {
		if host := hosts[address]; host != nil {
			host.isInformed, host.runID = host.isInformed && previous.isInformed, previous.runID
		}
	}
	s.hosts = hosts
}

// isSuperseded reports whether a later draw has changed or removed the list of offer.
func (s *offerSender) isSuperseded(offer *message.PageOffer) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.published[offer.List].offers
	return len(current) == 0 || current[0].Generation != offer.Generation
}

// seedPages sends each of offers that is still current to hosts of its page that pass it on. Each authority chooses other hosts.
func (s *offerSender) seedPages(ctx context.Context, offers []*message.PageOffer, index, authorityCount int) {
	for _, offer := range offers {
		if s.isSuperseded(offer) {
			continue
		}
		forAll, addresses := *offer, offer.Page.Addresses
		forAll.IsForAll = true
		for offset := index; offset < min(max(minOffersPerPage, authorityCount), len(addresses)); offset += authorityCount {
			if s.limiter.Wait(ctx) != nil {
				return
			}
			rpc.OfferPage.Send(s.client, &forAll, addresses[(int(offer.Generation%epoch.ListPageLength)+offset)%len(addresses)])
		}
	}
}

// recordCheckIn queues the offers of the host at address if it has a new slot, or has restarted as runID.
func (s *offerSender) recordCheckIn(address netip.AddrPort, runID uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if host := s.hosts[address]; host != nil && (!host.isInformed || host.runID != runID) && !s.isQueued[address] {
		select {
		case s.hostQueue <- address:
			host.isInformed, host.runID, s.isQueued[address] = true, runID, true
		default: // the next check-in tries again
		}
	}
}

// sendQueuedOffers runs until ctx ends.
func (s *offerSender) sendQueuedOffers(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case address := <-s.hostQueue:
			s.mutex.Lock()
			delete(s.isQueued, address)
			offers := cmp.Or(s.hosts[address], &listedHost{}).offers
			s.mutex.Unlock()
			for _, offer := range offers {
				if s.limiter.Wait(ctx) == nil {
					rpc.OfferPage.Send(s.client, offer, address)
				}
			}
		}
	}
}
