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
	if err := f.writeResult(command, status, func(text *TextBuilder) { formatStatus(text, status) }); err != nil {
		return err
	}
	if !status.Ready {
		return errors.New("the node is not ready; 'cohortnet doctor' shows why")
	}
	return nil
}

func formatStatus(text *TextBuilder, status *api.NodeStatus) {
	text.AddRow("Network:", fmt.Sprintf("%s (%.16s)", status.NetworkName, status.NetworkID))
	text.AddRow("Mode:", status.Mode)
	text.AddRow("Ready:", status.Ready)
	if !status.Ready {
		text.AddRow("Problem:", status.Problem)
	}
	if status.ProviderID != "" {
		text.AddRow("Provider ID:", status.ProviderID)
	}
	text.AddRow("Listen address:", status.ListenAddress)
	if status.PublicAddress.IsValid() {
		text.AddRow("Public address:", status.PublicAddress)
	}
	text.AddRow("Epoch:", fmt.Sprintf("%d (generation %d, %s)", status.Epoch, status.Generation, formatCount(status.RosterSize, "reachable host")))
	if status.CohortSize > 0 {
		text.AddRow("Cohort size:", formatCohortSize(status.CohortSize))
	}
	text.AddRow("Cohort seats:", status.SeatCount)
	text.AddRow("Clock offset:", fmt.Sprintf("%d ms", status.ClockOffsetMilliseconds))
	if status.CopyDetection == node.CopyDetectionFileID {
		text.AddRow("Backups:", api.FileIDNotice)
	}
	for _, warning := range status.Warnings {
		text.AddRow("Warning:", warning)
	}
	if len(status.Registrations) > 0 {
		text.AddRow()
		text.AddRow("TOPIC", "STATE", "EXPIRES", "LAST ERROR")
	}
	for _, registration := range status.Registrations {
		text.AddRow(registration.Topic, registration.State, formatTime(registration.ExpiresAt), registration.LastError)
	}
}

func formatCohortSize(size int) string {
	return fmt.Sprintf("%s, of which %d may fail or lie", formatCount(size, "seat"), size-certificate.ComputeQuorumSize(size))
}
