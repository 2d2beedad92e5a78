package cli

import (
	"context"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/fixture"
)

func TestApprovalsAreCheckedAndShownInStatus(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	root := t.TempDir()
	dataDirectory, genesisPath := filepath.Join(root, "authority-0"), filepath.Join(root, "genesis.json")
	runAuthority := func(expectedCode int, arguments ...string) string {
		return runOperatorCommand(ctx, t, expectedCode, slices.Concat([]string{"authority"}, arguments, []string{"--dir", dataDirectory})...)
	}
	runOperatorCommand(ctx, t, exitSuccess, "init", "--dir", root, "--authority-count", "1")
	runOperatorCommand(ctx, t, exitSuccess, "authority", "keygen", "--dir", root, "--address", "localhost:7400")
	strangerPath, stranger := authority.GetDescriptionPath(root), record.GetPublicKey(fixture.DeriveKey("stranger", 0)).String()
	runAuthority(exitFailure, "ban", stranger)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { runAuthority(exitSuccess, "--genesis", genesisPath) })
	waitForOverview := func(matches func(*authority.Overview) bool) {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			if overview, err := authority.LoadOverview(dataDirectory); err == nil && matches(overview) {
				return
			}
		}
		t.Fatal(ctx.Err())
	}
	waitForOverview(func(o *authority.Overview) bool { return o.Problem == "" })

	for expected, arguments := range map[string][]string{
		"is not an authority":    {"replace", "--predecessor", stranger, "--successor", strangerPath},
		"withdrawn records":      {"set", "cohort_size=9", "max_lease_ms=900000"},
		"header_lifetime_ms":     {"set", "epoch_duration_ms=7200000"},
		"in ASCII":               {"set", "max_lea\u017fe_ms=300000"},
		"color":                  {"set", "color=1"},
		"too old":                {"set", "protocol_version=99"},
		"cannot return":          {"set", "protocol_version=3"},
		"is not a peer ID":       {"ban", "203.0.113.0/33"},
		"is not an invitation's": {"revoke", "text"},
	} {
		if message := runAuthority(exitUsage, arguments...); !strings.Contains(message, expected) {
			t.Errorf("%q: message=%q, expected %q", arguments, message, expected)
		}
	}
	runAuthority(exitSuccess, "set", "Epoch-Duration-MS=7200000", "header_lifetime_ms=14400000")
	runAuthority(exitSuccess, "ban", "203.0.113.7/24", stranger)
	runAuthority(exitSuccess, "revoke", runAuthority(exitSuccess, "invite", "--genesis", genesisPath))
	waitForOverview(func(o *authority.Overview) bool {
		return o.Parameters.EpochDuration == 7_200_000 && len(o.BannedKeys)+len(o.BannedSubnets)+len(o.RevokedInvitations) == 3
	})
	output := runAuthority(exitSuccess, "status", "--json") + runAuthority(exitSuccess, "ban", stranger)
	for _, expected := range []string{
		`"parameters":{"cohort_size":160`, `"authorities":[{`, `"roster_size":0`, `"versions":{}`, `"pending_approvals":[`, "203.0.113.0/24", "Nothing to change",
	} {
		if !strings.Contains(output, expected) {
			t.Errorf("output=%s, expected %s", output, expected)
		}
	}
	cancel()
	running.Wait()
	if message := runAuthority(exitFailure, "status"); !strings.Contains(message, "not running") {
		t.Errorf("message=%q, expected a stopped authority", message)
	}
}
