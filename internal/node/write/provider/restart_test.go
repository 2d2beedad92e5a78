package provider_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/testing/long"
)

func setShortLease(advertisement *provider.Advertisement) {
	advertisement.Lease, advertisement.Capacity = shortLease, 2
}

func TestChangeThatWaitsForItsTicketKeepsTheSavedAdvertisementAcrossRestarts(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		h.requireNoError(h.advertiseCapacity(1))
		h.isDirectoryDown.Store(true)
		h.restartProvider()
		h.requireError(h.updateContent(setShortLease), provider.ErrNotSaved)
		h.requireCapacity(1, 2*defaultLease)

		h.crashProvider()
		time.Sleep(2 * defaultLease)
		h.startProvider(0)
		h.requireSettledCapacity(1)
		h.isDirectoryDown.Store(false)
		time.Sleep(settleTime)
		h.requireSettledCapacity(2)
	})
}

func TestStoredChangeYieldsToNoUnstoredRenewal(t *testing.T) {
	for _, isDirectoryDown := range []bool{false, true} {
		t.Run(fmt.Sprint("isDirectoryDown=", isDirectoryDown), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				h := newHarness(t, nil)
				h.requireNoError(h.advertiseCapacity(1))
				h.isDirectoryDown.Store(true)
				h.requireError(h.updateContent(setShortLease), provider.ErrNotSaved)
				h.setDiskFault(diskFull)
				time.Sleep(defaultLease) // The file lacks these renewals.
				h.isDirectoryDown.Store(isDirectoryDown)
				h.restartProvider()
				if isDirectoryDown {
					h.requireCapacity(1, defaultLease)
					h.isDirectoryDown.Store(false)
				}
				time.Sleep(settleTime)
				h.requireSettledCapacity(2)
			})
		})
	}
}

func TestSnapshotWithDatedChangeYieldsToLaterWrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		h.requireNoError(h.advertiseCapacity(1))
		result := startWrite(func() error { return h.updateContent(setShortLease) })
		backupDirectory := h.createBackup()
		h.requireNoError(<-result)
		h.requireNoError(h.advertiseCapacity(1))
		time.Sleep(settleTime)
		h.crashProvider()
		h.rollBackFiles(backupDirectory)
		h.isDirectoryDown.Store(true)
		h.startProvider(0)
		h.requireCapacity(1, settleTime)
		h.requireWarning(deferralWarning, false)
		h.isDirectoryDown.Store(false)
		h.requireCapacity(1, 2*settleTime)
		h.requireWarning(deferralWarning, false)
	})
}

// The cohort's record has no content version, so only the directory shows that the snapshot's request is outdated.
func TestSnapshotWithDatedChangeYieldsToRenewalOfReportedWrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarnessAtVersion(t, epoch.Version3, nil)
		h.requireNoError(h.advertiseCapacity(1))
		time.Sleep(settleTime)
		h.isCohortDown.Store(true)
		h.requireError(h.advertiseCapacity(2), provider.ErrNotSaved)
		backupDirectory := h.createBackup()
		h.isCohortDown.Store(false)
		time.Sleep(settleTime)
		h.requireNoError(h.advertiseCapacity(1))
		time.Sleep(settleTime)
		h.isDirectoryDown.Store(true)
		h.requireError(h.updateContent(setShortLease), provider.ErrNotSaved)
		time.Sleep(defaultLease)
		h.crashProvider()
		h.rollBackFiles(backupDirectory)
		h.startProvider(0)
		h.requireCapacity(1, settleTime)
		h.requireWarning(deferralWarning, true)
		h.isDirectoryDown.Store(false)
		h.requireCapacity(1, 2*settleTime)
		h.requireWarning(deferralWarning, false)
	})
}

// The change has its ticket and is signed, but only the shorter renewals reach the cohort.
func TestSignedChangeYieldsToNoUnstoredRenewal(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		h.requireNoError(h.advertiseCapacity(1))
		h.maxRequestLength.Store(600)
		change := provider.Advertisement{Capacity: 2, Payload: make([]byte, 256), Tags: []string{strings.Repeat("a", 64), strings.Repeat("b", 64)}}
		h.requireError(h.advertiseContent(change), provider.ErrNotSaved)
		h.setDiskFault(diskFull)
		time.Sleep(defaultLease) // The file lacks these renewals.
		h.maxRequestLength.Store(0)
		h.restartProvider()
		time.Sleep(settleTime)
		h.requireSettledCapacity(2)
	})
}

