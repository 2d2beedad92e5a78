package endtoend

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/testing/faultfs"
)

// With one of these members stopped, a quorum needs each of the others.
const diskCohortSize = 4

func (n *virtualNetwork) getFirstLogPath(peerIndex int) string {
	return filepath.Join(n.GetConfig(peerIndex).Directory, "cohort", "seat-1-0.log")
}

func TestMemberWithADamagedLogCatchesUpAndVotes(t *testing.T) {
	runVirtualTest(t, epoch.LocalParameters(), diskCohortSize, func(t *testing.T, n *virtualNetwork) {
		n.StopPeer(0)
		requireNoError(t, os.WriteFile(n.getFirstLogPath(0), []byte("not a log"), 0o600))
		n.RestartPeer(0)
		time.Sleep(visibilityBound)
		n.StopPeer(1)
		advertiseTopic(t, n.providers[0], time.Minute)
		n.requireRecovery(0)
	})
}

func TestMemberWithAFullDiskWithholdsVotesAndReportsIt(t *testing.T) {
	runVirtualTest(t, epoch.LocalParameters(), diskCohortSize, func(t *testing.T, n *virtualNetwork) {
		disk := faultfs.New()
		n.GetConfig(0).FS = disk
		n.RestartPeer(0)
		time.Sleep(visibilityBound)
		n.StopPeer(1)
		disk.SetFull(true)
		ctx, cancel := context.WithTimeout(t.Context(), 2*visibilityBound)
		defer cancel()
		if _, err := n.providers[0].Advertise(ctx, topicName, provider.Advertisement{}); err == nil || n.Peers[0].Status().Cohorts.StorageError == "" {
			t.Fatalf("advertise error=%v, status=%+v; expected an error in both", err, n.Peers[0].Status().Cohorts)
		}
		disk.SetFull(false)
		advertiseTopic(t, n.providers[0], time.Minute)
		if storageError := n.Peers[0].Status().Cohorts.StorageError; storageError != "" {
			t.Errorf("storageError=%q after a saved write", storageError)
		}
	})
}

func TestRetiredSeatDeletesItsLogAndStaysRetired(t *testing.T) {
	runVirtualTest(t, epoch.LocalParameters(), diskCohortSize, func(t *testing.T, n *virtualNetwork) {
		n.StartEpoch(headerLead, nil, listIndexes(diskCohortSize, 2*diskCohortSize))
		n.requireRecovery(0)
		n.RestartPeer(0)
		time.Sleep(visibilityBound)
		_, err := os.Stat(n.getFirstLogPath(0))
		if stats := n.Peers[0].Status().Cohorts; !os.IsNotExist(err) || stats.SeatCount+stats.SealedSeatCount > 0 {
			t.Errorf("log error=%v, status=%+v; expected no log and no seat", err, stats)
		}
	})
}

func TestMemberWithADamagedLogVersionCatchesUpAndVotes(t *testing.T) {
	runVirtualTest(t, epoch.LocalParameters(), diskCohortSize, func(t *testing.T, n *virtualNetwork) {
		n.StopPeer(0)
		contents, err := os.ReadFile(n.getFirstLogPath(0))
		requireNoError(t, err)
		contents[len("cohortnet-log")] ^= 0x10
		requireNoError(t, os.WriteFile(n.getFirstLogPath(0), contents, 0o600))
		n.RestartPeer(0)
		time.Sleep(visibilityBound)
		n.StopPeer(1)
		advertiseTopic(t, n.providers[0], time.Minute)
	})
}

func TestMemberWithADamagedListOfRetiredSeatsStartsAndVotes(t *testing.T) {
	runVirtualTest(t, epoch.LocalParameters(), diskCohortSize, func(t *testing.T, n *virtualNetwork) {
		n.StopPeer(0)
		requireNoError(t, os.WriteFile(filepath.Join(n.GetConfig(0).Directory, "cohort", "retired-seats"), []byte("damaged"), 0o600))
		n.RestartPeer(0)
		time.Sleep(visibilityBound)
		n.StopPeer(1)
		advertiseTopic(t, n.providers[0], time.Minute)
	})
}
