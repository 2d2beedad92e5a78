package cli

import (
	"encoding/json"

	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/frontend/terminal"
)

// outputFlags selects between text for people and JSON for programs.
type outputFlags struct{ isJSON bool }

func (f *outputFlags) register(command *cobra.Command) {
	command.Flags().BoolVar(&f.isJSON, "json", false, "print JSON")
}

// writeResult prints value as one line of JSON, or else the text that format builds.
func (f *outputFlags) writeResult(command *cobra.Command, value any, format func(*terminal.Text)) error {
	if f.isJSON {
		return json.NewEncoder(command.OutOrStdout()).Encode(value)
	}
	var text terminal.Text
	format(&text)
	return text.Print(command.OutOrStdout())
}

func printWarning(command *cobra.Command, warning string) {
	command.PrintErrln("warning:", terminal.EscapeText(warning))
}
