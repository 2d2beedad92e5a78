package authority

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/storage"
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
	ban := loadAfter(prepareApprovals(directory), SaveApprovals(directory, ledger.Proposal{Action: ledger.ActionBan}))[0]
	remaining := loadAfter(SaveApprovals(directory, ledger.Proposal{Action: ledger.ActionUnban}), removeApproval(directory, &ban))
	if len(remaining) != 1 || remaining[0].Action != ledger.ActionUnban {
		t.Fatalf("approvals=%v, expected the unban", remaining)
	}
	if remaining := loadAfter(removeApproval(directory, &remaining[0]), removeApproval(directory, &ban)); len(remaining) > 0 {
		t.Errorf("approvals=%v, expected none", remaining)
	}
}

func TestApprovalsOfOneCommandAreLoadedTogether(t *testing.T) {
	directory, proposals := t.TempDir(), make([]ledger.Proposal, 20)
	for index := range proposals {
		proposals[index].Action, proposals[index].Key[0] = ledger.ActionBan, byte(index+1)
	}
	saved := make(chan error, 1)
	go func() { saved <- SaveApprovals(directory, proposals...) }()
	for ; len(saved) == 0 && !t.Failed(); time.Sleep(time.Millisecond) {
		approvals, err := loadApprovals(directory)
		if len(approvals)%len(proposals) != 0 || err != nil && !errors.Is(err, storage.ErrLocked) {
			t.Errorf("approvalCount=%d, error=%v, expected 0 or %d approvals", len(approvals), err, len(proposals))
		}
	}
	if err := <-saved; err != nil {
		t.Fatal(err)
	}
	if approvals, err := loadApprovals(directory); err != nil || len(approvals) != len(proposals) {
		t.Errorf("approvalCount=%d, error=%v, expected %d approvals", len(approvals), err, len(proposals))
	}
}
