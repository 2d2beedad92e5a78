package replicalist

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

const (
	// peerQuota is the number of holders, and then of the list's hosts, that a fetch asks before each authority.
	peerQuota = 3
	// maxCallCount bounds the calls of one fetch.
	maxCallCount = 24
)

// ErrNotFound reports that no reachable peer supplied a page. A retry may succeed.
var ErrNotFound = errors.New("no reachable peer has the requested pages")

// FetchPrefix returns the addresses of the first slotCount slots, from the cache or the network. A shorter list is
// returned whole. After an error the result is that of GetPrefix.
func (c *Cache) FetchPrefix(ctx context.Context, id epoch.ListID, info epoch.ListInfo, slotCount int, holders ...netip.AddrPort) ([]netip.AddrPort, error) {
	err := c.FetchPages(ctx, id, info, 1<<max(info.CountPages(slotCount), 0)-1, holders...)
	return c.GetPrefix(id, info, slotCount), err
}

// FetchPages caches the pages whose indexes are bits of pageMask, as far as the list has them. It asks holders first,
// then hosts of the list that it knows from this or an earlier draw, and then the authorities.
func (c *Cache) FetchPages(ctx context.Context, id epoch.ListID, info epoch.ListInfo, pageMask uint64, holders ...netip.AddrPort) error {
	missingMask := c.selectMissing(id, info, pageMask)
	if missingMask == 0 {
		return nil
	}
	if c.config.Client == nil {
		return fmt.Errorf("fetch list pages: list=%s: %w", id, ErrNotFound)
	}
	holders = slices.Clone(holders)
	tiers := []request.Tier{
		{List: func() []netip.AddrPort { return holders }, Quota: peerQuota},
		request.NewTier(c.sampleKnownHosts(id, missingMask)),
		request.NewTier(c.config.ListAuthorities()),
	}
	tiers[1].Quota, tiers[2].Quota = peerQuota, 1
	call := func(ctx context.Context, address netip.AddrPort) (*message.ListPagesResponse, error) {
		query := &message.ListPagesRequest{Root: info.Root, PageMask: c.selectMissing(id, info, pageMask)}
		ctx = transport.WithCallOptions(ctx, transport.CallOptions{SmallResponse: bits.OnesCount64(query.PageMask) == 1})
		return rpc.GetListPages.Call(ctx, c.config.Client, address, query)
	}
	verify := func(address netip.AddrPort, response *message.ListPagesResponse) error {
		if err := c.AddPages(id, info, response.Pages...); err != nil {
			return request.MarkInvalid(err)
		}
		if c.selectMissing(id, info, pageMask) == 0 {
			return nil
		}
		holders = append(holders, c.config.FilterHints(address, response.Holders, peerQuota)...)
		return request.ErrInsufficient
	}
	// A seeker needs one page when liars have used up its retry budget.
	policy := request.Policy{RoundTripCount: 2, MaxCallCount: maxCallCount, IsAuxiliary: true, IsFree: bits.OnesCount64(missingMask) == 1}
	if err := request.Execute(ctx, c.config.Client.Engine(), policy, tiers, call, verify); err != nil {
		return fmt.Errorf("fetch list pages: list=%s, pageMask=%#x: %w: %w", id, missingMask, ErrNotFound, err)
	}
	return nil
}

// selectMissing returns the bits of pageMask whose pages exist and are not cached.
func (c *Cache) selectMissing(id epoch.ListID, info epoch.ListInfo, pageMask uint64) uint64 {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	pageMask &= 1<<info.CountPages(epoch.MaxListLength) - 1
	if cached := c.findList(id, info); cached != nil {
		for index, page := range cached.pages {
			if page != nil {
				pageMask &^= 1 << index
			}
		}
	}
	return pageMask
}

// sampleKnownHosts returns hosts of the list with id that should have pages of missingMask. Those of the last
// such page come first, because an active replica also has the pages before its own.
func (c *Cache) sampleKnownHosts(id epoch.ListID, missingMask uint64) []netip.AddrPort {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	var listedHosts, otherHosts []netip.AddrPort
	for _, cached := range c.listVersions(id) {
		for index, page := range slices.Backward(cached.pages) {
			switch {
			case page == nil:
			case missingMask&(1<<index) != 0:
				listedHosts = append(listedHosts, sampleHosts(page)...)
			case len(otherHosts) < hintCount:
				otherHosts = append(otherHosts, sampleHosts(page)...)
			}
		}
	}
	return append(listedHosts, otherHosts...)
}
