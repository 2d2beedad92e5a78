package provider_test

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node/write/provider"
)

// A full cohort defers the ticket for a shorter lease, but never the renewal of the one that the provider holds.
func TestDeferredShorterLeaseDoesNotEndTheSavedAdvertisement(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const longLease = epoch.LongLease * time.Millisecond
		h := newHarnessAtVersion(t, epoch.Version4, func(p *epoch.Parameters) {
			p.DefaultLease, p.MaxLease, p.TicketLifetime, p.RoundInterval = epoch.LongLease, epoch.LongLease, epoch.LongLease, 2_000
		})
		h.requireNoError(h.advertiseCapacity(1))
		h.areShortLeasesDeferred.Store(true)
		h.requireError(h.advertiseContent(provider.Advertisement{Capacity: 2, Lease: longLease - time.Second}), provider.ErrNotSaved)
		time.Sleep(longLease * 2 / 3)
		h.isDirectoryDown.Store(true) // The ticket must have been renewed at half its lifetime.
		time.Sleep(longLease * 5 / 6)
		h.requireSettledCapacity(1)
		h.isDirectoryDown.Store(false)
		h.areShortLeasesDeferred.Store(false)
		h.requireSettledCapacity(2)
	})
}
