package provider_test

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/testing/knownissue"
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
		h := newHarnessAtVersion(t, epoch.Version3, limitLease)
		h.requireNoError(h.advertiseCapacity(1))
		h.crashProvider()
		time.Sleep(2 * defaultLease)
		h.upgradeProvider(time.Now().AddDate(-1, 0, 0))
		h.requireSettledCapacity(1)
	})
}

func TestUpgradeReplacesThePreviousDefaultAddress(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarnessAtVersion(t, epoch.Version3, nil)
		requestedAt := time.Now().Add(-time.Second)
		h.requireNoError(h.advertiseContent(provider.Advertisement{Capacity: 1, Addresses: []string{"/ip4/198.51.100.7/udp/9000"}}))
		h.crashProvider()
		directory, parameters := h.getRegistrationDirectory(), &h.Genesis().Parameters
		h.requireNoError(provider.StoreDefaultAddress(directory, parameters, netip.MustParseAddrPort("198.51.100.7:9000")))
		h.requireNoError(provider.DowngradeStore(directory, parameters, requestedAt))

		// The first run learns its address, but crashes before it has read its record.
		h.isCohortDown.Store(true)
		h.startProvider(0)
		time.Sleep(settleTime)
		h.crashProvider()
		h.isCohortDown.Store(false)
		h.startProvider(0)
		expected := []string{fmt.Sprintf("/ip4/%s/udp/%d", h.Address().Addr(), h.Address().Port())}
		if actual := h.requireSettledCapacity(1).Addresses; !slices.Equal(actual, expected) {
			t.Errorf("addresses=%q, expected %q", actual, expected)
		}
	})
}

func TestRefusedRequestDuringAnUpgradeFreezesNoDefaultAddress(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarnessAtVersion(t, epoch.Version3, nil)
		requestedAt := time.Now().Add(-time.Second)
		h.requireNoError(h.advertiseContent(provider.Advertisement{Capacity: 1, Addresses: []string{"/ip4/198.51.100.7/udp/9000"}}))
		h.crashProvider()
		directory, parameters := h.getRegistrationDirectory(), &h.Genesis().Parameters
		h.requireNoError(provider.StoreDefaultAddress(directory, parameters, netip.MustParseAddrPort("198.51.100.7:9000")))
		h.requireNoError(errors.Join(provider.DowngradeStore(directory, parameters, requestedAt), provider.ExpireTickets(directory, parameters)))

		h.areLookupsDown.Store(true)
		h.areProofsDown.Store(true)
		h.unitLimit.Store(-1)
		h.startProvider(0)
		h.requireError(h.advertiseCapacity(2), provider.ErrTopicLimit)
		h.areLookupsDown.Store(false)
		h.unitLimit.Store(0)
		time.Sleep(settleTime)
		expected := []string{fmt.Sprintf("/ip4/%s/udp/%d", h.Address().Addr(), h.Address().Port())}
		if actual := h.requireSettledCapacity(1).Addresses; !slices.Equal(actual, expected) {
			t.Errorf("addresses=%q, expected %q", actual, expected)
		}
	})
}

func TestUpgradeKeepsAChangeThatWaitsForItsTicket(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarnessAtVersion(t, epoch.Version3, nil)
		h.requireNoError(h.advertiseCapacity(1))
		h.isDirectoryDown.Store(true)
		requestedAt := time.Now()
		h.requireError(h.updateContent(setShortLease), provider.ErrNotSaved)
		time.Sleep(settleTime)
		h.upgradeProvider(requestedAt)
		h.requireCapacity(1, defaultLease)
		h.isDirectoryDown.Store(false)
		time.Sleep(2 * settleTime)
		h.requireCapacity(2, 0)
		h.requireWarning("was not applied", false)
	})
}

