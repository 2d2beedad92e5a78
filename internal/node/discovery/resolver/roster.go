package resolver

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cohortnet/internal/format/epoch"
)

// FindMember returns the member at address in the newest cached cohort that has one, or nil.
func (r *Resolver) FindMember(address netip.AddrPort) (found *epoch.Member) {
	var foundEpoch uint64
	for _, d := range r.descriptors.listDescriptors() {
		if member := d.cohort.FindMember(address); member != nil && d.cohort.Epoch >= foundEpoch {
			found, foundEpoch = member, d.cohort.Epoch
		}
	}
	return found
}

// IsListed reports whether address is that of an authority, or of a member or a replica of a cached cohort.
func (r *Resolver) IsListed(address netip.AddrPort) bool {
	return r.isAuthority(address) || slices.ContainsFunc(r.descriptors.listDescriptors(), func(d *descriptor) bool {
		return d.cohort.FindMember(address) != nil || slices.Contains(d.cohort.Replicas, address)
	})
}

// FetchListing caches the descriptors of the active and the latest header, until one lists address.
// Its error matters only if IsListed is still false.
func (r *Resolver) FetchListing(ctx context.Context, address netip.AddrPort) error {
	if r.config.Client == nil {
		return nil
	}
	if time.Since(*r.refreshedAt.Load()) > bootstrapPollInterval {
		if err := r.Refresh(ctx); err != nil {
			return err
		}
	}
	active, err := r.ResolveActiveHeader(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var downloads errgroup.Group
	downloads.SetLimit(hintCount)
	for _, header := range []*epoch.Header{active, r.GetLatestHeader()} {
		for index := range header.Cohorts {
			if cohort, _ := r.GetCachedCohort(header, index); cohort != nil || ctx.Err() != nil {
				continue
			}
			downloads.Go(func() error {
				_, err := r.GetCohort(ctx, header, index)
				if r.IsListed(address) {
					cancel()
				}
				return err
			})
		}
	}
	return downloads.Wait()
}
