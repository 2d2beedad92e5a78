package provider_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/testing/knownissue"
)

// stopAfterWithdrawal leaves a stopped provider with the files from before its withdrawal, as a snapshot restores them.
func (h *harness) stopAfterWithdrawal() (backupDirectory string) {
	return h.stopAfterWrite(h.withdrawTopic)
}

func (h *harness) stopAfterChange() (backupDirectory string) {
	return h.stopAfterWrite(func() error { return h.advertiseCapacity(2) })
}

func (h *harness) stopAfterWrite(write func() error) (backupDirectory string) {
	h.requireNoError(h.advertiseCapacity(1))
	backupDirectory = h.createBackup()
	h.requireNoError(write())
	h.crashProvider()
	h.rollBackFiles(backupDirectory)
	return backupDirectory
}

func (h *harness) requireNoSignature(duration time.Duration) {
	h.t.Helper()
	initialCount := h.countSignedRecords()
	time.Sleep(duration)
	if count := h.countSignedRecords() - initialCount; count > 0 {
		h.t.Fatalf("the provider has signed %d records; registrations=%+v", count, h.Status().Registrations)
	}
}

func TestBackupYieldsToWithdrawalThatTheCohortHasDeleted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, limitLease)
		h.stopAfterWithdrawal()
		time.Sleep(2 * defaultLease)
		h.startProvider(0)
		h.requireNoSignature(defaultLease)
		_, _, err := h.GetRegistration(topic)
		h.requireError(err, provider.ErrNotAdvertised)

		// The remembered withdrawal does not end a later advertisement.
		h.requireNoError(h.advertiseCapacity(2))
		h.crashProvider()
		time.Sleep(2 * defaultLease)
		h.startProvider(0)
		h.requireSettledCapacity(2)
	})
}

func TestBackupYieldsToWithdrawalThatALostCohortHolds(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		for range memberCount {
			h.network.AddPeer(node.ModeServe)
		}
		h.stopAfterWithdrawal()
		for index := range memberCount {
			h.network.StopPeer(index)
		}
		h.network.StartEpoch(5*time.Second, nil, []int{6, 7, 8, 9})
		time.Sleep(2 * settleTime)
		h.startProvider(0)
		h.requireNoSignature(2 * defaultLease)
		_, _, err := h.GetRegistration(topic)
		h.requireError(err, provider.ErrNotAdvertised)
	})
}

func TestLapsedAdvertisementReturnsWithoutTheDirectory(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, limitLease)
		h.requireNoError(h.advertiseCapacity(1))
		h.crashProvider()
		time.Sleep(2 * defaultLease)
		h.isDirectoryDown.Store(true)
		h.startProvider(0)
		time.Sleep(defaultLease - settleTime)
		h.requireSettledCapacity(1)
		h.requireWarning("ruled out", true)
		h.isDirectoryDown.Store(false)
		h.requireCapacity(1, defaultLease)
		h.requireWarning("ruled out", false)
	})
}

func TestBackupThatWasPublishedWithoutTheDirectoryIsWithdrawnOnItsReturn(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, limitLease)
		h.stopAfterWithdrawal()
		time.Sleep(2 * defaultLease)
		h.isDirectoryDown.Store(true)
		h.startProvider(0)
		time.Sleep(defaultLease)
		h.restartProvider()
		time.Sleep(settleTime)
		h.isDirectoryDown.Store(false)
		time.Sleep(settleTime)
		h.requireSettledCapacity(absent)
	})
}

func TestStateOlderThanTheRetentionWaitsForARequest(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, limitLease)
		h.requireNoError(h.advertiseCapacity(1))
		h.crashProvider()
		h.requireNoError(provider.AgeStore(h.getRegistrationDirectory(), &h.Genesis().Parameters, message.WithdrawalRetention*time.Millisecond))
		time.Sleep(2 * defaultLease)
		for range 2 {
			h.startProvider(0)
			h.requireNoSignature(defaultLease)
			h.requireWarning("over 30 days old", true)
			h.requireError(h.updateContent(setShortLease), provider.ErrNotAdvertised)
			h.crashProvider()
		}
		h.startProvider(0)
		time.Sleep(settleTime)
		h.requireNoError(h.advertiseCapacity(3))
		h.requireSettledCapacity(3)
		h.requireWarning("over 30 days old", false)
	})
}

func TestBackupYieldsToWithdrawalAfterAReturnToVersion2(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, limitLease)
		h.stopAfterWithdrawal()
		time.Sleep(2 * defaultLease)
		h.startProvider(0)
		h.announceHeader(func(header *epoch.Header) { header.ProtocolVersion = epoch.MinProtocolVersion })
		h.requireNoSignature(defaultLease)
	})
}

