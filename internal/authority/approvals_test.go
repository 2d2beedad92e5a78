package authority

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
)

// The files in testdata/approval-v1 were written by release 1.
func TestGenesisAndApprovalOfRelease1StillApply(t *testing.T) {
	const expectedNetwork = "311a6a31c372125837290870a0d3af7ce486bf9c74f1ebb2e3a46f77a36f0aa1"
	directory := t.TempDir()
	err := errors.Join(os.CopyFS(directory, os.DirFS("testdata/approval-v1")), prepareApprovals(directory), prepareApprovals(directory))
	data, readErr := os.ReadFile(filepath.Join(directory, "genesis.json"))
	genesis, parseErr := epoch.ParseGenesis(data)
	approvals, loadErr := loadApprovals(directory)
	if err := errors.Join(err, readErr, parseErr, loadErr); err != nil || len(approvals) != 1 {
		t.Fatalf("approvals=%v, error=%v, expected one", approvals, err)
	}
	if err := ledger.New(genesis).CheckProposal(&approvals[0].Proposal); err != nil || genesis.NetworkID().String() != expectedNetwork {
		t.Errorf("network=%s, error=%v, expected %s", genesis.NetworkID(), err, expectedNetwork)
	}
}

func TestEndOfAnApprovalKeepsItsSuccessor(t *testing.T) {
	directory := t.TempDir()
	loadAfter := func(errs ...error) []approval {
		t.Helper()
		approvals, err := loadApprovals(directory)
		if err := errors.Join(append(errs, err)...); err != nil {
			t.Fatal(err)
		}
		return approvals
	}
	ban := loadAfter(prepareApprovals(directory), SaveApproval(directory, ledger.Proposal{Action: ledger.ActionBan}))[0]
	remaining := loadAfter(SaveApproval(directory, ledger.Proposal{Action: ledger.ActionUnban}), removeApproval(directory, &ban))
	if len(remaining) != 1 || remaining[0].Action != ledger.ActionUnban {
		t.Fatalf("approvals=%v, expected the unban", remaining)
	}
	if remaining := loadAfter(removeApproval(directory, &remaining[0]), removeApproval(directory, &ban)); len(remaining) > 0 {
		t.Errorf("approvals=%v, expected none", remaining)
	}
}