// rollBackToCanceledChange leaves a stopped provider with a snapshot whose pending change precedes a saved advertisement
// of capacity 1. The directory is down, and knows of neither. beforeCrash runs after that advertisement.
func (h *harness) rollBackToCanceledChange(beforeCrash func()) {
	h.requireNoError(h.advertiseCapacity(1))
	time.Sleep(settleTime)
	h.isDirectoryDown.Store(true)
	h.requireError(h.updateContent(setShortLease), provider.ErrNotSaved)
	backupDirectory := h.createBackup()
	h.requireNoError(h.advertiseCapacity(1))
	beforeCrash()
	h.crashProvider()
	h.rollBackFiles(backupDirectory)
}

func TestSnapshotWithDatedChangeYieldsToUnreportedWrite(t *testing.T) {
	for _, uptime := range []time.Duration{0, defaultLease} {
		t.Run(fmt.Sprint("uptime=", uptime), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				h := newHarness(t, nil)
				h.rollBackToCanceledChange(func() { time.Sleep(uptime) })
				h.isDirectoryDown.Store(false)
				h.startProvider(0)
				h.requireCapacity(1, 2*settleTime)
			})
		})
	}
}

func TestSnapshotYieldsToUnreportedWriteWhileAnotherRequestIsPending(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		h.rollBackToCanceledChange(func() {
			h.requireError(h.advertiseContent(provider.Advertisement{Capacity: 3, Lease: shortLease}), provider.ErrNotSaved)
			time.Sleep(defaultLease)
		})
		h.isDirectoryDown.Store(false)
		h.startProvider(0)
		h.requireSettledCapacity(1)
	})
}

func TestCopyThatLacksARenewalKeepsItsRequest(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		h.requireNoError(h.advertiseCapacity(1))
		h.isDirectoryDown.Store(true)
		h.requireError(h.updateContent(setShortLease), provider.ErrNotSaved)
		h.setDiskFault(diskFull)
		time.Sleep(defaultLease)
		h.crashProvider()
		h.restoreFiles(h.createBackup())
		h.isDirectoryDown.Store(false)
		h.startProvider(0)
		h.requireSettledCapacity(2)
	})
}

// The file holds only the second change.
func TestUnstoredRecordOfAnEarlierChangeKeepsTheLatestRequest(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		h.requireNoError(h.advertiseCapacity(1))
		h.isDirectoryDown.Store(true)
		h.isCohortDown.Store(true)
		h.requireError(h.advertiseCapacity(3), provider.ErrNotSaved)
		h.requireError(h.updateContent(setShortLease), provider.ErrNotSaved)
		h.setDiskFault(diskFull)
		h.isCohortDown.Store(false)
		time.Sleep(defaultLease)
		h.requireCapacity(3, 0)
		h.isDirectoryDown.Store(false)
		h.restartProvider()
		h.requireSettledCapacity(2)
	})
}

func TestUpdateAfterRestoreAppliesToTheLaterWrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		setCapacity := func(advertisement *provider.Advertisement) { advertisement.Capacity = 3 }
		h.requireNoError(h.advertiseCapacity(1))
		backupDirectory := h.createBackup()
		h.requireNoError(h.advertiseContent(provider.Advertisement{Capacity: 2, Tags: []string{"later"}}))
		h.restoreBackup(backupDirectory)
		h.requireNoError(h.updateContent(setCapacity))
		if tags := h.requireSettledCapacity(3).Tags; !slices.Equal(tags, []string{"later"}) {
			h.t.Fatalf("tags=%q, expected those of the later write", tags)
		}

		h.requireNoError(h.withdrawTopic())
		h.restoreBackup(backupDirectory)
		h.requireError(h.updateContent(setCapacity), provider.ErrNotAdvertised)
		h.requireSettledCapacity(absent)
	})
}

func TestRestoredPendingRequestYieldsToLaterWrite(t *testing.T) {
	for name, write := range map[string]func(*harness) error{
		"withdrawal": (*harness).withdrawTopic,
		"change":     func(h *harness) error { return h.advertiseCapacity(2) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				h := newHarness(t, nil)
				h.requireNoError(h.advertiseCapacity(1))
				result := startWrite(func() error { return write(h) })
				backupDirectory := h.createBackup()
				h.requireNoError(<-result)
				h.requireNoError(h.advertiseCapacity(1))
				h.restoreBackup(backupDirectory)
				h.requireSettledCapacity(1)
			})
		})
	}
}

