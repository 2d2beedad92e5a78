package authority

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/storage"
)

const (
	// approvalLifetime keeps a forgotten approval from completing a quorum long afterwards.
	approvalLifetime      = 7 * 24 * time.Hour
	approvalDirectoryName = "approvals"
)

// approval is an operator's consent to a proposal. Each is a file that is named after its subject.
type approval struct {
	fileVersion
	ledger.Proposal
	ApprovedAt time.Time `json:"approved_at"`
}

func getApprovalPath(directory string, proposal *ledger.Proposal) string {
	digest := sha256.Sum256([]byte(proposal.GetSubject()))
	return filepath.Join(directory, approvalDirectoryName, fmt.Sprintf("%x.json", digest[:16]))
}

// SaveApproval makes the authority in directory vote for proposal, without a restart. It supersedes
// an approval with the same subject.
func SaveApproval(directory string, proposal ledger.Proposal) error {
	return saveJSON(getApprovalPath(directory, &proposal), approval{newFileVersion(), proposal, time.Now().UTC()})
}

// removeApproval removes the file of ended, unless the operator has superseded it since it was loaded.
func removeApproval(directory string, ended *approval) error {
	path := getApprovalPath(directory, &ended.Proposal)
	claimedPath := path + ".ended" // No command writes to this path.
	var claimed approval
	err := os.Rename(path, claimedPath)
	if err == nil {
		err = loadJSON(claimedPath, &claimed)
	}
	if err == nil && !claimed.ApprovedAt.Equal(ended.ApprovedAt) {
		err = os.Link(claimedPath, path)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrExist) { // canceled, or superseded again
		return err
	}
	return os.RemoveAll(claimedPath)
}

func listApprovalPaths(directory string) (paths []string, _ error) {
	names, err := storage.OS{}.List(filepath.Join(directory, approvalDirectoryName))
	for _, name := range names {
		if filepath.Ext(name) == ".json" {
			paths = append(paths, filepath.Join(directory, approvalDirectoryName, name))
		}
	}
	return paths, err
}

// loadApprovals returns the readable approvals, in the same order on every authority.
func loadApprovals(directory string) (approvals []approval, _ error) {
	paths, err := listApprovalPaths(directory)
	for _, path := range paths {
		var loaded approval
		if loadErr := loadJSON(path, &loaded); loadErr == nil {
			approvals = append(approvals, loaded)
		} else if !errors.Is(loadErr, fs.ErrNotExist) {
			err = errors.Join(err, loadErr)
		}
	}
	return approvals, err
}

// prepareApprovals creates the directory of approvals, and moves the single approval of release 1 into it.
func prepareApprovals(directory string) error {
	if err := (storage.OS{}).MkdirAll(filepath.Join(directory, approvalDirectoryName)); err != nil {
		return err
	}
	var replacement struct {
		descriptionFile
		Predecessor record.PublicKey `json:"predecessor"`
	}
	path := filepath.Join(directory, "replacement.json")
	err := loadJSON(path, &replacement)
	if err == nil {
		err = SaveApproval(directory, ledger.Proposal{Action: ledger.ActionReplace, Key: replacement.Predecessor, Successor: replacement.Authority})
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return os.RemoveAll(path)
}
