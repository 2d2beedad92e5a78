package replicalist

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
)

const (
	// A cache uploads at most 1 Mbit/s, after a burst of about eight whole lists. Beyond that it names holders,
	// so an authority's egress is independent of the network's size.
	uploadBytesPerSecond = 128 << 10
	uploadBurstBytes     = 256 << 10
	// packedAddressLength is that of an IPv6 address, which bounds both versions.
	packedAddressLength = 19
	// hintCount bounds the holders in a response, and those that a fetch takes from one page.
	hintCount = 8
)

func (c *Cache) handleGetListPages(_ context.Context, _ netip.AddrPort, request *message.ListPagesRequest) (*message.ListPagesResponse, error) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	response := &message.ListPagesResponse{}
	for _, cached := range c.lists {
		if cached.root != request.Root {
			continue
		}
		for index, page := range cached.pages {
			isSent := slices.ContainsFunc(response.Pages, func(sent epoch.ListPage) bool { return int(sent.Index) == index }) // two lists can be equal
			if page == nil || request.PageMask&(1<<index) == 0 || isSent {
				continue
			}
			if !c.uploadLimiter.AllowN(time.Now(), estimateLength(page)) {
				response.Holders = sampleHosts(page)
				return response, nil
			}
			response.Pages = append(response.Pages, *page)
		}
	}
	return response, nil
}

func estimateLength(page *epoch.ListPage) int {
	if page.Addresses[0].Addr().Is4() {
		return len(page.Proof) + len(page.Addresses)*(packedAddressLength-12)
	}
	return len(page.Proof) + len(page.Addresses)*packedAddressLength
}

// sampleHosts returns up to hintCount random addresses of page. Each of them receives the page in an offer.
func sampleHosts(page *epoch.ListPage) (addresses []netip.AddrPort) {
	for _, offset := range rand.Perm(len(page.Addresses))[:min(len(page.Addresses), hintCount)] {
		addresses = append(addresses, page.Addresses[offset])
	}
	return addresses
}
