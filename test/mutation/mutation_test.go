//go:build mutation

package mutation

import (
	"cmp"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/cohortnet/internal/testing/checker"
)

func TestCheckerDetectsMutants(t *testing.T) {
	for _, mutant := range listMutants() {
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

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// writeOverlay returns the value of the go command's -overlay flag that applies edits.
func writeOverlay(t *testing.T, edits []edit) (overlayPath string) {
	replacements := map[string]string{}
	for _, edit := range edits {
		sourcePath, err := filepath.Abs(filepath.Join("../..", edit.path))
		requireNoError(t, err)
		source, err := os.ReadFile(cmp.Or(replacements[sourcePath], sourcePath))
		requireNoError(t, err)
		if count := strings.Count(string(source), edit.original); count != 1 {
			t.Fatalf("path=%s has %d occurrences of %q, expected 1: update the mutant", edit.path, count, edit.original)
		}
		replacements[sourcePath] = filepath.Join(t.TempDir(), "mutant.go")
		requireNoError(t, os.WriteFile(replacements[sourcePath], []byte(strings.Replace(string(source), edit.original, edit.replacement, 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	requireNoError(t, err)
	overlayPath = filepath.Join(t.TempDir(), "overlay.json")
	requireNoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}

// buildBinary returns the path of a cohortnet-bench that was compiled with edits.
func buildBinary(t *testing.T, edits []edit) string {
	binaryPath := filepath.Join(t.TempDir(), "cohortnet-bench")
	build := exec.CommandContext(t.Context(), "go", "build", "-overlay", writeOverlay(t, edits), "-o", binaryPath, "../../cmd/cohortnet-bench")
	if output, err := build.CombinedOutput(); err != nil {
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
