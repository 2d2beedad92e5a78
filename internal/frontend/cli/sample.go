package cli

import (
	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/node/read/seeker"
)

type sampleFlags struct {
	clientFlags
	query     api.SampleQuery
	proofPath string
}

func newSampleCommand() *cobra.Command {
	var f sampleFlags
	command := f.bindTopicCommand(&cobra.Command{
		Use:   "sample TOPIC",
		Short: "Draw a uniform, verified sample of a topic's providers",
		Long: `Draw a uniform, verified sample of a topic's providers, without replacement.

Exit code: 0 complete, 3 partial, 4 refused, 2 usage error, 1 other failure.`,
		Example: `  cohortnet sample transcode-av1 --count 50
  cohortnet sample transcode-av1 --genesis genesis.json --tag gpu --proof proof.json`,
	}, f.run)
	f.validateFlags = func() error {
		options := seeker.SampleOptions{Count: f.query.Count, Filter: f.query.Filter}
		if f.query.ResumeToken == "" { // The node compares those of a resumed lookup with the original ones.
			options.Options = f.query.Options
		}
		return options.Validate()
	}
	flags := command.Flags()
	flags.IntVar(&f.query.Count, "count", api.DefaultSampleCount, "number of providers")
	flags.BoolVar(&f.query.AllowPartial, "allow-partial", false, "print a partial sample instead of refusing; it states whether its bias is bounded")
	flags.StringVar(&f.proofPath, "proof", "", "write the proof of a complete sample to this `file`, for 'cohortnet verify'")
	flags.StringVar(&f.query.ResumeToken, "resume", "", "continue the failed lookup with this `token` on its snapshot and ranks, with its --count and --allow-partial")
	flags.BoolVar(&f.query.IncludeTrace, "trace", false, "print the time of each phase of the lookup, and its calls and bytes")
	registerOptionFlags(command, &f.query.Options)
	registerFilterFlags(command, &f.query.Filter)
	command.MarkFlagsMutuallyExclusive("resume", "genesis")
	return command
}

func (f *sampleFlags) run(command *cobra.Command, service api.Service, topic string) error {
	f.query.IncludeProof = f.proofPath != ""
	if f.query.ResumeToken != "" && !command.Flags().Changed("count") {
		f.query.Count = 0
	}
	result, err := service.Sample(command.Context(), topic, f.query)
	if err != nil {
		f.printFailureTrace(command, err)
		f.suggestResume(command, api.ClassifyError(err).ResumeToken)
		return err
	}
	storeProof := func() error {
		if checkCompleteness(&result.Topic) == nil {
			return writeDocument(f.proofPath, result.Proof)
		}
		return nil
	}
	return writeDocumentWithResult(command, f.proofPath, storeProof, func() error { return f.printSample(command, result) })
}

func (f *sampleFlags) printSample(command *cobra.Command, result *api.Result) error {
	format := func(text *TextBuilder) {
		formatResult(text, result)
		formatTrace(text, result.Trace)
	}
	if err := f.writeResult(command, result, format); err != nil {
		return err
	}
	if err := checkCompleteness(&result.Topic); err != nil {
		if f.proofPath != "" {
			command.PrintErrln("No proof was written, because only a complete sample has one.")
		}
		f.suggestResume(command, result.ResumeToken)
		return err
	}
	if len(result.Providers) < f.query.Count && f.query.ResumeToken == "" {
		command.PrintErrf("The sample is smaller than --count=%d because no further provider matches.\n", f.query.Count)
	} else if len(result.Reserves) < f.query.ReserveCount {
		command.PrintErrf("The sample has fewer reserves than --reserve-count=%d because no further provider matches.\n", f.query.ReserveCount)
	}
	return nil
}

// suggestResume prints token unless it belongs to a standalone peer, which ends with the command.
func (f *sampleFlags) suggestResume(command *cobra.Command, token string) {
	if token != "" && f.genesisPath == "" {
		command.PrintErrf("To retry without drawing new ranks, add --resume %s\n", escapeText(token))
	}
}
