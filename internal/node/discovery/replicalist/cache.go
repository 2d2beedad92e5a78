// Package replicalist is a peer's verified cache of the pages of replica lists.
//
// Each page is checked against a header's epoch.ListInfo, so any peer can serve it and a liar can only
// withhold. A host knows its slots from the pages that list it, which a Receiver obtains.
package replicalist

import (
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/network/rpc"
)

const (
	// versionCount is the number of draws of one list that a cache retains.
	versionCount = 2
	// A whole list takes 80 kB of memory. An authority retains versionCount draws of all lists, which can be short.
	peerListCount, authorityListCount = 256, 4096
)

// Config configures a Cache.
type Config struct {
	// Client fetches from other peers. If it is nil, the cache is that of an authority.
	Client *rpc.Client
	// Mux, if not nil, receives the handler that serves the cache to other peers.
	Mux *rpc.Mux
	// ListAuthorities is required with Client.
	ListAuthorities func() []netip.AddrPort
	// FilterHints is resolver.FilterHints. It is required with Client.
	FilterHints func(sender netip.AddrPort, hints []netip.AddrPort, maxCount int) []netip.AddrPort
}

// list holds the cached pages of one draw of a list.
type list struct {
	id    epoch.ListID
	root  merkle.Hash
	pages []*epoch.ListPage // by index; nil if missing
	// lastSearch is nil after each change of pages.
	lastSearch atomic.Pointer[slotSearch]
}

// slotSearch is a result of list.findSlot.
type slotSearch struct {
	address netip.AddrPort
	index   int
}

// Cache is safe for concurrent use. Callers must not modify what it returns.
type Cache struct {
	config        Config
	uploadLimiter *rate.Limiter

	mutex   sync.RWMutex
	lists   []*list // in the order of their first page's arrival
	changed chan struct{}
}

// New returns an empty cache. It starts no goroutine.
func New(config Config) *Cache {
	c := &Cache{config: config, uploadLimiter: rate.NewLimiter(uploadBytesPerSecond, uploadBurstBytes), changed: make(chan struct{})}
	if config.Mux != nil {
		rpc.GetListPages.Handle(config.Mux, c.handleGetListPages)
	}
	return c
}

// Changed returns a channel that is closed when the next page is added.
func (c *Cache) Changed() <-chan struct{} {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.changed
}

// AddPages verifies and retains pages of the list with id. info must come from a verified header. It stops at the first invalid page.
func (c *Cache) AddPages(id epoch.ListID, info epoch.ListInfo, pages ...epoch.ListPage) error {
	for _, page := range pages {
		if err := info.VerifyPage(&page); err != nil {
			return err
		}
		c.insertPage(id, info, &page)
	}
	return nil
}

func (c *Cache) insertPage(id epoch.ListID, info epoch.ListInfo, page *epoch.ListPage) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached := c.findList(id, info)
	if cached == nil {
		c.evictList(id)
		cached = &list{id: id, root: info.Root, pages: make([]*epoch.ListPage, info.CountPages(epoch.MaxListLength))}
		c.lists = append(c.lists, cached)
	}
	if cached.pages[page.Index] == nil {
		cached.pages[page.Index] = page
		cached.lastSearch.Store(nil)
		close(c.changed)
		c.changed = make(chan struct{})
	}
}

// evictList makes room for another draw of the list with id. It requires c.mutex.
func (c *Cache) evictList(id epoch.ListID) {
	capacity := peerListCount
	if c.config.Client == nil {
		capacity = authorityListCount
	}
	if versions := c.listVersions(id); len(versions) >= versionCount {
		c.lists = slices.DeleteFunc(c.lists, func(l *list) bool { return l == versions[len(versions)-1] })
	} else if len(c.lists) >= capacity {
		c.lists = slices.Delete(c.lists, 0, 1)
	}
}

// findList requires c.mutex.
func (c *Cache) findList(id epoch.ListID, info epoch.ListInfo) *list {
	for _, cached := range c.lists {
		if cached.root == info.Root && cached.id == id {
			return cached
		}
	}
	return nil
}

// listVersions returns the cached draws of the list with id, newest first. It requires c.mutex.
func (c *Cache) listVersions(id epoch.ListID) (versions []*list) {
	for _, cached := range slices.Backward(c.lists) {
		if cached.id == id {
			versions = append(versions, cached)
		}
	}
	return versions
}

// GetPage returns the cached page at index, or nil.
func (c *Cache) GetPage(id epoch.ListID, info epoch.ListInfo, index int) *epoch.ListPage {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if cached := c.findList(id, info); cached != nil && index >= 0 && index < len(cached.pages) {
		return cached.pages[index]
	}
	return nil
}

// GetPrefix returns the addresses of the first slotCount slots. It ends early with the list or at a page that is not cached.
func (c *Cache) GetPrefix(id epoch.ListID, info epoch.ListInfo, slotCount int) (addresses []netip.AddrPort) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	cached := c.findList(id, info)
	for index := 0; cached != nil && index < info.CountPages(slotCount) && cached.pages[index] != nil; index++ {
		addresses = append(addresses, cached.pages[index].Addresses...)
	}
	return addresses[:min(len(addresses), max(slotCount, 0))]
}

// Slot is a host's index in a list.
type Slot struct {
	List  epoch.ListID
	Index int
	// IsUnconfirmed means that the slot is that of another draw of the list, and the header's page of Index is not cached.
	// Seven slots in eight outlast a draw.
	IsUnconfirmed bool
}

// ListSlots returns the slots that cached pages give address in the lists of header, at most one per list.
func (c *Cache) ListSlots(header *epoch.Header, address netip.AddrPort) (slots []Slot) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for _, cached := range slices.Backward(c.lists) {
		info, index := header.GetListInfo(cached.id), cached.findOwnSlot(address)
		if index < 0 || index >= info.Length {
			continue
		}
		slot := Slot{List: cached.id, Index: index, IsUnconfirmed: cached.root != info.Root}
		current := c.findList(cached.id, info)
		isSuperseded := slot.IsUnconfirmed && current != nil && (current.pages[index/epoch.ListPageLength] != nil || current.findOwnSlot(address) >= 0)
		if !isSuperseded && !slices.ContainsFunc(slots, func(other Slot) bool { return other.List == slot.List }) {
			slots = append(slots, slot)
		}
	}
	return slots
}

// HasHost reports whether any cached page lists address.
func (c *Cache) HasHost(address netip.AddrPort) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return slices.ContainsFunc(c.lists, func(cached *list) bool { return cached.findSlot(address) >= 0 })
}

// findOwnSlot is findSlot for an address that the next calls repeat. It requires the cache's mutex.
func (l *list) findOwnSlot(address netip.AddrPort) int {
	search := l.lastSearch.Load()
	if search == nil || search.address != address {
		search = &slotSearch{address, l.findSlot(address)}
		l.lastSearch.Store(search)
	}
	return search.index
}

// findSlot returns the slot of address in the cached pages, or -1.
func (l *list) findSlot(address netip.AddrPort) int {
	for index, page := range l.pages {
		if page == nil {
			continue
		}
		if offset := slices.Index(page.Addresses, address); offset >= 0 {
			return index*epoch.ListPageLength + offset
		}
	}
	return -1
}
