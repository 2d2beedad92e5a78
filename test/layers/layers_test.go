package layers

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const modulePath = "example.com/cohortnet"

// layerPaths is in ascending order. A package may import its own layer and those before it.
var layerPaths = []string{
	modulePath + "/internal/format/",
	modulePath + "/internal/storage/",
	modulePath + "/internal/network/",
	modulePath + "/internal/protocol/",
	modulePath + "/internal/node/",
	modulePath + "/internal/authority/",
	modulePath + "/internal/frontend/",
	modulePath + "/internal/testing/",
}

// findLayer returns the index in layerPaths for packagePath, or -1.
func findLayer(packagePath string) int {
	return slices.IndexFunc(layerPaths, func(prefix string) bool { return strings.HasPrefix(packagePath+"/", prefix) })
}

// listPackages maps each package that matches pattern to the named list field of `go list`.
func listPackages(t *testing.T, pattern, field string) map[string][]string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .`+field+` " "}}`, pattern).Output()
	if err != nil || len(output) == 0 {
		t.Fatalf("list packages: pattern=%s: %v", pattern, err)
	}
	packages := map[string][]string{}
	for line := range strings.Lines(string(output)) {
		paths := strings.Fields(line)
		packages[paths[0]] = paths[1:]
	}
	return packages
}

func TestImportsPointDownward(t *testing.T) {
	for importer, imports := range listPackages(t, modulePath+"/internal/...", "Imports") {
		if findLayer(importer) < 0 {
			t.Errorf("package %s is in no layer", importer)
		}
		for _, imported := range imports {
			if findLayer(imported) > findLayer(importer) {
				t.Errorf("%s imports %s from a higher layer", importer, imported)
			}
		}
	}
}

func TestPublicPackageOmitsHeavyDependencies(t *testing.T) {
	for _, dependency := range listPackages(t, modulePath, "Deps")[modulePath] {
		for _, prefix := range []string{"github.com/cometbft/", "github.com/libp2p/go-libp2p/", modulePath + "/internal/testing/"} {
			if strings.HasPrefix(dependency+"/", prefix) {
				t.Errorf("the public package depends on %s", dependency)
			}
		}
	}
}
