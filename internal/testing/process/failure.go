package process

import (
	"bufio"
	"os"
	"path/filepath"
	"strings"
)

// findFailure returns ": " and the first line of the log that is not a structured log record, which
// is the error message or the panic of a failed child. It returns "" if there is no such line.
func findFailure(logPath string) string {
	file, err := os.Open(filepath.Clean(logPath))
	if err != nil {
		return ""
	}
	defer func() { _ = file.Close() }()
	for scanner := bufio.NewScanner(file); scanner.Scan(); {
		if line := scanner.Text(); line != "" && !strings.HasPrefix(line, "time=") {
			return ": " + line
		}
	}
	return ""
}
