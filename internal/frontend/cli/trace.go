package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/frontend/api"
)

// formatTrace adds nothing for a nil trace.
func formatTrace(text *TextBuilder, trace *api.Trace) {
	if trace == nil {
		return
	}
	text.AddRow()
	text.AddRow("PHASE", "MS")
	var total float64
	for _, phase := range trace.Phases {
		text.AddRow(phase.Name, fmt.Sprintf("%.1f", phase.DurationMilliseconds))
		total += phase.DurationMilliseconds
	}
	text.AddLine("trace: %.1f ms, %s, %s", total, formatCount(trace.CallCount, "call"), formatCount(trace.ByteCount, "byte"))
}

// printFailureTrace prints the trace of a refused lookup to standard error, unless the JSON failure holds it.
func (f *outputFlags) printFailureTrace(command *cobra.Command, err error) {
	if !f.isJSON {
		var text TextBuilder
		formatTrace(&text, api.ClassifyError(err).Trace)
		_ = text.Print(command.ErrOrStderr()) // The caller reports err.
	}
}
