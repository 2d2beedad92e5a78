// Package terminal prints aligned text and progress lines, in which no value can control the terminal.
package terminal

import (
	"bytes"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"
)

// Text collects lines and table rows. It escapes all values, which can come from any peer.
type Text struct{ buffer strings.Builder }

// AddLine appends one formatted line.
func (t *Text) AddLine(format string, arguments ...any) {
	t.AddRow(fmt.Sprintf(format, arguments...))
}

// AddRow appends cells that are aligned with those of adjacent rows.
func (t *Text) AddRow(cells ...any) {
	escaped := make([]string, len(cells))
	for i, cell := range cells {
		escaped[i] = EscapeText(fmt.Sprint(cell))
	}
	t.buffer.WriteString(strings.Join(escaped, "\t") + "\n")
}

// Print aligns the rows and writes the text to output.
func (t *Text) Print(output io.Writer) error {
	const cellPadding = 2
	var aligned bytes.Buffer // tabwriter writes each cell and each padding separately
	table := tabwriter.NewWriter(&aligned, 0, 0, cellPadding, ' ', 0)
	_, _ = io.WriteString(table, t.buffer.String()) // a bytes.Buffer never fails
	_ = table.Flush()
	_, err := aligned.WriteTo(output)
	return err
}

// EscapeText replaces the characters that can control a terminal, such as ESC and bidirectional
// overrides, with Go escape sequences.
func EscapeText(text string) string {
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

// EscapeLines is EscapeText for text whose line breaks are preserved.
func EscapeLines(text string) string {
	lines := strings.Split(strings.ReplaceAll(text, "\t", "  "), "\n")
	for i, line := range lines {
		lines[i] = EscapeText(line)
	}
	return strings.Join(lines, "\n")
}
