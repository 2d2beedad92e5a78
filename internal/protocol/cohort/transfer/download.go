package transfer

import (
	"cmp"
	"crypto/sha256"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
)

const (
	// minHedgeDelay is the least time, in milliseconds, after which an unanswered query stops counting
	// against the concurrency, and another server can be asked for its pages.
	minHedgeDelay = 300
	// maxHedgeDelay bounds the effect of a server that answers slowly on purpose.
	maxHedgeDelay = 1_500
	// maxHedgeCount bounds the unanswered queries beyond the concurrency.
	maxHedgeCount = 8
	// A page that arrives within maxFastResponseTime ms raises the concurrency by one. A slower one lowers it, because
	// the queries may share a slow downlink.
	maxFastResponseTime = 1_000
	// fallbackThreshold is the number of queries without progress from which every second one goes to a fallback.
	fallbackThreshold = 5
	// inventoryIndex stands for the inventory among the missing parts.
	inventoryIndex = -1
)

// Config describes a download.
type Config struct {
	// Inventory comes from a verified certificate.
	Inventory merkle.Hash
	// Scope selects the pages to fetch.
	Scope   snapshot.Scope
	Cache   *Cache
	Servers []netip.AddrPort
	// Concurrency is the initial and the least number of queries in flight. Fast responses raise it up to MaxConcurrency, which can be 0.
	Concurrency, MaxConcurrency int
	Random                      *rand.Rand
	// TargetTime is when the image should be complete, or 0. A download that will meet it lowers its concurrency, which spares the servers' uplinks.
	TargetTime int64
	// MinHedgeDelay, in milliseconds, spares the downlink if no round waits for the image. It can be 0.
	MinHedgeDelay int64
}

// Query is a request for the caller to send. The caller passes its result, or its failure, to FinishQuery.
type Query struct {
	Server  netip.AddrPort
	Request *message.PageRequest
	// IsFallback is set if Server came from AddFallbacks.
	IsFallback bool

	sentAt        int64
	fingerprinted []page // by element of Request.Pages
}

// part is the inventory or a page that a download lacks.
type part struct {
	index int
	// requestedAt is 0 unless a query for the part is unanswered.
	requestedAt int64
}

// Download fetches one image. It performs no I/O, and times are Unix milliseconds.
type Download struct {
	config  Config
	image   *Image // nil until the inventory has arrived
	missing []part
	queries []*Query

	concurrency int

	fallbacks []netip.AddrPort
	// promptQueries were answered within the hedge delay, so their servers are asked again first.
	promptQueries   []*Query
	nextServerIndex int
	hedgeDelay      int64
	resumesAt       int64
	progressedAt    int64
	// unproductiveCount counts the queries that started after progressedAt.
	unproductiveCount int
}

// NewDownload returns a download that has sent no query. It reorders config.Servers.
func NewDownload(now int64, config Config) *Download {
	servers := config.Servers
	config.Random.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
	return &Download{config: config, missing: []part{{index: inventoryIndex}}, concurrency: config.Concurrency, hedgeDelay: minHedgeDelay, progressedAt: now}
}

// Image returns the image once it has every page that overlaps the scope, and nil before.
func (d *Download) Image() *Image {
	if len(d.missing) > 0 {
		return nil
	}
	return d.image
}

// AddFallbacks adds servers that are asked only while Config.Servers fail.
func (d *Download) AddFallbacks(servers []netip.AddrPort) {
	for _, server := range servers {
		if !slices.Contains(d.fallbacks, server) {
			d.fallbacks = append(d.fallbacks, server)
		}
	}
}

// ProgressedAt returns when the download started or last received a missing part.
func (d *Download) ProgressedAt() int64 { return d.progressedAt }

// StartQueries returns the queries to send now, and the time at which to call it again.
func (d *Download) StartQueries(now int64) (started []*Query, deadline int64) {
	if now < d.resumesAt {
		return nil, d.resumesAt
	}
	// Silence can mean that the servers are busy, so the hedges get rarer.
	d.hedgeDelay = max(min(max(d.hedgeDelay, (now-d.progressedAt)/4), maxHedgeDelay), d.config.MinHedgeDelay)
	for d.countRecentQueries(now) < d.concurrency && len(d.queries) < d.concurrency+maxHedgeCount {
		query := d.buildQuery(now)
		if query == nil {
			break
		}
		query.Server, query.IsFallback = d.selectServer()
		d.queries = append(d.queries, query)
		started = append(started, query)
	}
	deadline = math.MaxInt64
	for _, query := range d.queries {
		if d.isRecent(query.sentAt, now) && len(d.missing) > 0 {
			deadline = min(deadline, query.sentAt+d.hedgeDelay)
		}
	}
	return started, deadline
}

func (d *Download) isRecent(sentAt, now int64) bool { return sentAt != 0 && now < sentAt+d.hedgeDelay }

func (d *Download) countRecentQueries(now int64) (count int) {
	for _, query := range d.queries {
		if d.isRecent(query.sentAt, now) {
			count++
		}
	}
	return count
}

