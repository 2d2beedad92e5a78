package provider_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/testing/fixture"
)

func TestOnlyANewRequestChangesTheContentVersion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarnessAtVersion(t, epoch.Version4, nil)
		h.requireNoError(h.advertiseCapacity(1))
		first := h.requireSettledCapacity(1)
		h.requireNoError(h.advertiseCapacity(1))
		h.restartProvider()
		if renewed := h.requireCapacity(1, defaultLease); first.ChangedAt != first.IssuedAt || renewed.ChangedAt != first.ChangedAt || renewed.IssuedAt == first.IssuedAt {
			t.Errorf("first=%+v, renewed=%+v, expected a later record with the first issue time as its version", first, renewed)
		}
		h.requireNoError(h.advertiseCapacity(2))
		if changed := h.requireSettledCapacity(2); changed.ChangedAt <= first.ChangedAt {
			t.Errorf("changedAt=%d, expected more than %d", changed.ChangedAt, first.ChangedAt)
		}
		// A delta has a withdrawal in its short form only if its version is its issue time.
		withdrawal, err := h.Withdraw(t.Context(), topic)
		if err != nil || withdrawal.Record.ChangedAt() != withdrawal.Record.IssuedAt() {
			t.Errorf("withdrawal=%+v, err=%v", withdrawal, err)
		}
	})
}

func TestFlagsFollowTheAddressAndItsReachability(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const reachableFlags = record.FlagDefaultAddress | record.FlagReachable
		h := newHarnessAtVersion(t, epoch.Version4, nil)
		h.requireNoError(h.advertiseCapacity(1))
		version := h.requireSettledCapacity(1).ChangedAt
		requireFlags := func(expected record.Flags) {
			t.Helper()
			if actual := h.requireCapacity(1, 2*h.Genesis().Parameters.GetCheckInInterval()); actual.Flags != expected || actual.ChangedAt != version {
				t.Fatalf("content=%+v, expected flags=%d and changedAt=%d", actual, expected, version)
			}
		}
		requireFlags(reachableFlags)
		h.isBehindNAT.Store(true)
		requireFlags(record.FlagDefaultAddress)
		h.isReachable.Store(true)
		requireFlags(reachableFlags)

		// Without the authorities, a restart keeps the last finding.
		h.isDirectoryDown.Store(true)
		h.restartProvider()
		requireFlags(reachableFlags)
		h.isDirectoryDown.Store(false)
		h.isReachable.Store(false)
		requireFlags(record.FlagDefaultAddress)

		h.requireNoError(h.advertiseContent(provider.Advertisement{Capacity: 2, Addresses: []string{record.FormatDefaultAddress(h.Address())}}))
		if flags := h.requireSettledCapacity(2).Flags; flags != 0 {
			t.Errorf("flags=%d with an explicit address", flags)
		}
	})
}

func TestRecordFormatFollowsTheProtocolVersionWithoutALapse(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarnessAtVersion(t, epoch.Version3, nil)
		named, err := record.EndorseOperator(fixture.DeriveKey("issuer", 0), h.Genesis().NetworkID(), h.ID(), 1, "operator")
		h.requireNoError(err)
		endorsed := provider.Advertisement{Capacity: 2, Endorsements: []record.Endorsement{named}}
		h.requireNoError(h.advertiseCapacity(1))
		h.requireError(h.advertiseContent(endorsed), provider.ErrInvalidArgument)
		if content := h.requireSettledCapacity(1); content.ChangedAt != 0 {
			t.Fatalf("changedAt=%d under protocol version 3", content.ChangedAt)
		}

		h.network.ProtocolVersion = epoch.Version4
		h.network.StartEpoch(5*time.Second, nil, []int{0, 1, 2, 3})
		// One renewal precedes the activation, the next finds the header, and the third has the new format.
		if content := h.requireCapacity(1, 2*defaultLease); content.ChangedAt == 0 || content.Flags != record.FlagDefaultAddress|record.FlagReachable {
			t.Fatalf("content=%+v two leases after the activation, expected format 2", content)
		}
		h.requireNoError(h.advertiseContent(endorsed))
		h.restartProvider()
		time.Sleep(defaultLease)
		if actual := h.requireCapacity(2, 0).Endorsements; !slices.Equal(actual, endorsed.Endorsements) {
			t.Errorf("endorsements=%+v, expected %+v", actual, endorsed.Endorsements)
		}
	})
}
