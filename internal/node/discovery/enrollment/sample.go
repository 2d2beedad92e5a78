package enrollment

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	mathrand "math/rand/v2"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
)

const (
	// A check-in is repeated if its notice does not arrive within probeNoticeTimeout. A peer counts as unreachable after
	// reachableAttemptCount of them if it was reachable, after initialAttemptCount at its start, and else after one.
	probeNoticeTimeout                         = 2 * time.Second
	reachableAttemptCount, initialAttemptCount = 3, 2
	// The hosts of a new sample join within 1/joinDelayDivisor of its lead.
	joinDelayDivisor = 3
)

// sampledSession is the part of a session that only a network with a roster sample uses. See spec/roster-sample.md.
type sampledSession struct {
	token message.HostToken
	role  message.PeerRole
	// probeNonce is that of the message.ProbeNotice that the session expects, or 0.
	probeNonce uint64
	isProbed   bool
	// probeAttemptCount is the number of notices that must be lost before the session stops expecting one.
	probeAttemptCount int
}

// GetRole returns the highest role that an authority has stated, and its time between check-ins.
func (c *Client) GetRole() (role message.PeerRole, _ time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, s := range c.sessions {
		role = max(role, s.role)
	}
	return role, c.getInterval(role)
}

// getSessionRole is GetRole for the authority of s.
func (c *Client) getSessionRole(s *session) (message.PeerRole, time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return s.role, c.getInterval(s.role)
}

func (c *Client) getInterval(role message.PeerRole) time.Duration {
	switch parameters := &c.config.Genesis.Parameters; role {
	case message.RoleIdle:
		return parameters.GetIdleCheckInInterval()
	case message.RoleProvider:
		return parameters.GetProviderCheckInInterval()
	default:
		return parameters.GetCheckInInterval()
	}
}

// sendRequest sends checkIn in the form that the network needs. The caller passes the result to recordRole once it has verified it.
func (c *Client) sendRequest(ctx context.Context, s *session, checkIn *message.CheckInRequest) (*message.SampledCheckInResponse, error) {
	c.mutex.Lock()
	isSampled := c.sample != nil
	request := message.SampledCheckInRequest{CheckIn: *checkIn, Token: s.token, IsReachable: c.status.Reachable}
	if checkIn.Ticket == nil {
		request.ProbeNonce = s.probeNonce
	}
	c.mutex.Unlock()
	if isSampled {
		return rpc.SampledCheckIn.Call(ctx, c.config.Client, s.authority.Address, &request)
	}
	response, err := rpc.CheckIn.Call(ctx, c.config.Client, s.authority.Address, checkIn)
	if err != nil {
		return nil, err
	}
	return &message.SampledCheckInResponse{CheckIn: *response, Token: request.Token, Role: message.RoleRosterHost}, nil
}

// recordRole keeps the token of response, and its role unless the request was for a ticket, which ignores a new seat offer.
func (c *Client) recordRole(s *session, response *message.SampledCheckInResponse, isTicketRequest bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s.token = response.Token; c.sample != nil && response.CheckIn.Reachable {
		s.isProbed, s.probeAttemptCount = true, reachableAttemptCount
	}
	if !isTicketRequest {
		s.setRole(min(response.Role, message.RoleRosterHost))
	}
}

// setRole requires Client.mutex.
func (s *session) setRole(role message.PeerRole) {
	if role > s.role {
		signalChannel(s.roleChanged)
	}
	s.role = role
}

// adoptProviderRole follows the grant of a ticket. The authorities that have not answered the request also expect a provider's check-ins.
func (c *Client) adoptProviderRole() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, s := range c.sessions {
		s.setRole(max(s.role, message.RoleProvider))
	}
}

// applySample follows the sample of a new header, which may be nil. It requires c.mutex.
func (c *Client) applySample(sample *epoch.RosterSample) {
	previous := c.sample
	if sample == nil {
		return
	}
	switch c.sample = sample; {
	case c.template.Seat == nil:
	case previous == nil:
		for _, s := range c.sessions {
			if !s.response.Reachable && s.cookie != (message.Cookie{}) { // It needs a token and a probe.
				signalChannel(s.wakeup)
			}
		}
	case previous.Seed != sample.Seed && c.isSelected():
		time.AfterFunc(mathrand.N(c.getParameters().GetSampleLead()/joinDelayDivisor), func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.joinRoster()
		})
	}
}

// isSelected reports whether the latest sample can accept the peer's seat offer. It requires c.mutex.
func (c *Client) isSelected() bool {
	parameters := c.getParameters()
	return c.status.Reachable && (c.template.Invitation != nil || !parameters.RequireSeatInvitation) &&
		c.sample.SelectsSlot(parameters.ComputeHostSlot(c.template.Key, c.status.ObservedAddress.Addr()))
}

// joinRoster checks in with each authority that does not yet expect the peer on the roster. It requires c.mutex.
func (c *Client) joinRoster() {
	for _, s := range c.sessions {
		if !s.response.Reachable {
			s.role = message.RoleRosterHost // for the retries, until the authority answers
			signalChannel(s.wakeup)
		}
	}
}

// renewProbeNonce precedes a regular check-in.
func (c *Client) renewProbeNonce(s *session) {
	var nonce [8]byte
	_, _ = rand.Read(nonce[:]) // never fails
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s.probeNonce = binary.BigEndian.Uint64(nonce[:]) | 1
	select {
	case <-s.probeArrived:
	default:
	}
}

func (c *Client) handleProbeNotice(_ context.Context, _ netip.AddrPort, notice *message.ProbeNotice) (*rpc.Empty, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, s := range c.sessions {
		if notice.Nonce != 0 && notice.Nonce == s.probeNonce {
			s.probeNonce, s.isProbed, s.probeAttemptCount = 0, true, reachableAttemptCount
			signalChannel(s.probeArrived)
			c.updateStatus()
		}
	}
	return &rpc.Empty{}, nil
}

// confirmProbe waits for the notice that response implies, unless the peer is known to be unreachable. It returns false if the check-in must be repeated.
func (c *Client) confirmProbe(ctx context.Context, s *session, response *message.CheckInResponse) bool {
	c.mutex.Lock()
	isExpected := c.sample != nil && c.template.Seat != nil && s.probeAttemptCount > 0 && !response.Reachable
	c.mutex.Unlock()
	if !isExpected {
		return true
	}
	select {
	case <-ctx.Done():
		return true
	case <-s.probeArrived:
		return true
	case <-time.After(probeNoticeTimeout):
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s.probeAttemptCount--; s.probeAttemptCount > 0 {
		return false
	}
	s.isProbed = false
	c.updateStatus()
	return true
}
