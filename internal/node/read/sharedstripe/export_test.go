package sharedstripe

import (
	"net/netip"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
)

// GetLatestState returns the latest version of cohortIndex and its layout.
func (r *Replica) GetLatestState(cohortIndex int) (snapshot.CertifiedState, *epoch.Layout) {
	latest := r.store.getLatest(cohortIndex)
	return latest.CertifiedState, &latest.header.Layout
}

// AcceptUnsampled takes update like one that the sample of a parent's bundle has missed.
func (r *Replica) AcceptUnsampled(update *message.StateUpdate) error {
	_, err := r.acceptUpdate(netip.MustParseAddrPort("127.0.0.1:60000"), update, false)
	return err
}
