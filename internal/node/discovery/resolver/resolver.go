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
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/discovery/replicalist"
	"example.com/cohortnet/internal/storage"
)

const (
	// maxContactCount bounds the remembered peers. At 15% hourly churn, one of 64
	// is still online after 18 hours with probability 97%.
	maxContactCount = 64
	maxServerCount  = 8
	// hintCount bounds the peers and the holders in a response.
	hintCount = 8
	// authorityPollBurst lets a second authority follow one that lies or lags.
	authorityPollBurst = 2
	// minDescriptorLifetime keeps an unused descriptor through a handover if epochs are short, in milliseconds.
	minDescriptorLifetime = 60_000
	// outageEvidenceLifetime is the time after an unanswered call from which queries start with an authority again.
	outageEvidenceLifetime = 3 * time.Second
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
	// IsLookupOnly makes the resolver take proofs of the sections that its topics need, instead of whole headers.
	IsLookupOnly bool
	// FS and Directory hold the cache across restarts, unless Directory is empty.
	FS        storage.FS
	Directory string
	// ListBootstrapPeers, if not nil, returns peers to ask besides those that the resolver learns.
	ListBootstrapPeers func() []netip.AddrPort
	// CheckClock, if not nil, is called when Now makes every header look inactive.
	CheckClock func(context.Context) error
	Logger     *slog.Logger
}

// Resolver is safe for concurrent use. Callers must not modify what it returns.
type Resolver struct {
	headerCache
	config      Config
	descriptors descriptorCache
	referrals   referralTable
	provers     proverCache
	lists       *replicalist.Cache
	// contacts come from verified descriptors and authorities. Hints from other peers are never
	// added: liars recommend only liars, so their share would converge to 100%.
	contacts recentAddresses
	// servers have recently supplied a verified snapshot.
	servers recentAddresses

	queries              queryGroup
	authorityPollLimiter *rate.Limiter             // see planRefresh
	prefetchFraction     float64                   // uniform in [0, 1); see deferPrefetch
	refreshedAt          atomic.Pointer[time.Time] // end of the last refresh that found no newer header

	// unansweredAt is the time of the latest call to an authority, or nil if one has responded since.
	unansweredAt atomic.Pointer[time.Time]
	// activation is the header that activated epoch.Version4, or nil. It outlasts its eviction; see handleResolve.
	activation atomic.Pointer[epoch.HeaderView]
	// expectedChain is the argument of ExpectChain, or nil.
	expectedChain atomic.Pointer[[]byte]

	seated, hasSeenConflict atomic.Bool
	// saveLock is held while files are synced. A goroutine that waited for a mutex would stop virtual time, and with it a slow disk.
	saveLock chan struct{}
	isDirty  atomic.Bool // the cache differs from its files
	// savedSampleNumber is that of the latest roster sample for which saveCacheIfDue has saved.
	savedSampleNumber atomic.Uint32
	conflicts         chan [2]*epoch.HeaderView // for reportConflicts
	requestedTopics   chan record.TopicID       // root cohorts that Run fetches for other peers
	wakeup            chan struct{}             // tells Run of the first header and of a changed seated flag
}

