package authority

import (
	"errors"
	"fmt"

	"example.com/cohortnet/internal/authority/consensus"
	"example.com/cohortnet/internal/storage"
)

const claimedLossProblem = "this authority has voted on blocks that a quorum claims to lack, so it casts no vote; start every authority, and restore the newest chain/. " +
	"Only if all operators confirm that no authority has those blocks, stop this one and run 'cohortnet authority discard-votes'"

// DiscardVotes lets the stopped authority in directory vote again on heights at which it has voted.
// If another authority still holds those blocks, that can fork the ledger.
func DiscardVotes(directory string) error {
	if _, err := LoadOverview(directory); err != nil {
		return err
	}
	lock, err := storage.LockDirectory(directory)
	if err != nil {
		return fmt.Errorf("stop the authority first: %w", err)
	}
	return errors.Join(consensus.DiscardVotes(directory), lock.Close())
}
