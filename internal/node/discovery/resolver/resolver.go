// Package resolver is a peer's verified cache of headers and cohort descriptors.
//
// Headers are checked against the genesis and descriptors against a header, so
// any peer can serve them and a liar can only withhold. A fetch asks other peers
// first and an authority only after several of them failed. Nothing here depends
// on an authority being up.
package resolver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/storage"
)

const (
	// retainedHeaderCount covers the default header lifetime and the longest lease
	// unless generations last less than 33 s on average.
	retainedHeaderCount = 128
	// A descriptor is dropped when retainedEpochCount more epochs have been announced since its last use.
	retainedEpochCount = 2
	// handoverLag is how long reads stay with a generation after it has sealed, in milliseconds.
	// Its successor needs up to 3 s for a first certificate, and its own last one is fresh for 6 s.
	handoverLag = epoch.MaxSnapshotAge / 2
	// sealWindow is the time from a cohort's activation until its first receipts, in milliseconds.
	sealWindow = 3 * epoch.ClockAllowance
)

// ErrNotFound reports that no reachable peer supplied a header or descriptor. A retry may succeed.
var ErrNotFound = errors.New("no reachable peer has the requested header or descriptor")

// Config configures a Resolver. Genesis and Now are required.
type Config struct {
	Genesis *epoch.Genesis
	Now     func() time.Time
	// Client fetches from other peers. If it is nil, the resolver is only a cache.
	Client *rpc.Client
	// Mux, if not nil, receives the handler that serves the cache to other peers.
	Mux *rpc.Mux
	// FS and Directory hold the cache across restarts, unless Directory is empty.
	FS        storage.FS
	Directory string
	// BootstrapAddresses are peers to ask besides those that the resolver learns.
	BootstrapAddresses []netip.AddrPort
	// CheckClock, if not nil, is called when Now makes every header look inactive.
	CheckClock func(context.Context, *epoch.Cohort) error
	Logger     *slog.Logger
}

// Resolver is safe for concurrent use. Callers must not modify what it returns.
type Resolver struct {
	config           Config
	prefetchFraction float64 // uniform in [0, 1); see deferPrefetch
	uploadBudget     atomic.Pointer[UploadBudget]
	fetches          fetchGroup
	referrals        [2]atomic.Pointer[referralTable] // by the parity of the epoch
	seated           atomic.Bool
	saveMutex        sync.Mutex
	isDirty          atomic.Bool         // the cache differs from its files
	requestedTopics  chan record.TopicID // root cohorts that Run fetches for other peers
	wakeup           chan struct{}       // tells Run of the first header and of a changed seated flag

	mutex       sync.RWMutex
	headers     map[uint64]*epoch.SignedHeader
	latest      *epoch.Header
	announcedAt time.Time // when latest was cached
	changed     chan struct{}
	descriptors map[merkle.Hash]*descriptor
	contacts    []netip.AddrPort // oldest first
	refreshedAt time.Time        // end of the last refresh that found no newer header
}

type descriptor struct {
	cohort        *epoch.Cohort
	encoded       []byte
	uploadLimiter *rate.Limiter
	usedInEpoch   atomic.Uint64 // the latest known epoch when this peer last needed it
}

// New returns a resolver with the verifiable contents of config.Directory. It
// starts no goroutine; see Run.
func New(config Config) *Resolver {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	r := &Resolver{
		config:           config,
		prefetchFraction: rand.Float64(),
		requestedTopics:  make(chan record.TopicID, 4),
		headers:          make(map[uint64]*epoch.SignedHeader),
		changed:          make(chan struct{}),
		descriptors:      make(map[merkle.Hash]*descriptor),
	}
	if err := r.loadCache(); err != nil {
		config.Logger.Warn("ignoring the stored resolver cache", "error", err)
	}
	r.isDirty.Store(false)
	r.wakeup = make(chan struct{}, 1) // after loading, so that Run starts with a poll
	if config.Mux != nil {
		rpc.Resolve.Handle(config.Mux, r.handleResolve)
	}
	return r
}

// GetLatestHeader returns the newest cached header, which may not be active yet, or nil.
func (r *Resolver) GetLatestHeader() *epoch.Header {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.latest
}

// GetLatestGeneration returns the generation of the newest cached header, or 0.
func (r *Resolver) GetLatestGeneration() uint64 {
	if latest := r.GetLatestHeader(); latest != nil {
		return latest.Generation
	}
	return 0
}

// GetActiveHeader returns the cached header that is in force at now, or nil.
func (r *Resolver) GetActiveHeader(now int64) *epoch.Header {
	header := r.GetLatestHeader()
	if header != nil && now < header.ActivatesAt {
		// A header is published only after its predecessor became active.
		header = r.getCachedHeader(header.Generation - 1)
	}
	if header == nil || now < header.ActivatesAt || now >= header.ExpiresAt {
		return nil
	}
	return header
}

// GetReadHeader returns the cached header whose cohorts serve reads at now, or nil.
func (r *Resolver) GetReadHeader(now int64) *epoch.Header {
	active := r.GetActiveHeader(now)
	if active != nil && now-active.ActivatesAt < handoverLag {
		return cmp.Or(r.getCachedHeader(active.Generation-1), active)
	}
	return active
}

