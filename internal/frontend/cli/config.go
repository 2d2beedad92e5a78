package cli

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/BurntSushi/toml"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.com/cohortnet/internal/storage"
)

const (
	configFlagName = "config"
	// maxSettingsSize bounds a config, token or key file, in bytes.
	maxSettingsSize = 64 << 10
	// maxNestingCount bounds the characters that can nest TOML values. The parser's memory is quadratic in the depth.
	maxNestingCount = 1024
)

// addConfigFlag lets command read its flags from a TOML file whose keys are the flag names.
// A flag on the command line overrides the file.
func addConfigFlag(command *cobra.Command) *cobra.Command {
	path := command.Flags().String(configFlagName, "", "TOML `file` whose keys are the names of these flags")
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		if !command.Flags().Changed(configFlagName) {
			return nil
		}
		if err := applyConfigFile(command.Flags(), *path); err != nil {
			return fmt.Errorf("config file %s: %w", *path, err)
		}
		return nil
	}
	return command
}

func readSettings(path string) (settings map[string]any, _ error) {
	data, err := storage.ReadLimitedFile(path, maxSettingsSize)
	if err != nil {
		return nil, err
	}
	text := string(data)
	if count := strings.Count(text, "[") + strings.Count(text, "{") + strings.Count(text, "."); count > maxNestingCount {
		return nil, fmt.Errorf("too much nesting: %d brackets, braces and dots, limit is %d", count, maxNestingCount)
	}
	_, err = toml.Decode(text, &settings)
	return settings, err
}

func applyConfigFile(flags *pflag.FlagSet, path string) error {
	settings, err := readSettings(path)
	if err != nil {
		return err
	}
	baseDirectory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return err
	}
	keysByFlag := map[*pflag.Flag]string{}
	for _, key := range slices.Sorted(maps.Keys(settings)) {
		flag := flags.Lookup(strings.ReplaceAll(strings.ToLower(key), "_", "-"))
		if flag == nil || flag.Name == configFlagName {
			return fmt.Errorf("unknown key %q; keys are flag names, outside any [table]", key)
		}
		if otherKey, isDuplicate := keysByFlag[flag]; isDuplicate {
			return fmt.Errorf("keys %q and %q name the same setting", otherKey, key)
		}
		keysByFlag[flag] = key
		if flag.Changed {
			continue
		}
		if err := applySetting(flags, flag, settings[key], baseDirectory); err != nil {
			return fmt.Errorf("key %q: %w", key, err)
		}
	}
	return nil
}

// applySetting sets flag from a TOML value. Relative paths are resolved against baseDirectory.
func applySetting(flags *pflag.FlagSet, flag *pflag.Flag, value any, baseDirectory string) error {
	items, isArray := value.([]any)
	if !isArray {
		items = []any{value}
	} else if flag.Value.Type() != "stringArray" {
		return errors.New("expected one value, not an array")
	}
	for _, item := range items {
		switch item.(type) {
		case string, int64, float64, bool:
		default:
			return fmt.Errorf("value %v, expected a string, number or boolean", item)
		}
		text := fmt.Sprint(item)
		if isPathFlag(flag) && text != "" && !filepath.IsAbs(text) {
			if _, err := checkExpanded(baseDirectory + string(filepath.Separator) + text); err != nil {
				return err
			}
			text = filepath.Join(baseDirectory, text)
		}
		if err := flags.Set(flag.Name, text); err != nil {
			return err
		}
	}
	return nil
}

// printSettings prints the flags that the command line or the config file has set.
func printSettings(command *cobra.Command, network fmt.Stringer) error {
	var text TextBuilder
	text.AddRow("network", network)
	command.Flags().Visit(func(flag *pflag.Flag) {
		if flag.Name == "invitation" || flag.Name == "relay" {
			text.AddRow(flag.Name, "(redacted)")
		} else {
			text.AddRow(flag.Name, flag.Value)
		}
	})
	return text.Print(command.OutOrStdout())
}
