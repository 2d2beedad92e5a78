package follower

import (
	"context"
	"net/netip"
	"slices"
	"sync"

	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/node/read/fetch"
)

const (
	// MaxBundleLength keeps the pages of a bundle within one datagram message.
	MaxBundleLength = 54 << 10
	// maxPageCount pages cover the largest delta of one shard in a round.
	maxPageCount = 4
	// A parent keeps as many children as 1/childShareDivisor of its bandwidth supplies, and at most maxChildCount.
	childShareDivisor = 3
	maxChildCount     = 2 * TreeDegree
)

// announcement is a snapshot that a follower passes on to its children, possibly before it holds all shards.
type announcement struct {
	pin *fetch.Pin
	// bases holds the follower's previous records under the prefixes of pin.
	bases []fetch.Base

	mutex sync.Mutex
	// pages caches the deltas to the shards of pin, by their base root and root.
	pages map[[2]merkle.Hash]*snapshot.DeltaPage
	// requestCounts counts the children's requests for each shard root, or under the zero hash for the bundle.
	requestCounts map[merkle.Hash]map[netip.AddrPort]int
}

func newAnnouncement(pin *fetch.Pin, bases []fetch.Base) *announcement {
	return &announcement{pin: pin, bases: bases, pages: map[[2]merkle.Hash]*snapshot.DeltaPage{}, requestCounts: map[merkle.Hash]map[netip.AddrPort]int{}}
}

func (a *announcement) getPage(base, shard snapshot.Shard) *snapshot.DeltaPage {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	key := [2]merkle.Hash{base.Root(), shard.Root()}
	page := a.pages[key]
	if page == nil {
		page = shard.ComputeDeltaPage(base, merkle.Key{})
	}
	if len(a.pages) < 2*len(a.pin.Shards) { // Clients choose the bases.
		a.pages[key] = page
	}
	return page
}

// fitsBundle reports whether one bundle can hold the deltas to shards, which belong to a.pin.Shards.
func (a *announcement) fitsBundle(shards []snapshot.Shard) bool {
	length := 0
	for i, shard := range shards {
		if shard.Len() == 0 {
			continue
		}
		if length += a.getPage(a.bases[i].Shard, shard).ComputeLength(); length > MaxBundleLength {
			return false
		}
	}
	return true
}

// addRequest returns the number of children that have asked for root, and how often child has.
func (a *announcement) addRequest(root merkle.Hash, child netip.AddrPort) (childCount, requestCount int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.requestCounts[root] == nil {
		a.requestCounts[root] = map[netip.AddrPort]int{}
	}
	a.requestCounts[root][child]++
	return len(a.requestCounts[root]), a.requestCounts[root][child]
}

// IsChild reports whether the tree entitles the peer at address to the follower's updates.
func (f *Follower) IsChild(address netip.AddrPort) bool { return f.placement.Load().IsChild(address) }

// BuildBundle waits until ctx ends for a snapshot that is newer than the client's, and returns it with the deltas that
// fit and their length in bytes. isFirst is set if client is a child that has not received that snapshot before.
func (f *Follower) BuildBundle(ctx context.Context, client netip.AddrPort, request *message.BundleRequest) (_ *message.BundleResponse, length int, isFirst bool) {
	var next *announcement
	response := &message.BundleResponse{}
	if !f.waitUntil(ctx, func() bool {
		next = f.announced
		return next.pin != nil && next.pin.Proof.Certificate.Checkpoint.Timestamp > request.Poll.KnownTimestamp
	}) {
		return response, 0, false
	}
	response.Poll.Proof = next.pin.Proof
	length = f.attachPages(response, next, request)
	if f.IsChild(client) {
		childCount, requestCount := next.addRequest(merkle.Hash{}, client)
		isFirst = requestCount == 1
		response.Poll.ServesRecords = HasRoomForChildren(f.config.Client, childCount, length)
	}
	return response, length, isFirst
}