func TestRequestOnSlowUnmeasuredClockSurvivesRestart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		h.requireNoError(h.advertiseCapacity(1))
		h.requireNoError(h.withdrawTopic())
		time.Sleep(time.Second)
		h.crashProvider()
		h.isOffline.Store(true)
		h.startProvider(-5 * time.Minute)
		h.requireError(h.advertiseCapacity(2), provider.ErrNotSaved)
		h.isOffline.Store(false)
		h.restartProvider()
		h.requireSettledCapacity(2)
	})
}

func TestRestoredRequestFromFastUnmeasuredClockYieldsToWithdrawal(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		h.crashProvider()
		h.isOffline.Store(true)
		h.startProvider(2 * time.Hour)
		h.requireError(h.advertiseCapacity(1), provider.ErrNotSaved)
		backupDirectory := h.createBackup()
		h.isOffline.Store(false)
		time.Sleep(settleTime)
		h.requireNoError(h.withdrawTopic())
		h.restoreBackup(backupDirectory)
		h.requireSettledCapacity(absent)
	})
}

func TestRestoreTellsDefaultAddressFromExplicitOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		explicit := provider.Advertisement{Capacity: 2, Addresses: []string{"/ip4/127.0.0.2/udp/9000"}}
		requireAddresses := func(expected []string) {
			h.t.Helper()
			if actual, _, err := h.GetRegistration(topic); err != nil || !slices.Equal(actual.Addresses, expected) {
				h.t.Fatalf("addresses=%q, err=%v, expected %q", actual.Addresses, err, expected)
			}
		}
		h.requireNoError(h.advertiseCapacity(1))
		defaultBackup := h.createBackup()
		h.requireNoError(h.advertiseContent(explicit))
		explicitBackup := h.createBackup()
		h.restoreBackup(defaultBackup)
		h.requireSettledCapacity(2)
		requireAddresses(explicit.Addresses)

		h.requireNoError(h.advertiseCapacity(3))
		h.restoreBackup(explicitBackup)
		h.requireSettledCapacity(3)
		requireAddresses(nil)
	})
}

func TestLateRenewalAfterRestartIsReported(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		h.requireNoError(h.advertiseCapacity(1))
		h.isCohortDown.Store(true)
		h.restartProvider()
		time.Sleep(defaultLease / 2)
		h.requireWarning("the renewal of", true)
		if writes := h.Status().Writes; writes.LateRenewals != 1 || writes.RenewalLag <= 0 {
			h.t.Errorf("writes=%+v, expected one late renewal and its lag", writes)
		}
	})
}

func TestCleanStopLeavesTimeForRestart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		h.requireNoError(h.advertiseCapacity(1))
		time.Sleep(defaultLease / 3)
		h.requireNoError(h.Shutdown(h.t.Context()))
		stoppedAt := time.Now()
		time.Sleep(10 * time.Second)
		if remaining := time.UnixMilli(h.requireCapacity(1, 0).ExpiresAt).Sub(stoppedAt); remaining < defaultLease/3+settleTime {
			h.t.Errorf("the lease ends %v after the stop", remaining)
		}
	})
}

func TestAdvertisementIsKeptIfThePreviousRunHadALaterClock(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		h.crashProvider()
		h.requireNoError(provider.StoreWithdrawalTime(h.getRegistrationDirectory(), time.Now().Add(2*time.Second)))
		h.startProvider(0)
		h.requireNoError(h.advertiseCapacity(1))
		time.Sleep(defaultLease)
		h.requireSettledCapacity(1)
	})
}

func TestRestartNeedsOnlyTheProvidersOwnCohort(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, limitLease)
		h.requireNoError(h.advertiseCapacity(1))
		backupDirectory := h.createBackup()
		h.requireNoError(h.advertiseCapacity(2))
		time.Sleep(settleTime)
		h.areLookupsDown.Store(true)
		h.restoreBackup(backupDirectory)
		h.requireCapacity(2, 2*defaultLease)

		h.crashProvider()
		time.Sleep(2 * defaultLease) // The shard becomes empty.
		h.startProvider(0)
		h.requireSettledCapacity(2)
	})
}

