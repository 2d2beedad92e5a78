package cli

import (
	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/node/read/proof"
)

type snapshotFlags struct {
	clientFlags
	rules      proof.Rules
	outputPath string
}

func newSnapshotCommand() *cobra.Command {
	var f snapshotFlags
	command := f.bindTopicCommand(&cobra.Command{
		Use:   "snapshot TOPIC",
		Short: "Download a whole topic, for a draw that its organizer cannot influence",
		Long: `Download all records of a topic, and print a digest that commits to them, to the counts, the limits
and the filters. Publish the digest together with the source of a seed that does not exist yet, such as a
future round of a randomness beacon. When the seed appears, run 'cohortnet draw'.`,
		Example: "  cohortnet snapshot verify-proofs --count 50 --output snapshot.json",
	}, f.run)
	command.Flags().IntVar(&f.rules.Count, "count", api.DefaultSampleCount, "number of providers in the draw")
	command.Flags().StringVar(&f.outputPath, "output", "", "snapshot `file` to create (required)")
	registerOptionFlags(command, &f.rules.Options)
	registerFilterFlags(command, &f.rules.Filter)
	cobra.CheckErr(command.MarkFlagRequired("output"))
	return command
}

func (f *snapshotFlags) run(command *cobra.Command, service api.Service, topic string) error {
	stopProgress := StartProgress(command, func() string { return "downloading and verifying records" })
	document, err := service.DownloadSnapshot(command.Context(), topic, f.rules)
	stopProgress()
	if err != nil {
		return err
	}
	encoded, err := encodeDocument(document)
	if err != nil {
		return err
	}
	if err := createFile(f.outputPath, encoded, 0o644); err != nil {
		return err
	}
	document.Evidence = nil
	return f.writeResult(command, document, func(text *TextBuilder) {
		formatClaims(text, document)
		text.AddRow()
		text.AddLine("Publish the digest before the seed exists. Keep %s: the network does not retain snapshots.", f.outputPath)
	})
}
