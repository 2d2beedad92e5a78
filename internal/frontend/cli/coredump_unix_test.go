//go:build unix

package cli

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/spf13/cobra"
)

func TestCrashDoesNotExitWithTheUsageCode(t *testing.T) {
	const childVariable = "COHORTNET_TEST_CRASH"
	if os.Getenv(childVariable) != "" {
		Main(&cobra.Command{DisableFlagParsing: true, Run: func(*cobra.Command, []string) {
			go panic("injected crash")
			select {}
		}})
	}
	child := exec.CommandContext(t.Context(), "sh", "-c", `ulimit -c "$(ulimit -H -c)"; exec "$@"`, "sh", os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Dir, child.Env = t.TempDir(), append(os.Environ(), childVariable+"=1")
	output, err := child.CombinedOutput()
	status := child.ProcessState.Sys().(syscall.WaitStatus)
	if files, _ := os.ReadDir(child.Dir); status.Signal() != syscall.SIGABRT || len(files) > 0 || !strings.Contains(string(output), "injected crash") {
		t.Errorf("err=%v, files=%v, expected SIGABRT without a core file; output:\n%s", err, files, output)
	}
}
