package cli

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/node/read/proof"
)

// completeSampler answers with an empty, complete sample.
type completeSampler struct{ api.Service }

func (completeSampler) Sample(context.Context, string, api.SampleQuery) (*api.Result, error) {
	result := &api.Result{Proof: &proof.Document{}}
	result.Status = api.StatusComplete
	return result, nil
}

// listDocumentCommands returns a sample and a write that store their document at path.
func listDocumentCommands(path string) map[*outputFlags]func(*cobra.Command, []string) error {
	sample, write := &sampleFlags{proofPath: path}, &writeFlags{receiptPath: path}
	return map[*outputFlags]func(*cobra.Command, []string) error{
		&sample.outputFlags: func(command *cobra.Command, _ []string) error { return sample.run(command, completeSampler{}, "topic") },
		&write.outputFlags: func(command *cobra.Command, _ []string) error {
			return write.runWrite(command, "withdrawal", func() (*api.Confirmation, error) { return &api.Confirmation{Receipt: &proof.Document{}}, nil })
		},
	}
}

func TestUnwritableDocumentPrintsOnlyAFailure(t *testing.T) {
	path := filepath.Join(t.TempDir(), "absent", "document.json")
	for flags, run := range listDocumentCommands(path) {
		var stdout, stderr strings.Builder
		command := &cobra.Command{RunE: run}
		flags.register(command)
		command.SetOut(&stdout)
		command.SetErr(&stderr)
		code := Execute(t.Context(), command, []string{"--json"})
		if output := stdout.String(); code != exitFailure || strings.Count(output, "\n") != 1 || !strings.Contains(output, `"status":"failed"`) {
			t.Errorf("exit code=%d, output=%q, expected one failure object", code, output)
		}
	}
}

func TestDocumentReplacesTheResultInRedirectedOutput(t *testing.T) {
	path := filepath.Join(t.TempDir(), "output.json")
	expected, _ := encodeDocument(&proof.Document{})
	for flags, run := range listDocumentCommands(path) {
		output, err := os.Create(path)
		if err != nil {
			t.Fatal(err)
		}
		command := &cobra.Command{RunE: run}
		flags.register(command)
		command.SetOut(output)
		code := Execute(t.Context(), command, []string{"--json"})
		_ = output.Close()
		if actual, err := os.ReadFile(path); err != nil || code != exitSuccess || string(actual) != string(expected) {
			t.Errorf("exit code=%d, contents=%q, err=%v, expected %q", code, actual, err, expected)
		}
	}
}
