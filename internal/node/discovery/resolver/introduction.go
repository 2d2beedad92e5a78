package resolver

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

// See journal/introductions.md.
const (
	// introducedPeerCount peers include an honest one of the client's region with probability 99.8% in three
	// regions, and 97% in five.
	introducedPeerCount = 20
	// minIntroducedMemberCount of them are members, in case no replica answers.
	minIntroducedMemberCount = 2
	// peerTimeout is how long the known peers must fail before a client asks an authority for others.
	peerTimeout = time.Second
	// maxMeasurementWait covers a round trip within one region.
	maxMeasurementWait = 60 * time.Millisecond
	// minSilenceTimeout covers a round trip to another region.
	minSilenceTimeout = 350 * time.Millisecond
	// An honest authority names fewer than minIntroducedPeerCount peers only if the cohorts are that small.
	minIntroducedPeerCount = 4
	// After one authority has failed, fallbackAuthorityCount others are asked at once, and the nearest answers first.
	fallbackAuthorityCount = 3
)

// introductionKey makes concurrent queries share one introduction.
type introductionKey struct{}

// Introduction holds the peers that an authority named. Their round trips are being measured until Close.
type Introduction struct {
	// Peers holds members, followed by the addresses of Replicas.
	Peers    []netip.AddrPort
	Replicas ReplicaSample
	// Generation is that of the peers' cohort. An older header is a replay.
	Generation uint64
	// timestamp is the authority's unverified time after requestedAt.
	timestamp   int64
	requestedAt time.Time
	// measured ends with the first reply of Peers, which shows the nearest one and carries its address token, or after maxMeasurementWait.
	measured context.Context
	// Context ends with that of the request, and once it is clear that none of Peers answers. It is nil without Peers.
	Context context.Context
	finish  func(context.Context)
}

// EstimateTime returns the latest that the time can be if the authority is honest, in Unix milliseconds.
func (i *Introduction) EstimateTime() int64 {
	return i.timestamp + time.Since(i.requestedAt).Milliseconds()
}

// WaitForNearPeer returns once one of Peers has answered, or none is near.
func (i *Introduction) WaitForNearPeer() {
	if i.measured != nil {
		<-i.measured.Done()
	}
}

// Close lets the measurement continue until ctx ends, and waits for its calls. One that ends after the
// first replies makes all peers look near.
func (i *Introduction) Close(ctx context.Context) {
	if i.finish != nil {
		i.finish(ctx)
	}
}

// ServeIntroductions makes an authority name some servers of the requested topic, or members of any cohort.
func (r *Resolver) ServeIntroductions() {
	rpc.Introduce.Handle(r.config.Mux, func(_ context.Context, _ netip.AddrPort, request *message.IntroductionRequest) (*message.IntroductionResponse, error) {
		response := &message.IntroductionResponse{Timestamp: r.now()}
		root := epoch.GetRootShard(*cmp.Or(request.Topic, &record.TopicID{byte(rand.Uint32())}))
		if header := r.FindReadHeader(root, r.now()); header != nil {
			response.Referrals = r.sampleServers(header, root)
		}
		return response, nil
	})
}

// sampleServers returns replicas of the topic of the root shard if it has any, and members of its cohort.
func (r *Resolver) sampleServers(header *epoch.Header, root epoch.ShardID) (referrals message.Referrals) {
	id := header.FindOwner(root)
	cohort, _ := r.GetCachedCohort(header, id.Index)
	if cohort == nil {
		return referrals
	}
	replicas := SampleReplicas(header, cohort, root.Topic, 0)
	referrals.Replicas = replicas.Addresses[:min(len(replicas.Addresses), introducedPeerCount-minIntroducedMemberCount)]
	referrals.ReplicaCount = uint16(replicas.Count)
	referrals.Cohorts, referrals.Members = []epoch.CohortID{id}, []epoch.AddressList{SampleMembers(cohort, introducedPeerCount-len(referrals.Replicas))}
	return referrals
}

