package enrollment

import (
	"context"
	"sync"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// improveRejectedSolutions presents ever better solutions while f+1 authorities reject the check-ins, until ctx ends.
// They enforce a higher puzzle_bits at once, whereas a header states it later, and before a network's launch not at all.
func (c *Client) improveRejectedSolutions(ctx context.Context) {
	for c.waitForRejection(ctx, true) {
		var search sync.WaitGroup
		searchContext, cancel := context.WithCancel(ctx)
		search.Go(func() {
			for c.countSolvedBits() < epoch.MaxPuzzleBits && c.solvePuzzle(searchContext, c.countSolvedBits()+1) {
				c.TriggerCheckIn()
			}
		})
		c.waitForRejection(ctx, false)
		cancel()
		search.Wait()
	}
}

// waitForRejection returns true once Status.isRejected equals expected, or false when ctx ends.
func (c *Client) waitForRejection(ctx context.Context, expected bool) bool {
	for changed := c.Changed(); ctx.Err() == nil && c.Status().isRejected != expected; changed = c.Changed() {
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

func (c *Client) countSolvedBits() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return NewPuzzle(c.config.Genesis.NetworkID(), c.template.Key, 0).countZeroBits(c.template.PuzzleNonce)
}

// solvePuzzle makes later check-ins present a solution with at least bitCount zero bits, unless ctx ends first.
func (c *Client) solvePuzzle(ctx context.Context, bitCount int) (isSolved bool) {
	puzzle := NewPuzzle(c.config.Genesis.NetworkID(), record.GetPublicKey(c.config.IdentityKey), bitCount)
	nonce, err := puzzle.FindSolution(ctx)
	if err != nil {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.template.PuzzleNonce = nonce
	return true
}
