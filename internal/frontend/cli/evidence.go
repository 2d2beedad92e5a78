package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/evidence"
)

type evidenceResult struct {
	PeerID         record.PublicKey `json:"peer_id"`
	Cohort         string           `json:"cohort"`
	ReportedReason string           `json:"reported_reason"`
	// Message is nil if the signed bytes are malformed.
	Message *message.SeatMessage `json:"message"`
}

func newEvidenceCommand() *cobra.Command {
	var output outputFlags
	var genesisPath string
	command := &cobra.Command{
		Use:   "evidence FILE",
		Short: "Check who signed the message in a file of a node's evidence directory",
		Args:  cobra.ExactArgs(1),
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		result, err := inspectEvidence(genesisPath, arguments[0])
		if err != nil {
			return err
		}
		return output.writeResult(command, result, result.formatText)
	}
	requireGenesisFlag(command, &genesisPath)
	output.register(command)
	return command
}

func inspectEvidence(genesisPath, reportPath string) (*evidenceResult, error) {
	genesis, genesisErr := loadGenesis(genesisPath)
	encoded, readErr := os.ReadFile(reportPath)
	if err := errors.Join(genesisErr, readErr); err != nil {
		return nil, err
	}
	var report evidence.Report
	if err := json.Unmarshal(encoded, &report); err != nil {
		return nil, fmt.Errorf("parse path=%q: %w", reportPath, err)
	}
	envelope, err := report.VerifyEnvelope(genesis.NetworkID())
	if err != nil {
		return nil, err
	}
	result := &evidenceResult{PeerID: report.PeerID, Cohort: envelope.Cohort.String(), ReportedReason: report.Reason}
	if body := new(message.SeatMessage); codec.Decode(envelope.Body, body) == nil {
		result.Message = body
	}
	return result, nil
}

func (r *evidenceResult) formatText(text *TextBuilder) {
	text.AddRow("Signed by:", r.PeerID)
	text.AddRow("Cohort:", r.Cohort)
	text.AddRow("Reported reason:", r.ReportedReason)
	if r.Message == nil {
		text.AddLine("The signed message is malformed.")
	} else {
		text.AddLine("The reason is not checked. --json prints the signed message.")
	}
}
