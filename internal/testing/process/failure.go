package process

import (
	"bufio"
	"os"
	"path/filepath"
	"strings"
)

// maxStackLineCount lines of a stack trace follow the message of a crash.
const maxStackLineCount = 40

// findFailure returns ": " and the cause of a failed child's exit: the first crash in the log with the start of its
// stack trace, or else the first line that is not a structured log record. It returns "" if there is no such line.
func findFailure(logPath string) string {
	file, err := os.Open(filepath.Clean(logPath))
	if err != nil {
		return ""
	}
	defer func() { _ = file.Close() }()
	var lines []string
	hasCrashed := false
	for scanner := bufio.NewScanner(file); len(lines) <= maxStackLineCount && scanner.Scan(); {
		switch line := scanner.Text(); {
		case line == "" || strings.HasPrefix(line, "time="):
		case !hasCrashed && (strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ")):
			lines, hasCrashed = []string{line}, true
		case hasCrashed || len(lines) == 0:
			lines = append(lines, line)
		}
	}
	if len(lines) == 0 {
		return ""
	}
	return ": " + strings.Join(lines, "\n")
}