// New returns a resolver with the verifiable contents of config.Directory. It
// starts no goroutine; see Run.
func New(config Config) *Resolver {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.ListBootstrapPeers == nil {
		config.ListBootstrapPeers = func() []netip.AddrPort { return nil }
	}
	r := &Resolver{
		headerCache:          headerCache{genesis: config.Genesis, capacity: config.computeHeaderCapacity(), isLookupOnly: config.IsLookupOnly, changed: make(chan struct{})},
		config:               config,
		saveLock:             make(chan struct{}, 1),
		contacts:             recentAddresses{capacity: maxContactCount},
		servers:              recentAddresses{capacity: maxServerCount},
		authorityPollLimiter: rate.NewLimiter(rate.Every(config.Genesis.Parameters.GetCheckInInterval()), authorityPollBurst),
		prefetchFraction:     rand.Float64(),
		conflicts:            make(chan [2]*epoch.HeaderView, 1),
		requestedTopics:      make(chan record.TopicID, 4),
	}
	r.lists = replicalist.New(replicalist.Config{Client: config.Client, Mux: config.Mux, ListAuthorities: r.listAuthorities, FilterHints: FilterHints})
	r.refreshedAt.Store(&time.Time{})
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

func (c *Config) computeHeaderCapacity() int {
	switch {
	case c.Client == nil:
		return math.MaxInt // It could not fetch an evicted header again.
	case c.Mux == nil:
		return clientHeaderCount
	}
	return serverHeaderCount
}

// isObsolete reports whether d was unused for an epoch, and either no cached header lists it, or its
// cohorts have ended and it can be fetched again.
func (r *Resolver) isObsolete(d *descriptor) bool {
	now := r.now()
	if now-d.usedAt.Load() <= max(r.GetParameters().EpochDuration, minDescriptorLifetime) {
		return false
	}
	id, info := r.findDescriptor(d.cohort.Digest)
	return info == nil || r.config.Client != nil && r.HasEnded(id, now)
}

// GetParameters returns the parameters of the latest header, or else those of the genesis.
func (r *Resolver) GetParameters() *epoch.Parameters {
	if latest := r.GetLatestView(); latest != nil && latest.Parameters.CohortSize > 0 { // version 1 has none
		return latest.Parameters
	}
	return &r.config.Genesis.Parameters
}

// findDescriptor returns the newest cached cohort whose descriptor has digest. info is nil if there is none.
func (r *Resolver) findDescriptor(digest merkle.Hash) (id epoch.CohortID, info *epoch.CohortInfo) {
	r.findNewest(func(v *epoch.HeaderView) bool {
		id, info = v.FindDescriptor(digest)
		return info != nil
	})
	return id, info
}

// AddDescriptor verifies and retains encoded as the descriptor that header lists at index.
func (r *Resolver) AddDescriptor(header *epoch.Header, index int, encoded []byte) (*epoch.Cohort, error) {
	cohort, err := header.VerifyDescriptor(index, encoded)
	if err != nil {
		return nil, err
	}
	return r.insertCohort(cohort, encoded), nil
}

// insertCohort retains a verified cohort, and returns the cached copy.
func (r *Resolver) insertCohort(cohort *epoch.Cohort, encoded []byte) *epoch.Cohort {
	r.contacts.addAddresses(SampleMembers(cohort, hintCount)...)
	cached := r.descriptors.insertDescriptor(cohort, encoded, r.now())
	if cached.cohort == cohort {
		r.isDirty.Store(true)
	}
	return cached.cohort
}

// addListedDescriptor retains encoded if it is that of info, which can be nil, or if any cached header lists it.
func (r *Resolver) addListedDescriptor(info *epoch.CohortInfo, encoded []byte) error {
	digest := epoch.HashDescriptor(encoded)
	if info == nil || info.Descriptor != digest {
		_, listed := r.findDescriptor(digest)
		info = cmp.Or(listed, info) // VerifyDescriptor then names the requested digest.
	}
	if info == nil {
		return fmt.Errorf("no known header lists the descriptor with digest=%x", digest[:])
	}
	cohort, err := info.VerifyDescriptor(encoded)
	if err == nil {
		r.insertCohort(cohort, encoded)
	}
	return err
}

// GetCachedCohort returns the cohort that header lists at index and its encoded
// descriptor, or nil for both if it is not cached.
func (r *Resolver) GetCachedCohort(header *epoch.Header, index int) (*epoch.Cohort, []byte) {
	if index < 0 || index >= len(header.Cohorts) {
		return nil, nil
	}
	return r.GetCachedDescriptor(&header.Cohorts[index])
}

// GetCachedDescriptor is GetCachedCohort for the cohort of info.
func (r *Resolver) GetCachedDescriptor(info *epoch.CohortInfo) (*epoch.Cohort, []byte) {
	cached := r.descriptors.getDescriptor(info.Descriptor)
	if cached == nil {
		return nil, nil
	}
	cached.usedAt.Store(r.now())
	return cached.cohort, cached.encoded
}

// FindCachedCohort returns the cohort with id, or nil unless a header that lists it and its descriptor are cached.
func (r *Resolver) FindCachedCohort(id epoch.CohortID) *epoch.Cohort {
	_, info := r.FindListingView(id, math.MaxInt64)
	if info == nil {
		return nil
	}
	cohort, _ := r.GetCachedDescriptor(info)
	return cohort
}

// Lists returns the cache of the replica lists' pages.
func (r *Resolver) Lists() *replicalist.Cache { return r.lists }

// ListContacts returns a copy of the peer addresses that survive a restart.
func (r *Resolver) ListContacts() []netip.AddrPort { return r.contacts.listAddresses() }

// AddServer remembers a peer that has supplied a verified snapshot.
func (r *Resolver) AddServer(address netip.AddrPort) { r.servers.addAddresses(address) }

// ListServers returns the last few peers of AddServer, newest first. They keep referrals to all cohorts.
func (r *Resolver) ListServers() []netip.AddrPort {
	servers := r.servers.listAddresses()
	slices.Reverse(servers)
	return servers
}

// SamplePeers returns up to hintCount random peers. It prefers the members of
// current cohorts, who hear of new headers first.
func (r *Resolver) SamplePeers() (peers []netip.AddrPort) {
	if header := r.GetActiveView(r.now()); header != nil {
		for _, index := range rand.Perm(header.CountCohorts()) {
			if len(peers) < hintCount {
				peers = append(peers, r.sampleTrustedMembers(header.GetCohortID(index), hintCount/2)...)
			}
		}
	}
	peers = append(peers, SampleAddresses(r.ListContacts(), hintCount)...)
	return peers[:min(len(peers), hintCount)]
}

// GetAuthorities returns the latest authorities that the genesis file or a cached header names.
func (r *Resolver) GetAuthorities() epoch.AuthoritySet {
	return r.config.Genesis.ListAuthoritiesAfter(r.getChain(r.GetLatestView()))
}

func (r *Resolver) listAuthorities() []netip.AddrPort {
	return SampleAddresses(r.GetAuthorities().ListAddresses(), math.MaxInt)
}

// IsDirectoryDown reports whether a rotation is overdue and the authorities do not answer. A query that starts
// with them then spends the time of its lookup and the retry budget before it reaches a peer.
// The evidence expires, because the peer's own link can have been down.
func (r *Resolver) IsDirectoryDown() bool {
	calledAt := r.unansweredAt.Load()
	return calledAt != nil && time.Since(*calledAt) < outageEvidenceLifetime && r.IsOverdue(0)
}

func (r *Resolver) isAuthority(address netip.AddrPort) bool {
	return slices.Contains(r.GetAuthorities().ListAddresses(), address)
}

func (r *Resolver) now() int64 { return r.config.Now().UnixMilli() }
