package provider_test

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node/write/provider"
)

func limitLease(parameters *epoch.Parameters) { parameters.MaxLease = defaultLease.Milliseconds() }

func TestWithdrawalOnReadOnlyDiskIsReportedAndStoredLater(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, limitLease)
		h.requireNoError(h.advertiseCapacity(1))
		h.setDiskFault(diskReadOnly)
		h.requireError(h.withdrawTopic(), provider.ErrNotStored)
		h.requireSettledCapacity(absent)
		h.requireWarning("is not stored", true)
		h.setDiskFault(diskHealthy)
		time.Sleep(2 * defaultLease)
		h.requireWarning("is not stored", false)
		h.isDirectoryDown.Store(true)
		h.restartProvider()
		h.requireCapacity(absent, defaultLease)
	})
}

func TestAdvertisementThatFailedToSyncIsNeverPublished(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		h.requireNoError(h.advertiseCapacity(1))
		time.Sleep(time.Second)
		h.setDiskFault(diskFailsDirectorySync)
		if h.advertiseCapacity(2) == nil {
			h.t.Fatal("an advertisement that could not be stored was accepted")
		}
		h.restartProvider()
		h.requireSettledCapacity(1)
	})
}

func TestTicketIsStoredOnceTheDiskHasSpace(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		h.setDiskFault(diskFullForTickets)
		h.requireNoError(h.advertiseCapacity(1))
		time.Sleep(settleTime)
		h.setDiskFault(diskHealthy)
		time.Sleep(5 * time.Second)
		h.isDirectoryDown.Store(true)
		h.restartProvider()
		h.requireCapacity(1, 2*defaultLease)
	})
}

func TestStalledDiskDelaysNoRenewal(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, func(p *epoch.Parameters) { limitLease(p); p.TicketLifetime = 3 * p.MaxLease })
		h.requireNoError(h.advertiseCapacity(1))
		time.Sleep(settleTime)
		h.setDiskFault(diskStalled)
		h.requireCapacity(1, 4*defaultLease)
		h.requireError(h.advertiseCapacity(2), provider.ErrNotSaved)
		h.requireCapacity(1, 0)
		h.setDiskFault(diskHealthy)
		h.requireSettledCapacity(2)
	})
}

func TestWritesBehindAStalledDiskTimeOutAsNotSaved(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		h.setDiskFault(diskStalled)
		first := startWrite(func() error { return h.advertiseCapacity(1) })
		h.requireError(h.updateContent(func(a *provider.Advertisement) { a.Capacity = 2 }), provider.ErrNotSaved)
		h.requireError(<-first, provider.ErrNotSaved)
		h.setDiskFault(diskHealthy)
		h.requireSettledCapacity(2)
	})
}

func TestWithdrawalOnFullDiskIsCompletedAfterARestart(t *testing.T) {
	for name, isCohortDown := range map[string]bool{"saved": false, "unsaved": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				h := newHarness(t, nil)
				h.requireNoError(h.advertiseCapacity(1))
				time.Sleep(time.Second)
				h.setDiskFault(diskFull)
				time.Sleep(defaultLease) // The file lacks these renewals.
				h.isDirectoryDown.Store(true)
				h.isCohortDown.Store(isCohortDown)
				if err := h.withdrawTopic(); (err != nil) != isCohortDown {
					t.Fatalf("err=%v", err)
				}
				h.restartProvider()
				h.isCohortDown.Store(false)
				h.requireSettledCapacity(absent)
				h.isDirectoryDown.Store(false)
				time.Sleep(settleTime)
				if paths, _ := filepath.Glob(filepath.Join(h.getRegistrationDirectory(), "*.*")); h.isSlotBound.Load() || len(paths) > 0 {
					t.Errorf("isSlotBound=%t, paths=%q; expected a released slot and no file", h.isSlotBound.Load(), paths)
				}
			})
		})
	}
}

