package provider_test

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/node/write/provider"
)

// upgradeProvider restarts the provider on files of the previous release that are dated since.
func (h *harness) upgradeProvider(since time.Time) {
	h.crashProvider()
	h.requireNoError(provider.DowngradeStore(h.getRegistrationDirectory(), &h.Genesis().Parameters, since))
	h.startProvider(0)
}

func TestUpgradeKeepsAnAdvertisementThatWasFirstSavedLongAgo(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, limitLease)
		h.requireNoError(h.advertiseCapacity(1))
		h.crashProvider()
		time.Sleep(2 * defaultLease)
		h.upgradeProvider(time.Now().AddDate(-1, 0, 0))
		h.requireSettledCapacity(1)
	})
}

func TestUpgradeKeepsAChangeThatWaitsForItsTicket(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		h.requireNoError(h.advertiseCapacity(1))
		h.isDirectoryDown.Store(true)
		requestedAt := time.Now()
		h.requireError(h.updateContent(setShortLease), provider.ErrNotSaved)
		time.Sleep(settleTime)
		h.upgradeProvider(requestedAt)
		h.requireCapacity(1, defaultLease)
		h.isDirectoryDown.Store(false)
		time.Sleep(settleTime)
		h.requireSettledCapacity(2)
	})
}

func TestDateFromAFastClockOfThePreviousReleaseHidesNoLaterWrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		h.isOffline.Store(true)
		h.requireError(h.advertiseCapacity(1), provider.ErrNotSaved)
		h.upgradeProvider(time.Now().Add(2 * time.Hour))
		explicit := provider.Advertisement{Capacity: 2, Addresses: []string{"/ip4/192.0.2.1/tcp/80"}} // It needs no check-in.
		result := startWrite(func() error { return h.advertiseContent(explicit) })
		h.isOffline.Store(false)
		h.requireNoError(<-result)
		backupDirectory := h.createBackup()
		h.requireNoError(h.withdrawTopic())
		h.restoreBackup(backupDirectory)
		h.requireSettledCapacity(absent)
	})
}
