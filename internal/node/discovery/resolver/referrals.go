package resolver

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/netip"
	"slices"
	"sync"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
)

// referral holds some members of one cohort, unverified. Its slices are immutable.
type referral struct {
	// trusted comes from an authority, and may be passed on. Liars refer only to liars, so their share
	// of the lists that peers copied from each other would grow with each hop.
	trusted []netip.AddrPort
	// members holds trusted, followed by what other peers have reported.
	members []netip.AddrPort
}

// mergeMembers returns r with added. An authority's list replaces all earlier ones.
func (r referral) mergeMembers(added []netip.AddrPort, isFromAuthority bool) referral {
	if isFromAuthority {
		return referral{added, added}
	}
	const maxMemberCount = 3 * message.MaxReferralCount
	members := slices.Concat(r.members, slices.DeleteFunc(added, func(member netip.AddrPort) bool { return slices.Contains(r.members, member) }))
	return referral{r.trusted, members[:min(len(members), maxMemberCount)]}
}

// packedReferral is a referral in the encoding of epoch.AddressList, which takes a quarter of the memory.
// A seeker of many topics holds one for every cohort.
type packedReferral struct {
	members      []byte
	trustedCount int
}

func (r referral) pack() packedReferral {
	packed, _ := epoch.AddressList(r.members).MarshalBinary() // never fails
	return packedReferral{slices.Clone(packed), len(r.trusted)}
}

func (p packedReferral) unpack() referral {
	var members epoch.AddressList
	_ = members.UnmarshalBinary(p.members) // pack has encoded it
	return referral{members[:p.trustedCount:p.trustedCount], members}
}

// referralTable spares a client the descriptors: a few addresses per cohort are all that it needs of
// them. The zero value is ready for concurrent use.
type referralTable struct {
	mutex   sync.Mutex
	entries map[epoch.CohortID]packedReferral
}

func (t *referralTable) getPacked(id epoch.CohortID) packedReferral {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.entries[id]
}

func (t *referralTable) getReferral(id epoch.CohortID) referral { return t.getPacked(id).unpack() }

// addMembers also drops the entries for which isObsolete holds.
func (t *referralTable) addMembers(id epoch.CohortID, added []netip.AddrPort, isFromAuthority bool, isObsolete func(epoch.CohortID) bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(added) == 0 {
		return
	}
	if t.entries == nil {
		t.entries = map[epoch.CohortID]packedReferral{}
	}
	t.entries[id] = t.entries[id].unpack().mergeMembers(added, isFromAuthority).pack()
	maps.DeleteFunc(t.entries, func(other epoch.CohortID, _ packedReferral) bool { return other.Index == id.Index && isObsolete(other) })
}

// AddReferrals keeps the members that sender reported for cohorts that serve reads or are about to.
func (r *Resolver) AddReferrals(sender netip.AddrPort, referrals *message.Referrals) {
	for i := range min(len(referrals.Cohorts), len(referrals.Members), message.MaxReferralCohortCount) {
		members := FilterHints(sender, referrals.Members[i], message.MaxReferralCount)
		if len(members) > 0 && r.referrals.getPacked(referrals.Cohorts[i]).trustedCount == 0 {
			r.isDirty.Store(true)
		}
		r.referrals.addMembers(referrals.Cohorts[i], members, r.isAuthority(sender), r.isReferralObsolete)
	}
}

func (r *Resolver) isReferralObsolete(id epoch.CohortID) bool {
	const retention = 4 * epoch.MaxSnapshotAge // for the lookups that have pinned a cohort's last snapshot
	return r.findListing(math.MaxInt64, func(v *epoch.HeaderView) bool { return v.HasCohort(id) }) == nil || r.HasEnded(id, r.now()-retention)
}

// SampleKnownMembers returns up to count members of the cohort with id in random order, from its cached
// descriptor or else from referrals.
func (r *Resolver) SampleKnownMembers(id epoch.CohortID, count int) []netip.AddrPort {
	if cohort := r.FindCachedCohort(id); cohort != nil {
		return SampleMembers(cohort, count)
	}
	members := r.referrals.getReferral(id).members // a new slice
	ShuffleAddresses(members)
	return members[:min(count, len(members))]
}

func (r *Resolver) hasTrustedMembers(id epoch.CohortID) bool {
	return r.referrals.getPacked(id).trustedCount > 0 || r.FindCachedCohort(id) != nil
}

func (r *Resolver) sampleTrustedMembers(id epoch.CohortID, count int) []netip.AddrPort {
	if cohort := r.FindCachedCohort(id); cohort != nil {
		return SampleMembers(cohort, count)
	}
	return SampleAddresses(r.referrals.getReferral(id).trusted, count)
}

