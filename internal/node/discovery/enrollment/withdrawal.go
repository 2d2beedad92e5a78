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

// FindWithdrawal returns the latest times that ReleaseTicket and ReportChange have stated for topic
// within message.WithdrawalRetention. It asks each authority once, and returns ErrNoQuorum unless f+1 agree whose
// ledgers hold every one that was granted before startTimestamp, or one that is later than knownAt.
func (c *Client) FindWithdrawal(ctx context.Context, topic record.TopicID, startTimestamp, knownAt int64) (message.WriteHistory, error) {
	c.mutex.Lock()
	authorities, request := c.authorities, &message.FindWithdrawalRequest{Key: c.template.Key, Topic: topic}
	c.mutex.Unlock()
	_, _ = rand.Read(request.Nonce[:]) // never fails

	type reply struct {
		times message.WriteHistory
		err   error
	}
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies := make(chan reply, len(authorities))
	for _, authority := range authorities {
		group.Go(func() {
			times, err := c.queryWithdrawal(ctx, authority, request, startTimestamp+MaxLedgerLead, knownAt)
			replies <- reply{times, err}
		})
	}
	voteCounts, failures := make(map[message.WriteHistory]int), []error{ErrNoQuorum}
	for range authorities {
		received := <-replies
		if received.err != nil {
			failures = append(failures, received.err)
		} else if voteCounts[received.times]++; voteCounts[received.times] == authorities.WeakQuorumSize() {
			return received.times, nil
		}
	}
	return message.WriteHistory{}, errors.Join(failures...)
}

func (c *Client) queryWithdrawal(ctx context.Context, authority epoch.Authority, request *message.FindWithdrawalRequest, minLedgerTime, knownAt int64) (none message.WriteHistory, _ error) {
	response, err := rpc.FindWithdrawal.Call(ctx, c.config.Client, authority.Address, request)
	if err != nil {
		return none, err
	}
	if !authority.Key.VerifySignature(response.ComputeDigest(c.config.Genesis.NetworkID(), request), response.Signature) {
		return none, fmt.Errorf("%w: withdrawal response from address=%s", record.ErrInvalidSignature, authority.Address)
	}
	if response.LedgerTime < minLedgerTime && response.Times.GetLatest() <= knownAt {
		return none, fmt.Errorf("address=%s has no block after the node's start: ledgerTime=%d, minLedgerTime=%d", authority.Address, response.LedgerTime, minLedgerTime)
	}
	return message.WriteHistory{WriteTimes: response.Times, RememberedSince: response.RememberedSince}, nil
}
