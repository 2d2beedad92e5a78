package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/frontend/api"
)

// writeFlags holds what advertise and withdraw have in common.
type writeFlags struct {
	clientFlags
	receiptPath string
}

func (f *writeFlags) registerWriteFlags(command *cobra.Command) {
	f.registerIdentity(command)
	command.Flags().StringVar(&f.receiptPath, "receipt", "", "write the receipt to this `file`, for 'cohortnet verify'")
}

// runWrite calls write, stores its receipt and prints its confirmation.
func (f *writeFlags) runWrite(command *cobra.Command, description string, write func() (*api.Confirmation, error)) error {
	stopProgress := StartProgress(command, func() string { return "waiting for a quorum to save the " + description })
	confirmation, err := write()
	stopProgress()
	if err != nil {
		return err
	}
	storeReceipt := func() error {
		if err := writeDocument(f.receiptPath, confirmation.Receipt); err != nil {
			return fmt.Errorf("the %s is saved, but its receipt is not written: %w", description, err)
		}
		return nil
	}
	return writeDocumentWithResult(command, f.receiptPath, storeReceipt, func() error {
		return f.writeResult(command, confirmation, func(text *TextBuilder) {
			text.AddLine("%s: %s, acknowledged by %d of %d cohort members", confirmation.Status, description, confirmation.AckCount, confirmation.CohortSize)
			text.AddRow("Provider:", confirmation.ProviderID)
			if !confirmation.ExpiresAt.IsZero() {
				text.AddRow("Lease ends:", formatTime(confirmation.ExpiresAt))
			}
		})
	})
}
