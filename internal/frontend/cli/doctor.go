package cli

import (
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/frontend/api"
)

func newDoctorCommand() *cobra.Command {
	var f clientFlags
	return f.bindCommand(&cobra.Command{
		Use:   "doctor",
		Short: "Check the network, the admission and this host, and suggest a fix for each failure",
		Args:  cobra.NoArgs,
	}, func(command *cobra.Command, service api.Service) error {
		stopProgress := StartProgress(command, func() string { return "waiting for peers to answer" })
		report, err := service.RunChecks(command.Context())
		stopProgress()
		if err != nil {
			return err
		}
		if err := f.writeResult(command, report, func(text *TextBuilder) { formatChecks(text, report.Checks) }); err != nil {
			return err
		}
		if slices.ContainsFunc(report.Checks, func(check api.Check) bool { return check.Outcome == api.OutcomeFailed }) {
			return errors.New("at least one check failed")
		}
		return nil
	})
}

func formatChecks(text *TextBuilder, checks []api.Check) {
	for _, check := range checks {
		text.AddRow(check.Outcome, check.Name, check.Detail)
		if check.Fix != "" {
			text.AddRow("", "", "Fix: "+check.Fix)
		}
	}
}
