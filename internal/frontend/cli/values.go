package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// checkedValue is a flag whose text passes through check, which returns the text to parse.
type checkedValue struct {
	pflag.Value
	check func(text string) (string, error)
}

func (c checkedValue) Set(text string) error {
	text, err := c.check(text)
	if err != nil {
		return err
	}
	return c.Value.Set(text)
}

// checkValues keeps the flags in the tree of command from reading a value as something else than was meant.
func checkValues(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		addCheck := func(isApplicable bool, check func(string) (string, error)) {
			if isApplicable {
				flag.Value = checkedValue{flag.Value, check}
			}
		}
		addCheck(strings.Contains(flag.Value.Type(), "int"), trimLeadingZeros)
		addCheck(flag.Name == "proof" || flag.Name == "receipt", checkReplaceable)
		addCheck(isPathFlag(flag) && flag.Value.Type() == "string", checkExpanded)
		// The absence of these selects another operation or another identity.
		addCheck(slices.Contains([]string{"id", "resume", "proof", "receipt", "dir"}, flag.Name), checkNotEmpty)
	})
	for _, child := range command.Commands() {
		checkValues(child)
	}
}

func isPathFlag(flag *pflag.Flag) bool {
	valueName, _ := pflag.UnquoteUsage(flag)
	return valueName == "file" || valueName == "directory"
}

var leadingZeros = regexp.MustCompile(`^([+-]?)0[0_]*([0-9])`)

// trimLeadingZeros keeps pflag from reading a decimal number as octal.
func trimLeadingZeros(text string) (string, error) {
	return leadingZeros.ReplaceAllString(text, "$1$2"), nil
}

// checkNotEmpty refuses the value of an unset shell variable.
func checkNotEmpty(text string) (string, error) {
	if text == "" {
		return "", errors.New("expected a value that is not empty")
	}
	return text, nil
}

var unexpandedName = regexp.MustCompile(`^[~%$\s]|\$[\w{(]|\s$`)

// checkExpanded refuses a new path that was meant for a shell or for systemd, or has stray spaces. It would name a new data directory.
func checkExpanded(path string) (string, error) {
	prefix := "" // not cleaned, which would turn "~/../data" into "data"
	for name := range strings.SplitSeq(filepath.ToSlash(path), "/") {
		_, err := os.Lstat(prefix + name)
		if prefix += name + "/"; errors.Is(err, fs.ErrNotExist) && unexpandedName.MatchString(name) {
			return "", fmt.Errorf("%q does not exist, and ~, $ and %% are not expanded here, nor spaces trimmed; write the full path, or create it first", name)
		}
	}
	return path, nil
}
