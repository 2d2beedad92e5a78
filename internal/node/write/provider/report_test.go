package provider_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/testing/knownissue"
)

func (h *harness) countReportedTimes() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return len(h.reportedTimes)
}

// postponeAsBarrier makes header a barrier that does not activate during a test.
func postponeAsBarrier(header *epoch.Header) {
	header.Generation++
	header.ActivatesAt += (10 * defaultLease).Milliseconds()
	header.MarkAsBarrier()
}

func TestFailedReportsKeepToTheRateLimit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		h.areReportsLost.Store(true)
		for capacity := range uint64(provider.ChangeBurst + 4) {
			h.requireNoError(h.advertiseCapacity(1 + capacity))
			time.Sleep(7 * time.Second)
		}
		if count := h.countReportedTimes(); count != provider.ChangeBurst {
			t.Errorf("reportedTimeCount=%d, expected %d", count, provider.ChangeBurst)
		}
	})
}

func TestCleanStopWaitsForTheLastReport(t *testing.T) {
	for name, makeChange := range map[string]func(*harness){
		"failed report": func(h *harness) {
			h.areReportsDown.Store(true)
			h.requireNoError(h.advertiseCapacity(2))
			time.Sleep(6 * time.Second)
			h.areReportsDown.Store(false)
		},
		"slow disk": func(h *harness) {
			h.isCohortDown.Store(true)
			h.disk.SetSyncDelay(400 * time.Millisecond)
			initialCount := h.countSignedRecords()
			result := startWrite(func() error { return h.advertiseCapacity(2) })
			h.t.Cleanup(func() { h.requireError(<-result, provider.ErrNotSaved) })
			for h.countSignedRecords() == initialCount {
				time.Sleep(10 * time.Millisecond)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				h := newHarness(t, nil)
				h.requireNoError(h.advertiseCapacity(1))
				time.Sleep(time.Second)
				makeChange(h)
				h.requireNoError(h.Shutdown(t.Context()))
				if count := h.countReportedTimes(); count != 1 {
					t.Errorf("reportedTimeCount=%d, expected 1", count)
				}
			})
		})
	}
}

func TestBarrierThatArrivesAfterALaterHeaderCausesAClaim(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, limitLease)
		h.requireNoError(h.advertiseCapacity(1))
		h.isSlotBound.Store(false) // The restored ledger lacks the ticket.
		h.announceHeader(func(header *epoch.Header) {
			header.Generation += 3
			header.ActivatesAt += (11 * defaultLease).Milliseconds()
		})
		time.Sleep(2 * time.Second)
		h.announceHeader(postponeAsBarrier)
		if time.Sleep(defaultLease); !h.isSlotBound.Load() {
			t.Error("the provider has not claimed its ticket again")
		}
	})
}

func TestWithdrawalIsStatedAgainAfterABarrier(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, limitLease)
		h.requireNoError(h.advertiseCapacity(1))
		h.requireNoError(h.withdrawTopic())
		time.Sleep(time.Second)
		h.restartProvider()
		expected := h.releasedAt.Swap(0) // The restored ledger lacks the withdrawal.
		h.announceHeader(postponeAsBarrier)
		h.requireNoSignature(defaultLease)
		if actual := h.releasedAt.Swap(0); actual != expected || actual == 0 {
			t.Fatalf("releasedAt=%d, expected %d", actual, expected)
		}

		// The barrier is still cached at the next start, and must not end the later advertisement.
		h.requireNoError(h.advertiseCapacity(2))
		h.restartProvider()
		h.requireSettledCapacity(2)
		if time.Sleep(settleTime); h.releasedAt.Load() != 0 || !h.isSlotBound.Load() {
			t.Errorf("releasedAt=%d, isSlotBound=%t; expected no release", h.releasedAt.Load(), h.isSlotBound.Load())
		}
	})
}

// The provider is stopped during the restore of the authorities, and its backup lacks the withdrawal, so nobody states it again.
func TestKnownIssueRestoredAuthoritiesForgetTheWithdrawalOfAStoppedProvider(t *testing.T) {
	t.Parallel()
	var failure error
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, limitLease)
		h.restoreFiles(h.stopAfterWithdrawal())
		h.isLedgerRestored.Store(true)
		time.Sleep(2 * defaultLease)
		h.startProvider(0)
		h.announceHeader(postponeAsBarrier)
		failure = h.checkSettledCapacity(absent)
	})
	knownissue.Report(t, "restored-authorities-forget-withdrawals", failure)
}

// The node's files and the network's replies equal those of TestCurrentCopyIsPublishedOnceTheDirectoryReturns.
func TestBackupYieldsToWriteThatWasNeverReported(t *testing.T) {
	t.Parallel()
	var failure error
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, limitLease)
		h.restoreFiles(h.stopAfterWrite(func() error {
			h.isDirectoryDown.Store(true)
			return h.withdrawTopic()
		}))
		time.Sleep(2 * defaultLease)
		h.isDirectoryDown.Store(false)
		h.startProvider(0)
		time.Sleep(settleTime)
		content, err := h.findListedContent()
		h.requireNoError(err)
		if content.Capacity != absent {
			failure = errors.New("a complete result has the content of the backup")
		}
	})
	knownissue.Report(t, "unreported-write", failure)
}

func TestWriteUnderVersion2IsReportedUnderVersion3(t *testing.T) {
	for name, write := range map[string]func(*harness) error{
		"withdrawal": (*harness).withdrawTopic,
		"change":     func(h *harness) error { return h.advertiseCapacity(2) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				h := newHarness(t, limitLease)
				h.stopAfterWrite(func() error {
					h.announceHeader(func(header *epoch.Header) { header.ProtocolVersion = epoch.MinProtocolVersion })
					h.requireNoError(write(h))
					time.Sleep(time.Second)
					h.restartProvider()
					h.announceHeader(func(header *epoch.Header) { header.Generation, header.ProtocolVersion = 3, epoch.Version3 })
					time.Sleep(defaultLease)
					return nil
				})
				time.Sleep(2 * defaultLease)
				h.startProvider(0)
				h.requireNoSignature(defaultLease)
			})
		})
	}
}

func TestCopyFromBeforeAReturnToVersion2WaitsForARequest(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, limitLease)
		h.requireNoError(h.advertiseCapacity(1))
		h.crashProvider()
		h.restoreFiles(h.createBackup())
		time.Sleep(2 * defaultLease)
		h.reactivatedAt.Store(time.Now().UnixMilli())
		h.startProvider(0)
		h.requireNoSignature(defaultLease)
		h.requireWarning("is a copy", true)

		// A later copy is published.
		h.requireNoError(h.advertiseCapacity(2))
		h.crashProvider()
		h.restoreFiles(h.createBackup())
		time.Sleep(2 * defaultLease)
		h.startProvider(0)
		h.requireSettledCapacity(2)
	})
}
