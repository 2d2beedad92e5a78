package cli

import (
	"path/filepath"
	"strings"
	"testing"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/testing/testnet"
)

func TestDoctorNamesARevokedInvitation(t *testing.T) {
	t.Parallel()
	root, nodeDirectory := t.TempDir(), t.TempDir()
	authorityDirectory, genesis := filepath.Join(root, "authority-0"), "--genesis="+filepath.Join(root, "genesis.json")
	waitForRevocations := func(count int) {
		testnet.WaitUntil(t, testnet.Timeout, "the authority reports its revocations", func() bool {
			overview, err := authority.LoadOverview(authorityDirectory)
			return err == nil && overview.Problem == "" && len(overview.RevokedInvitations) == count
		})
	}
	runForText(t, "init", "--dir", root, "--authority-count=1", "--set", "require_invitation=true")
	startCommand(t, "authority", genesis, "--dir", authorityDirectory)
	waitForRevocations(0)
	invitation := runForText(t, "authority", "invite", genesis, "--dir", authorityDirectory)
	runForText(t, "authority", "revoke", invitation, "--dir", authorityDirectory)
	waitForRevocations(1)

	node := startCommand(t, "node", genesis, "--dir", nodeDirectory, "--listen=127.0.0.1:0", "--api-listen=127.0.0.1:0", "--invitation="+invitation)
	node.waitForOutput("serving the API")
	apiURL := strings.TrimSpace(readTestFile(t, filepath.Join(nodeDirectory, apiURLFile)))
	testnet.WaitUntil(t, testnet.Timeout, "doctor names the revocation", func() bool {
		doctor := startCommand(t, "doctor", "--api="+apiURL)
		return doctor.waitForExit() == exitFailure && strings.Contains(doctor.stdout.String(), "for a new invitation")
	})
}
