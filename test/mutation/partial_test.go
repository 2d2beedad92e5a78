//go:build mutation

package mutation

import (
	"os/exec"
	"strings"
	"testing"

	"example.com/cohortnet/internal/testing/checker"
	"example.com/cohortnet/internal/testing/overlay"
)

const (
	samplingPath = "internal/protocol/sampling"
	manifestPath = cohortPath + "manifest"
	fetchPath    = "internal/node/read/fetch"
	allowPartial = "streams.0.allow_partial=true"
)

func replaceLapses() overlay.Edit {
	return overlay.PrependStatements(samplingPath, "Sampler.keepsPosition", "if s.isPartial { return false }")
}

func drawWholeCount() overlay.Edit {
	return overlay.PrependStatements(samplingPath, "scaleCount", "if width > 0 { return count }")
}

func ignoreIncompleteShards() overlay.Edit {
	return overlay.ReplaceText(seekerPath, "(!entry.IsBounded() || r.Coverage < 1", "(r.Coverage < 1")
}

// listPartialMutants returns the defects of partial samples that the checker must find in a run.
func listPartialMutants() []mutant {
	return []mutant{{
		name:  "partial sample replaces lapsed leases",
		edits: []overlay.Edit{replaceLapses()},
		overrides: []string{
			allowPartial, "parameters.split_threshold=2048", `leases=[{"duration": "30s", "weight": 4}, {"duration": "10m", "weight": 1}]`,
			`faults=[{"kind": "kill", "target": "members", "topic": "transcode-av1", "fraction": 0.4, "at": "5s", "permanent": true}]`,
		},
		expected: checker.CheckPartialBound,
	}, {
		name:  "partial sample takes its whole count from one shard",
		edits: []overlay.Edit{drawWholeCount()},
		// For 20 of every 40 s, each manifest reports one shard.
		stimulus: []overlay.Edit{overlay.PrependStatements(manifestPath, "reportPool.buildIndex",
			"if len(reports) > 1 && reports[0].Certificate.Checkpoint.Timestamp/20_000%2 == 0 { reports = reports[:1] }")},
		overrides: []string{allowPartial},
		expected:  checker.CheckPartialCoverage,
	}, {
		name:      "censored shard is bounded",
		edits:     []overlay.Edit{ignoreIncompleteShards()},
		stimulus:  []overlay.Edit{overlay.PrependStatements(cohortPath+"mempool", "Pool.isSelectable", "if w.Record.Provider()[0] < 32 { return false }")},
		overrides: []string{allowPartial, "timing.duration=60s", "parameters.split_threshold=2048"},
		expected:  checker.CheckExcludedProvider,
	}}
}

