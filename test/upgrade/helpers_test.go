package upgrade

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
)

const (
	splitTopic = "transcode-av1"
	smallTopic = "verify-proofs"
	drawSeed   = "beacon round 4711"
	nodeCount  = 7
)

// The last commits of protocol versions 1 to 3.
const (
	version1Commit = "d8e7626"
	version2Commit = "f1cdbf1"
	version3Commit = "cdaa3aa"
)

var releasedCommits = []string{version1Commit, version2Commit, version3Commit}

func getArchivePath(releasedCommit string) string {
	return filepath.Join("testdata", releasedCommit+".tar.gz")
}

// extractNetwork returns a copy of the stopped network that releasedCommit wrote.
func extractNetwork(t *testing.T, releasedCommit string) (directory string) {
	directory = t.TempDir()
	requireSuccess(t, "tar", "-xzf", getArchivePath(releasedCommit), "-C", directory)
	return directory
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// buildBinary builds the cohortnet command of the module in sourceDirectory.
func buildBinary(t *testing.T, sourceDirectory string) (binaryPath string) {
	t.Helper()
	binaryPath = filepath.Join(t.TempDir(), "cohortnet")
	requireSuccess(t, "go", "-C", sourceDirectory, "build", "-buildvcs=false", "-o", binaryPath, "./cmd/cohortnet")
	return binaryPath
}

func runCommand(t *testing.T, name string, arguments ...string) (output []byte, err error) {
	var diagnostics bytes.Buffer
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Stderr = &diagnostics
	if output, err = command.Output(); err != nil {
		return nil, fmt.Errorf("run %s: %w: %s%s", command, err, output, &diagnostics)
	}
	return output, nil
}

func requireSuccess(t *testing.T, name string, arguments ...string) (output []byte) {
	t.Helper()
	output, err := runCommand(t, name, arguments...)
	requireNoError(t, err)
	return output
}

func readJSON[Value any](t *testing.T, path string) (value Value) {
	t.Helper()
	data, err := os.ReadFile(path)
	requireNoError(t, err)
	requireNoError(t, json.Unmarshal(data, &value))
	return value
}

// listing is the output of `cohortnet list --json`.
type listing struct {
	Shards    []json.RawMessage
	Providers []struct {
		ProviderID string `json:"provider_id"`
	}
}

func (l listing) listProviderIDs() (ids []string) {
	for _, provider := range l.Providers {
		ids = append(ids, provider.ProviderID)
	}
	slices.Sort(ids)
	return ids
}

// checkDocuments verifies every document under networkDirectory, and repeats each draw.
func checkDocuments(t *testing.T, binaryPath, networkDirectory string) {
	const documentCount = 8
	genesisPath := filepath.Join(networkDirectory, "genesis.json")
	paths, err := filepath.Glob(filepath.Join(networkDirectory, "documents", "*.json"))
	if err != nil || len(paths) != documentCount {
		t.Fatalf("found %d documents, expected %d; error=%v", len(paths), documentCount, err)
	}
	for _, path := range paths {
		requireSuccess(t, binaryPath, "verify", path, "--genesis", genesisPath)
	}
	type draw struct {
		Digest    string
		Providers []string
	}
	for _, topic := range []string{splitTopic, smallTopic} {
		prefix, repeatedPath := filepath.Join(networkDirectory, "documents", topic), filepath.Join(t.TempDir(), "draw.json")
		requireSuccess(t, binaryPath, "draw", prefix+"-snapshot.json", "--genesis", genesisPath, "--seed", drawSeed, "--proof", repeatedPath)
		expected, repeated := readJSON[draw](t, prefix+"-draw.json"), readJSON[draw](t, repeatedPath)
		if len(expected.Providers) == 0 || !slices.Equal(repeated.Providers, expected.Providers) {
			t.Errorf("topic=%q: draw selected %v, expected %v", topic, repeated.Providers, expected.Providers)
		}
		requireSuccess(t, binaryPath, "verify", repeatedPath, "--genesis", genesisPath, "--digest", expected.Digest, "--seed", drawSeed)
	}
}
