package replicalist_test

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/replicalist"
	"example.com/cohortnet/internal/node/discovery/resolver"
	"example.com/cohortnet/internal/testing/fixture"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/testnet/linknet"
)

const authorityIndex = 5000

var sharedList = epoch.ListID{Stripe: epoch.StripeID{IsShared: true}}

// host is a peer whose header a test sets.
type host struct {
	*replicalist.Cache
	client       *rpc.Client
	mux          *rpc.Mux
	authorities  []netip.AddrPort
	header       atomic.Pointer[epoch.Header]
	changed      chan struct{}
	requestCount atomic.Int32
	refreshCount atomic.Int32
}

func (h *host) GetLatestHeader() *epoch.Header { return h.header.Load() }
func (h *host) Changed() <-chan struct{}       { return h.changed }
func (h *host) Refresh(context.Context) error  { h.refreshCount.Add(1); return nil }

func (h *host) setHeader(header *epoch.Header) {
	h.header.Store(header)
	h.changed <- struct{}{}
}

func startHost(t *testing.T, links *linknet.Network, index int, otherAuthorities ...netip.AddrPort) *host {
	h := &host{mux: rpc.NewMux(record.NetworkID{}), changed: make(chan struct{}, 1)}
	h.authorities = append([]netip.AddrPort{linknet.GetAddress(authorityIndex)}, otherAuthorities...)
	endpoint := links.OpenEndpoint(linknet.GetAddress(index), netem.AccessLink{}, transport.Config{
		Handler: func(ctx context.Context, from netip.AddrPort, request []byte) []byte {
			h.requestCount.Add(1)
			return h.mux.Serve(ctx, from, request)
		},
	})
	h.client = rpc.NewEndpointClient(endpoint, endpoint, record.NetworkID{})
	h.Cache = replicalist.New(replicalist.Config{
		Client: h.client, Mux: h.mux, FilterHints: resolver.FilterHints,
		ListAuthorities: func() []netip.AddrPort { return h.authorities },
	})
	ctx, cancel := context.WithCancel(context.Background())
	var tasks sync.WaitGroup
	receiver := replicalist.NewReceiver(h.Cache, h, func() netip.AddrPort { return linknet.GetAddress(index) })
	tasks.Go(func() { receiver.Run(ctx) })
	t.Cleanup(func() { cancel(); tasks.Wait() })
	return h
}

// newList returns a header whose shared list has the hosts from firstIndex.
func newList(generation uint64, firstIndex, length int) (*epoch.Header, fixture.Lists) {
	header, lists := &epoch.Header{Generation: generation}, make(fixture.Lists)
	for slot := range length {
		lists[sharedList] = append(lists[sharedList], linknet.GetAddress(firstIndex+slot))
	}
	lists.CommitTo(header)
	return header, lists
}

func TestFetchSurvivesFalseAndSilentHolders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		links := linknet.New(t)
		header, lists := newList(1, 100, 1_000)
		info, seeker, liar := header.GetListInfo(sharedList), startHost(t, links, 0), startHost(t, links, 1)
		_, falsePages := epoch.BuildListPages(lists[sharedList][1:])
		rpc.GetListPages.Handle(liar.mux, func(context.Context, netip.AddrPort, *message.ListPagesRequest) (*message.ListPagesResponse, error) {
			return &message.ListPagesResponse{Pages: falsePages[:1]}, nil
		})
		authority := startHost(t, links, authorityIndex)
		if addresses, err := seeker.FetchPrefix(t.Context(), sharedList, info, 100, linknet.GetAddress(1)); !errors.Is(err, replicalist.ErrNotFound) || len(addresses) > 0 {
			t.Errorf("addresses=%v, err=%v without an honest holder", addresses, err)
		}
		lists.AddAllPages(authority.Cache)
		addresses, err := seeker.FetchPrefix(t.Context(), sharedList, info, epoch.MaxListLength, linknet.GetAddress(1), linknet.GetAddress(2))
		if err != nil || !slices.Equal(addresses, lists[sharedList]) {
			t.Errorf("addressCount=%d, err=%v", len(addresses), err)
		}
	})
}

func TestBusyAuthorityNamesHoldersOfThePage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		links := linknet.New(t)
		header, lists := newList(1, 100, epoch.MaxListLength)
		lists.AddAllPages(startHost(t, links, authorityIndex).Cache)
		info, pageCount := header.GetListInfo(sharedList), atomic.Int32{}
		var calls sync.WaitGroup
		for range 40 {
			calls.Go(func() {
				query := &message.ListPagesRequest{Root: info.Root, PageMask: 1<<64 - 1}
				response, err := rpc.GetListPages.Call(t.Context(), links.NewClient(record.NetworkID{}), linknet.GetAddress(authorityIndex), query)
				if err != nil || len(response.Pages) < epoch.MaxListPageCount && !slices.Contains(lists[sharedList], response.Holders[0]) {
					t.Errorf("response=%v, err=%v", response, err)
					return
				}
				pageCount.Add(int32(len(response.Pages)))
			})
		}
		if calls.Wait(); pageCount.Load() > 12*epoch.MaxListPageCount {
			t.Errorf("pageCount=%d, expected at most 12 lists", pageCount.Load())
		}
	})
}

