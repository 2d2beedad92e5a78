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

// stopAfterWithdrawal leaves a stopped provider with the files from before its withdrawal.
func (h *harness) stopAfterWithdrawal() {
	h.requireNoError(h.advertiseCapacity(1))
	backupDirectory := h.createBackup()
	h.requireNoError(h.withdrawTopic())
	h.crashProvider()
	h.restoreFiles(backupDirectory)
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

// checkRestoredContent returns an error if the restored provider publishes the capacity of its backup, which is 1.
func (h *harness) checkRestoredContent() error {
	time.Sleep(2 * defaultLease)
	h.startProvider(0)
	time.Sleep(defaultLease)
	content, err := h.findListedContent()
	h.requireNoError(err)
	if content.Capacity == 1 {
		return errors.New("a complete result has the content of the backup")
	}
	return nil
}

func TestBackupYieldsToWithdrawalWhileTheDirectoryIsDown(t *testing.T) {
	t.Parallel()
	var failure error
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, limitLease)
		h.stopAfterWithdrawal()
		h.isDirectoryDown.Store(true)
		failure = h.checkRestoredContent()
	})
	knownissue.Report(t, "restore-during-directory-outage", failure)
}

func TestBackupYieldsToChangeThatTheCohortNoLongerHolds(t *testing.T) {
	t.Parallel()
	var failure error
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, limitLease)
		h.requireNoError(h.advertiseCapacity(1))
		backupDirectory := h.createBackup()
		h.requireNoError(h.advertiseCapacity(2))
		h.crashProvider()
		h.restoreFiles(backupDirectory)
		failure = h.checkRestoredContent()
	})
	knownissue.Report(t, "restore-reverts-lost-change", failure)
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