// Each rule of spec/partial-samples.md has a mutant, and a test that must detect it.
func TestRemovingAnyRuleOfPartialSamplesFailsItsTest(t *testing.T) {
	t.Parallel()
	const attacks = "TestAttackersStayWithinTheStatedBound"
	for name, rule := range map[string]struct {
		edit                  overlay.Edit
		packagePath, testName string
	}{
		"no replacement":    {replaceLapses(), samplingPath, attacks},
		"scaled count":      {drawWholeCount(), samplingPath, attacks},
		"random rounding":   {overlay.ReplaceText(samplingPath, "int(random.drawBelow(snapshot.RootWidth))", "snapshot.RootWidth - 1"), samplingPath, attacks},
		"no census":         {overlay.ReplaceText(samplingPath, "query.UsesCertifiedCounts = true", ""), samplingPath, "TestPartialSampleOfASmallTopicFetchesOnlyItsDraws"},
		"expired shards":    {overlay.ReplaceText(samplingPath, "entry.Timestamp < expiredAt", "false"), seekerPath, "TestShardOlderThanTheLongestLeaseIsNotCovered"},
		"renewable leases":  {overlay.ReplaceText(seekerPath, "= r.covered, true", "= r.covered, false"), seekerPath, "TestLongLeasesDoNotFillResumedSamples"},
		"incomplete shards": {ignoreIncompleteShards(), seekerPath, "TestIncompleteShardHasNoBound"},
		"recency":           {overlay.PrependStatements(snapshotPath, "ComputeRecency", "if now > 0 { return 0 }"), seekerPath, "TestNarrowManifestOfALiarLosesAgainstOlderShards"},
		"older offers":      {overlay.PrependStatements(fetchPath, "Pin.hasOutdatedEntries", "if p != nil { return false }"), seekerPath, "TestNarrowManifestOfALiarLosesAgainstOlderShards"},
		"whole search":      {overlay.ReplaceText(fetchPath, "if search.isStallConfirmed {", "if true {"), seekerPath, "TestShortSearchConfirmsNoStall"},
		"verified servers":  {overlay.ReplaceText(fetchPath, "return r.areServersVerified && ", "return "), seekerPath, "TestSearchWithoutTheDescriptorConfirmsNoStall"},
		"whole wave":        {overlay.ReplaceText(fetchPath, "max(timeout-time.Since(s.verifiedPassAt), 0)", "0 * timeout"), seekerPath, "TestFastestLiarsCannotForceAPartialSample"},
		"first offer":       {overlay.ReplaceText(fetchPath, "< recentSlotCount*c.getRoundInterval()", "< stallLifetime"), seekerPath, "TestFastestLiarsCannotHideAHeal"},
		"flagged gap":       {overlay.ReplaceText(snapshotPath, "e.IsGapSettled && !e.IsFlagged", "e.IsGapSettled"), seekerPath, "TestOnlyAnUnflaggedSettledGapIsBounded"},
		"settling time": {
			overlay.ReplaceText(cohortPath+"handover", "gap.RecoversAt+a.scope.Parameters.MaxLease", "gap.RecoversAt"), cohortPath + "seat", "TestGapSettlesAcrossHandovers",
		},
		"expired tree": {
			overlay.PrependStatements(fetchPath, "isTreeExpired", "if now > 0 { return false }"), seekerPath, "TestHiddenManifestWithoutHashesDoesNotEmptyPartialSamples",
		},
		"base replicas":   {overlay.ReplaceText(fetchPath, "needsVerifiedPass := r.isSplit", "needsVerifiedPass := false"), seekerPath, "TestFirstReplicasCannotEmptyAPartialSample"},
		"delayed pass":    {overlay.ReplaceText(fetchPath, "!planned.isSent.Load()", "false"), seekerPath, "TestLateReferralDoesNotCancelTheSecondVerifiedPass"},
		"sparse shards":   {overlay.ReplaceText(seekerPath, "r.Coverage < 1 && isSparse", "r.Coverage < 0 && isSparse"), seekerPath, "TestLiarsChoiceAmongSparseShardsHasNoBound"},
		"repeated search": {overlay.ReplaceText(fetchPath, "time.Since(s.confirmedAt) >= c.getRoundInterval()", "false"), seekerPath, "TestLiarsCannotProlongAStall"},
		"last report":     {overlay.ReplaceText(manifestPath, "<= p.parameters.MaxLease", "<= epoch.MaxSnapshotAge"), manifestPath, "TestManifestKeepsAStalledShard"},
		"repeated report": {overlay.ReplaceText(manifestPath, "isImproved || peer.Now >= r.computeRepeatTime(route)", "isImproved"), manifestPath, "TestNewRootCohortGetsTheStalledShards"},
		"backup's recency": {
			overlay.ReplaceText(manifestPath, "snapshot.ComputeRecency(aged, now, parameters.DefaultLease) <=", "0 <="), manifestPath, "TestBackupRestoresTheShardsThatALiarOmits",
		},
		"fresh fallback": {overlay.ReplaceText(manifestPath, "plan.timestamp/interval%2 == 0", "true"), manifestPath, "TestUnverifiableStaleReportDoesNotStopManifests"},
		"best manifest":  {overlay.ReplaceText(manifestPath, "rate(c) > rate(best)", "rate(c) < 0"), manifestPath, "TestViewKeepsTheBestManifestWhateverItsAge"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			arguments := []string{"test", "-vet=off", "-overlay", writeOverlay(t, []overlay.Edit{rule.edit}), "-run", "^" + rule.testName + "$", "../../" + rule.packagePath}
			// The exit code cannot tell a failed test from a failed build.
			if output, _ := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput(); !strings.Contains(string(output), "--- FAIL: "+rule.testName) {
				t.Errorf("expected %s to fail, output:\n%s", rule.testName, output)
			}
		})
	}
}
