//go:build unix

package process

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/cohortnet/internal/node/tuning"
)

// TestMain lets the test binary act as a child.
func TestMain(m *testing.M) {
	switch os.Args[len(os.Args)-1] {
	case "wait-for-parent":
		<-WatchParent(context.Background(), os.Stdin).Done()
	case "fail":
		fmt.Fprintln(os.Stderr, "time=now level=INFO msg=started\ndisk is missing")
		os.Exit(1)
	case "panic":
		fmt.Fprintln(os.Stderr, "unstructured warning")
		panicAtDepth(maxStackLineCount)
	default:
		m.Run()
	}
}

func panicAtDepth(depth int) {
	if depth == 0 {
		panic("depth is 0")
	}
	panicAtDepth(depth - 1)
}

func startChild(t *testing.T, behavior string) (*Group, *Child) {
	t.Helper()
	group, err := NewGroup(1)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = group.Close() })
	child, err := group.Start(filepath.Join(t.TempDir(), "logs", "child.log"), nil, behavior)
	if err != nil {
		t.Fatal(err)
	}
	return group, child
}

func TestCloseStopsPausedChildWithoutKillingIt(t *testing.T) {
	group, child := startChild(t, "wait-for-parent")
	if err := child.Pause(); err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(group.Close(), child.Wait()); err != nil {
		t.Fatalf("err=%v, expected exit code 0", err)
	}
}

func TestShutdownTimeoutNamesOnlyTheKilledChild(t *testing.T) {
	_, failed := startChild(t, "fail")
	_, running := startChild(t, "wait-for-parent")
	<-failed.exited
	expired, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	if err := failed.waitOrKill(expired); err != nil {
		t.Errorf("err=%v, expected none for a child that exited earlier", err)
	}
	if err := running.waitOrKill(expired); !errors.Is(err, ErrShutdownTimeout) || !strings.Contains(err.Error(), "child.log") {
		t.Errorf("err=%v, expected ErrShutdownTimeout with the path of the log", err)
	}
}

func TestWaitReportsKill(t *testing.T) {
	_, child := startChild(t, "wait-for-parent")
	child.Kill()
	if err := child.Wait(); err == nil || !strings.Contains(err.Error(), "killed") {
		t.Fatalf("Wait() = %v, expected the signal", err)
	}
}

func TestWaitQuotesErrorFromLog(t *testing.T) {
	_, child := startChild(t, "fail")
	if err := child.Wait(); err == nil || !strings.HasSuffix(err.Error(), ": disk is missing") {
		t.Fatalf("Wait() = %v, expected the child's error message", err)
	}
}

func TestWaitQuotesStartOfPanicStack(t *testing.T) {
	_, child := startChild(t, "panic")
	message := fmt.Sprint(child.Wait())
	if !strings.Contains(message, ": panic: depth is 0\n") || !strings.Contains(message, "panicAtDepth") || strings.Count(message, "\n") != maxStackLineCount {
		t.Fatalf("Wait() = %s, expected the panic and %d lines of its stack", message, maxStackLineCount)
	}
}

func TestUsageIsPositive(t *testing.T) {
	if cpuTime, memory := tuning.MeasureCPUTime(), MeasureMemory(); cpuTime <= 0 || memory < 1<<20 {
		t.Fatalf("cpuTime=%v, memory=%d, expected a positive time and at least 1 MiB", cpuTime, memory)
	}
}
