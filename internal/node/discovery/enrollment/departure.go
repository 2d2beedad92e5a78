package enrollment

import (
	"context"
	"fmt"
	"slices"

	"example.com/cohortnet/internal/format/message"
)

// Depart withdraws the peer's offer of a seat, which removes it from the next roster. It returns once
// f+1 authorities have confirmed that, or ctx ends. isSeatNeeded reports that one of the peer's cohorts
// has lost so many members that the directory replaces it early, and may need this one to seal.
func (c *Client) Depart(ctx context.Context) (isSeatNeeded bool, _ error) {
	c.mutex.Lock()
	c.template.Seat = nil
	c.mutex.Unlock()
	err := c.runPoll(ctx, poll{isComplete: func(grants []*message.CheckInResponse, quorumSize int) bool {
		isSeatNeeded = slices.ContainsFunc(grants, func(r *message.CheckInResponse) bool { return r.IsSeatNeeded })
		return len(grants) >= quorumSize
	}})
	if err != nil {
		return false, fmt.Errorf("announce departure: %w", err)
	}
	return isSeatNeeded, nil
}
