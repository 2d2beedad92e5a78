package resolver

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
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

// IsListed reports whether address is that of an authority, of a member or a replica of a cached cohort, or of a host on a cached list page.
func (r *Resolver) IsListed(address netip.AddrPort) bool {
	return r.isAuthority(address) || r.lists.HasHost(address) || slices.ContainsFunc(r.descriptors.listDescriptors(), func(d *descriptor) bool {
		return d.cohort.FindMember(address) != nil || slices.Contains(d.cohort.Replicas, address)
	})
}

// FetchListing caches the descriptors of the active and the latest header, and their replica lists for topic unless
// that is nil, until one lists address. Its error matters only if IsListed is still false.
func (r *Resolver) FetchListing(ctx context.Context, address netip.AddrPort, topic *record.TopicID) error {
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
	latest, err := r.GetHeader(ctx, r.GetLatestGeneration())
	headers := slices.Compact([]*epoch.Header{active, cmp.Or(latest, active)})
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var downloads errgroup.Group
	downloads.SetLimit(hintCount)
	// The first slots of a list hold most running replicas, and cost less than a descriptor.
	for _, download := range slices.Concat(r.planListDownloads(headers, topic, epoch.ListPageLength), r.planDescriptorDownloads(headers), r.planListDownloads(headers, topic, epoch.MaxListLength)) {
		if ctx.Err() != nil {
			break
		}
		downloads.Go(func() error {
			err := download(ctx)
			if r.IsListed(address) {
				cancel()
			}
			return err
		})
	}
	return cmp.Or(downloads.Wait(), err)
}

// planDescriptorDownloads returns a download for each cohort of headers that is not cached.
func (r *Resolver) planDescriptorDownloads(headers []*epoch.Header) (downloads []func(context.Context) error) {
	for _, header := range headers {
		for index := range header.Cohorts {
			if cohort, _ := r.GetCachedCohort(header, index); cohort == nil {
				downloads = append(downloads, func(ctx context.Context) error {
					_, err := r.GetCohort(ctx, header, index)
					return err
				})
			}
		}
	}
	return downloads
}

// planListDownloads returns a download of the first slotCount slots of each list that headers have for topic, which can be nil.
func (r *Resolver) planListDownloads(headers []*epoch.Header, topic *record.TopicID, slotCount int) (downloads []func(context.Context) error) {
	if topic == nil {
		return nil
	}
	isPlanned := map[epoch.ListInfo]bool{}
	for _, header := range headers {
		for _, stripe := range header.ListStripes(*topic) {
			for region, info := range header.GetStripeLists(stripe) {
				id := epoch.ListID{Stripe: stripe, Region: uint8(region)}
				if !isPlanned[info] && len(r.lists.GetPrefix(id, info, slotCount)) < min(slotCount, info.Length) {
					isPlanned[info] = true
					downloads = append(downloads, func(ctx context.Context) error {
						_, err := r.lists.FetchPrefix(ctx, id, info, slotCount)
						return err
					})
				}
			}
		}
	}
	return downloads
}
