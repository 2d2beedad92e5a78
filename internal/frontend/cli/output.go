package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"

	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/frontend/api"
)

const (
	jsonFlagName = "json"
	// resultAnnotation marks a command that has printed its result.
	resultAnnotation = "hasResult"
)

// outputFlags selects between text for people and JSON for programs.
type outputFlags struct{ isJSON bool }

func (f *outputFlags) register(command *cobra.Command) {
	command.Flags().BoolVar(&f.isJSON, jsonFlagName, false, "print JSON")
}

// writeResult prints the one result of command. No failure object follows it.
func (f *outputFlags) writeResult(command *cobra.Command, value any, format func(*TextBuilder)) error {
	command.Annotations = map[string]string{resultAnnotation: ""}
	return f.writeValue(command, value, format)
}

// writeFailure prints failure if command was asked for JSON and has printed no result. arguments
// can hold a --json that the parser did not reach.
func writeFailure(command *cobra.Command, arguments []string, failure *api.Error) {
	flag := command.Flags().Lookup(jsonFlagName)
	if _, hasResult := command.Annotations[resultAnnotation]; hasResult || flag == nil {
		return
	}
	if flag.Value.String() == "true" || !flag.Changed && slices.Contains(arguments, "--"+jsonFlagName) {
		_ = json.NewEncoder(command.OutOrStdout()).Encode(failure) // the exit code and standard error report it too
	}
}

// writeValue prints value as one line of JSON, or else the text that format builds.
func (f *outputFlags) writeValue(command *cobra.Command, value any, format func(*TextBuilder)) error {
	if f.isJSON {
		return json.NewEncoder(command.OutOrStdout()).Encode(value)
	}
	var text TextBuilder
	format(&text)
	return text.Print(command.OutOrStdout())
}

// TextBuilder collects lines and table rows. It escapes all values, which can come from any peer.
type TextBuilder struct{ buffer strings.Builder }

// AddLine appends one formatted line.
func (t *TextBuilder) AddLine(format string, arguments ...any) {
	t.AddRow(fmt.Sprintf(format, arguments...))
}

// AddRow appends cells that are aligned with those of adjacent rows.
func (t *TextBuilder) AddRow(cells ...any) {
	escaped := make([]string, len(cells))
	for i, cell := range cells {
		escaped[i] = escapeText(fmt.Sprint(cell))
	}
	t.buffer.WriteString(strings.Join(escaped, "\t") + "\n")
}

// Print writes the aligned text to output.
func (t *TextBuilder) Print(output io.Writer) error {
	const cellPadding = 2
	var aligned bytes.Buffer // tabwriter writes each cell and each padding separately
	table := tabwriter.NewWriter(&aligned, 0, 0, cellPadding, ' ', 0)
	_, _ = io.WriteString(table, t.buffer.String()) // a bytes.Buffer never fails
	_ = table.Flush()
	_, err := aligned.WriteTo(output)
	return err
}

// escapeText replaces the characters that can control a terminal, such as ESC and bidirectional
// overrides, with Go escape sequences.
func escapeText(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if unicode.IsGraphic(character) {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	return escaped.String()
}

// escapeLines is escapeText for text whose line breaks are preserved.
func escapeLines(text string) string {
	lines := strings.Split(strings.ReplaceAll(text, "\t", "  "), "\n")
	for i, line := range lines {
		lines[i] = escapeText(line)
	}
	return strings.Join(lines, "\n")
}

func printWarning(command *cobra.Command, warning string) {
	command.PrintErrln("warning:", escapeText(warning))
}
