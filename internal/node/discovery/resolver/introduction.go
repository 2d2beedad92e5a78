package resolver

import (
	"bytes"
	"context"
	"fmt"
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
)

// KnowsPeers reports whether the resolver has another source of headers than the authorities of the genesis.
func (r *Resolver) KnowsPeers() bool {
	return r.GetLatestView() != nil || len(r.ListContacts()) > 0 || len(r.config.ListBootstrapPeers()) > 0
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

// FindAllTopicsGeneration is the maximum of FindTopicGeneration over all topics.
func (r *Resolver) FindAllTopicsGeneration() (generation uint64) {
	if header := r.GetActiveHeader(r.now() - handoverLag); header != nil {
		for index := range header.Cohorts {
			generation = max(generation, header.Cohorts[index].Generation)
		}
	}
	return generation
}

// ExpectChain takes the epoch.ComputeChainDigest that an authority has named. See CheckFirstHeaders.
func (r *Resolver) ExpectChain(digest []byte) { r.expectedChain.Store(&digest) }

// CheckFirstHeaders returns ErrSuperseded if no header is cached, and the newest of headers, which a peer has sent,
// lacks the chain of ExpectChain. The first header decides which later ones are accepted, and superseded keys can sign one.
func (r *Resolver) CheckFirstHeaders(headers []epoch.HeaderUpdate) error {
	expected := r.expectedChain.Load()
	if expected == nil || len(headers) > maxHeaderCount || r.GetLatestView() != nil {
		return nil
	}
	headers, err := r.expandDifferences(headers)
	if err != nil || len(headers) == 0 {
		return nil // AddHeaders adds none.
	}
	// Of equal generations, this selects the one that AddHeaders adds first.
	newest := slices.MaxFunc(headers, compareGenerations)
	if !bytes.Equal(findChainDigest(newest), *expected) {
		return fmt.Errorf("%w: an authority names another chain than that of generation=%d", ErrSuperseded, newest.GetGeneration())
	}
	return nil
}

// findChainDigest returns the epoch.ComputeChainDigest that update, which is no difference, claims.
func findChainDigest(update epoch.HeaderUpdate) []byte {
	if update.Proof != nil {
		return update.Proof.Core.ChainDigest
	}
	return epoch.ComputeChainDigest(update.Whole.Header.Replacements)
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
