// Package overlay builds the module with edited sources, through the go command's -overlay flag.
// The files on disk stay unchanged, so no shipped binary can contain an edit.
package overlay

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
)

const modulePath = "example.com/cohortnet"

// Edit replaces the only match of a pattern in the sources of one package.
type Edit struct {
	packagePath string
	pattern     *regexp.Regexp
	template    string
	imports     []string
}

// ReplaceText returns the edit that replaces original. packagePath is an import path, which may
// omit the module path before "internal/".
func ReplaceText(packagePath, original, replacement string) Edit {
	return Edit{packagePath: packagePath, pattern: regexp.MustCompile(regexp.QuoteMeta(original)), template: replacement}
}

// PrependStatements returns the edit that inserts statements at the start of a function, which is
// named "function" or "type.method". It survives changes to the function's body and to its file.
// statements refers to the i-th element of imports as import<i>.
func PrependStatements(packagePath, function, statements string, imports ...string) Edit {
	receiver := ""
	if typeName, method, isMethod := strings.Cut(function, "."); isMethod {
		receiver = `\(\w* ?\*?` + typeName + `\) `
		function = method
	}
	pattern := regexp.MustCompile(`(?m)^func ` + receiver + function + `\((?s:.*?) \{`)
	return Edit{packagePath: packagePath, pattern: pattern, template: "${0} {" + statements + "};", imports: imports}
}

// Package returns the import path of the package that e changes.
func (e Edit) Package() string {
	if strings.HasPrefix(e.packagePath, "internal/") {
		return modulePath + "/" + e.packagePath
	}
	return e.packagePath
}

// Write stores the edited sources in outputDirectory, and returns the value for -overlay.
func Write(ctx context.Context, outputDirectory string, edits []Edit) (overlayPath string, _ error) {
	replacements := map[string]string{}
	for index, edit := range edits {
		sourcePath, source, err := edit.findSource(ctx, replacements)
		if err != nil {
			return "", err
		}
		replacements[sourcePath] = filepath.Join(outputDirectory, fmt.Sprintf("edit%d.go", index))
		if err := os.WriteFile(replacements[sourcePath], edit.applyTo(source), 0o600); err != nil {
			return "", err
		}
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath = filepath.Join(outputDirectory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, encoded, 0o600)
}

// findSource returns the file that e applies to, with the earlier replacements.
func (e Edit) findSource(ctx context.Context, replacements map[string]string) (sourcePath string, source []byte, _ error) {
	packagePath := e.Package()
	listing, err := exec.CommandContext(ctx, "go", "list", "-f", `{{range .GoFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}`, packagePath).Output()
	if err != nil {
		return "", nil, fmt.Errorf("list files: package=%s: %w", packagePath, err)
	}
	matchCount := 0
	for path := range strings.SplitSeq(strings.TrimSpace(string(listing)), "\n") {
		content, err := os.ReadFile(cmp.Or(replacements[path], path))
		if err != nil {
			return "", nil, err
		}
		if matches := e.pattern.FindAllIndex(content, -1); len(matches) > 0 {
			matchCount += len(matches)
			sourcePath, source = path, content
		}
	}
	if matchCount != 1 {
		return "", nil, fmt.Errorf("package=%s has %d matches of pattern=%s, expected 1", packagePath, matchCount, e.pattern)
	}
	return sourcePath, source, nil
}

func (e Edit) applyTo(source []byte) []byte {
	packageClause := regexp.MustCompile(`(?m)^package \w+`)
	for index, path := range e.imports {
		source = packageClause.ReplaceAll(source, fmt.Appendf(nil, "${0}; import import%d %q", index, path))
	}
	return e.pattern.ReplaceAll(source, []byte(e.template))
}
