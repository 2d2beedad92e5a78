package resolver

import (
	"context"
	"fmt"
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
)

// referralTable holds a few unverified member addresses for each cohort of one epoch. With them a
// seeker requests a snapshot and its cohort's descriptor in one message.
type referralTable struct {
	message.Referrals
	// isFromAuthority allows passing the table on. Liars refer only to liars, so their share of
	// the tables that peers copied from each other would grow with each hop.
	isFromAuthority bool
}

func (t *referralTable) isComplete() bool {
	return len(t.Members) > 0 && !slices.ContainsFunc(t.Members, func(members []netip.AddrPort) bool { return len(members) == 0 })
}

// getReferralTable returns the table of header's epoch, which is empty if there is none.
func (r *Resolver) getReferralTable(header *epoch.Header) *referralTable {
	if table := r.referrals[header.Epoch%2].Load(); table != nil && table.Epoch == header.Epoch {
		return table
	}
	return &referralTable{}
}

// SampleReferrals returns members of each cohort of header, from its cached descriptor or else from an authority's table.
func (r *Resolver) SampleReferrals(header *epoch.Header) message.Referrals {
	if len(header.Cohorts) > message.MaxReferralCohortCount {
		return message.Referrals{}
	}
	members := make([][]netip.AddrPort, len(header.Cohorts))
	if table := r.getReferralTable(header); table.isFromAuthority {
		copy(members, table.Members)
	}
	for index := range header.Cohorts {
		if cached := r.getDescriptor(header.Cohorts[index].Descriptor); cached != nil {
			members[index] = sampleMembers(cached.cohort.GetReadMembers(), message.ReferralsPerCohort)
		}
	}
	return message.Referrals{Epoch: header.Epoch, Members: members}
}

// AddReferrals keeps the members that sender reported, if they belong to the latest epoch or the one before.
func (r *Resolver) AddReferrals(sender netip.AddrPort, referrals message.Referrals) {
	header := r.GetLatestHeader()
	for header != nil && len(referrals.Members) > 0 && header.Epoch == referrals.Epoch+1 {
		header = r.getCachedHeader(header.Generation - 1)
	}
	if header == nil || header.Epoch != referrals.Epoch || len(referrals.Members) != len(header.Cohorts) {
		return
	}
	known := r.getReferralTable(header)
	if known.isFromAuthority && r.config.Mux != nil {
		return
	}
	table := &referralTable{Referrals: message.Referrals{Epoch: header.Epoch, Members: make([][]netip.AddrPort, len(referrals.Members))}}
	for index, members := range referrals.Members {
		members = slices.Clone(members[:min(len(members), message.ReferralsPerCohort)])
		table.Members[index] = slices.DeleteFunc(members, func(member netip.AddrPort) bool { return !isInScope(member.Addr(), sender.Addr()) })
	}
	table.isFromAuthority = r.isAuthority(sender)
	for index, members := range known.Members {
		if len(table.Members[index]) == 0 && !table.isFromAuthority {
			table.Members[index] = members
		}
	}
	r.referrals[header.Epoch%2].Store(table)
}

// isInScope keeps a sender from directing requests to a kind of network that it is not on itself.
func isInScope(hint, sender netip.Addr) bool {
	if sender.IsLoopback() {
		return hint.IsLoopback()
	}
	return hint.IsGlobalUnicast() && hint.IsPrivate() == sender.IsPrivate()
}

// GetReferrals returns the reported members of one cohort of header.
func (r *Resolver) GetReferrals(header *epoch.Header, index int) []netip.AddrPort {
	if table := r.getReferralTable(header); index < len(table.Members) {
		return table.Members[index]
	}
	return nil
}

// HasAllReferrals reports whether members of every cohort of header have been reported.
func (r *Resolver) HasAllReferrals(header *epoch.Header) bool {
	return r.getReferralTable(header).isComplete()
}

// HasAuthorityReferrals reports whether the referrals for header come from an authority.
func (r *Resolver) HasAuthorityReferrals(header *epoch.Header) bool {
	return r.getReferralTable(header).isFromAuthority
}

// FetchReferrals asks one authority for a table of header's epoch, unless the resolver holds one.
func (r *Resolver) FetchReferrals(ctx context.Context, header *epoch.Header) error {
	if r.HasAuthorityReferrals(header) || len(header.Cohorts) > message.MaxReferralCohortCount {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, backgroundHedgeDelay)
	defer cancel()
	authority := shuffle(r.config.Genesis.ListAuthorityAddresses(header))[0]
	request := &message.ResolveRequest{KnownGeneration: r.GetLatestGeneration(), ReferralGeneration: header.Generation}
	response, err := rpc.Resolve.Call(ctx, r.config.Client, authority, request)
	if err == nil {
		err = r.applyResponse(authority, response)
	}
	if err == nil && !r.HasAuthorityReferrals(header) {
		err = fmt.Errorf("%w: authority=%s sent no referrals for epoch=%d", ErrNotFound, authority, header.Epoch)
	}
	return err
}
