package cli

import (
	"context"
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

func TestUnwritableDocumentPrintsOnlyAFailure(t *testing.T) {
	path := filepath.Join(t.TempDir(), "absent", "document.json")
	sample, write := &sampleFlags{proofPath: path}, &writeFlags{receiptPath: path}
	for flags, run := range map[*outputFlags]func(*cobra.Command, []string) error{
		&sample.outputFlags: func(command *cobra.Command, _ []string) error { return sample.run(command, completeSampler{}, "topic") },
		&write.outputFlags: func(command *cobra.Command, _ []string) error {
			return write.runWrite(command, "withdrawal", func() (*api.Confirmation, error) { return &api.Confirmation{Receipt: &proof.Document{}}, nil })
		},
	} {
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
