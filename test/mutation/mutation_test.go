//go:build mutation

package mutation

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"example.com/cohortnet/internal/testing/checker"
	"example.com/cohortnet/internal/testing/overlay"
)

func TestCheckerDetectsMutants(t *testing.T) {
	t.Parallel()
	for _, mutant := range slices.Concat(listMutants(), listPartialMutants()) {
		t.Run(mutant.name+"/mutant", func(t *testing.T) {
			t.Parallel()
			report, exitErr := runScenario(t, buildBinary(t, slices.Concat(mutant.stimulus, mutant.edits)), mutant.overrides)
			if report.Violations[mutant.expected] == nil || exitErr == nil {
				t.Errorf("exitErr=%v, expected a violation of %s and a nonzero exit code", exitErr, mutant.expected)
			}
		})
		t.Run(mutant.name+"/control", func(t *testing.T) {
			t.Parallel()
			report, exitErr := runScenario(t, buildBinary(t, mutant.stimulus), mutant.overrides)
			if report.ViolationCount > 0 || report.CompleteCount == 0 || exitErr != nil {
				t.Errorf("exitErr=%v, expected complete lookups and no violation", exitErr)
			}
		})
	}
}

// TestCheckerMutantsCompile also fills the build cache, so that no compiler competes with the scenarios of TestCheckerDetectsMutants.
func TestCheckerMutantsCompile(t *testing.T) {
	t.Parallel()
	for _, mutant := range listMutants() {
		t.Run(mutant.name, func(t *testing.T) {
			t.Parallel()
			buildBinary(t, mutant.stimulus)
			buildBinary(t, slices.Concat(mutant.stimulus, mutant.edits))
		})
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// writeOverlay returns the value of the go command's -overlay flag that applies edits.
func writeOverlay(t *testing.T, edits []overlay.Edit) string {
	overlayPath, err := overlay.Write(t.Context(), t.TempDir(), edits)
	requireNoError(t, err)
	return overlayPath
}

// buildBinary returns the path of a cohortnet-bench that was compiled with edits.
func buildBinary(t *testing.T, edits []overlay.Edit) string {
	return runBuild(t, edits, "../../cmd/cohortnet-bench", "build")
}

// runBuild compiles packagePath with edits by the given go subcommand, and returns the path of the binary.
func runBuild(t *testing.T, edits []overlay.Edit, packagePath string, subcommand ...string) string {
	binaryPath := filepath.Join(t.TempDir(), "mutant")
	arguments := slices.Concat(subcommand, []string{"-ldflags=-s", "-overlay", writeOverlay(t, edits), "-o", binaryPath, packagePath})
	if output, err := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput(); err != nil {
		t.Fatalf("build: %v\n%s", err, output)
	}
	return binaryPath
}

func runScenario(t *testing.T, binaryPath string, overrides []string) (report checker.Report, exitErr error) {
	outputDirectory := t.TempDir()
	arguments := []string{"run", "testdata/scenario.json", "--output", outputDirectory, "--peer-processes", "1", "--seeker-processes", "1"}
	for _, override := range overrides {
		arguments = append(arguments, "--set", override)
	}
	output, exitErr := exec.CommandContext(t.Context(), binaryPath, arguments...).CombinedOutput()
	content, err := os.ReadFile(filepath.Join(outputDirectory, "report.json"))
	if err != nil {
		t.Fatalf("%v; exitErr=%v\n%s", err, exitErr, output)
	}
	requireNoError(t, json.Unmarshal(content, &report))
	requireNoError(t, report.WriteSummary(t.Output()))
	return report, exitErr
}
