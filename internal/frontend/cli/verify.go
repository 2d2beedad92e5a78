package cli

import (
	"encoding/json"
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/node/read/proof"
)

type verifyFlags struct {
	outputFlags
	genesisPath string
	digest      string
	seed        string
}

// verification is the output for a valid document: its claims and what they mean.
type verification struct {
	Valid bool `json:"valid"`
	proof.Document
	Population  uint64    `json:"population,omitzero"`
	SignerCount int       `json:"signer_count"`
	ExpiresAt   time.Time `json:"expires_at,omitzero"`
	// Committed is set for a draw that matches both an expected digest and an expected seed.
	Committed bool   `json:"committed"`
	Meaning   string `json:"meaning"`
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
				return errors.Join(err, f.writeResult(command, map[string]any{"valid": false, "reason": err.Error()}, func(*textBuilder) {}))
			}
			return f.writeResult(command, result, result.format)
		},
	}
	f.register(command)
	requireGenesisFlag(command, &f.genesisPath)
	command.Flags().StringVar(&f.digest, "digest", "", "require the digest that the organizer published, in hexadecimal")
	command.Flags().StringVar(&f.seed, "seed", "", "require this exact seed")
	return command
}

func (f *verifyFlags) verifyFile(command *cobra.Command, path string) (*verification, error) {
	genesis, err := loadGenesis(f.genesisPath)
	if err != nil {
		return nil, err
	}
	document, err := readDocument(path)
	if err != nil {
		return nil, err
	}
	report, err := proof.Verify(genesis, document)
	hasDigest, hasSeed := command.Flags().Changed("digest"), command.Flags().Changed("seed")
	if err == nil && hasDigest {
		err = document.CheckDigest(f.digest)
	}
	if err == nil && hasSeed {
		err = document.CheckSeed(f.seed)
	}
	if err != nil {
		return nil, err
	}
	return newVerification(document, report, hasDigest && hasSeed), nil
}

func newVerification(document *proof.Document, report *proof.Report, isCommitted bool) *verification {
	v := &verification{Valid: true, Document: *document, Population: report.Population, SignerCount: report.SignerCount, Committed: isCommitted}
	v.Evidence = nil
	const drawLabel = "This is a draw on a past snapshot, not a live lookup: leases were judged at the snapshot time. "
	switch {
	case document.Kind == proof.KindSample:
		v.Meaning = "The members are genuine providers, but the seeker chose the seed and could have tried many. " +
			"This does not show that the sample is fair; a draw with a public seed does (see 'cohortnet snapshot')."
	case document.Kind == proof.KindDraw && isCommitted:
		v.Meaning = drawLabel + "The organizer could not influence it, provided that the digest was published before the seed was known."
	case document.Kind == proof.KindDraw:
		v.Meaning = drawLabel + "The organizer could have chosen the snapshot and the seed; verify with --digest and --seed to rule that out."
	case document.Kind == proof.KindSnapshot:
		v.Meaning = "The file holds every record of the topic at the snapshot time."
	case report.Records[0].IsWithdrawal():
		v.Population, v.Meaning = 0, "A quorum of the cohort saved the withdrawal. A later registration can have replaced it."
	default:
		v.Population, v.Meaning = 0, "A quorum of the cohort saved the registration. It can have been withdrawn or replaced since."
		v.ExpiresAt = time.UnixMilli(report.Records[0].ExpiresAt()).UTC()
	}
	return v
}

func (v *verification) format(text *textBuilder) {
	for _, id := range v.Providers {
		text.addLine("%s", id)
	}
	text.addRow()
	text.addLine("valid %s, certified by %d cohort members", v.Kind, v.SignerCount)
	formatClaims(text, &v.Document)
	if v.Kind != proof.KindReceipt {
		text.addRow("Population:", v.Population)
	}
	if !v.ExpiresAt.IsZero() {
		text.addRow("Lease ends:", formatTime(v.ExpiresAt))
	}
	text.addRow()
	for sentence := range strings.SplitAfterSeq(v.Meaning, ". ") {
		text.addLine("%s", strings.TrimSpace(sentence))
	}
}

func formatClaims(text *textBuilder, document *proof.Document) {
	text.addRow("Topic:", document.Topic)
	text.addRow("Snapshot time:", formatTime(document.SnapshotTime))
	if document.Rules != nil {
		rules, _ := json.Marshal(document.Rules) // no field of Rules fails to encode
		text.addRow("Rules:", string(rules))
		text.addRow("Digest:", document.Digest)
	}
	if document.Seed != "" {
		text.addRow("Seed:", document.Seed)
	}
}
