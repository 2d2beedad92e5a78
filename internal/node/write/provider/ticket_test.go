package provider_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/testing/knownissue"
)

func TestRefusedChangeHasNoEffect(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		h.requireNoError(h.advertiseCapacity(1))
		h.unitLimit.Store(int32(epoch.CountUnits(0, defaultLease.Milliseconds())))
		h.requireError(h.updateContent(setShortLease), provider.ErrTopicLimit)
		if actual, status, err := h.GetRegistration(topic); err != nil || actual.Capacity != 1 || !status.Saved {
			h.t.Fatalf("advertisement=%+v, status=%+v, err=%v; expected the saved one", actual, status, err)
		}
		h.restartProvider()
		h.requireCapacity(1, defaultLease)
		h.unitLimit.Store(0)
		h.requireCapacity(1, defaultLease)
	})
}

func TestRefusalEndsNoResumedRequest(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		h.isDirectoryDown.Store(true)
		h.requireError(h.advertiseCapacity(1), provider.ErrNotSaved)
		h.unitLimit.Store(-1)
		h.isDirectoryDown.Store(false)
		h.restartProvider()
		h.requireSettledCapacity(absent)
		h.unitLimit.Store(0)
		time.Sleep(settleTime)
		h.requireSettledCapacity(1)
	})
}

// The authority keeps issuing tickets with the lifetime of the genesis, as the ledger does until the held one is due.
func TestTicketIsRequestedBeforeItsExpiryAfterLifetimeIsRaised(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, func(p *epoch.Parameters) { limitLease(p); p.TicketLifetime = 4 * p.MaxLease })
		h.requireNoError(h.advertiseCapacity(1))
		const ticketLifetime = 4 * defaultLease
		h.announceHeader(func(header *epoch.Header) { header.Parameters.TicketLifetime = (720 * time.Hour).Milliseconds() })
		time.Sleep(ticketLifetime * 2 / 3)
		h.isDirectoryDown.Store(true)
		h.requireCapacity(1, ticketLifetime*2/3)
	})
}

func TestReleaseIsRepeatedAcrossRestartAndFollowedByNewClaim(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		requireSlot := func(isBound bool) {
			h.t.Helper()
			h.isDirectoryDown.Store(false)
			time.Sleep(2 * settleTime)
			if h.isSlotBound.Load() != isBound {
				h.t.Fatalf("expected isBound=%t", isBound)
			}
			h.requireWarning("have not confirmed", false)
		}
		h.requireNoError(h.advertiseCapacity(1))
		h.isDirectoryDown.Store(true)
		h.requireNoError(h.withdrawTopic())
		h.restartProvider()
		time.Sleep(settleTime)
		requireSlot(false)

		h.requireNoError(h.advertiseCapacity(2))
		h.isDirectoryDown.Store(true)
		h.requireNoError(h.withdrawTopic())
		h.requireNoError(h.advertiseCapacity(3))
		h.isSlotBound.Store(false) // The release reaches the ledger late.
		requireSlot(true)
	})
}

func TestRepeatedWithdrawalAtTheTopicLimitIsNotAdvertised(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, func(p *epoch.Parameters) { p.TopicSlotCount = 1 })
		h.requireNoError(h.advertiseCapacity(1))
		h.requireError(h.runWrite(func(ctx context.Context) (*provider.Confirmation, error) { return h.Withdraw(ctx, "other") }), provider.ErrNotAdvertised)
	})
}

func TestBannedProviderReportsItUntilTheBanIsLifted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		h.requireNoError(h.advertiseCapacity(1))
		for _, isBanned := range []bool{true, false} {
			h.isBanned.Store(isBanned)
			time.Sleep(2 * h.Genesis().Parameters.GetCheckInInterval())
			h.requireWarning("is not advertised", isBanned)
			if status := h.Status().Registrations[0]; status.Saved == isBanned {
				h.t.Fatalf("status=%+v with isBanned=%t", status, isBanned)
			}
		}
	})
}

func TestRefusalEndsNoRequestThatWasSent(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, func(p *epoch.Parameters) { limitLease(p); p.TicketLifetime = 2 * p.MaxLease })
		h.requireNoError(h.advertiseCapacity(1))
		h.unitLimit.Store(-1)
		h.isCohortDown.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), 4*defaultLease)
		defer cancel()
		if _, err := h.Advertise(ctx, topic, provider.Advertisement{Capacity: 2}); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("err=%v, expected a timeout, because the cohort can hold the record", err)
		}
	})
}

