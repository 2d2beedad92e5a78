package cli

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"example.com/cohortnet/internal/testing/testnet"
)

// synchronizedBuffer accepts concurrent writes, such as log and progress lines.
type synchronizedBuffer struct {
	mutex  sync.Mutex
	buffer strings.Builder
}

func (b *synchronizedBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.Write(data)
}

func (b *synchronizedBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.String()
}

// invocation is one run of the command in the test's process.
type invocation struct {
	t              *testing.T
	arguments      []string
	stdout, stderr synchronizedBuffer
	interrupt      context.CancelFunc
	waitForExit    func() int
}

func startCommand(t *testing.T, arguments ...string) *invocation {
	ctx, cancel := context.WithTimeout(t.Context(), 2*testnet.Timeout)
	i := &invocation{t: t, arguments: arguments, interrupt: cancel}
	root := NewRootCommand()
	root.SetOut(&i.stdout)
	root.SetErr(&i.stderr)
	i.waitForExit = sync.OnceValue(func() int { return Execute(ctx, root, arguments) })
	go i.waitForExit()
	t.Cleanup(func() { i.waitForExit() })
	return i
}

// requireExit waits for the command, and checks its exit code and that its output has each text.
func (i *invocation) requireExit(expectedCode int, expectedTexts ...string) *invocation {
	i.t.Helper()
	code := i.waitForExit()
	output := i.stdout.String() + i.stderr.String()
	if code != expectedCode {
		i.t.Fatalf("%q: exit code=%d, expected %d; output:\n%s", i.arguments, code, expectedCode, output)
	}
	for _, text := range expectedTexts {
		if !strings.Contains(output, text) {
			i.t.Errorf("%q: expected %q in the output:\n%s", i.arguments, text, output)
		}
	}
	return i
}

func (i *invocation) waitForOutput(text string) {
	i.t.Helper()
	testnet.WaitUntil(i.t, testnet.Timeout, "the output "+text, func() bool { return strings.Contains(i.stdout.String()+i.stderr.String(), text) })
}

func runForText(t *testing.T, arguments ...string) string {
	t.Helper()
	return strings.TrimSpace(startCommand(t, arguments...).requireExit(exitSuccess).stdout.String())
}

func runForJSON[Result any](t *testing.T, arguments ...string) (result Result) {
	t.Helper()
	if err := json.Unmarshal([]byte(runForText(t, append(arguments, "--json")...)), &result); err != nil {
		t.Fatal(err)
	}
	return result
}

// startNode returns a ready node and the --api flag that selects it.
func startNode(t *testing.T, genesisFlag, directory string) (node *invocation, apiFlag string) {
	t.Helper()
	node = startCommand(t, "node", genesisFlag, "--dir", directory, "--listen=127.0.0.1:0", "--api-listen=127.0.0.1:0", "--log-format=json", "--replicate=workers")
	node.waitForOutput(`"msg":"node is ready"`)
	node.waitForOutput("serving the API")
	return node, "--api=" + strings.TrimSpace(readTestFile(t, filepath.Join(directory, apiURLFile)))
}

func readTestFile(t *testing.T, path string) string {
	t.Helper()
	contents, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(contents)
}

func writeTestFile(t *testing.T, path, contents string) string {
	t.Helper()
	if err := os.WriteFile(path, []byte(contents), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}
