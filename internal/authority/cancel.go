package authority

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/storage"
)

// cancelTimeout covers the probes of a review and several blocks.
const cancelTimeout = 30 * time.Second

// CancelApprovals removes the approvals in directory, and returns their number. It fails unless their votes have left
// the ledger before they applied, which needs the authority to run and to reach a quorum.
func CancelApprovals(ctx context.Context, directory string) (approvalCount int, _ error) {
	before, stateErr := LoadKnownState(directory)
	canceled, _ := loadApprovals(directory) // an unreadable approval has no vote
	paths, err := listApprovalPaths(directory)
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	err = errors.Join(err, storage.OS{}.SyncDirectory(filepath.Join(directory, approvalDirectoryName)))
	if err != nil || errors.Is(stateErr, fs.ErrNotExist) { // no authority has run here
		return len(paths), err
	}
	after, err := waitForWithdrawal(ctx, directory, canceled)
	if err := errors.Join(stateErr, err); err != nil {
		return len(paths), fmt.Errorf("the approvals are removed, but their votes can still count until this authority runs and withdraws them: %w", err)
	}
	for _, approved := range canceled {
		if after.IsInForce(&approved.Proposal) && !before.IsInForce(&approved.Proposal) {
			err = errors.Join(err, fmt.Errorf("%s applied before its vote was withdrawn", approved.Proposal))
		}
	}
	return len(paths), err
}

// waitForWithdrawal returns the authority's state once the ledger has no vote for the approvals that were just canceled.
func waitForWithdrawal(ctx context.Context, directory string, canceled []approval) (*KnownState, error) {
	ctx, cancel := context.WithTimeout(ctx, cancelTimeout)
	defer cancel()
	for canceledAt := time.Now(); ; {
		state, err := LoadKnownState(directory)
		switch {
		case err != nil:
			return nil, err
		case state.VotesCommittedAt.After(canceledAt), state.Current && state.Index < 0:
			return state, nil
		case state.Problem == stoppedProblem && state.canHaveVoted(canceled):
			return nil, errors.New("the authority is not running")
		case state.Problem == stoppedProblem:
			return state, nil
		case request.Sleep(ctx, reviewInterval) != nil:
			return nil, fmt.Errorf("no block confirmed the withdrawal within %s", cancelTimeout)
		}
	}
}

// canHaveVoted reports whether the stopped authority of o had a vote, or can have read one of approvals.
func (o *Overview) canHaveVoted(approvals []approval) bool {
	return slices.ContainsFunc(o.PendingApprovals, func(p PendingApproval) bool { return slices.Contains(p.ApprovedBy, o.Key) }) ||
		slices.ContainsFunc(approvals, func(a approval) bool { return a.ApprovedAt.Before(o.UpdatedAt.Add(o.unreportedDuration)) })
}
