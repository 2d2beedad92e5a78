package enrollment

import (
	"context"
	"errors"

	"example.com/cohortnet/internal/format/message"
)

// ErrSharedKey reports that the authorities see two running peers with one identity key.
var ErrSharedKey = errors.New("another running node uses the same identity key")

// CheckAdmission checks in now. It returns nil once f+1 authorities have granted that, and otherwise
// their refusal, ErrSharedKey, or ErrNoQuorum when ctx ends.
func (c *Client) CheckAdmission(ctx context.Context) error {
	var isShared bool
	err := c.runPoll(ctx, poll{isComplete: func(grants []*message.CheckInResponse, quorumSize int) bool {
		isShared = isKeyShared(grants, quorumSize)
		return isShared || findAgreedValue(grants, quorumSize, func(r *message.CheckInResponse) bool { return !r.IsKeyShared })
	}})
	if isShared {
		return ErrSharedKey
	}
	return err
}

func isKeyShared(responses []*message.CheckInResponse, quorumSize int) bool {
	return findAgreedValue(responses, quorumSize, func(r *message.CheckInResponse) bool { return r.IsKeyShared })
}
