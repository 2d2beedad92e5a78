// Package jsonfile reads and writes the JSON files of a comparison.
package jsonfile

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
)

// Read decodes the file at path into value.
func Read(path string, value any) error {
	encoded, err := os.ReadFile(filepath.Clean(path))
	if err != nil {
		return err
	}
	if err := json.Unmarshal(encoded, value); err != nil {
		return fmt.Errorf("decode JSON: path=%q: %w", path, err)
	}
	return nil
}

// Write replaces the file at path with the indented encoding of value.
func Write(path string, value any) error {
	encoded, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return fmt.Errorf("encode JSON: path=%q: %w", path, err)
	}
	return os.WriteFile(path, append(encoded, '\n'), 0o600)
}