func TestUndatedWithdrawalOnFullDiskYieldsToNoEarlierRenewal(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		h.requireNoError(h.advertiseCapacity(1))
		time.Sleep(time.Second)
		h.setDiskFault(diskFull)
		time.Sleep(defaultLease) // The file lacks these renewals.
		h.isOffline.Store(true)
		h.restartProvider()
		h.setDiskFault(diskFull)
		h.requireError(h.withdrawTopic(), provider.ErrNotSaved)
		backupDirectory := h.createBackup()
		h.crashProvider()
		h.isOffline.Store(false)
		h.startProvider(0)
		h.requireSettledCapacity(absent)

		// A copy of that withdrawal does yield to a later advertisement.
		h.requireNoError(h.advertiseCapacity(1))
		h.restoreBackup(backupDirectory)
		h.requireSettledCapacity(1)
	})
}

func TestAdvertisementReplacesAWithdrawalOnFullDisk(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		h.requireNoError(h.advertiseCapacity(1))
		h.isDirectoryDown.Store(true)
		h.setDiskFault(diskFull)
		h.requireNoError(h.withdrawTopic())
		h.restartProvider()
		h.requireNoError(h.advertiseCapacity(2))
		h.restartProvider()
		h.requireCapacity(2, 2*defaultLease)
	})
}

func TestEndedTopicsShareOneWriteOfTheWithdrawalTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const topicCount = 40
		h := newHarness(t, nil)
		h.disk.SetSyncDelay(time.Second)
		var group errgroup.Group
		for index := range topicCount {
			group.Go(func() error {
				name := fmt.Sprint("topic-", index)
				advertiseErr := h.runWrite(func(ctx context.Context) (*provider.Confirmation, error) {
					return h.Advertise(ctx, name, provider.Advertisement{})
				})
				err := h.runWrite(func(ctx context.Context) (*provider.Confirmation, error) { return h.Withdraw(ctx, name) })
				return errors.Join(advertiseErr, err)
			})
		}
		h.requireNoError(group.Wait())
		time.Sleep(settleTime)
		if paths, _ := filepath.Glob(filepath.Join(h.getRegistrationDirectory(), "*.registration-v2")); len(paths) > 0 {
			t.Errorf("%d of %d withdrawn topics still have a file", len(paths), topicCount)
		}
	})
}

func TestRenewalsWriteNoFile(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		h.requireNoError(h.advertiseCapacity(1))
		time.Sleep(time.Second)
		h.disk.writeCount.Store(0)
		h.requireCapacity(1, 2*defaultLease)
		if count := h.disk.writeCount.Load(); count > 0 {
			t.Errorf("writeCount=%d during renewals, expected 0", count)
		}
	})
}

// The files are the request, the ticket and the saved advertisement.
func TestFirstAdvertisementWritesThreeFilesHoweverOftenItIsSigned(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		time.Sleep(settleTime)
		h.disk.writeCount.Store(0)
		h.isCohortDown.Store(true)
		h.requireError(h.advertiseCapacity(1), provider.ErrNotSaved)
		time.Sleep(time.Minute)
		h.isCohortDown.Store(false)
		h.requireSettledCapacity(1)
		if count := h.disk.writeCount.Load(); count != 3 {
			t.Errorf("writeCount=%d, expected 3", count)
		}
	})
}

// A copy yields to every record that it does not know, so a clean stop must store the latest renewal.
func TestUndatedUpdateOfAMovedDirectorySurvivesARestart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		h.requireNoError(h.advertiseCapacity(1))
		time.Sleep(defaultLease)
		h.requireNoError(h.Shutdown(t.Context()))
		h.isOffline.Store(true)
		h.restoreBackup(h.createBackup())
		h.requireError(undatedRequests["update"].write(h), provider.ErrNotSaved)
		h.crashProvider()
		h.isOffline.Store(false)
		h.startProvider(0)
		h.requireSettledCapacity(2)
	})
}

// A record with a version that the disk lacks would make a later undated request look outdated.
func TestUndatedAdvertisementWaitsUntilTheDiskHoldsItsVersion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		h.isOffline.Store(true)
		h.restartProvider()
		h.requireError(h.advertiseCapacity(1), provider.ErrNotSaved)
		h.setDiskFault(diskFull)
		h.isOffline.Store(false)
		h.requireNoSignature(settleTime)
		if status := h.Status().Registrations[0]; !strings.Contains(status.LastError, syscall.ENOSPC.Error()) {
			t.Errorf("status=%+v, expected the disk's error", status)
		}
		h.setDiskFault(diskHealthy)
		h.requireSettledCapacity(1)
	})
}
