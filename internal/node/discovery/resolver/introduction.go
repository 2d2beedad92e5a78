package resolver

import (
	"context"
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
)

// KnowsPeers reports whether the resolver has another source of headers than the authorities of the genesis.
func (r *Resolver) KnowsPeers() bool {
	return r.GetLatestHeader() != nil || len(r.ListContacts()) > 0 || len(r.config.ListBootstrapPeers()) > 0
}

// FindTopicGeneration returns the oldest generation whose header lists all the cohorts that have held topic
// for handoverLag, or 0 if no header has been active that long. Every honest server of topic has that header or a later one.
func (r *Resolver) FindTopicGeneration(topic record.TopicID) uint64 {
	header := r.GetActiveHeader(r.now() - handoverLag)
	if header == nil {
		return 0
	}
	generation := header.FindOwner(epoch.GetRootShard(topic)).Generation
	for _, shard := range header.Layout.ListLeaves(topic) {
		generation = max(generation, header.FindOwner(shard).Generation)
	}
	return generation
}

// FetchGeneration returns nil once a header of at least generation is cached. It asks the nearest of holders first.
func (r *Resolver) FetchGeneration(ctx context.Context, generation uint64, holders []netip.AddrPort) error {
	type key uint64
	return r.runQueryOnce(ctx, key(generation), &query{
		policy: request.Policy{InitialCount: hintQuota}, hints: holders, prefersNearHints: true, responseLength: r.EstimateHeaderLength(),
		isSatisfied: func() bool { return r.GetLatestGeneration() >= generation },
	})
}

// AddIntroducedPeers keeps peers, which authorities have named, as contacts.
func (r *Resolver) AddIntroducedPeers(peers []netip.AddrPort) {
	r.contacts.addAddresses(peers...)
	r.isDirty.Store(true)
}

// AddIntroducedMembers is AddReferrals for members that several authorities have named. It keeps those that peers have reported.
func (r *Resolver) AddIntroducedMembers(id epoch.CohortID, members []netip.AddrPort) {
	reported := slices.Clone(r.referrals.getReferral(id).members)
	r.referrals.addMembers(id, members, true, r.isReferralObsolete)
	r.referrals.addMembers(id, reported, false, r.isReferralObsolete)
}