// undatedRequests maps each kind of request to a call that leads to the capacity 2, or to absent for a withdrawal.
var undatedRequests = map[string]struct {
	write    func(*harness) error
	expected uint64
}{
	"withdrawal":    {(*harness).withdrawTopic, absent},
	"advertisement": {func(h *harness) error { return h.advertiseCapacity(2) }, 2},
	"update":        {func(h *harness) error { return h.updateContent(func(a *provider.Advertisement) { a.Capacity = 2 }) }, 2},
}

// storeUndatedRequest leaves an offline provider whose file has a pending request, and lacks the latest renewals.
func (h *harness) storeUndatedRequest(write func(*harness) error) {
	h.storeUndatedRequestWithClockError(write, 0)
}

func (h *harness) storeUndatedRequestWithClockError(write func(*harness) error, clockError time.Duration) {
	h.requireNoError(h.advertiseCapacity(1))
	time.Sleep(time.Second)
	h.setDiskFault(diskReadOnly)
	time.Sleep(defaultLease)
	h.isOffline.Store(true)
	h.crashProvider()
	h.startProvider(clockError)
	h.requireError(write(h), provider.ErrNotSaved)
}

func TestUndatedRequestYieldsToNoEarlierRenewal(t *testing.T) {
	long.Require(t)
	for name, request := range undatedRequests {
		for _, isDirectoryDown := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ",isDirectoryDown=", isDirectoryDown), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					h := newHarness(t, nil)
					h.storeUndatedRequest(request.write)
					h.crashProvider()
					h.isOffline.Store(false)
					h.isDirectoryDown.Store(isDirectoryDown)
					h.startProvider(0)
					time.Sleep(settleTime)
					h.requireCapacity(request.expected, defaultLease)
				})
			})
		}
	}
}

// The cohort saves a first advertisement whose receipt is lost in a crash. The file lacks the issue time of that record.
func TestUndatedRequestYieldsToNoRecordOfAFirstAdvertisement(t *testing.T) {
	for name, request := range undatedRequests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				h := newHarness(t, nil)
				h.areReceiptsLost.Store(true)
				h.requireError(h.advertiseCapacity(1), provider.ErrNotSaved)
				h.requireCapacity(1, 0)
				h.isOffline.Store(true)
				h.restartProvider()
				h.requireError(request.write(h), provider.ErrNotSaved)
				h.crashProvider()
				h.areReceiptsLost.Store(false)
				h.isOffline.Store(false)
				h.startProvider(0)
				time.Sleep(settleTime)
				h.requireCapacity(request.expected, settleTime)
			})
		})
	}
}

func TestSnapshotWithUndatedRequestYieldsToLaterWrite(t *testing.T) {
	for name, request := range undatedRequests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				h := newHarness(t, nil)
				h.rollBackToUndatedRequest(request.write, 0)
				h.startProvider(0)
				h.requireCapacity(1, defaultLease)
			})
		})
	}
}

// rollBackToUndatedRequest leaves a stopped provider with a snapshot whose pending request precedes a saved advertisement of capacity 1.
func (h *harness) rollBackToUndatedRequest(write func(*harness) error, clockError time.Duration) {
	h.storeUndatedRequestWithClockError(write, clockError)
	backupDirectory := h.createBackup()
	h.isOffline.Store(false)
	time.Sleep(settleTime)
	h.requireNoError(h.advertiseCapacity(1))
	time.Sleep(settleTime)
	h.crashProvider()
	h.rollBackFiles(backupDirectory)
}

func TestSnapshotWithUndatedRequestYieldsToLaterWriteInAnOutage(t *testing.T) {
	long.Require(t)
	for _, protocolVersion := range []int{epoch.Version3, epoch.Version4} {
		t.Run(fmt.Sprint("protocolVersion=", protocolVersion), func(t *testing.T) { checkSnapshotInAnOutage(t, protocolVersion) })
	}
}

func checkSnapshotInAnOutage(t *testing.T, protocolVersion int) {
	for name, clockError := range map[string]time.Duration{"withdrawal": 0, "advertisement": 2 * time.Hour, "update": -time.Hour} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				h := newHarnessAtVersion(t, protocolVersion, limitLease)
				h.rollBackToUndatedRequest(undatedRequests[name].write, clockError)
				h.isDirectoryDown.Store(true)
				h.startProvider(0)
				h.requireCapacity(1, defaultLease+settleTime)
				h.requireWarning(deferralWarning, protocolVersion == epoch.Version3)
				h.restartProvider()
				h.requireCapacity(1, settleTime)
				h.isDirectoryDown.Store(false)
				h.requireCapacity(1, defaultLease)
				h.requireWarning(deferralWarning, false)
			})
		})
	}
}

