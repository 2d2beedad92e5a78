package enrollment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
)

// An authority signs a ticket only in the first quarter of its lifetime, and takes a later request for a renewal, which
// needs another block. So a poll repeats at least every 1/pollDelayDivisor of the lifetime.
const pollDelayDivisor = 8

// poll repeats one check-in with all authorities until enough of them have granted it.
type poll struct {
	// ticket is nil for a plain check-in.
	ticket *message.TicketRequest
	// verifyGrant, if not nil, checks a response with OutcomeGranted.
	verifyGrant func(authority record.PublicKey, response *message.CheckInResponse) error
	// isComplete receives each authority's latest response if it is a verified grant, and f+1.
	isComplete func(grants []*message.CheckInResponse, quorumSize int) bool
}

// pollReply is the outcome of one call.
type pollReply struct {
	authorityIndex int
	response       *message.CheckInResponse
	err            error
}

// runPoll returns when p is complete, f+1 authorities refuse it for good, or ctx ends.
func (c *Client) runPoll(ctx context.Context, p poll) (err error) {
	for {
		c.withSessions(ctx, func(ctx context.Context, sessions []*session) { err = c.pollSessions(ctx, sessions, p) })
		if isReconfigured := errors.Is(err, context.Canceled) && ctx.Err() == nil; !isReconfigured {
			return err
		}
	}
}

func (c *Client) pollSessions(ctx context.Context, sessions []*session, p poll) error {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies := make(chan pollReply)
	for index, s := range sessions {
		group.Go(func() { c.pollAuthority(ctx, index, s, p, replies) })
	}
	return c.collectReplies(ctx, len(sessions), p, replies)
}

// pollAuthority continues after a grant, because a renewal can make the authorities' tickets differ briefly.
func (c *Client) pollAuthority(ctx context.Context, authorityIndex int, s *session, p poll, replies chan<- pollReply) {
	ticketLifetime := time.Duration(c.getParameters().TicketLifetime) * time.Millisecond
	backoff := request.Backoff{Initial: minRetryDelay, Max: min(max(ticketLifetime/pollDelayDivisor, minRetryDelay), maxRetryDelay)}
	for {
		response, err := c.sendCheckIn(ctx, s, p.ticket)
		if err == nil && response.Outcome == message.OutcomeGranted && p.verifyGrant != nil {
			err = p.verifyGrant(s.authority.Key, response)
		}
		select {
		case replies <- pollReply{authorityIndex, response, err}:
		case <-ctx.Done():
		}
		if ctx.Err() != nil || request.Sleep(ctx, max(backoff.NextDelay(), c.recordOutcome(s, response, err))) != nil {
			return
		}
	}
}

func (c *Client) collectReplies(ctx context.Context, authorityCount int, p poll, replies <-chan pollReply) error {
	quorumSize := certificate.ComputeFaultLimit(authorityCount) + 1
	responses := slices.Repeat([]*message.CheckInResponse{{}}, authorityCount)
	var callError, refusal error
	for refusal == nil || errors.Is(refusal, ErrDeferred) {
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", newQuorumError(responses, quorumSize, cmp.Or(refusal, callError)), ctx.Err())
		case reply := <-replies:
			if reply.err != nil {
				callError = reply.err
				continue
			}
			responses[reply.authorityIndex] = reply.response
		}
		grants := slices.DeleteFunc(slices.Clone(responses), func(r *message.CheckInResponse) bool { return r.Outcome != message.OutcomeGranted })
		if p.isComplete(grants, quorumSize) {
			return nil
		}
		refusal = c.findRefusal(responses, quorumSize)
	}
	return refusal
}
