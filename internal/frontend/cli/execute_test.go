package cli

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"

	"example.com/cohortnet/internal/frontend/api"
	"example.com/cohortnet/internal/testing/testnet"
)

func TestEachFailurePrintsOneObjectWithJSON(t *testing.T) {
	t.Parallel()
	genesis := "--genesis=" + testnet.New(t, testnet.Options{PeerCount: 1}).GenesisPath()
	file := writeTestFile(t, filepath.Join(t.TempDir(), "file"), "{")
	for _, test := range []struct {
		arguments      []string
		expectedStatus api.Status
	}{
		{[]string{"sample", "sha256:00"}, api.StatusInvalid},
		{[]string{"sample", "a", "--count=many"}, api.StatusInvalid},
		{[]string{"sample", "a", "--genesis=absent.json"}, api.StatusInvalid},
		{[]string{"sample", "a", genesis, "--count=0"}, api.StatusInvalid},
		{[]string{"draw", file, genesis, "--seed=1"}, api.StatusInvalid},
		{[]string{"risk", "quorum", "--size=0"}, api.StatusInvalid},
		{[]string{"watch", "a", genesis, "--until=1", "--timeout=1ms"}, api.StatusFailed},
		{[]string{"watch", "a", genesis, "--timeout=1ns"}, api.StatusRefused},
	} {
		command := startCommand(t, append(test.arguments, "--json")...)
		code := command.waitForExit()
		var failure api.Error
		output := command.stdout.String()
		lastLine := output[strings.LastIndex(strings.TrimSpace(output), "\n")+1:]
		if err := json.Unmarshal([]byte(lastLine), &failure); err != nil || code == exitSuccess ||
			failure.Status != test.expectedStatus || failure.Reason == "" || strings.Count(output, `"status"`) != 1 {
			t.Errorf("%q: exit code=%d, output=%q, expected one object with status=%s", test.arguments, code, output, test.expectedStatus)
		}
	}
	if output := startCommand(t, "verify", file, genesis, "--json").requireExit(exitFailure).stdout.String(); strings.Count(output, "\n") != 1 {
		t.Errorf("output=%q, expected only the result of verify", output)
	}
}

func TestCompletionRefusesAnUnknownShell(t *testing.T) {
	startCommand(t, "completion", "PowerShell").requireExit(exitUsage, `"PowerShell"`)
	startCommand(t, "completion", "powershell").requireExit(exitSuccess, "Register-ArgumentCompleter")
	startCommand(t, "completion").requireExit(exitSuccess, "powershell")
}

func TestSampleValidatesCountBeforeItsPeerStarts(t *testing.T) {
	startCommand(t, "sample", "topic", "--count", "-1", "--genesis", "absent.json").requireExit(exitUsage, "count=-1")
}