// The files and the network's replies equal those of a backup from before an unreported write of the previous content.
func TestKnownIssueUpgradeDropsAnUnsavedChangeWithoutItsBirthTime(t *testing.T) {
	for name, getBirthTime := range map[string]func() int64{
		"copy":          func() int64 { return time.Now().UnixMilli() },
		"no birth time": func() int64 { return 0 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var failure error
			synctest.Test(t, func(t *testing.T) {
				h := newHarnessAtVersion(t, epoch.Version3, nil)
				h.requireNoError(h.advertiseCapacity(1))
				h.isDirectoryDown.Store(true)
				requestedAt := time.Now()
				h.requireError(h.updateContent(setShortLease), provider.ErrNotSaved)
				time.Sleep(settleTime)
				h.birthTime.Store(getBirthTime())
				h.upgradeProvider(requestedAt)
				h.isDirectoryDown.Store(false)
				time.Sleep(settleTime)
				failure = h.checkSettledCapacity(2)
				h.requireWarning("was not applied", failure != nil)
			})
			knownissue.Report(t, "upgrade-drops-unsaved-write", failure)
		})
	}
}

func TestDateFromAFastClockOfThePreviousReleaseHidesNoLaterWrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarnessAtVersion(t, epoch.Version3, nil)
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

func TestBackupOfThePreviousReleaseYieldsToLaterChange(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarnessAtVersion(t, epoch.Version3, nil)
		h.requireNoError(h.advertiseCapacity(1))
		h.isDirectoryDown.Store(true)
		requestedAt := time.Now()
		h.requireError(h.updateContent(setShortLease), provider.ErrNotSaved)
		backupDirectory := h.createBackup()
		h.requireNoError(provider.DowngradeStore(backupDirectory, &h.Genesis().Parameters, requestedAt))
		explicit := []string{fmt.Sprint("/ip4/198.51.100.7/udp/", h.Address().Port())}
		h.requireNoError(h.advertiseContent(provider.Advertisement{Capacity: 3, Addresses: explicit}))
		h.isDirectoryDown.Store(false)
		h.restoreBackup(backupDirectory)
		if actual := h.requireSettledCapacity(3).Addresses; !slices.Equal(actual, explicit) {
			t.Errorf("addresses=%q, expected %q", actual, explicit)
		}
	})
}

func TestSnapshotOfThePreviousReleaseYieldsToReportedChange(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarnessAtVersion(t, epoch.Version3, nil)
		h.requireNoError(h.advertiseCapacity(1))
		h.isDirectoryDown.Store(true)
		requestedAt := time.Now()
		h.requireError(h.updateContent(setShortLease), provider.ErrNotSaved)
		backupDirectory := h.createBackup()
		h.isDirectoryDown.Store(false)
		h.requireNoError(h.advertiseCapacity(3))
		time.Sleep(settleTime)
		h.crashProvider()
		h.rollBackFiles(backupDirectory)
		h.requireNoError(provider.DowngradeStore(h.getRegistrationDirectory(), &h.Genesis().Parameters, requestedAt))
		h.startProvider(0)
		h.requireCapacity(3, defaultLease)
		h.requireWarning("was not applied", true)
	})
}

func TestUpgradeFromVersion3KeepsAChangeAfterAnUnstoredRenewal(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarnessAtVersion(t, epoch.Version3, nil)
		h.requireNoError(h.advertiseCapacity(1))
		h.isDirectoryDown.Store(true)
		h.requireError(h.updateContent(setShortLease), provider.ErrNotSaved)
		h.setDiskFault(diskFull)
		time.Sleep(defaultLease) // The file lacks these renewals.
		h.crashProvider()
		h.requireNoError(provider.DowngradeStoreToVersion3(h.getRegistrationDirectory(), &h.Genesis().Parameters))
		h.startProvider(0)
		h.requireCapacity(1, defaultLease)
		h.isDirectoryDown.Store(false)
		time.Sleep(settleTime)
		h.requireSettledCapacity(2)
	})
}

func TestSnapshotOfVersion3YieldsToUnreportedWrite(t *testing.T) {
	for _, protocolVersion := range []int{epoch.Version3, epoch.Version4} {
		t.Run(fmt.Sprint("protocolVersion=", protocolVersion), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				h := newHarnessAtVersion(t, protocolVersion, nil)
				h.rollBackToCanceledChange(func() { time.Sleep(defaultLease) })
				h.requireNoError(provider.DowngradeStoreToVersion3(h.getRegistrationDirectory(), &h.Genesis().Parameters))
				h.isDirectoryDown.Store(false)
				h.startProvider(0)
				h.requireCapacity(1, 2*settleTime)
			})
		})
	}
}
