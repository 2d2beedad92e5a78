package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/node"
)

func newStatusCommand() *cobra.Command {
	var f clientFlags
	command := &cobra.Command{
		Use:   "status",
		Short: "Show a running node's state; exit with code 1 unless its lookups work",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return assignExitCode(f.runRemote(command, f.printStatus))
		},
	}
	f.registerRemote(command)
	return command
}

func (f *clientFlags) printStatus(command *cobra.Command, service api.Service) error {
	status, err := service.GetStatus(command.Context())
	if err != nil {
		return err
	}
	if err := f.writeResult(command, status, func(text *textBuilder) { formatStatus(text, status) }); err != nil {
		return err
	}
	if !status.Ready {
		return errors.New("the node is not ready; 'cohortnet doctor' shows why")
	}
	return nil
}

func formatStatus(text *textBuilder, status *api.NodeStatus) {
	text.addRow("Network:", fmt.Sprintf("%s (%.16s)", status.NetworkName, status.NetworkID))
	text.addRow("Mode:", status.Mode)
	text.addRow("Ready:", status.Ready)
	if !status.Ready {
		text.addRow("Problem:", status.Problem)
	}
	if status.ProviderID != "" {
		text.addRow("Provider ID:", status.ProviderID)
	}
	text.addRow("Listen address:", status.ListenAddress)
	if status.PublicAddress.IsValid() {
		text.addRow("Public address:", status.PublicAddress)
	}
	text.addRow("Epoch:", fmt.Sprintf("%d (generation %d, %s)", status.Epoch, status.Generation, formatCount(status.RosterSize, "reachable host")))
	if status.CohortSize > 0 {
		text.addRow("Cohort size:", formatCohortSize(status.CohortSize))
	}
	text.addRow("Cohort seats:", status.SeatCount)
	text.addRow("Clock offset:", fmt.Sprintf("%d ms", status.ClockOffsetMilliseconds))
	if status.CopyDetection == node.CopyDetectionFileID {
		text.addRow("Backups:", api.FileIDNotice)
	}
	for _, warning := range status.Warnings {
		text.addRow("Warning:", warning)
	}
	if len(status.Registrations) > 0 {
		text.addRow()
		text.addRow("TOPIC", "STATE", "EXPIRES", "LAST ERROR")
	}
	for _, registration := range status.Registrations {
		text.addRow(registration.Topic, registration.State, formatTime(registration.ExpiresAt), registration.LastError)
	}
}

func formatCohortSize(size int) string {
	return fmt.Sprintf("%s, of which %d may fail or lie", formatCount(size, "seat"), size-certificate.ComputeQuorumSize(size))
}