// buildQuery returns a query for the parts that have waited longest, or nil if all were recently requested.
func (d *Download) buildQuery(now int64) *Query {
	slices.SortStableFunc(d.missing, func(a, b part) int { return cmp.Compare(a.requestedAt, b.requestedAt) })
	if len(d.missing) == 0 || len(d.config.Servers)+len(d.fallbacks) == 0 || d.isRecent(d.missing[0].requestedAt, now) {
		return nil
	}
	request := &message.PageRequest{Inventory: d.config.Inventory, Salt: d.config.Random.Uint64()}
	query := &Query{Request: request, sentAt: now}
	for i := 0; i < min(len(d.missing), maxPagesPerRequest) && !d.isRecent(d.missing[i].requestedAt, now); i++ {
		d.missing[i].requestedAt = now
		index := d.missing[i].index
		if index == inventoryIndex {
			break
		}
		cached := d.config.Cache.getRange(&d.image.inventory.Pages[index])
		query.fingerprinted = append(query.fingerprinted, cached)
		request.Pages = append(request.Pages, message.PageQuery{Index: index, Fingerprints: cached.listFingerprints(request.Salt)})
		if len(cached) == 0 {
			break // this page fills the response
		}
	}
	return query
}

func (d *Download) selectServer() (server netip.AddrPort, isFallback bool) {
	d.unproductiveCount++
	isFallbackTurn := d.unproductiveCount >= fallbackThreshold && (d.unproductiveCount-fallbackThreshold)%2 == 0
	switch {
	case len(d.promptQueries) > 0:
		answered := d.promptQueries[0]
		d.promptQueries = d.promptQueries[1:]
		return answered.Server, answered.IsFallback
	case len(d.fallbacks) > 0 && (isFallbackTurn || len(d.config.Servers) == 0):
		return d.fallbacks[d.config.Random.IntN(len(d.fallbacks))], true
	}
	d.nextServerIndex++
	return d.config.Servers[d.nextServerIndex%len(d.config.Servers)], false
}

// FinishQuery processes the response to query, which is nil if the call failed.
func (d *Download) FinishQuery(now int64, query *Query, response *message.FetchResponse) {
	if response == nil || !d.acceptResponse(query, response) {
		d.failQuery(now, query)
		return
	}
	d.removeQuery(query)
	d.progressedAt = now
	d.unproductiveCount = 0
	if d.isRecent(query.sentAt, now) {
		d.promptQueries = append(d.promptQueries, query)
	}
	d.hedgeDelay = min(max(2*(now-query.sentAt), minHedgeDelay), maxHedgeDelay)
	if len(query.Request.Pages) > 0 {
		d.adjustConcurrency(now, now-query.sentAt)
	}
}

func (d *Download) adjustConcurrency(now, responseTime int64) {
	step, finishesAt := 1, now+int64(len(d.missing))*responseTime/int64(d.concurrency)
	if responseTime > maxFastResponseTime || finishesAt < d.config.TargetTime {
		step = -1
	}
	d.concurrency = max(min(d.concurrency+step, d.config.MaxConcurrency), d.config.Concurrency)
}

// failQuery retries at once, unless many queries have failed in a row: prompt failures must not
// become a busy loop.
func (d *Download) failQuery(now int64, query *Query) {
	d.removeQuery(query)
	if d.unproductiveCount > d.concurrency+fallbackThreshold {
		d.resumesAt = now + minHedgeDelay
	}
}

func (d *Download) removeQuery(query *Query) {
	d.queries = slices.DeleteFunc(d.queries, func(other *Query) bool { return other == query })
	for i, missing := range d.missing {
		if missing.requestedAt == query.sentAt && (missing.index == inventoryIndex || query.findPage(missing.index) >= 0) {
			d.missing[i].requestedAt = 0
		}
	}
}

// findPage returns the element of q.Request.Pages that asks for the page at pageIndex, or -1.
func (q *Query) findPage(pageIndex int) int {
	return slices.IndexFunc(q.Request.Pages, func(requested message.PageQuery) bool { return requested.Index == pageIndex })
}

// acceptResponse adds the parts in response, and reports whether it had any and all were valid.
func (d *Download) acceptResponse(query *Query, response *message.FetchResponse) bool {
	if len(query.Request.Pages) == 0 {
		return sha256.Sum256(response.Inventory) == d.config.Inventory && (d.image != nil || d.acceptInventory(response.Inventory))
	}
	for i := range response.Pages[:min(len(response.Pages), maxPagesPerRequest)] {
		delta := &response.Pages[i]
		element := query.findPage(delta.Index)
		if element < 0 || d.image.setPage(delta.Index, query.fingerprinted[element].applyDelta(delta)) != nil {
			return false
		}
		d.config.Cache.replaceRange(&d.image.inventory.Pages[delta.Index], d.image.pages[delta.Index])
		d.missing = slices.DeleteFunc(d.missing, func(missing part) bool { return missing.index == delta.Index })
	}
	return len(response.Pages) > 0
}

func (d *Download) acceptInventory(encoded []byte) bool {
	image, err := OpenImage(encoded)
	if err != nil {
		return false
	}
	d.image = image
	d.missing = nil
	for index := range image.pages {
		info := &image.inventory.Pages[index]
		if info.mayOverlap(d.config.Scope) && image.setPage(index, d.config.Cache.getRange(info)) != nil {
			d.missing = append(d.missing, part{index: index})
		}
	}
	return true
}