// The request's local time is between the latest record and the start, as it is without a rollback.
func TestSnapshotWithRequestFromAFastClockYieldsToLaterWriteInAnOutage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		h.rollBackToUndatedRequest((*harness).withdrawTopic, writeTimeout+2*settleTime+5*time.Second)
		h.isDirectoryDown.Store(true)
		h.startProvider(0)
		h.requireSettledCapacity(1)
	})
}

func TestSnapshotWithUndatedWithdrawalYieldsToLaterWrite(t *testing.T) {
	long.Require(t)
	const headerLifetime = 6 * time.Minute
	for name, rollBack := range map[string]func(*harness){
		"unreported write": func(h *harness) {
			h.areReportsDown.Store(true)
			h.rollBackToUndatedRequest(func(h *harness) error {
				h.isDirectoryDown.Store(true)
				return h.withdrawTopic()
			}, 0)
			h.isDirectoryDown.Store(false)
		},
		"gap": func(h *harness) {
			time.Sleep(headerLifetime - 2*settleTime) // The successor saves writes once the lost cohort has expired.
			for index := range memberCount {
				h.network.AddPeer(node.ModeServe)
				h.network.StopPeer(index)
			}
			h.network.StartEpoch(5*time.Second, nil, []int{6, 7, 8, 9})
			time.Sleep(2 * settleTime)
			h.rollBackToUndatedRequest((*harness).withdrawTopic, 0)
			h.isDirectoryDown.Store(true)
		},
		"full disk": func(h *harness) {
			h.rollBackToUndatedRequest(func(h *harness) error {
				h.setDiskFault(diskFull)
				defer h.setDiskFault(diskHealthy)
				return h.withdrawTopic()
			}, 0)
			h.isDirectoryDown.Store(true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				h := newHarness(t, func(parameters *epoch.Parameters) {
					parameters.HeaderLifetime, parameters.EpochDuration = headerLifetime.Milliseconds(), headerLifetime.Milliseconds()/2
				})
				rollBack(h)
				signedCount := h.countSignedRecords()
				h.startProvider(0)
				time.Sleep(defaultLease)
				h.mutex.Lock()
				defer h.mutex.Unlock()
				if slices.ContainsFunc(h.signed[signedCount:], record.Record.IsWithdrawal) {
					t.Error("the provider has signed the snapshot's withdrawal")
				}
			})
		})
	}
}

// deferralWarning appears only under protocol version 3, whose records have no content version.
const deferralWarning = "the pending request waits"

// deferStoredRequest leaves a provider whose stored request waits for the directory, because its clock was slow.
func (h *harness) deferStoredRequest(write func(*harness) error) {
	h.storeUndatedRequestWithClockError(write, -time.Hour)
	h.crashProvider()
	h.isOffline.Store(false)
	h.isDirectoryDown.Store(true)
	h.startProvider(0)
	h.requireSettledCapacity(1)
	h.requireWarning(deferralWarning, true)
}

func TestDeferredRequestIsAppliedOnceTheDirectoryReturns(t *testing.T) {
	for name, request := range undatedRequests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				h := newHarnessAtVersion(t, epoch.Version3, nil)
				h.deferStoredRequest(request.write)
				h.restartProvider()
				h.requireCapacity(1, defaultLease)
				h.isDirectoryDown.Store(false)
				h.requireSettledCapacity(request.expected)
				h.requireWarning(deferralWarning, false)
				if isBound := h.isSlotBound.Load(); isBound != (request.expected != absent) {
					t.Errorf("isSlotBound=%t with capacity=%d", isBound, request.expected)
				}
			})
		})
	}
}

