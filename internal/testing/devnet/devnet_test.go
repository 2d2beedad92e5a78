package devnet_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"example.com/cohortnet/internal/frontend/cli"
	"example.com/cohortnet/internal/storage"
	"example.com/cohortnet/internal/testing/devnet"
	"example.com/cohortnet/internal/testing/devnet/devnetcli"
	"example.com/cohortnet/internal/testing/scenario"
)

// TestMain lets the test binary act as a worker.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == devnet.WorkerCommand {
		os.Exit(cli.Main(cli.NewRootCommand(devnetcli.NewCommands()...)))
	}
	m.Run()
}

func executeCommand(t *testing.T, arguments ...string) (exitCode int, output string) {
	var buffer bytes.Buffer
	root := cli.NewRootCommand(devnetcli.NewCommands()...)
	root.SetOut(&buffer)
	root.SetErr(&buffer)
	return cli.Execute(t.Context(), root, arguments), buffer.String()
}

func newConfig(t *testing.T) devnet.Config {
	t.Helper()
	s, err := scenario.Parse([]byte(`{"name": "test", "peer_count": 5, "authority_count": 1, "liars": {"fraction": 0.2},
		"parameters": {"cohort_count": 1}, "topics": [{"name": "topic", "provider_count": 5}]}`))
	if err != nil {
		t.Fatal(err)
	}
	return devnet.Config{Directory: t.TempDir(), Scenario: s, PeersPerProcess: 2}
}

func TestDemoSamplesSplitTopicAndRemovesItsFiles(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	exitCode, output := executeCommand(t, "demo")
	if exitCode != 0 || !strings.Contains(output, "Sample complete: 50 of 200 providers from 4 shards") {
		t.Errorf("exitCode=%d, expected a complete sample from 4 shards\n%s", exitCode, output)
	}
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("entries=%v, err=%v, expected an empty temporary directory", entries, err)
	}
}

func TestCloseStopsEveryProcessAndReleasesDirectory(t *testing.T) {
	config := newConfig(t)
	network, err := devnet.Start(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := devnet.Start(t.Context(), config); !errors.Is(err, storage.ErrLocked) {
		t.Errorf("second Start: err=%v, expected %v", err, storage.ErrLocked)
	}
	if err := errors.Join(network.WaitReady(t.Context()), network.Close()); err != nil {
		t.Fatal(err)
	}
	manifest := network.Manifest
	if len(manifest.Processes) != 1+4+3 || len(manifest.APIURLs) != 4 || len(manifest.Topics["topic"]) != 5 {
		t.Errorf("manifest=%+v, expected 8 processes, 4 API nodes and 5 providers", manifest)
	}
	for _, entry := range manifest.Processes {
		if child, err := os.FindProcess(entry.PID); err == nil && child.Signal(syscall.Signal(0)) == nil {
			t.Errorf("process=%+v is still running", entry)
		}
	}

	if network, err = devnet.Start(t.Context(), config); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(network.GetManifestPath()); err == nil {
		t.Error("the manifest of the earlier network still exists")
	}
	if err := network.Close(); err != nil {
		t.Error(err)
	}
}

func TestStartKeepsForeignGenesis(t *testing.T) {
	config := newConfig(t)
	path := filepath.Join(config.Directory, "genesis.json")
	if err := os.WriteFile(path, []byte("production"), 0o600); err != nil {
		t.Fatal(err)
	}
	_, err := devnet.Start(t.Context(), config)
	if contents, _ := os.ReadFile(path); err == nil || string(contents) != "production" {
		t.Errorf("err=%v, contents=%q, expected an error and an unchanged file", err, contents)
	}
}

func TestInvalidFlagsAreUsageErrors(t *testing.T) {
	for flag, expected := range map[string]string{
		"--peers=0":           "peers=0",
		"--topic=av1":         `topic="av1", expected NAME=COUNT`,
		"--topic=av1=33":      "from 0 to peers=32",
		"--faulty=2":          "expected a fraction",
		"--cohort-size=0":     "cohort_size=0",
		"--epoch-duration=1s": "epoch_duration_ms=1000",
	} {
		if exitCode, output := executeCommand(t, "devnet", "--dir", t.TempDir(), flag); exitCode != 2 || !strings.Contains(output, expected) {
			t.Errorf("flag=%s: exitCode=%d, output=%q, expected 2 and %q", flag, exitCode, output, expected)
		}
	}
}