// runLookupQuery is runQuery for lookups, whose rate must not load the authorities. It asks the known peers, then those
// of an introduction, and an authority itself only if both fail. Overloaded peers do not count as failed.
func (r *Resolver) runLookupQuery(ctx context.Context, q *query) error {
	err, introductionCount := ErrNotFound, r.introductionCount.Load()
	if r.knowsWorkingPeers() {
		err = r.queryPeers(ctx, q)
	}
	if err != nil && ctx.Err() == nil && !rpc.IsOverload(err) {
		introduction := r.introduceOnce(ctx, q.request.Topic, introductionCount)
		defer introduction.Close(introduction.Context)
		introduction.WaitForNearPeer()
		if len(introduction.Peers) > 0 {
			q.hints, q.prefersNearHints = slices.Clone(introduction.Peers), true
			q.replicas, q.minGeneration = introduction.Replicas, introduction.Generation
		}
		if r.knowsPeers() {
			err = r.queryPeers(ctx, q)
		}
	}
	if err == nil || ctx.Err() != nil && r.knowsPeers() {
		return err
	}
	q.omitsAuthorities = rpc.IsOverload(err)
	return r.executeQuery(ctx, q)
}

func (r *Resolver) knowsWorkingPeers() bool {
	return r.knowsPeers() && time.Duration(r.failureDuration.Load()) < peerTimeout
}

func (r *Resolver) knowsPeers() bool {
	return len(r.config.ListBootstrapPeers())+len(r.ListServers())+len(r.ListContacts()) > 0
}