// HasRoomForChildren reports whether the peer of client can send childCount children a bundle of length bytes in each round.
func HasRoomForChildren(client *fetch.Client, childCount, length int) bool {
	config := client.Config()
	lengthPerRound := int64(config.Client.GetEgress().BitsPerSecond/8) * config.Genesis.Parameters.RoundInterval / 1000
	return childCount <= maxChildCount && int64(childShareDivisor*childCount*length) <= lengthPerRound
}

// attachPages returns the length of the pages.
func (f *Follower) attachPages(response *message.BundleResponse, next *announcement, request *message.BundleRequest) (length int) {
	response.Pages = make([]*snapshot.DeltaPage, len(next.pin.Shards))
	for i, entry := range next.pin.Shards {
		base := f.findBase(next, i, request)
		if base.Len() == 0 || base.Root() == entry.Root || entry.Root == (merkle.Hash{}) {
			continue
		}
		if shard, isHeld := f.GetShard(entry.Root); isHeld && length < MaxBundleLength {
			page := next.getPage(base, shard)
			if length += page.ComputeLength(); length <= MaxBundleLength {
				response.Pages[i] = page
				continue
			}
		}
		response.Poll.IsOverloaded = true
	}
	return min(length, MaxBundleLength)
}

// findBase returns the records that the sender of request probably holds of next.pin.Shards[shard], or an earlier
// version of them. The changes since an earlier version nearly always include the sender's own.
func (f *Follower) findBase(next *announcement, shard int, request *message.BundleRequest) snapshot.Shard {
	// Before version 4, a client may reject the whole bundle for one delta from another base.
	canGuess := next.pin.Header.HasVersion4()
	switch {
	case len(request.BaseRoots) != len(next.bases) && !canGuess:
		return snapshot.Shard{}
	case len(request.BaseRoots) != len(next.bases) && len(request.BaseRoots) > 0: // a split or a merge
		return next.bases[shard].Shard
	case len(request.BaseRoots) == 0 || request.BaseRoots[shard] == merkle.Hash{}:
		return snapshot.Shard{}
	}
	if base, isHeld := f.GetShard(request.BaseRoots[shard]); isHeld || !canGuess {
		return base
	}
	// A round can have several certificates, so the version of a new child may be unknown.
	prefix, cutoff := next.pin.Shards[shard].Prefix, request.Poll.KnownTimestamp-2*f.schedule.interval.Milliseconds()
	version := f.findVersion(func(v *Version) bool {
		return shard < len(v.Shards) && v.Pin.Shards[shard].Prefix == prefix && v.Pin.Shards[shard].Timestamp <= cutoff
	})
	if version == nil {
		return snapshot.Shard{}
	}
	return version.Shards[shard]
}

// WaitForShard holds the first request of child for the shard with root, until ctx ends or the follower has loaded it. It returns
// the length in bytes of the page to which child is entitled: twice that of the follower's own delta to the announced snapshot, for maxPageCount requests.
func (f *Follower) WaitForShard(ctx context.Context, child netip.AddrPort, root merkle.Hash) (entitledLength int) {
	f.mutex.RLock()
	current, isRunning := f.announced, len(f.versions) > 0 && f.announced.pin != nil
	f.mutex.RUnlock()
	if !isRunning {
		return 0
	}
	index := slices.IndexFunc(current.pin.Shards, func(entry snapshot.ManifestEntry) bool { return entry.Root == root })
	if index < 0 {
		return 0
	}
	_, requestCount := current.addRequest(root, child)
	if requestCount == 1 {
		f.waitUntil(ctx, func() bool { return f.shards[root].Len() > 0 })
	}
	shard, isHeld := f.GetShard(root)
	if !isHeld || requestCount > maxPageCount {
		return 0
	}
	return 2 * current.getPage(current.bases[index].Shard, shard).ComputeLength()
}

// waitUntil reports false if ctx ends before isSatisfied, which runs under f.mutex.
func (f *Follower) waitUntil(ctx context.Context, isSatisfied func() bool) bool {
	for {
		f.mutex.RLock()
		isDone, changed := isSatisfied(), f.changed
		f.mutex.RUnlock()
		if isDone {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}