// The cohort's record comes from an earlier restore, and the deferral renews it after the withdrawal.
func TestRenewalDuringADeferralHidesNoWithdrawal(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarnessAtVersion(t, epoch.Version3, limitLease)
		h.requireNoError(h.advertiseCapacity(1))
		earlierBackup := h.createBackup()
		h.storeUndatedRequest((*harness).withdrawTopic)
		laterBackup := h.createBackup()
		h.isOffline.Store(false)
		h.requireSettledCapacity(absent)
		h.crashProvider()
		time.Sleep(2 * defaultLease)
		h.isDirectoryDown.Store(true)
		for _, backupDirectory := range []string{earlierBackup, laterBackup} {
			h.rollBackFiles(backupDirectory)
			h.startProvider(0)
			time.Sleep(defaultLease)
			h.requireWarning(deferralWarning, backupDirectory == laterBackup)
			h.crashProvider()
		}
		h.isDirectoryDown.Store(false)
		h.startProvider(0)
		time.Sleep(settleTime)
		h.requireSettledCapacity(absent)
	})
}

func TestRepeatedWithdrawalReplacesADeferredRequest(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarnessAtVersion(t, epoch.Version3, nil)
		h.deferStoredRequest((*harness).withdrawTopic)
		h.requireNoError(h.withdrawTopic())
		h.requireWarning(deferralWarning, false)
		h.isDirectoryDown.Store(false)
		h.requireNoSignature(defaultLease)
	})
}

func TestAdvertisementAfterADeferredRequestSurvivesARestart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarnessAtVersion(t, epoch.Version3, nil)
		h.deferStoredRequest((*harness).withdrawTopic)
		h.requireError(h.advertiseContent(provider.Advertisement{Capacity: 3, Lease: shortLease}), provider.ErrNotSaved)
		h.requireCapacity(1, defaultLease)
		h.crashProvider()
		h.isDirectoryDown.Store(false)
		h.startProvider(0)
		h.requireSettledCapacity(3)
	})
}

func TestAdvertisementAfterADeferredWithdrawalYieldsToNoUnstoredRenewal(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarnessAtVersion(t, epoch.Version3, nil)
		h.deferStoredRequest((*harness).withdrawTopic)
		h.requireError(h.advertiseContent(provider.Advertisement{Capacity: 3, Lease: shortLease}), provider.ErrNotSaved)
		h.setDiskFault(diskFull)
		time.Sleep(defaultLease)
		h.isDirectoryDown.Store(false)
		h.restartProvider()
		h.requireSettledCapacity(3)
	})
}

func TestUpdatesOfAnUnreconciledRequestKeepItsContent(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		h.storeUndatedRequest(undatedRequests["advertisement"].write)
		h.restartProvider()
		for _, tag := range []string{"first", "second"} {
			h.requireError(h.updateContent(func(a *provider.Advertisement) { a.Tags = []string{tag} }), provider.ErrNotSaved)
		}
		h.isOffline.Store(false)
		if tags := h.requireSettledCapacity(2).Tags; !slices.Equal(tags, []string{"second"}) {
			t.Errorf("tags=%q, expected those of the latest update", tags)
		}
	})
}

func TestUpdateOfASnapshotsOutdatedRequestSurvivesARestart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		h.rollBackToUndatedRequest(undatedRequests["advertisement"].write, 0)
		h.isDirectoryDown.Store(true)
		h.startProvider(0)
		time.Sleep(settleTime)
		h.requireNoError(h.updateContent(func(a *provider.Advertisement) { a.Capacity = 3 }))
		h.isDirectoryDown.Store(false)
		h.restartProvider()
		h.requireSettledCapacity(3)
	})
}

func TestUpdatesOfADeferredRequestKeepItsContent(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarnessAtVersion(t, epoch.Version3, nil)
		h.deferStoredRequest(undatedRequests["advertisement"].write)
		for _, tag := range []string{"first", "second"} {
			h.requireError(h.updateContent(func(a *provider.Advertisement) { a.Tags = []string{tag} }), provider.ErrNotSaved)
		}
		h.isDirectoryDown.Store(false)
		if tags := h.requireSettledCapacity(2).Tags; !slices.Equal(tags, []string{"second"}) {
			t.Errorf("tags=%q, expected those of the latest update", tags)
		}
	})
}

func TestRefusedWithdrawalAfterACrashRevivesNoRenewal(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		h.storeUndatedRequest((*harness).withdrawTopic)
		h.crashProvider()
		h.requireNoError(provider.ExpireTickets(h.getRegistrationDirectory(), &h.Genesis().Parameters))
		h.isOffline.Store(false)
		h.unitLimit.Store(-1)
		h.startProvider(0)
		time.Sleep(settleTime)
		h.unitLimit.Store(0)
		h.requireNoSignature(defaultLease)
	})
}