func TestBackupYieldsToWithdrawalWhileTheDirectoryIsDown(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, limitLease)
		h.restoreFiles(h.stopAfterWithdrawal())
		h.isDirectoryDown.Store(true)
		time.Sleep(2 * defaultLease)
		h.startProvider(0)
		h.requireNoSignature(defaultLease)
		h.requireWarning("is a copy", true)

		// The update rewrites the file.
		h.requireError(h.updateContent(func(a *provider.Advertisement) { a.Capacity = 3 }), provider.ErrNotSaved)
		h.restartProvider()
		h.requireNoSignature(defaultLease)
		h.isDirectoryDown.Store(false)
		h.requireNoSignature(defaultLease)
		h.requireWarning("is a copy", false)
	})
}

func TestCurrentCopyIsPublishedOnceTheDirectoryReturns(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, limitLease)
		h.requireNoError(h.advertiseCapacity(1))
		h.requireNoError(h.advertiseCapacity(2))
		h.isDirectoryDown.Store(true)
		h.restoreBackup(h.createBackup())
		h.requireCapacity(2, 2*defaultLease) // The cohort confirms it.

		h.crashProvider()
		h.restoreFiles(h.createBackup())
		time.Sleep(2 * defaultLease)
		h.startProvider(0)
		h.requireNoSignature(defaultLease)
		h.isDirectoryDown.Store(false)
		h.requireSettledCapacity(2)
		h.requireWarning("is a copy", false)
	})
}

// The node's files and the network's replies equal those of TestLapsedAdvertisementReturnsWithoutTheDirectory.
func TestSnapshotYieldsToWithdrawalWhileTheDirectoryIsDown(t *testing.T) {
	t.Parallel()
	var failure error
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, limitLease)
		h.stopAfterWithdrawal()
		h.isDirectoryDown.Store(true)
		time.Sleep(2 * defaultLease)
		h.startProvider(0)
		time.Sleep(defaultLease)
		content, err := h.findListedContent()
		h.requireNoError(err)
		if content.Capacity != absent {
			failure = errors.New("a complete result has the content of the snapshot")
		}
	})
	knownissue.Report(t, "snapshot-during-directory-outage", failure)
}

// restoreInOutage starts the stopped provider without the directory, and then restores backupDirectory, if it is not empty. The directory then returns.
func (h *harness) restoreInOutage(backupDirectory string) {
	time.Sleep(2 * defaultLease)
	h.isDirectoryDown.Store(true)
	h.startProvider(0)
	time.Sleep(defaultLease)
	if backupDirectory != "" {
		h.restoreBackup(backupDirectory)
	}
	time.Sleep(settleTime)
	h.isDirectoryDown.Store(false)
	time.Sleep(settleTime)
}

func TestSnapshotThatWasPublishedWithoutTheDirectoryYieldsToLaterChange(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, limitLease)
		h.stopAfterChange()
		h.restoreInOutage("")
		h.requireSettledCapacity(absent)
		h.requireWarning("older than a change", true)
	})
}

func TestSecondRestoreInAnOutageYieldsToLaterWithdrawal(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, limitLease)
		h.restoreInOutage(h.stopAfterWithdrawal())
		h.requireSettledCapacity(absent)
	})
}

func TestRestoreInAnOutageKeepsContentThatWasAdvertisedAgain(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, limitLease)
		h.requireNoError(h.advertiseCapacity(1))
		backupDirectory := h.createBackup()
		h.requireNoError(h.withdrawTopic())
		h.requireNoError(h.advertiseCapacity(1))
		h.crashProvider()
		h.restoreInOutage(backupDirectory)
		h.requireSettledCapacity(1)
	})
}

func TestSecondRestoreInAnOutageYieldsToLaterChange(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, limitLease)
		h.restoreInOutage(h.stopAfterChange())
		content, err := h.findListedContent()
		h.requireNoError(err)
		if content.Capacity == 1 {
			t.Error("a complete result has the content of the snapshot")
		}
	})
}

func TestRequestOnACopySurvivesARestart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, limitLease)
		h.requireNoError(h.advertiseCapacity(1))
		h.crashProvider()
		h.restoreFiles(h.createBackup())
		time.Sleep(2 * defaultLease)
		h.isOffline.Store(true)
		h.startProvider(0)
		h.requireError(h.advertiseCapacity(2), provider.ErrNotSaved)
		h.isDirectoryDown.Store(true)
		h.isOffline.Store(false)
		h.restartProvider()
		h.requireSettledCapacity(2)
	})
}

func TestBackupYieldsToChangeThatTheCohortNoLongerHolds(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, limitLease)
		h.stopAfterChange()
		time.Sleep(2 * defaultLease)
		h.startProvider(0)
		h.requireNoSignature(defaultLease)
		h.requireWarning("older than a change", true)
		h.requireError(h.updateContent(setShortLease), provider.ErrNotAdvertised)
		h.requireNoError(h.advertiseCapacity(3))
		h.requireWarning("older than a change", false)

		// The node's own change does not outdate its file.
		h.crashProvider()
		time.Sleep(2 * defaultLease)
		h.startProvider(0)
		h.requireSettledCapacity(3)
	})
}

