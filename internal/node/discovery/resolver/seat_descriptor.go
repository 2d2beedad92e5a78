package resolver

import (
	"context"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/request"
)

// FetchSeatDescriptor caches the descriptor of the cohort with id, whose verified entry is info. Unlike FetchCohort it
// does not wait for a share of the lead time, all of which a seat needs for the transfer of a large state.
func (r *Resolver) FetchSeatDescriptor(ctx context.Context, id epoch.CohortID, info *epoch.CohortInfo) error {
	digest := info.Descriptor
	return r.runQueryOnce(ctx, digest, &query{
		request:     message.ResolveRequest{Descriptor: &digest},
		info:        info,
		policy:      request.Policy{RoundTripCount: 2},
		hints:       r.sampleHolders(id, info),
		isSatisfied: func() bool { return r.descriptors.getDescriptor(digest) != nil },
	})
}
