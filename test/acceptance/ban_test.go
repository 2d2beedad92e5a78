//go:build acceptance && unix

package acceptance

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/testing/history"
)

// testBanOfLiars bans the lying providers. They keep their tickets, and go on lying as coordinators,
// members and replicas.
func (d *devnet) testBanOfLiars(t *testing.T) {
	var bannedIDs []string
	for _, entry := range d.Topics[hotTopic] {
		if entry.Faulty {
			bannedIDs = append(bannedIDs, entry.ProviderID)
		}
	}
	if _, seatCount := d.countSeats(t, bannedIDs); seatCount == 0 {
		t.Fatalf("none of %d liars has a seat before the ban", len(bannedIDs))
	}
	d.approveBans(t, bannedIDs)

	time.Sleep(testLease) // the shortest lease; those of the devnet last minutes
	for nodeIndex := range 10 * len(d.APIURLs) {
		result := d.sampleTopic(t, nodeIndex)
		if result.Status != history.StatusComplete || result.Population != len(d.Topics[hotTopic])-len(bannedIDs) || slices.ContainsFunc(bannedIDs, result.hasProvider) {
			t.Fatalf("status=%q, reason=%.200q, population=%d, expected exactly the honest providers", result.Status, result.Reason, result.Population)
		}
		time.Sleep(100 * time.Millisecond)
	}
	if epochCount, seatCount := d.countSeats(t, bannedIDs); epochCount != 1 || seatCount > 0 {
		t.Errorf("epochCount=%d, seatCount=%d, expected no banned member in the first epoch since the ban", epochCount, seatCount)
	}
}

// approveBans pauses each authority while the command writes its approvals, one file per ID. An authority
// that read only some of them could complete a quorum for those, and the others would cause a second epoch.
func (d *devnet) approveBans(t *testing.T, ids []string) {
	directories, err := filepath.Glob(filepath.Join(filepath.Dir(d.GenesisPath), "devnet-data", "authority-*"))
	requireNoError(t, err)
	for index, directory := range directories {
		process := d.Processes[index]
		if process.Role != "authority" {
			t.Fatalf("role=%s at index=%d, expected the authorities first", process.Role, index)
		}
		requireNoError(t, syscall.Kill(process.PID, syscall.SIGSTOP))
		exitCode, message := d.runCommand(t, append([]string{"authority", "ban", "--dir", directory}, ids...)...)
		requireNoError(t, syscall.Kill(process.PID, syscall.SIGCONT))
		if exitCode != 0 {
			t.Fatalf("authority ban: exitCode=%d: %s", exitCode, message)
		}
	}
}

// countSeats returns how many seats of the active cohorts belong to ids, and how many epochs have started since the
// last header without bans. A scheduled rotation can start one at any time before that header.
func (d *devnet) countSeats(t *testing.T, ids []string) (epochCount uint64, seatCount int) {
	encoded, err := os.ReadFile(d.GenesisPath)
	requireNoError(t, err)
	genesis, err := epoch.ParseGenesis(encoded)
	requireNoError(t, err)
	seeker, err := node.New(node.Config{Genesis: genesis, Mode: node.ModeSeek, ListenAddress: "127.0.0.1:0"})
	requireNoError(t, err)
	defer func() { requireNoError(t, seeker.Close()) }()
	header, err := seeker.Resolver().ResolveActiveHeader(t.Context())
	requireNoError(t, err)
	for index := range header.Cohorts {
		cohort, err := seeker.Resolver().GetCohort(t.Context(), header, index)
		requireNoError(t, err)
		for _, member := range cohort.Members {
			if slices.Contains(ids, member.IdentityKey.String()) {
				seatCount++
			}
		}
	}
	previous := header
	for len(previous.BannedKeys) > 0 {
		previous, err = seeker.Resolver().GetHeader(t.Context(), previous.Generation-1)
		requireNoError(t, err)
	}
	return header.Epoch - previous.Epoch, seatCount
}
