package provider_test

import (
	"strings"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/testing/testnet"
)

func TestBackupYieldsToAWithdrawalThatTheCohortHasDeleted(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Parameters: func(p *epoch.Parameters) {
		p.CohortCount, p.DefaultLease, p.MaxLease = 1, p.MinLease, p.MinLease
	}})
	backups := map[*subject]string{}
	startSubject := func() *subject {
		s := &subject{t: t, network: network, directory: t.TempDir()}
		s.restartPeer()
		s.advertiseTopic(provider.Advertisement{})
		backups[s] = s.copyRegistrations()
		return s
	}
	withdrawTopic := func(s *subject) {
		_, err := s.Withdraw(testnet.NewContext(t), topic)
		s.requireNoError(err)
	}
	withdrawn, withdrawnInOutage, returned := startSubject(), startSubject(), startSubject()
	withdrawTopic(withdrawn)
	withdrawTopic(returned)
	returned.advertiseTopic(provider.Advertisement{})

	network.StopAuthorities()
	withdrawTopic(withdrawnInOutage)
	withdrawnInOutage.waitForError("release ticket")
	withdrawnInOutage.restartPeer()
	network.StartAuthorities()
	withdrawnInOutage.waitForDeletedRecord(withdrawn)
	returned.requireNoError(returned.Close())
	returned.waitForDeletedRecord(withdrawn)

	network.StopAuthorities()
	for s, backupDirectory := range backups {
		s.restoreRegistrations(backupDirectory)
	}
	withdrawn.waitForError("later withdrawal")
	network.StartAuthorities()
	for _, s := range []*subject{withdrawn, withdrawnInOutage} {
		s.waitForWithdrawal()
		if count := s.Status().Writes.Submissions; count != 0 {
			t.Errorf("submissions=%d after the restore, expected 0", count)
		}
	}
	testnet.WaitUntil(t, testnet.Timeout, "the provider that advertised again is saved", func() bool { return returned.Status().Writes.Saved > 0 })
}

func (s *subject) waitForError(expected string) {
	s.t.Helper()
	testnet.WaitUntil(s.t, testnet.Timeout, "the registration reports "+expected, func() bool {
		registrations := s.Status().Registrations
		return len(registrations) == 1 && strings.Contains(registrations[0].LastError, expected)
	})
}

func (s *subject) waitForDeletedRecord(observer *subject) {
	s.t.Helper()
	topicID, err := record.NewTopicID(topic)
	s.requireNoError(err)
	testnet.WaitUntil(s.t, testnet.Timeout, "the cohort has deleted the record", func() bool {
		held, _, err := observer.Seeker().FindRecord(s.t.Context(), topicID, s.ID())
		return err == nil && held == nil
	})
}
