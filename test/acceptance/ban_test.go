//go:build acceptance && unix

package acceptance

import (
	"os"
	"path/filepath"
	"slices"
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
	previousEpoch, seatCount := d.countSeats(t, bannedIDs)
	if seatCount == 0 {
		t.Fatalf("none of %d liars has a seat before the ban", len(bannedIDs))
	}
	directories, err := filepath.Glob(filepath.Join(filepath.Dir(d.GenesisPath), "devnet-data", "authority-*"))
	requireNoError(t, err)
	for _, directory := range directories {
		if exitCode, message := d.runCommand(t, append([]string{"authority", "ban", "--dir", directory}, bannedIDs...)...); exitCode != 0 {
			t.Fatalf("authority ban: exitCode=%d: %s", exitCode, message)
		}
	}

	time.Sleep(testLease) // the shortest lease; those of the devnet last minutes
	for nodeIndex := range 10 * len(d.APIURLs) {
		result := d.sampleTopic(t, nodeIndex)
		if result.Status != history.StatusComplete || result.Population != len(d.Topics[hotTopic])-len(bannedIDs) || slices.ContainsFunc(bannedIDs, result.hasProvider) {
			t.Fatalf("status=%q, reason=%.200q, population=%d, expected exactly the honest providers", result.Status, result.Reason, result.Population)
		}
		time.Sleep(100 * time.Millisecond)
	}
	if latestEpoch, seatCount := d.countSeats(t, bannedIDs); latestEpoch != previousEpoch+1 || seatCount > 0 {
		t.Errorf("epoch=%d, seatCount=%d, expected no banned member in epoch %d", latestEpoch, seatCount, previousEpoch+1)
	}
}

// countSeats returns how many seats of the active cohorts belong to ids.
func (d *devnet) countSeats(t *testing.T, ids []string) (epochNumber uint64, seatCount int) {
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
	return header.Epoch, seatCount
}
