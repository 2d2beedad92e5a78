package provider_test

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/testing/fixture"
)

// runUnderEachVersion runs test with a harness for each protocol version that a network can have.
func runUnderEachVersion(t *testing.T, configure func(*epoch.Parameters), test func(*harness)) {
	t.Parallel()
	for _, protocolVersion := range []int{epoch.Version3, epoch.Version4} {
		t.Run(fmt.Sprint("protocolVersion=", protocolVersion), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { test(newHarnessAtVersion(t, protocolVersion, configure)) })
		})
	}
}

func TestCrashOfAListedProviderQueriesNoAuthority(t *testing.T) {
	runUnderEachVersion(t, nil, func(h *harness) {
		h.requireNoError(h.advertiseCapacity(1))
		time.Sleep(defaultLease) // The file lacks these renewals.
		h.isDirectoryDown.Store(true)
		h.restartProvider()
		h.requireCapacity(1, defaultLease)
		if count := h.historyQueryCount.Load(); count > 0 {
			h.t.Errorf("historyQueryCount=%d, expected 0", count)
		}
	})
}

// The directory holds the time of a change that no cohort has saved.
func TestRestoreAfterAnUnsavedChangeKeepsTheListedRecord(t *testing.T) {
	runUnderEachVersion(t, limitLease, func(h *harness) {
		h.requireNoError(h.advertiseCapacity(1))
		backupDirectory := h.createBackup()
		time.Sleep(2 * defaultLease / 3)
		h.isCohortDown.Store(true)
		startWrite(func() error { return h.advertiseCapacity(2) })
		time.Sleep(time.Second)
		if count := h.countReportedTimes(); count != 1 {
			h.t.Fatalf("reportedTimeCount=%d, expected 1", count)
		}
		h.crashProvider()
		h.restoreFiles(backupDirectory)
		h.isCohortDown.Store(false)
		h.startProvider(0)
		h.requireCapacity(1, defaultLease)

		// The change is not applied at a later start either, when the cohort has deleted the record.
		h.network.StopPeer(memberCount)
		time.Sleep(2 * defaultLease)
		h.startProvider(0)
		h.requireSettledCapacity(1)
	})
}

// The directory holds the withdrawal, and lacks the advertisement after it.
func TestRestoreKeepsAnUnreportedAdvertisementAfterAWithdrawal(t *testing.T) {
	runUnderEachVersion(t, nil, func(h *harness) {
		h.requireNoError(h.advertiseCapacity(1))
		backupDirectory := h.createBackup()
		h.requireNoError(h.withdrawTopic())
		h.areReportsDown.Store(true)
		h.requireNoError(h.advertiseCapacity(1))
		h.restoreBackup(backupDirectory)
		h.requireCapacity(1, 2*settleTime)
	})
}

func TestUpdateAfterASecondRestoreInAnOutageHidesNoWithdrawal(t *testing.T) {
	runUnderEachVersion(t, limitLease, func(h *harness) {
		backupDirectory := h.stopAfterWithdrawal()
		time.Sleep(2 * defaultLease)
		h.isDirectoryDown.Store(true)
		h.startProvider(0)
		h.requireSettledCapacity(1)
		h.restoreBackup(backupDirectory)
		h.requireNoError(h.updateContent(func(a *provider.Advertisement) { a.Capacity = 2 }))
		h.isDirectoryDown.Store(false)
		h.requireSettledCapacity(absent)
	})
}

func TestCopyOnAnotherHostReplacesALaterDefaultAddress(t *testing.T) {
	runUnderEachVersion(t, nil, func(h *harness) {
		restartAt := func(address, backupDirectory string) {
			h.crashProvider()
			if backupDirectory != "" {
				h.restoreFiles(backupDirectory)
			}
			h.network.GetConfig(memberCount).PublicAddress = netip.MustParseAddrPort(address)
			h.startProvider(0)
			expected := []string{record.FormatDefaultAddress(netip.MustParseAddrPort(address))}
			if actual := h.requireSettledCapacity(1).Addresses; !slices.Equal(actual, expected) {
				h.t.Fatalf("addresses=%q, expected %q", actual, expected)
			}
		}
		h.requireNoError(h.advertiseCapacity(1))
		backupDirectory := h.createBackup()
		restartAt("127.0.0.7:7000", "")
		restartAt("127.0.0.8:8000", backupDirectory)
	})
}

func TestSnapshotKeepsALaterExplicitAddress(t *testing.T) {
	runUnderEachVersion(t, nil, func(h *harness) {
		expected := []string{"/ip4/198.51.100.7/udp/9000"}
		h.stopAfterWrite(func() error { return h.advertiseContent(provider.Advertisement{Capacity: 1, Addresses: expected}) })
		h.startProvider(0)
		if actual := h.requireSettledCapacity(1).Addresses; !slices.Equal(actual, expected) {
			h.t.Errorf("addresses=%q, expected %q", actual, expected)
		}
	})
}

func TestOperatorNameIsRefusedOnceTheNetworkProvesToBeOfVersion3(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarnessAtVersion(t, epoch.Version3, nil)
		named, err := record.EndorseOperator(fixture.DeriveKey("issuer", 0), h.Genesis().NetworkID(), h.ID(), 1, "operator")
		h.requireNoError(err)
		h.isOffline.Store(true)
		h.crashProvider()
		h.requireNoError(os.RemoveAll(filepath.Join(h.network.GetConfig(memberCount).Directory, "resolver")))
		h.startProvider(0)
		if h.Resolver().GetLatestHeader() != nil {
			t.Fatal("the provider knows a header, expected none")
		}
		result := startWrite(func() error {
			return h.advertiseContent(provider.Advertisement{Capacity: 1, Endorsements: []record.Endorsement{named}})
		})
		h.isOffline.Store(false)
		h.requireError(<-result, provider.ErrInvalidArgument)
		h.requireSettledCapacity(absent)
	})
}

// The system clock dates the request between the latest renewal and the start.
func TestUndatedWithdrawalIsAppliedInAnOutageOfTheDirectory(t *testing.T) {
	runUnderEachVersion(t, nil, func(h *harness) {
		h.storeUndatedRequest((*harness).withdrawTopic)
		h.crashProvider()
		h.isOffline.Store(false)
		h.isDirectoryDown.Store(true)
		h.startProvider(0)
		h.requireSettledCapacity(absent)
	})
}

// The whole network's clock was fast when the file was written.
func TestVersionsFromAFastClockDelayNoWriteAndWithdrawNothing(t *testing.T) {
	runUnderEachVersion(t, limitLease, func(h *harness) {
		h.requireNoError(h.advertiseCapacity(1))
		h.crashProvider()
		h.requireNoError(provider.AgeStore(h.getRegistrationDirectory(), &h.Genesis().Parameters, -2*time.Hour))
		h.startProvider(0)
		h.requireCapacity(1, defaultLease)
		h.requireNoError(h.advertiseCapacity(2))
		h.restartProvider()
		h.requireSettledCapacity(2)
	})
}