func TestBackupYieldsToChangeThatALostCohortHolds(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		for range memberCount {
			h.network.AddPeer(node.ModeServe)
		}
		h.stopAfterChange()
		for index := range memberCount {
			h.network.StopPeer(index)
		}
		h.network.StartEpoch(5*time.Second, nil, []int{6, 7, 8, 9})
		time.Sleep(2 * settleTime)
		h.startProvider(0)
		h.requireNoSignature(2 * defaultLease)
		h.requireWarning("older than a change", true)
	})
}

func TestCleanStopReportsTheChangeThatExceededTheRateLimit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		var backupDirectory string
		for capacity := range uint64(provider.ChangeBurst + 4) {
			backupDirectory = h.createBackup()
			h.requireNoError(h.advertiseCapacity(1 + capacity))
		}
		if count := h.changeReportCount.Load(); count != provider.ChangeBurst {
			t.Errorf("changeReportCount=%d, expected %d", count, provider.ChangeBurst)
		}
		h.requireNoError(h.Shutdown(t.Context()))
		h.crashProvider()
		h.rollBackFiles(backupDirectory)
		time.Sleep(time.Duration(h.Genesis().Parameters.MaxLease)*time.Millisecond + settleTime)
		h.startProvider(0)
		h.requireNoSignature(defaultLease)
		h.requireWarning("older than a change", true)
	})
}

func TestCopyWaitsForARequestUnderVersion2(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, limitLease)
		h.announceHeader(func(header *epoch.Header) { header.ProtocolVersion = epoch.MinProtocolVersion })
		h.restoreFiles(h.stopAfterWithdrawal())
		time.Sleep(2 * defaultLease)
		h.startProvider(0)
		h.requireNoSignature(defaultLease)
		h.requireWarning("before protocol version 3", true)
		h.requireNoError(h.advertiseCapacity(2))
	})
}

func TestRequestAfterAnUnverifiedRestoreSurvivesARestart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, limitLease)
		h.stopAfterWithdrawal()
		time.Sleep(2 * defaultLease)
		h.isDirectoryDown.Store(true)
		h.startProvider(0)
		time.Sleep(settleTime)
		h.requireError(h.advertiseContent(provider.Advertisement{Capacity: 2, Lease: shortLease}), provider.ErrNotSaved)
		h.restartProvider()
		time.Sleep(settleTime)
		h.isDirectoryDown.Store(false)
		time.Sleep(settleTime)
		h.requireSettledCapacity(2)
	})
}

// Members that restart with the provider flag their first 15 s.
func TestSilentDirectoryDelaysALapsedAdvertisementForLessThanTheRestartFlag(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, limitLease)
		h.requireNoError(h.advertiseCapacity(1))
		h.crashProvider()
		time.Sleep(2 * defaultLease)
		h.isDirectoryDown.Store(true)
		h.startProvider(0)
		time.Sleep(15 * time.Second)
		if status := h.Status().Registrations[0]; !status.Saved {
			t.Errorf("status=%+v, expected a saved registration", status)
		}
	})
}

func TestStalledDirectoryDelaysALapsedAdvertisementForLessThanTheRestartFlag(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, limitLease)
		h.requireNoError(h.advertiseCapacity(1))
		h.crashProvider()
		time.Sleep(2 * defaultLease)
		h.isDirectoryStalled.Store(true)
		h.startProvider(0)
		time.Sleep(15 * time.Second)
		if status := h.Status().Registrations[0]; !status.Saved {
			t.Errorf("status=%+v, expected a saved registration", status)
		}
	})
}

func TestBackupYieldsToWithdrawalInAStalledLedger(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, limitLease)
		h.stopAfterWithdrawal()
		time.Sleep(2 * defaultLease)
		h.isDirectoryStalled.Store(true)
		h.startProvider(0)
		h.requireNoSignature(defaultLease)
		_, _, err := h.GetRegistration(topic)
		h.requireError(err, provider.ErrNotAdvertised)
	})
}

// The request ends as not saved, before the provider has measured its clock or read its record.
func TestKnownIssueRestartDropsARequestOnAnOutdatedDisk(t *testing.T) {
	for name, write := range map[string]func(*harness) error{
		"undated advertisement": func(h *harness) error { return h.advertiseCapacity(3) },
		"update":                func(h *harness) error { return h.updateContent(func(a *provider.Advertisement) { a.Capacity = 3 }) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var failure error
			synctest.Test(t, func(t *testing.T) {
				h := newHarness(t, nil)
				h.stopAfterChange()
				h.isCohortDown.Store(true)
				h.isDirectoryDown.Store(name != "update")
				h.startProvider(0)
				h.requireError(write(h), provider.ErrNotSaved)
				h.crashProvider()
				h.isCohortDown.Store(false)
				h.isDirectoryDown.Store(false)
				h.startProvider(0)
				failure = h.checkSettledCapacity(3)
				h.requireWarning("was not applied", failure != nil)
			})
			knownissue.Report(t, "unsaved-request-is-dropped", failure)
		})
	}
}
