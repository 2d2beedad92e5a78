package enrollment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/hedge"
)

// ticketReply is the outcome of one call. A response with OutcomeGranted has a verified Ticket.
type ticketReply struct {
	authorityIndex int
	response       *message.CheckInResponse
	err            error
}

// RequestTicket binds one of the key's slots to topic and returns a verified ticket with at least
// three quarters of the ticket lifetime left. It needs Run. It retries until ctx ends or f+1
// authorities refuse, for example with ErrTopicLimit. The caller stores and renews the ticket.
func (c *Client) RequestTicket(ctx context.Context, topic record.TopicID) (*epoch.Ticket, error) {
	if err := c.WaitAdmitted(ctx); err != nil {
		return nil, err
	}
	for {
		var ticket *epoch.Ticket
		var err error
		c.withSessions(ctx, func(ctx context.Context, sessions []*session) {
			ticket, err = c.requestTicketFrom(ctx, sessions, topic)
		})
		if isReconfigured := errors.Is(err, context.Canceled) && ctx.Err() == nil; !isReconfigured {
			return ticket, err
		}
	}
}

func (c *Client) requestTicketFrom(ctx context.Context, sessions []*session, topic record.TopicID) (*epoch.Ticket, error) {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies := make(chan ticketReply)
	for index, s := range sessions {
		group.Go(func() { c.pollTicket(ctx, index, s, topic, replies) })
	}
	ticket, err := c.collectTicket(ctx, len(sessions), replies)
	if err != nil {
		return nil, fmt.Errorf("request ticket: %w", err)
	}
	return ticket, nil
}

// pollTicket continues after a grant, because a renewal can make the authorities' tickets differ briefly.
func (c *Client) pollTicket(ctx context.Context, authorityIndex int, s *session, topic record.TopicID, replies chan<- ticketReply) {
	for delay := minRetryDelay; ; delay = increaseDelay(delay, maxRetryDelay) {
		response, err := c.sendCheckIn(ctx, s, &topic)
		if err == nil && response.Outcome == message.OutcomeGranted {
			err = c.verifyTicketShare(s.authority.Key, topic, response.Ticket)
		}
		select {
		case replies <- ticketReply{authorityIndex, response, err}:
		case <-ctx.Done():
		}
		if hedge.Sleep(ctx, addJitter(applyRetryHint(delay, response, err))) != nil {
			return
		}
	}
}

func (c *Client) verifyTicketShare(signer record.PublicKey, topic record.TopicID, ticket *epoch.Ticket) error {
	c.mutex.Lock()
	key := c.template.Key
	signerIndex := slices.Index(c.config.Genesis.ListTicketSigners(c.replacements), signer)
	c.mutex.Unlock()
	if ticket != nil && len(ticket.Signatures) == 1 && int(ticket.Signatures[0].Authority) == signerIndex {
		digest := ticket.ComputeDigest(c.config.Genesis.NetworkID(), key, topic)
		if signer.VerifySignature(digest[:], ticket.Signatures[0].Signature[:]) {
			return nil
		}
	}
	return fmt.Errorf("%w: ticket from authority=%s", record.ErrInvalidSignature, signer)
}

func (c *Client) collectTicket(ctx context.Context, authorityCount int, replies <-chan ticketReply) (*epoch.Ticket, error) {
	quorumSize := certificate.ComputeFaultLimit(authorityCount) + 1
	responses := slices.Repeat([]*message.CheckInResponse{{}}, authorityCount)
	var cause error
	for {
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: %w", newQuorumError(responses, quorumSize, cause), ctx.Err())
		case reply := <-replies:
			if reply.err != nil {
				cause = reply.err
				continue
			}
			responses[reply.authorityIndex] = reply.response
			if reply.response.Outcome == message.OutcomeGranted {
				if ticket := combineTicketShares(reply.response.Ticket, responses); len(ticket.Signatures) >= quorumSize {
					return ticket, nil
				}
			} else if err := c.findRefusal(responses, quorumSize); err != nil {
				return nil, err
			}
		}
	}
}

// combineTicketShares returns share with the signatures of all responses that grant the same slot and expiry.
func combineTicketShares(share *epoch.Ticket, responses []*message.CheckInResponse) *epoch.Ticket {
	ticket := &epoch.Ticket{Slot: share.Slot, ExpiresAt: share.ExpiresAt}
	for _, r := range responses {
		if r.Outcome == message.OutcomeGranted && r.Ticket.Slot == ticket.Slot && r.Ticket.ExpiresAt == ticket.ExpiresAt {
			ticket.Signatures = append(ticket.Signatures, r.Ticket.Signatures...)
		}
	}
	slices.SortFunc(ticket.Signatures, func(a, b epoch.AuthoritySignature) int { return cmp.Compare(a.Authority, b.Authority) })
	return ticket
}
