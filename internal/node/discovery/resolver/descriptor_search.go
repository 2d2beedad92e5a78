package resolver

import (
	"context"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/trace"
	"example.com/cohortnet/internal/network/transport"
)

// maxChainLength calls lead from a contact, through a member of any cohort, to one of the requested cohort.
const maxChainLength = 3

// SearchDescriptor tries to cache the cohort with id, at a bounded cost to its members and none to the
// authorities. It asks holders, and then follows the referrals of up to chainCount contacts, each to one member.
// Liars cannot choose the contacts, so every chain has the same chance, whatever other hints the client has taken.
func (r *Resolver) SearchDescriptor(ctx context.Context, id epoch.CohortID, holders []netip.AddrPort, chainCount int) {
	ctx, span := trace.Start(ctx, trace.Header)
	defer span.End()
	info, err := r.resolveCohortInfo(ctx, id)
	if err != nil {
		return // The caller inspects the cache.
	}
	digest := info.Descriptor
	query := &message.ResolveRequest{KnownGeneration: math.MaxUint32, Descriptor: &digest, Padding: r.PrependHeaderQuery(nil)}
	call := func(ctx context.Context, address netip.AddrPort) (*chainResponse, error) {
		return r.followReferrals(transport.WithCallOptions(ctx, transport.CallOptions{IsRedundant: true, SmallResponse: true}), address, query, slices.Contains(holders, address))
	}
	isCached := func() bool { return r.descriptors.getDescriptor(digest) != nil }
	// The caller inspects the cache.
	_ = r.queries.runExclusive(ctx, digest, isCached, func() error {
		tiers := []request.Tier{request.NewTier(holders), request.NewTier(SampleAddresses(slices.Concat(r.ListContacts(), r.config.ListBootstrapPeers()), maxContactCount))}
		policy := request.Policy{RoundTripCount: 2, MaxCallCount: len(holders) + chainCount, IsFree: true}
		return request.Execute(ctx, r.config.Client.Engine(), policy, tiers, call, func(address netip.AddrPort, response *chainResponse) error {
			if len(response.descriptor) == 0 {
				return request.ErrInsufficient
			}
			err := request.MarkInvalid(r.addListedDescriptor(info, response.descriptor))
			if err != nil && response.sender != address { // An honest peer can refer to a liar.
				r.config.Client.Engine().RecordFailure(response.sender, err)
				return request.ErrInsufficient
			}
			return err
		})
	})
}

// chainResponse is the last response of a chain of referrals. descriptor is unverified, and can be empty.
type chainResponse struct {
	sender     netip.AddrPort
	descriptor []byte
}

// followReferrals sends query along one chain of referrals, which ends at the first holder.
func (r *Resolver) followReferrals(ctx context.Context, address netip.AddrPort, query *message.ResolveRequest, isHolder bool) (*chainResponse, error) {
	for length := 1; ; length++ {
		response, err := rpc.Resolve.Call(ctx, r.config.Client, address, query)
		if err != nil {
			return nil, err
		}
		referrals := response.Holders
		if len(referrals) == 0 {
			referrals = response.Peers
		}
		referrals = FilterHints(address, referrals, hintCount)
		if len(response.Descriptor) > 0 || isHolder || len(referrals) == 0 || length == maxChainLength {
			return &chainResponse{address, response.Descriptor}, nil
		}
		address, isHolder = referrals[rand.N(len(referrals))], len(response.Holders) > 0
	}
}
