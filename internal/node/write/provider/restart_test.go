package provider_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/testing/testnet/virtualnet"
)

const (
	// memberCount is also the index of the provider.
	memberCount  = 4
	longestLease = time.Minute
	// stepTimeout exceeds the time for a restart, a ticket and a write together.
	stepTimeout = 20 * time.Second
)

// virtualProvider is the only provider of a network in virtual time.
type virtualProvider struct {
	*virtualnet.Network
	t *testing.T
}

func runWithVirtualProvider(t *testing.T, test func(virtualProvider)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		parameters := epoch.DefaultParameters()
		parameters.AllowPrivateAddresses = true
		parameters.CohortSize, parameters.CohortCount = memberCount, 1
		parameters.DefaultLease, parameters.MaxLease = longestLease.Milliseconds(), longestLease.Milliseconds()
		p := virtualProvider{virtualnet.New(t, parameters, memberCount), t}
		p.StartEpoch(5*time.Second, nil, []int{0, 1, 2, 3})
		p.AddPeer(node.ModeProvide)
		p.requireNoError(p.advertiseTopic(provider.Advertisement{Capacity: 1}))
		test(p)
	})
}

func (p virtualProvider) requireNoError(err error) {
	p.t.Helper()
	if err != nil {
		p.t.Fatal(err)
	}
}

func (p virtualProvider) advertiseTopic(advertisement provider.Advertisement) error {
	ctx, cancel := context.WithTimeout(p.t.Context(), stepTimeout)
	defer cancel()
	_, err := p.Peers[memberCount].Advertise(ctx, topic, advertisement)
	return err
}

func (p virtualProvider) withdrawTopic() {
	p.t.Helper()
	_, err := p.Peers[memberCount].Withdraw(p.t.Context(), topic)
	p.requireNoError(err)
}

// startUnsavedChange requests capacity 2 in a record that needs a larger ticket, which is deferred.
func (p virtualProvider) startUnsavedChange() {
	p.t.Helper()
	p.DeferTickets(true)
	if err := p.advertiseTopic(provider.Advertisement{Capacity: 2, Lease: longestLease / 2}); !errors.Is(err, provider.ErrNotSaved) {
		p.t.Fatalf("err=%v, expected ErrNotSaved", err)
	}
}

// createBackup returns a function that restarts the provider with its present registrations.
func (p virtualProvider) createBackup() (restoreBackup func()) {
	synctest.Wait()
	path, backupPath := filepath.Join(p.GetConfig(memberCount).Directory, "registrations"), p.t.TempDir()
	p.requireNoError(os.CopyFS(backupPath, os.DirFS(path)))
	return func() {
		p.StopPeer(memberCount)
		p.requireNoError(errors.Join(os.RemoveAll(path), os.CopyFS(path, os.DirFS(backupPath))))
		p.RestartPeer(memberCount)
	}
}

func (p virtualProvider) stopUntilRecordIsDeleted() {
	p.StopPeer(memberCount)
	time.Sleep(longestLease + stepTimeout)
}

// expectCapacity lists the topic after stepTimeout. An unlisted provider has capacity 0.
func (p virtualProvider) expectCapacity(expected uint64) (listed seeker.Provider) {
	p.t.Helper()
	time.Sleep(stepTimeout)
	topicID, err := record.NewTopicID(topic)
	p.requireNoError(err)
	result, err := p.Peers[0].Seeker().List(p.t.Context(), topicID, seeker.ListOptions{})
	p.requireNoError(err)
	var capacity uint64
	for _, listed = range result.Providers {
		capacity = listed.Record.Capacity()
	}
	if capacity != expected {
		p.t.Fatalf("capacity=%d, expected %d", capacity, expected)
	}
	return listed
}

func TestAdvertisementDuringReleaseSurvivesLongShutdown(t *testing.T) {
	runWithVirtualProvider(t, func(p virtualProvider) {
		p.SetAuthoritiesDown(true)
		p.withdrawTopic()
		isSaved := p.advertiseTopic(provider.Advertisement{Capacity: 2}) == nil
		// The provider stops as soon as its advertisement is saved and its first ticket is released.
		p.DeferTickets(isSaved)
		p.SetAuthoritiesDown(false)
		p.expectCapacity(2)
		p.stopUntilRecordIsDeleted()

		p.DeferTickets(false)
		p.RestartPeer(memberCount)
		p.expectCapacity(2)
	})
}

func TestBackupWaitsForALedgerThatIsNewerThanItsRestore(t *testing.T) {
	runWithVirtualProvider(t, func(p virtualProvider) {
		const lag = longestLease + 2*stepTimeout
		restoreBackup := p.createBackup()
		p.withdrawTopic()
		p.stopUntilRecordIsDeleted()
		p.SetLedgerLag(lag)
		restoreBackup()
		p.expectCapacity(0)

		p.SetLedgerLag(0)
		p.expectCapacity(0)
		if registrations := p.Peers[memberCount].Status().Registrations; len(registrations) != 0 {
			p.t.Errorf("registrations=%+v, expected none", registrations)
		}
	})
}

func TestBackupOfAnUnsavedChangeYieldsToALaterRecord(t *testing.T) {
	runWithVirtualProvider(t, func(p virtualProvider) {
		p.startUnsavedChange()
		restoreBackup := p.createBackup()
		p.DeferTickets(false)
		p.requireNoError(p.advertiseTopic(provider.Advertisement{Capacity: 3}))
		restoreBackup()
		p.expectCapacity(3)
	})
}

func TestUnsavedChangeOutlastsRenewalsOfItsPredecessorAndARestart(t *testing.T) {
	runWithVirtualProvider(t, func(p virtualProvider) {
		p.startUnsavedChange()
		time.Sleep(longestLease)
		p.expectCapacity(1)
		p.RestartPeer(memberCount)
		p.DeferTickets(false)
		p.expectCapacity(2)
	})
}

func TestBackupStartsANewRegistrationAfterItsReplacementHasExpired(t *testing.T) {
	runWithVirtualProvider(t, func(p virtualProvider) {
		restoreBackup := p.createBackup()
		p.requireNoError(p.advertiseTopic(provider.Advertisement{Capacity: 2}))
		p.stopUntilRecordIsDeleted()
		p.expectCapacity(0)
		restoredAt := time.Now().UnixMilli()
		restoreBackup()
		if issuedAt := p.expectCapacity(1).Record.IssuedAt(); issuedAt < restoredAt {
			p.t.Errorf("issuedAt=%d precedes restoredAt=%d", issuedAt, restoredAt)
		}
	})
}