// queryPeers runs q without the authorities, for a limited time. It adds the duration of a failure to
// r.failureDuration, because a caller's deadline can be shorter than peerTimeout.
func (r *Resolver) queryPeers(ctx context.Context, q *query) error {
	timeout, startedAt := peerTimeout, time.Now()
	if q.request.Descriptor != nil {
		timeout = callTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	q.omitsAuthorities = true
	err := r.executeQuery(ctx, q)
	if err == nil || rpc.IsOverload(err) {
		r.failureDuration.Store(0)
	} else if !errors.Is(ctx.Err(), context.Canceled) {
		r.failureDuration.Add(int64(time.Since(startedAt).Round(minRefreshInterval)))
	}
	return err
}

// IntroduceNewClient returns servers of topic if the client knows no working peer, and otherwise none.
func (r *Resolver) IntroduceNewClient(ctx context.Context, topic record.TopicID) Introduction {
	if introductionCount := r.introductionCount.Load(); r.config.Client != nil && !r.knowsWorkingPeers() {
		return r.introduceOnce(ctx, &topic, introductionCount)
	}
	return Introduction{}
}

// introduceOnce requests an introduction, unless a concurrent one raises r.introductionCount above knownCount.
func (r *Resolver) introduceOnce(ctx context.Context, topic *record.TopicID, knownCount int64) (introduction Introduction) {
	startedAt := time.Now()
	_ = r.queries.runExclusive(ctx, introductionKey{}, func() bool { return r.introductionCount.Load() > knownCount }, func() error {
		introduction = r.requestIntroduction(ctx, topic)
		return nil
	}) // fails only if ctx ends
	if len(introduction.Peers) > 0 {
		r.measureRoundTrips(ctx, &introduction, max(minSilenceTimeout, time.Since(startedAt)))
	}
	return introduction
}

// requestIntroduction asks one authority, and several others if that fails. topic may be nil.
func (r *Resolver) requestIntroduction(ctx context.Context, topic *record.TopicID) (introduction Introduction) {
	if !r.authorityPollLimiter.Allow() {
		return introduction
	}
	defer r.introductionCount.Add(1)
	parameters := &r.config.Genesis.Parameters
	minPeerCount := min(minIntroducedPeerCount, parameters.CohortSize, parameters.MinRosterSize)
	var err error
	// Introduced peers that yield no header discredit their authority.
	needsFallback := r.introductionCount.Load() > 0 && r.GetLatestHeader() == nil && len(r.ListContacts()) > 0
	if !needsFallback {
		introduction, err = r.queryAuthorities(ctx, topic, request.Policy{HedgeCount: fallbackAuthorityCount})
		needsFallback = len(introduction.Peers) > 0 && len(introduction.Peers) < minPeerCount
	}
	if needsFallback {
		introduction, err = r.queryAuthorities(ctx, topic, request.Policy{InitialCount: fallbackAuthorityCount})
	}
	if err != nil {
		r.config.Logger.Debug("no authority introduced peers", "error", err)
	}
	r.contacts.addAddresses(introduction.Peers...)
	r.failureDuration.Store(0)
	return introduction
}

// queryAuthorities returns the first introduction that arrives.
func (r *Resolver) queryAuthorities(ctx context.Context, topic *record.TopicID, policy request.Policy) (introduction Introduction, _ error) {
	call := func(ctx context.Context, authority netip.AddrPort) (*message.IntroductionResponse, error) {
		const paddingLength = 128 // a third of the response
		if r.config.RequestTimeProof != nil {
			r.config.RequestTimeProof(authority)
		}
		ctx = transport.WithCallOptions(ctx, transport.CallOptions{SmallResponse: true, IsRedundant: true})
		return rpc.Introduce.Call(ctx, r.config.Client, authority, &message.IntroductionRequest{Topic: topic, Padding: make([]byte, paddingLength)})
	}
	policy.HedgeDelay, policy.IsFree = minSilenceTimeout, true // The known peers may have used up the retry budget.
	introduction.requestedAt = time.Now()
	tiers := []request.Tier{request.NewTier(r.listAuthorities())}
	err := request.Execute(ctx, r.config.Client.Engine(), policy, tiers, call, func(authority netip.AddrPort, response *message.IntroductionResponse) error {
		r.config.Client.Engine().RecordBusy(authority) // If its peers fail, other authorities are next.
		referrals := &response.Referrals
		r.AddReferrals(authority, referrals)
		introduction.Replicas, introduction.timestamp = ParseReplicas(authority, referrals), response.Timestamp
		introduction.Peers = FilterHints(authority, slices.Concat(append(referrals.Members, referrals.Replicas)...), introducedPeerCount)
		for _, id := range referrals.Cohorts {
			introduction.Generation = id.Generation
		}
		return nil
	})
	return introduction, err
}

// measureRoundTrips calls all peers of introduction in the background. Without a reply in silenceTimeout, the peers count as failed.
func (r *Resolver) measureRoundTrips(ctx context.Context, introduction *Introduction, silenceTimeout time.Duration) {
	ctx, cancel := context.WithCancel(ctx)
	silence := time.AfterFunc(silenceTimeout, func() {
		r.failureDuration.Store(int64(peerTimeout))
		cancel()
	})
	waiting, stopWaiting := context.WithTimeout(ctx, maxMeasurementWait)
	peers, sentAt := introduction.Peers, time.Now()
	const measurementTimeout = 600 * time.Millisecond // precedes the first retransmission
	measuring, stopMeasuring := context.WithTimeout(context.WithoutCancel(ctx), max(measurementTimeout, silenceTimeout+maxMeasurementWait))
	var calls sync.WaitGroup
	calls.Go(func() {
		defer stopWaiting()
		defer silence.Stop() // Relays refuse these calls at once.
		ctx := transport.WithCallOptions(measuring, transport.CallOptions{SmallResponse: true, IsRedundant: true})
		rpc.ObserveAddress.CallEach(ctx, r.config.Client, peers, &rpc.Empty{}, func(index int, _ *netip.AddrPort, err error) {
			if err == nil {
				r.config.Client.Engine().RecordReplyTime(peers[index], time.Since(sentAt))
				silence.Stop()
				stopWaiting()
			}
		})
	})
	introduction.Context, introduction.measured = ctx, waiting
	introduction.finish = func(ctx context.Context) {
		if isSilent := silence.Stop(); isSilent && r.GetLatestHeader() == nil {
			r.failureDuration.Store(int64(peerTimeout))
		}
		cancel()
		defer stopMeasuring()
		defer context.AfterFunc(ctx, stopMeasuring)()
		calls.Wait()
	}
}
