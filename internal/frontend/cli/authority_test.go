package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/node"
)

// runOperatorCommand returns the standard output of a command, or its standard error if it failed.
func runOperatorCommand(ctx context.Context, t *testing.T, expectedCode int, arguments ...string) string {
	t.Helper()
	var stdout bytes.Buffer
	stderr, err := os.CreateTemp(t.TempDir(), "stderr") // a file accepts concurrent log lines
	if err != nil {
		t.Error(err)
		return ""
	}
	root := NewRootCommand()
	root.SetOut(&stdout)
	root.SetErr(stderr)
	code := Execute(ctx, root, arguments)
	diagnostics, _ := os.ReadFile(stderr.Name())
	if err := stderr.Close(); err != nil || code != expectedCode {
		t.Errorf("%q: exit code=%d, expected %d; stderr=%s, error=%v", arguments, code, expectedCode, diagnostics, err)
	}
	if code != exitSuccess {
		return string(diagnostics)
	}
	return stdout.String()
}

func TestInitDerivesCohortSizeAndNeverOverwrites(t *testing.T) {
	outputDirectory := t.TempDir()
	var result initResult
	output := runOperatorCommand(t.Context(), t, exitSuccess, "init", "--dir", outputDirectory, "--json", "--set", "Split-Threshold=64")
	if err := json.Unmarshal([]byte(output), &result); err != nil || len(result.AuthorityDirectories) != 4 {
		t.Fatalf("output=%s, error=%v", output, err)
	}
	genesis, err := node.LoadGenesis(result.GenesisPath)
	if err != nil || genesis.Parameters.CohortSize != 160 || genesis.Parameters.SplitThreshold != 64 {
		t.Errorf("genesis=%+v, error=%v", genesis, err)
	}
	runOperatorCommand(t.Context(), t, exitFailure, "init", "--dir", outputDirectory)
	runOperatorCommand(t.Context(), t, exitFailure, "authority", "keygen", "--dir", result.AuthorityDirectories[0], "--address", "127.0.0.1:7400")
}

func TestInitNamesTheInvalidValueAndWritesNothing(t *testing.T) {
	for argument, expected := range map[string]string{
		"--set=cohort_size=0":      "cohort_size=0",
		"--set=cohort_size=many":   "cohort_size=many",
		"--set=color=1":            "color",
		"--set=cohort_size":        "name=value",
		"--authority-count=0":      "authority-count=0",
		"--authority=missing.json": "missing.json",
		"--liar-share=45%":         "unattainable",
	} {
		outputDirectory := t.TempDir()
		message := runOperatorCommand(t.Context(), t, exitUsage, "init", "--dir", outputDirectory, argument)
		if entries, _ := os.ReadDir(outputDirectory); !strings.Contains(message, expected) || len(entries) > 0 {
			t.Errorf("%s: message=%q, files=%v, expected %q and no file", argument, message, entries, expected)
		}
	}
}

func TestAuthorityFromKeygenAdmitsAnInvitedPeer(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	addresses, err := authority.FindLoopbackAddresses(2)
	if err != nil {
		t.Fatal(err)
	}
	dataDirectory, metricsAddress := t.TempDir(), addresses[1].Consensus.String()
	genesisPath := filepath.Join(dataDirectory, "genesis.json")
	runOperatorCommand(ctx, t, exitSuccess, "authority", "keygen", "--dir", dataDirectory, "--address", addresses[0].Peer.String())
	runOperatorCommand(ctx, t, exitSuccess,
		"init", "--dir", dataDirectory, "--authority", authority.GetDescriptionPath(dataDirectory), "--set", "require_invitation=true")
	invitation := runOperatorCommand(ctx, t, exitSuccess, "authority", "invite", "--dir", dataDirectory, "--genesis", genesisPath)
	invitation = runOperatorCommand(ctx, t, exitSuccess, "authority", "invite", "--dir", dataDirectory, "--genesis", genesisPath, "--cosign", invitation)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		runOperatorCommand(ctx, t, exitSuccess, "authority", "--dir", dataDirectory, "--genesis", genesisPath, "--metrics-listen", metricsAddress)
	}()
	defer func() { cancel(); <-stopped }()

	genesis, err := node.LoadGenesis(genesisPath)
	if err != nil {
		t.Fatal(err)
	}
	invited, err := node.New(node.Config{Genesis: genesis, Directory: t.TempDir(), ListenAddress: "127.0.0.1:0", Invitation: invitation})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = invited.Close() }()
	if err := invited.WaitAdmitted(ctx); err != nil {
		t.Fatal(err)
	}
	for path, expected := range map[string]string{"metrics": "cohortnet_authority_admitted_keys 1", "healthz": `"current":true`} {
		response, err := http.Get(fmt.Sprintf("http://%s/%s", metricsAddress, path))
		if err != nil {
			t.Fatal(err)
		}
		body, err := io.ReadAll(response.Body)
		if response.Body.Close() != nil || err != nil || response.StatusCode != http.StatusOK || !strings.Contains(string(body), expected) {
			t.Errorf("/%s: status=%d, body=%s, error=%v, expected %q", path, response.StatusCode, body, err, expected)
		}
	}
}