func TestTicketOutlivesAWithdrawalWhileItsReleaseIsPending(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		h.requireNoError(h.advertiseCapacity(1))
		h.isDirectoryDown.Store(true)
		h.restartProvider()
		h.requireNoError(h.withdrawTopic())
		time.Sleep(settleTime)
		h.requireNoError(h.advertiseContent(provider.Advertisement{Capacity: 2}))
	})
}

func TestTicketAndChangeAreStatedAgainAfterABarrier(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, limitLease)
		h.requireNoError(h.advertiseCapacity(1))
		h.requireNoError(h.advertiseCapacity(2))
		time.Sleep(defaultLease)
		h.isSlotBound.Store(false) // The restored ledger lacks the ticket and the change.
		h.changeReportCount.Store(0)
		h.announceHeader(func(header *epoch.Header) {
			header.Generation++
			header.ActivatesAt += (10 * defaultLease).Milliseconds()
			header.MarkAsBarrier()
		})
		h.requireCapacity(2, defaultLease)
		if !h.isSlotBound.Load() || h.changeReportCount.Load() != 1 {
			t.Errorf("isSlotBound=%t, changeReportCount=%d", h.isSlotBound.Load(), h.changeReportCount.Load())
		}
		h.isSlotBound.Store(false)
		if h.requireCapacity(2, 2*defaultLease); h.isSlotBound.Load() {
			t.Error("the provider has claimed its ticket twice")
		}
	})
}

func TestAdvertisementAfterARestoreClaimsTheReleasedSlot(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, nil)
		h.stopAfterWithdrawal()
		h.isDirectoryDown.Store(true)
		h.startProvider(0)
		h.requireNoError(h.advertiseCapacity(1))
		h.crashProvider()
		h.isDirectoryDown.Store(false)
		h.startProvider(0)
		if time.Sleep(settleTime); !h.isSlotBound.Load() {
			t.Error("the provider has not claimed its ticket again")
		}
	})
}

func TestTicketAdmitsTheLongestDefaultAddress(t *testing.T) {
	for name, unitLimit := range map[string]int32{"granted": 0, "refused at first": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				h := newHarness(t, func(p *epoch.Parameters) { p.MaxLease = (2 * defaultLease).Milliseconds() })
				advertisement := provider.Advertisement{Capacity: 1, Payload: make([]byte, 100), Lease: 2 * defaultLease}
				confirmation, err := h.Advertise(t.Context(), "other", advertisement)
				h.requireNoError(err)
				advertisement.Payload = make([]byte, 100+epoch.UnitLength-confirmation.Record.CountedLength()-1)
				h.unitLimit.Store(unitLimit)
				h.requireNoError(h.advertiseContent(advertisement))
				if unitLimit > 0 {
					time.Sleep(settleTime)
					if _, status, _ := h.GetRegistration(topic); !status.Saved || status.LastError != "" {
						t.Errorf("status=%+v, expected a saved registration without an error", status)
					}
					h.unitLimit.Store(0)
					time.Sleep(defaultLease)
				}
				if count := h.grantedUnitCount.Load(); count != 2 {
					t.Errorf("grantedUnitCount=%d, expected 2", count)
				}
			})
		})
	}
}

func TestKnownIssueChangeThatFitsTheTicketIsSavedWithoutTheSpareUnit(t *testing.T) {
	t.Parallel()
	var failure error
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, func(p *epoch.Parameters) { p.MaxLease = (2 * defaultLease).Milliseconds() })
		advertisement := provider.Advertisement{Capacity: 1, Payload: make([]byte, 100), Lease: 2 * defaultLease}
		confirmation, err := h.Advertise(t.Context(), topic, advertisement)
		h.requireNoError(err)
		advertisement.Payload = make([]byte, 100+epoch.UnitLength-confirmation.Record.CountedLength()-1)
		h.requireNoError(h.advertiseContent(advertisement))
		if count := h.grantedUnitCount.Load(); count != 2 {
			failure = fmt.Errorf("grantedUnitCount=%d at the receipt, expected 2", count)
		}
	})
	knownissue.Report(t, "spare-unit-follows-the-receipt", failure)
}
