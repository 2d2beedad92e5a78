package enrollment

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
)

// MaxLedgerLead bounds a block's lead over a peer's clock: consensus.MaxTimeLead, and the errors of a voter and the peer.
const MaxLedgerLead = 4 * epoch.ClockAllowance

// FindWithdrawal returns the latest withdrawnAt that ReleaseTicket has reported for topic, or 0 if there
// is none within message.WithdrawalRetention. It asks each authority once, and returns ErrNoQuorum unless f+1 agree whose
// ledgers hold every release that was granted before startTimestamp, or one that is later than knownAt.
func (c *Client) FindWithdrawal(ctx context.Context, topic record.TopicID, startTimestamp, knownAt int64) (withdrawnAt int64, _ error) {
	c.mutex.Lock()
	authorities, request := c.authorities, &message.FindWithdrawalRequest{Key: c.template.Key, Topic: topic}
	c.mutex.Unlock()
	_, _ = rand.Read(request.Nonce[:]) // never fails

	type reply struct {
		withdrawnAt int64
		err         error
	}
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies := make(chan reply, len(authorities))
	for _, authority := range authorities {
		group.Go(func() {
			withdrawnAt, err := c.queryWithdrawal(ctx, authority, request, startTimestamp+MaxLedgerLead, knownAt)
			replies <- reply{withdrawnAt, err}
		})
	}
	voteCounts, failures := make(map[int64]int), []error{ErrNoQuorum}
	for range authorities {
		received := <-replies
		if received.err != nil {
			failures = append(failures, received.err)
		} else if voteCounts[received.withdrawnAt]++; voteCounts[received.withdrawnAt] == authorities.WeakQuorumSize() {
			return received.withdrawnAt, nil
		}
	}
	return 0, errors.Join(failures...)
}

func (c *Client) queryWithdrawal(ctx context.Context, authority epoch.Authority, request *message.FindWithdrawalRequest, minLedgerTime, knownAt int64) (int64, error) {
	response, err := rpc.FindWithdrawal.Call(ctx, c.config.Client, authority.Address, request)
	// Under version 2, an authority can lack the method. Its ledger has then never run version 3, and holds no withdrawal.
	if header := c.header.Load(); errors.Is(err, rpc.ErrUnavailable) && header != nil && header.ProtocolVersion < epoch.Version3 {
		// A starting authority lacks every method, and adds GetTimestamp last.
		if _, err := rpc.GetTimestamp.Call(ctx, c.config.Client, authority.Address, &message.TimestampRequest{}); err != nil {
			return 0, err
		}
		if response, err = rpc.FindWithdrawal.Call(ctx, c.config.Client, authority.Address, request); errors.Is(err, rpc.ErrUnavailable) {
			return 0, nil
		}
	}
	if err != nil {
		return 0, err
	}
	if !authority.Key.VerifySignature(response.ComputeDigest(c.config.Genesis.NetworkID(), request), response.Signature) {
		return 0, fmt.Errorf("%w: withdrawal response from address=%s", record.ErrInvalidSignature, authority.Address)
	}
	if response.LedgerTime < minLedgerTime && response.WithdrawnAt <= knownAt {
		return 0, fmt.Errorf("address=%s has no block after the node's start: ledgerTime=%d, minLedgerTime=%d", authority.Address, response.LedgerTime, minLedgerTime)
	}
	return response.WithdrawnAt, nil
}
