package enrollment

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
)

// RequestTicket binds one of the key's slots to topic and returns a verified ticket with at least
// unitCount units (see epoch.CountUnits) and three quarters of its lifetime left. It needs Run. It retries
// until ctx ends or f+1 authorities refuse, for example with ErrTopicLimit. The caller stores and renews the ticket.
func (c *Client) RequestTicket(ctx context.Context, topic record.TopicID, unitCount int) (*epoch.Ticket, error) {
	return c.requestTicket(ctx, topic, unitCount, false)
}

// RequestLongTicket is RequestTicket for leases of at least epoch.LongLease. From epoch.Version4 on the ticket can
// admit no shorter one, and then takes half of the capacity.
func (c *Client) RequestLongTicket(ctx context.Context, topic record.TopicID, unitCount int) (*epoch.Ticket, error) {
	return c.requestTicket(ctx, topic, unitCount, true)
}

// hasVersion4 reports whether the latest header, or the genesis without one, shows that all authorities run epoch.Version4.
func (c *Client) hasVersion4() bool {
	if c.config.Headers != nil {
		if latest := c.config.Headers.GetSignedHeader(c.config.Headers.GetLatestGeneration()); latest != nil {
			return latest.Header.HasVersion4()
		}
	}
	return c.config.Genesis.ProtocolVersion >= epoch.Version4
}

func (c *Client) requestTicket(ctx context.Context, topic record.TopicID, unitCount int, hasLongLease bool) (*epoch.Ticket, error) {
	if err := c.WaitAdmitted(ctx); err != nil {
		return nil, err
	}
	var ticket *epoch.Ticket
	err := c.runPoll(ctx, poll{
		ticket: &message.TicketRequest{Topic: topic, UnitCount: uint8(min(max(unitCount, 1), math.MaxUint8)), HasLongLease: hasLongLease && c.hasVersion4()},
		verifyGrant: func(authority record.PublicKey, response *message.CheckInResponse) error {
			return c.verifyTicketShare(authority, topic, response.Ticket)
		},
		isComplete: func(grants []*message.CheckInResponse, quorumSize int) bool {
			ticket = combineTicketShares(grants, quorumSize)
			return ticket != nil
		},
	})
	if err != nil {
		return nil, fmt.Errorf("request ticket: %w", err)
	}
	c.adoptProviderRole()
	return ticket, nil
}

// ReleaseTicket frees the slot of topic for another one. The ticket stays valid until it expires.
// withdrawnAt is the content version of the withdrawal, for FindWithdrawal. It must be 0 before epoch.Version3.
func (c *Client) ReleaseTicket(ctx context.Context, topic record.TopicID, withdrawnAt int64) error {
	if err := c.waitForGrants(ctx, &message.TicketRequest{Topic: topic, WithdrawnAt: withdrawnAt}); err != nil {
		return fmt.Errorf("release ticket: %w", err)
	}
	return nil
}

// ReportChange states changedAt, the content version of a change, for FindWithdrawal. It requires epoch.Version3.
func (c *Client) ReportChange(ctx context.Context, topic record.TopicID, changedAt int64) error {
	if err := c.waitForGrants(ctx, &message.TicketRequest{Topic: topic, UnitCount: 1, WithdrawnAt: changedAt}); err != nil {
		return fmt.Errorf("report change: %w", err)
	}
	return nil
}

func (c *Client) waitForGrants(ctx context.Context, request *message.TicketRequest) error {
	return c.runPoll(ctx, poll{
		ticket:     request,
		isComplete: func(grants []*message.CheckInResponse, quorumSize int) bool { return len(grants) >= quorumSize },
	})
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

// combineTicketShares returns a ticket on whose values quorumSize grants agree, with their signatures, or nil.
func combineTicketShares(grants []*message.CheckInResponse, quorumSize int) *epoch.Ticket {
	for _, candidate := range grants {
		ticket := *candidate.Ticket
		ticket.Signatures = nil
		for _, grant := range grants {
			if share := grant.Ticket; share.Slot == ticket.Slot && share.ExpiresAt == ticket.ExpiresAt && share.UnitCount == ticket.UnitCount && share.MinLease == ticket.MinLease {
				ticket.Signatures = append(ticket.Signatures, share.Signatures...)
			}
		}
		if len(ticket.Signatures) >= quorumSize {
			slices.SortFunc(ticket.Signatures, func(a, b epoch.AuthoritySignature) int { return cmp.Compare(a.Authority, b.Authority) })
			return &ticket
		}
	}
	return nil
}
