package enrollment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
)

// Status is what f+1 authorities last reported. It is retained while they are unreachable.
type Status struct {
	Admitted bool
	// Reachable reports whether the authorities can reach the peer, which makes it eligible for seats.
	Reachable bool
	// ObservedAddress is the peer's public address, or zero if it is unknown. Its port is 0 if the
	// authorities observe different ones, as they do behind a symmetric NAT.
	ObservedAddress netip.AddrPort
	// ExpiresAt is the end of the admission, which Run renews.
	ExpiresAt int64
	// Err is the reason why Admitted is false, or a refusal to renew the admission.
	Err error
	// IsKeyShared reports that another running peer checks in with the same key.
	IsKeyShared bool
	// IsDirectoryUnreachable reports that fewer than f+1 authorities can have answered their latest check-in.
	IsDirectoryUnreachable bool
	// isRejected reports that f+1 authorities took their latest check-in for invalid.
	isRejected bool
}

// Status returns the current status.
func (c *Client) Status() Status {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.status
}

// Changed returns a channel that is closed no later than when Admitted, Reachable or ObservedAddress next
// changes. Call it before Status, and again after each notification.
func (c *Client) Changed() <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.changed
}

// WaitAdmitted returns nil once the key is admitted. If ctx ends first, the error also wraps Status.Err.
func (c *Client) WaitAdmitted(ctx context.Context) error {
	for {
		changed, status := c.Changed(), c.Status()
		if status.Admitted {
			return nil
		}
		if ctx.Err() != nil {
			return fmt.Errorf("wait for admission: %w: %w", status.Err, ctx.Err())
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// updateStatus requires c.mutex.
func (c *Client) updateStatus() {
	previous, status := c.status, c.computeStatus()
	c.status = status
	// A sampled roster admits only a peer that knows that it is reachable.
	if isKnown := previous.Reachable && previous.ObservedAddress.Addr() == status.ObservedAddress.Addr(); !isKnown && c.isSelected() {
		c.joinRoster()
	}
	if status.Admitted != previous.Admitted || status.Reachable != previous.Reachable || status.ObservedAddress != previous.ObservedAddress ||
		status.isRejected != previous.isRejected {
		c.config.Logger.Debug("admission status changed",
			"admitted", status.Admitted, "reachable", status.Reachable, "observed_address", status.ObservedAddress)
		close(c.changed)
		c.changed = make(chan struct{})
	}
}

// computeStatus requires c.mutex.
func (c *Client) computeStatus() (status Status) {
	var responses []*message.CheckInResponse
	var expiryTimes []int64
	var cause error
	unansweredCount, rejectedCount, reachableCount := 0, 0, 0
	for _, s := range c.sessions {
		responses, expiryTimes = append(responses, &s.response), append(expiryTimes, s.response.ExpiresAt)
		if s.response.Reachable || s.isProbed {
			reachableCount++
		}
		if s.err != nil {
			cause = s.err
		}
		if errors.Is(s.err, rpc.ErrRejected) {
			rejectedCount++
		} else if s.err != nil && !rpc.IsOverload(s.err) {
			unansweredCount++
		}
	}
	quorumSize := c.authorities.WeakQuorumSize()
	slices.Sort(expiryTimes)
	status.ExpiresAt = expiryTimes[len(expiryTimes)-quorumSize]
	status.Admitted = status.ExpiresAt > 0
	status.Reachable = reachableCount >= quorumSize
	status.ObservedAddress = findAgreedAddress(responses, quorumSize)
	status.IsKeyShared = isKeyShared(responses, quorumSize)
	status.IsDirectoryUnreachable = len(c.sessions)-unansweredCount < quorumSize
	status.isRejected = rejectedCount >= quorumSize
	status.Err = c.findRefusal(responses, quorumSize)
	if status.Err == nil && !status.Admitted {
		status.Err = newQuorumError(responses, quorumSize, cause)
	}
	if header := c.header.Load(); header != nil {
		status.Err = cmp.Or(epoch.CheckProtocolVersion(header.ProtocolVersion), status.Err)
	}
	return status
}

// isBehindNATPool reports whether honest authorities see different IP addresses of the peer. It requires c.mutex.
func (c *Client) isBehindNATPool() bool {
	counts, observerCount, maxCount := make(map[netip.Addr]int), 0, 0
	for _, s := range c.sessions {
		if address := s.response.ObservedAddress.Addr(); address.IsValid() {
			counts[address]++
			observerCount++
			maxCount = max(maxCount, counts[address])
		}
	}
	return observerCount-maxCount >= c.authorities.WeakQuorumSize()
}

// findAgreedValue returns a nonzero field value that quorumSize responses share, or zero.
func findAgreedValue[Value comparable](responses []*message.CheckInResponse, quorumSize int, getField func(*message.CheckInResponse) Value) (zero Value) {
	counts := make(map[Value]int, len(responses))
	for _, response := range responses {
		value := getField(response)
		if counts[value]++; value != zero && counts[value] >= quorumSize {
			return value
		}
	}
	return zero
}

func findAgreedAddress(responses []*message.CheckInResponse, quorumSize int) netip.AddrPort {
	address := findAgreedValue(responses, quorumSize, func(r *message.CheckInResponse) netip.AddrPort { return r.ObservedAddress })
	if address.IsValid() {
		return address
	}
	host := findAgreedValue(responses, quorumSize, func(r *message.CheckInResponse) netip.Addr { return r.ObservedAddress.Addr() })
	return netip.AddrPortFrom(host, 0)
}

// findRefusal returns the error for a refusal that quorumSize responses share, or nil.
func (c *Client) findRefusal(responses []*message.CheckInResponse, quorumSize int) error {
	outcome := findAgreedValue(responses, quorumSize, func(r *message.CheckInResponse) message.Outcome { return r.Outcome })
	return explainRefusal(outcome, c.getParameters())
}

func newQuorumError(responses []*message.CheckInResponse, quorumSize int, cause error) error {
	counts := make(map[message.Outcome]int)
	for _, response := range responses {
		counts[response.Outcome]++
	}
	err := fmt.Errorf("%w: grantCount=%d, pendingCount=%d, quorumSize=%d",
		ErrNoQuorum, counts[message.OutcomeGranted], counts[message.OutcomePending], quorumSize)
	if cause != nil {
		return fmt.Errorf("%w: %w", err, cause)
	}
	return err
}