// HasEnded reports whether a cached header shows that the successors of the cohort with id could
// issue receipts at timestamp. A certificate of that time can lack saved writes.
func (r *Resolver) HasEnded(id epoch.CohortID, timestamp int64) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for generation, signed := range r.headers {
		if generation > id.Generation && !signed.Header.HasCohort(id) && timestamp > signed.Header.ActivatesAt+sealWindow {
			return true
		}
	}
	return false
}

// GetSignedHeader returns the cached header of generation with its signatures, or nil.
func (r *Resolver) GetSignedHeader(generation uint64) *epoch.SignedHeader {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.headers[generation]
}

func (r *Resolver) getCachedHeader(generation uint64) *epoch.Header {
	if signed := r.GetSignedHeader(generation); signed != nil {
		return &signed.Header
	}
	return nil
}

// Changed returns a channel that is closed when the next header is cached. Call
// it before reading the cache, and again after each notification.
func (r *Resolver) Changed() <-chan struct{} {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.changed
}

// AddHeader verifies and retains signed. If its generation is already cached, it
// returns the cached header and ignores signed.
func (r *Resolver) AddHeader(signed *epoch.SignedHeader) (*epoch.Header, error) {
	if cached := r.getCachedHeader(signed.Header.Generation); cached != nil {
		return cached, nil
	}
	signed = new(*signed) // do not keep the enclosing message alive
	header, err := r.config.Genesis.VerifyHeader(signed)
	if err != nil {
		return nil, err
	}

	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.headers[header.Generation] = signed
	if r.latest == nil {
		r.wakeRun()
	}
	if r.latest == nil || header.Generation > r.latest.Generation {
		r.latest, r.announcedAt = header, time.Now()
	}
	r.evictEntries(header)
	close(r.changed)
	r.changed = make(chan struct{})
	r.isDirty.Store(true)
	return header, nil
}

// evictEntries drops the headers that no handover can refer to any more, with
// their descriptors. A resolver that can fetch also drops unused descriptors, and one
// that serves nobody, and so takes part in no handover, the headers of epochs long before added.
// It requires r.mutex.
func (r *Resolver) evictEntries(added *epoch.Header) {
	oldestEpoch := r.latest.Epoch
	for generation, signed := range r.headers {
		if generation+retainedHeaderCount <= r.latest.Generation ||
			r.config.Mux == nil && signed.Header.Epoch+retainedEpochCount < added.Epoch ||
			signed.Header.ExpiresAt+r.config.Genesis.Parameters.MaxLease < r.latest.ActivatesAt && generation+2 < r.latest.Generation {
			delete(r.headers, generation)
		} else {
			oldestEpoch = min(oldestEpoch, signed.Header.Epoch)
		}
	}
	maps.DeleteFunc(r.descriptors, func(_ merkle.Hash, d *descriptor) bool {
		return d.cohort.Epoch < oldestEpoch || r.config.Client != nil && d.usedInEpoch.Load()+retainedEpochCount <= r.latest.Epoch
	})
}

// AddDescriptor verifies and retains encoded as the descriptor that header lists at index.
func (r *Resolver) AddDescriptor(header *epoch.Header, index int, encoded []byte) (*epoch.Cohort, error) {
	cohort, err := header.VerifyDescriptor(index, encoded)
	if err != nil {
		return nil, err
	}
	r.addContacts(sampleMembers(cohort.GetReadMembers(), hintCount))

	r.mutex.Lock()
	defer r.mutex.Unlock()
	digest := header.Cohorts[index].Descriptor
	if r.descriptors[digest] == nil {
		r.descriptors[digest] = &descriptor{cohort: cohort, encoded: encoded, uploadLimiter: rate.NewLimiter(uploadBytesPerSecond, uploadBurstBytes)}
		r.descriptors[digest].usedInEpoch.Store(header.Epoch)
		r.isDirty.Store(true)
	}
	return r.descriptors[digest].cohort, nil
}

// GetCachedCohort returns the cohort that header lists at index and its encoded
// descriptor, or nil for both if it is not cached.
func (r *Resolver) GetCachedCohort(header *epoch.Header, index int) (*epoch.Cohort, []byte) {
	if index >= 0 && index < len(header.Cohorts) {
		if cached := r.getDescriptor(header.Cohorts[index].Descriptor); cached != nil {
			if latest := r.GetLatestHeader(); latest != nil {
				cached.usedInEpoch.Store(latest.Epoch)
			}
			return cached.cohort, cached.encoded
		}
	}
	return nil, nil
}

func (r *Resolver) getDescriptor(digest merkle.Hash) *descriptor {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.descriptors[digest]
}

// ListHeaders returns the cached headers in ascending order of generation.
func (r *Resolver) ListHeaders() []*epoch.Header {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	headers := make([]*epoch.Header, 0, len(r.headers))
	for _, generation := range slices.Sorted(maps.Keys(r.headers)) {
		headers = append(headers, &r.headers[generation].Header)
	}
	return headers
}

// addListedDescriptor retains encoded if any cached header lists it.
func (r *Resolver) addListedDescriptor(encoded []byte) error {
	digest := epoch.HashDescriptor(encoded)
	for _, header := range r.ListHeaders() {
		if index := header.FindDescriptor(digest); index >= 0 {
			_, err := r.AddDescriptor(header, index, encoded)
			return err
		}
	}
	return fmt.Errorf("no known header lists the descriptor with digest=%x", digest[:])
}
