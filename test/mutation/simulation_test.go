//go:build mutation

package mutation

import (
	"os/exec"
	"regexp"
	"testing"
)

func TestSimulationDetectsMutants(t *testing.T) {
	for _, mutant := range []struct {
		name string
		edit edit
		// expected matches the name of the violated invariant.
		expected string
	}{
		{"vote ignores earlier votes", edit{"internal/protocol/cohort/vote.go", "s.history.getObligation(checkpoint.Timestamp)", "snapshot.State{}"}, "completeness|withdrawal"},
		{"vote is not stored", edit{"internal/protocol/cohort/vote.go", "s.durable.Records = records.Merge(", "_ = records.Merge("}, "durability"},
		{"root is not recomputed", edit{"internal/protocol/cohort/recompute.go", "case proposed.indexed.Root() == checkpoint.Root &&", "case hasBase ||"}, "recomputation"},
		{"signatures are not checked", edit{"internal/format/snapshot/entry.go", "batch.Verify()", "error(nil)"}, "recomputation"},
		{"restart skips catching up", edit{"internal/protocol/cohort/seat.go", "if config.ProcessStartedAt >=", "if false && config.ProcessStartedAt >="}, "catch-up"},
		{"gaps count as complete", edit{"internal/format/snapshot/checkpoint.go", "len(c.Gaps) == 0 && ", ""}, "completeness|withdrawal"},
		{"receipts precede the fence", edit{"internal/format/snapshot/checkpoint.go", "gap.FencedAt > c.Timestamp", "false"}, "completeness|withdrawal|exclusivity"},
		{"seal is not awaited", edit{"internal/protocol/cohort/import.go", "return s.importFence(", "if header.Generation != s.id.Generation { s.resolveGap(epoch.CohortID{Generation: header.Generation, Index: cohort.Index}, nil) }; return s.importFence("}, "completeness|withdrawal"},
		{"seat retires unconditionally", edit{"internal/protocol/cohort/seal.go", " && len(s.successor.unconfirmedIndexes) == 0", ""}, "recovery"},
	} {
		t.Run(mutant.name, func(t *testing.T) {
			overlayPath := writeOverlay(t, []edit{mutant.edit})
			command := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-timeout=0", "-overlay", overlayPath, "../../internal/testing/simulation", "-run=TestSeeds", "-seeds=1000", "-max-violations=2")
			output, _ := command.CombinedOutput() // the exit code cannot tell a violation from a build failure
			if violation := regexp.MustCompile(`seed=\d+: (` + mutant.expected + `)`).Find(output); violation != nil {
				t.Logf("%s", violation)
			} else {
				t.Errorf("expected a violation of %s, output:\n%s", mutant.expected, output)
			}
		})
	}
}
