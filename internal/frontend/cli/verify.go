package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/frontend/api"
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
				return errors.Join(err, f.writeResult(command, map[string]any{"valid": false, "reason": err.Error()}, func(*TextBuilder) {}))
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

func (f *outputFlags) writeVerification(command *cobra.Command, verification *api.Verification) error {
	if verification.Shortfall > 0 {
		printWarning(command, fmt.Sprintf("the %s has providerCount=%d, but its rules ask for count=%d", verification.Kind, len(verification.Providers), verification.Rules.Count))
	}
	return f.writeResult(command, verification, func(text *TextBuilder) { formatVerification(text, verification) })
}

func formatVerification(text *TextBuilder, v *api.Verification) {
	for _, id := range v.Providers {
		text.AddLine("%s", id)
	}
	for i, id := range v.Reserves {
		text.AddLine("reserve %d: %s", i+1, id)
	}
	text.AddRow()
	text.AddLine("valid %s, certified by %d cohort members", v.Kind, v.SignerCount)
	formatClaims(text, &v.Document)
	if v.Kind != proof.KindReceipt {
		text.AddRow("Population:", v.Population)
	}
	if v.Shortfall > 0 {
		text.AddRow("Shortfall:", fmt.Sprintf("%d of %d", v.Shortfall, v.Rules.Count))
	}
	if v.Kind == proof.KindSample {
		text.AddRow("Leases judged at:", formatTime(v.CheckedAt))
		text.AddRow("Skipped as expired:", v.LapsedCount)
	}
	if !v.ExpiresAt.IsZero() {
		text.AddRow("Lease ends:", formatTime(v.ExpiresAt))
	}
	text.AddRow()
	for sentence := range strings.SplitAfterSeq(v.Meaning, ". ") {
		text.AddLine("%s", strings.TrimSpace(sentence))
	}
}

func formatClaims(text *TextBuilder, document *proof.Document) {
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