func TestOfferWaitsForItsHeaderAndIsPassedOnOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		links := linknet.New(t)
		header, lists := newList(1, 0, 2)
		first, second, outsider := startHost(t, links, 0), startHost(t, links, 1), startHost(t, links, 2)
		second.setHeader(header)
		outsider.setHeader(header)
		_, pages := epoch.BuildListPages(lists[sharedList])
		for range 3 {
			rpc.OfferPage.Send(second.client, &message.PageOffer{Generation: 1, List: sharedList, Page: pages[0], IsForAll: true}, linknet.GetAddress(0), linknet.GetAddress(2))
		}
		time.Sleep(5 * time.Second)
		if first.refreshCount.Load() == 0 || second.requestCount.Load() > 0 {
			t.Errorf("refreshCount=%d and requestCount=%d before the header", first.refreshCount.Load(), second.requestCount.Load())
		}
		first.setHeader(header)
		time.Sleep(time.Second)
		if outsider.GetPage(sharedList, header.GetListInfo(sharedList), 0) != nil {
			t.Error("a host has cached an offered page that does not list it")
		}
		if slots := second.ListSlots(header, linknet.GetAddress(1)); second.requestCount.Load() != 1 || !slices.Equal(slots, []replicalist.Slot{{List: sharedList, Index: 1}}) {
			t.Errorf("slots=%v after requestCount=%d, expected one of each", slots, second.requestCount.Load())
		}
	})
}

func TestFalseOffersCostFewRefreshes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		links := linknet.New(t)
		header, lists := newList(1, 0, 2)
		victim, client := startHost(t, links, 1), links.NewClient(record.NetworkID{})
		victim.setHeader(header)
		_, pages := epoch.BuildListPages(lists[sharedList][1:])
		for generation := range uint64(600) {
			rpc.OfferPage.Send(client, &message.PageOffer{Generation: generation, List: sharedList, Page: pages[0]}, linknet.GetAddress(1))
			time.Sleep(100 * time.Millisecond)
		}
		if slots := victim.ListSlots(header, linknet.GetAddress(1)); len(slots) > 0 || victim.refreshCount.Load() > 12 {
			t.Errorf("slots=%v, refreshCount=%d, expected none and at most 12", slots, victim.refreshCount.Load())
		}
	})
}

func TestHostConfirmsItsSlotWithoutAnOffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		links := linknet.New(t)
		_, lists := newList(1, 0, 2)
		hosts := []*host{startHost(t, links, 0), startHost(t, links, 1)}
		lists.AddOwnPages(func(address netip.AddrPort) *replicalist.Cache { return hosts[address.Port()-1].Cache })
		header := &epoch.Header{Generation: 2}
		lists[sharedList] = []netip.AddrPort{linknet.GetAddress(0), linknet.GetAddress(9)}
		lists.CommitTo(header)
		lists.AddAllPages(startHost(t, links, authorityIndex).Cache)
		for index, h := range hosts {
			h.setHeader(header)
			if slots := h.ListSlots(header, linknet.GetAddress(index)); !slices.Equal(slots, []replicalist.Slot{{List: sharedList, Index: index, IsUnconfirmed: true}}) {
				t.Errorf("host=%d has slots=%v, expected an unconfirmed one", index, slots)
			}
		}
		time.Sleep(70 * time.Second)
		for index, expected := range [][]replicalist.Slot{{{List: sharedList}}, nil} {
			if slots := hosts[index].ListSlots(header, linknet.GetAddress(index)); !slices.Equal(slots, expected) {
				t.Errorf("host=%d has slots=%v, expected %v", index, slots, expected)
			}
		}
	})
}

func TestFalseOffersDisplaceNoOfferOfAnAuthority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		links := linknet.New(t)
		header, lists := newList(1, 0, 2)
		victim, authority := startHost(t, links, 1, linknet.GetAddress(authorityIndex+1)), startHost(t, links, authorityIndex)
		liars := []*rpc.Client{links.NewClient(record.NetworkID{}), startHost(t, links, authorityIndex+1).client}
		_, pages := epoch.BuildListPages(lists[sharedList])
		for index := range 400 {
			if index == 200 {
				rpc.OfferPage.Send(authority.client, &message.PageOffer{Generation: 1, List: sharedList, Page: pages[0]}, linknet.GetAddress(1))
			}
			rpc.OfferPage.Send(liars[index%len(liars)], &message.PageOffer{Generation: 1, List: sharedList}, linknet.GetAddress(1))
			time.Sleep(10 * time.Millisecond)
		}
		victim.setHeader(header)
		time.Sleep(time.Second)
		if slots := victim.ListSlots(header, linknet.GetAddress(1)); len(slots) != 1 {
			t.Errorf("slots=%v, expected one", slots)
		}
	})
}

// A host passes each page on only once, so a liar must not decide whether the others wait for its header.
func TestPassedOnOfferNamesTheGenerationOfItsHeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		links := linknet.New(t)
		header, lists := newList(2, 0, 2)
		first, second := startHost(t, links, 0), startHost(t, links, 1)
		first.setHeader(header)
		second.setHeader(&epoch.Header{Generation: 1})
		_, pages := epoch.BuildListPages(lists[sharedList])
		rpc.OfferPage.Send(links.NewClient(record.NetworkID{}), &message.PageOffer{List: sharedList, Page: pages[0], IsForAll: true}, linknet.GetAddress(0))
		time.Sleep(time.Second)
		second.setHeader(header)
		time.Sleep(time.Second)
		if slots := second.ListSlots(header, linknet.GetAddress(1)); len(slots) != 1 {
			t.Errorf("slots=%v, expected one", slots)
		}
	})
}

func TestSlotIsListedOnceItsPageArrives(t *testing.T) {
	header, lists := newList(1, 0, 2*epoch.ListPageLength)
	info, pages := epoch.BuildListPages(lists[sharedList])
	cache := replicalist.New(replicalist.Config{})
	for expectedCount, page := range pages {
		if err := cache.AddPages(sharedList, info, page); err != nil {
			t.Fatal(err)
		}
		if slots := cache.ListSlots(header, linknet.GetAddress(epoch.ListPageLength)); len(slots) != expectedCount {
			t.Errorf("page=%d: slots=%v, expected %d", page.Index, slots, expectedCount)
		}
	}
}
