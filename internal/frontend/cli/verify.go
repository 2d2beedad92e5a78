package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/frontend/terminal"
	"example.com/cohortnet/internal/node/read/proof"
)

type verifyFlags struct {
	outputFlags
	genesisPath string
	digest      string
	seed        string
}

func newVerifyCommand() *cobra.Command {
	var f verifyFlags
	command := &cobra.Command{
		Use:   "verify FILE",
		Short: "Check a sample proof, draw, snapshot or receipt offline",
		Example: `  cohortnet verify proof.json --genesis genesis.json
  cohortnet verify draw.json --genesis genesis.json --digest "$PUBLISHED_DIGEST" --seed "$BEACON_VALUE"`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			result, err := f.verifyFile(command, arguments[0])
			if err != nil {
				return f.writeRejection(command, err)
			}
			return f.writeVerification(command, result)
		},
	}
	f.register(command)
	requireGenesisFlag(command, &f.genesisPath)
	command.Flags().StringVar(&f.digest, "digest", "", "require the digest that the organizer published, in hexadecimal")
	command.Flags().StringVar(&f.seed, "seed", "", "require this exact seed")
	return command
}

func (f *verifyFlags) verifyFile(command *cobra.Command, path string) (*api.Verification, error) {
	genesis, err := loadGenesis(f.genesisPath)
	if err != nil {
		return nil, err
	}
	document, err := readDocument(path)
	if err != nil {
		return nil, err
	}
	var expected api.Commitment
	if command.Flags().Changed("digest") {
		expected.Digest = &f.digest
	}
	if command.Flags().Changed("seed") {
		expected.Seed = &f.seed
	}
	return api.VerifyDocument(genesis, document, expected)
}

// writeRejection reports cause, the reason why a document is not accepted. A short draw exits with exitPartial.
func (f *outputFlags) writeRejection(command *cobra.Command, cause error) error {
	status := api.ClassifyDocumentError(cause).Status
	if status == api.StatusShort {
		cause = assignExitCode(cause)
	}
	return errors.Join(cause, f.writeResult(command, map[string]any{"valid": false, "status": status, "reason": cause.Error()}, func(*terminal.Text) {}))
}

func (f *outputFlags) writeVerification(command *cobra.Command, verification *api.Verification) error {
	return f.writeResult(command, verification, func(text *terminal.Text) { formatVerification(text, verification) })
}

func formatVerification(text *terminal.Text, v *api.Verification) {
	for _, id := range v.Providers {
		text.AddLine("%s", id)
	}
	text.AddRow()
	text.AddLine("valid %s, certified by %d cohort members", v.Kind, v.SignerCount)
	formatClaims(text, &v.Document)
	if v.Kind != proof.KindReceipt {
		text.AddRow("Population:", v.Population)
	}
	if v.Shortfall > 0 {
		text.AddRow("Shortfall:", fmt.Sprintf("%d of %d, because no further provider matched", v.Shortfall, v.Rules.Count))
	}
	if !v.ExpiresAt.IsZero() {
		text.AddRow("Lease ends:", formatTime(v.ExpiresAt))
	}
	text.AddRow()
	for sentence := range strings.SplitAfterSeq(v.Meaning, ". ") {
		text.AddLine("%s", strings.TrimSpace(sentence))
	}
}

func formatClaims(text *terminal.Text, document *proof.Document) {
	text.AddRow("Topic:", document.Topic)
	text.AddRow("Snapshot time:", formatTime(document.SnapshotTime))
	if document.Rules != nil {
		rules, _ := json.Marshal(document.Rules) // no field of Rules fails to encode
		text.AddRow("Rules:", string(rules))
		text.AddRow("Digest:", document.Digest)
	}
	if document.Seed != "" {
		text.AddRow("Seed:", document.Seed)
	}
}
