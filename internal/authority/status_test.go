package authority

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/authority/consensus"
	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/storage"
	"example.com/cohortnet/internal/testing/knownissue"
)

func TestBlockFromThePastOrTheFutureIsUnhealthy(t *testing.T) {
	var secret Secret
	a := &Authority{engine: &consensus.Engine{}, history: &historyGuard{}, publisher: &publisher{}, signer: secret.deriveSigner(), description: secret.DescribeAuthority(Addresses{})}
	for offset, expected := range map[time.Duration]string{-time.Hour: "no recent block", 0: "", time.Hour: "in the future"} {
		l := ledger.New(&epoch.Genesis{Authorities: []epoch.Authority{a.description}, Parameters: epoch.DefaultParameters()})
		l.ExecuteBlock(time.Now().Add(offset).UnixMilli(), nil)
		if problem := a.findProblem(l); !strings.Contains(problem, expected) || (problem == "") != (expected == "") {
			t.Errorf("offset=%s: problem=%q, expected %q", offset, problem, expected)
		}
	}
}

func TestOverviewShowsACrashAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		lockPath := filepath.Join(directory, livenessLockFileName)
		requireNoError := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		expectProblem := func(description, expected string) {
			t.Helper()
			overview, err := LoadOverview(directory)
			requireNoError(err)
			if overview.Problem != expected {
				t.Errorf("%s: problem=%q, expected %q", description, overview.Problem, expected)
			}
		}
		requireNoError(saveJSON(filepath.Join(directory, overviewFileName), Overview{fileVersion: newFileVersion(), UpdatedAt: time.Now()}))
		requireNoError(os.WriteFile(lockPath, nil, 0o600))
		expectProblem("after a crash", stoppedProblem)
		lock, err := storage.AcquireLivenessLock(lockPath)
		requireNoError(err)
		expectProblem("after a restart", "")
		requireNoError(lock.Close())
		expectProblem("with a release that has no lock", "")
		time.Sleep(2 * maxOverviewAge)
		expectProblem("after maxOverviewAge", stoppedProblem)
	})
}

// The previous release writes overviews, and neither locks nor removes the file that a crash has left.
func TestKnownIssuePreviousReleaseCountsAsStoppedAfterACrash(t *testing.T) {
	var failure error
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		if err := os.WriteFile(filepath.Join(directory, livenessLockFileName), nil, 0o600); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		if err := saveJSON(filepath.Join(directory, overviewFileName), Overview{fileVersion: newFileVersion(), UpdatedAt: time.Now()}); err != nil {
			t.Fatal(err)
		}
		overview, err := LoadOverview(directory)
		if err != nil {
			t.Fatal(err)
		}
		if overview.Problem != "" {
			failure = fmt.Errorf("problem=%q, expected none", overview.Problem)
		}
	})
	knownissue.Report(t, "N202", failure)
}