// AppendReferral adds members of the cohort with id to referrals, unless it is full or has them already.
func (r *Resolver) AppendReferral(referrals *message.Referrals, id epoch.CohortID) {
	if len(referrals.Cohorts) >= message.MaxReferralCohortCount || slices.Contains(referrals.Cohorts, id) {
		return
	}
	if members := r.sampleTrustedMembers(id, message.MaxReferralCount); len(members) > 0 {
		referrals.Cohorts = append(referrals.Cohorts, id)
		referrals.Members = append(referrals.Members, members)
	}
}

// AppendNewReferrals is AppendReferral for the cohorts of header that were created after knownGeneration.
func (r *Resolver) AppendNewReferrals(referrals *message.Referrals, header *epoch.HeaderView, knownGeneration uint64) {
	for index := range header.CountCohorts() {
		if id := header.GetCohortID(index); id.Generation > knownGeneration {
			r.AppendReferral(referrals, id)
		}
	}
}

// FetchReferrals asks the authorities for members of those of ids for which the resolver has no trusted ones.
func (r *Resolver) FetchReferrals(ctx context.Context, ids []epoch.CohortID) error {
	for missing := range slices.Chunk(slices.DeleteFunc(slices.Clone(ids), r.hasTrustedMembers), message.MaxReferralCohortCount) {
		if r.IsDirectoryDown() {
			return fmt.Errorf("resolve referrals: cohortCount=%d: %w: the authorities do not answer", len(missing), ErrNotFound)
		}
		authorities := r.listAuthorities()
		err := r.runQueryOnce(ctx, missing[0], &query{
			request: message.ResolveRequest{Cohorts: missing},
			policy:  request.Policy{MaxCallCount: min(len(authorities), hintQuota), RoundTripCount: 2},
			hints:   authorities,
			isSatisfied: func() bool {
				return !slices.ContainsFunc(missing, func(id epoch.CohortID) bool { return !r.hasTrustedMembers(id) })
			},
		})
		if err != nil {
			return fmt.Errorf("resolve referrals: cohortCount=%d: %w", len(missing), err)
		}
	}
	return nil
}

// LocateTopic asks the entry points, in one round trip, for all that a lookup of topic starts with:
// the headers in use, members of its root cohort, and at least minReplicaCount replicas to draw from.
// Without an active header it retries until ctx ends, unless the peers answer that they have none.
func (r *Resolver) LocateTopic(ctx context.Context, topic record.TopicID, minReplicaCount int) (ReplicaSample, error) {
	q := &query{
		request:        message.ResolveRequest{Topic: &topic, ReplicaCount: uint16(minReplicaCount)},
		policy:         request.Policy{MaxCallCount: authorityInterval},
		hints:          r.listEntryPoints(),
		responseLength: r.EstimateHeaderLength() + locationLength,
	}
	if r.GetActiveView(r.now()) == nil {
		// Every new seeker passes through the authorities, so it asks only one of them at first.
		initialCount := min(len(r.config.ListBootstrapPeers())+1, refreshPeerCount)
		q.policy = request.Policy{InitialCount: initialCount, PlanPass: r.planRetries(q)}
		// Later queries choose at random, because the nearest peer may have supplied the hints that failed.
		q.prefersNearHints = true
	}
	q.isSatisfied = func() bool {
		// A peer without referrals is followed by an authority. If that has none either, the header has to do.
		header := r.FindReadView(topic, r.now())
		return header != nil && q.answerCount > 0 &&
			(q.answerCount >= refreshPeerCount || len(r.SampleKnownMembers(header.FindRootCohort(topic), 1)) > 0)
	}
	if err := r.runQuery(ctx, q); err != nil && (q.answerCount == 0 || r.GetLatestView() == nil) {
		return ReplicaSample{}, fmt.Errorf("locate the topic's servers: %w", err)
	}
	return q.replicas, nil
}

// planRetries returns the PlanPass that repeats q while its peers are overloaded or silent. An
// overloaded peer can be either.
func (r *Resolver) planRetries(q *query) func(context.Context, error) *request.Pass {
	backoff := request.Backoff{Initial: minRefreshInterval, Max: callTimeout}
	return func(_ context.Context, cause error) *request.Pass {
		if cause != nil && !rpc.IsOverload(cause) && !errors.Is(cause, context.DeadlineExceeded) {
			return nil
		}
		return &request.Pass{Tiers: r.listTiers(q), Delay: backoff.NextDelay()}
	}
}

// locationLength is the size in bytes of the referrals and hints that answer LocateTopic.
const locationLength = 1_400
