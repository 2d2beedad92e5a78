package enrollment

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

const (
	// The first retry follows about one directory block.
	minRetryDelay = 500 * time.Millisecond
	maxRetryDelay = 5 * time.Second
	// Retries to an authority that is silent or overloaded slow down to 1/failureDelayDivisor of the check-in
	// interval, so that all peers together stay within a few times its regular load.
	failureDelayDivisor = 3
	// A check-in comes up to 1/intervalJitterDivisor of the interval early, which separates peers that started together.
	intervalJitterDivisor = 5
	// Retries of a peer outside the roster slow down to 1/retryIntervalDivisor of its interval.
	retryIntervalDivisor               = 4
	noRetry              time.Duration = math.MaxInt64
	// MaxAnnouncementCount is the number of recent generations that a check-in response covers.
	MaxAnnouncementCount = 4
)

// session is the client's state for one authority. Client.mutex guards the fields after the channels.
type session struct {
	authority                         epoch.Authority
	wakeup, roleChanged, probeArrived chan struct{}

	cookie          message.Cookie
	knownGeneration uint64
	response        message.CheckInResponse // the latest one, without announcements
	err             error                   // of the latest check-in
	// failureDelay spans the check-ins and the polls, until the authority answers one. It doubles no earlier
	// than nextDoublingAt, the first possible retry, so concurrent calls that fail together double it once.
	failureDelay   time.Duration
	nextDoublingAt time.Time
	sampledSession
}

func newSession(authority epoch.Authority) *session {
	return &session{
		authority: authority, wakeup: make(chan struct{}, 1), roleChanged: make(chan struct{}, 1), probeArrived: make(chan struct{}, 1),
		sampledSession: sampledSession{role: message.RoleRosterHost, probeAttemptCount: initialAttemptCount},
	}
}

// recordOutcome returns the least time to wait after a call of the session's authority with this outcome.
func (c *Client) recordOutcome(s *session, response *message.CheckInResponse, err error) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil {
		if now := time.Now(); !now.Before(s.nextDoublingAt) {
			s.failureDelay = min(max(2*s.failureDelay, minRetryDelay), c.getMaxFailureDelay(s, err))
			s.nextDoublingAt = now.Add(s.failureDelay / 2)
		}
		return max(transport.GetRetryAfter(err), request.AddJitter(s.failureDelay))
	}
	s.failureDelay, s.nextDoublingAt = 0, time.Time{}
	return time.Duration(response.RetryAfter) * time.Millisecond
}

// getMaxFailureDelay returns the limit of s.failureDelay after err. The peers outside a roster sample can be fifteen times
// as many as those in it, and lose no seat by waiting, so an overload slows them further. It requires c.mutex.
func (c *Client) getMaxFailureDelay(s *session, err error) time.Duration {
	maxDelay := c.config.Genesis.Parameters.GetCheckInInterval()
	if isOutsideSample := c.sample != nil && !s.response.Reachable && !c.isSelected(); !isOutsideSample || !rpc.IsOverload(err) {
		maxDelay /= failureDelayDivisor
	}
	return max(maxDelay, maxRetryDelay)
}

// runSession checks in once per interval of its role, and sooner while admission or reachability is outstanding.
func (c *Client) runSession(ctx context.Context, s *session) {
	backoff := request.Backoff{Initial: minRetryDelay}
	for {
		c.renewProbeNonce(s)
		response, err := c.sendCheckIn(ctx, s, nil)
		if ctx.Err() != nil {
			return
		}
		c.recordResponse(s, response, err)
		if err == nil {
			c.storeTokens(s)
			c.answerHeaderRequest(ctx, s.authority, response)
		}
		minDelay, retryDelay := c.recordOutcome(s, response, err), noRetry
		if err == nil && !c.confirmProbe(ctx, s, response) {
			continue
		}
		role, interval := c.getSessionRole(s)
		if err == nil && response.Outcome == message.OutcomeGranted && (response.Reachable || c.config.SeatKey == nil || role != message.RoleRosterHost) {
			backoff.Reset()
		} else {
			backoff.Max = maxRetryDelay
			if isRefused := err == nil && response.Outcome > message.OutcomeGranted; isRefused || c.Status().Admitted {
				backoff.Max = max(c.config.Genesis.Parameters.GetCheckInInterval(), interval/retryIntervalDivisor)
			}
			retryDelay = max(backoff.NextDelay(), minDelay)
		}
		if c.waitForCheckIn(ctx, s, retryDelay) {
			backoff.Reset()
		}
		if ctx.Err() != nil {
			return
		}
	}
}

// waitForCheckIn returns after retryDelay or the interval of the session's role, when ctx ends, or when a check-in is triggered.
func (c *Client) waitForCheckIn(ctx context.Context, s *session, retryDelay time.Duration) (isTriggered bool) {
	for startedAt := time.Now(); ; {
		_, interval := c.getSessionRole(s)
		select {
		case <-ctx.Done():
			return false
		case <-s.wakeup:
			return true
		case <-time.After(min(interval-rand.N(interval/intervalJitterDivisor), retryDelay) - time.Since(startedAt)):
			return false
		case <-s.roleChanged:
		}
	}
}

// sendCheckIn calls the session's authority, twice if the first call only yields a cookie.
func (c *Client) sendCheckIn(ctx context.Context, s *session, ticket *message.TicketRequest) (*message.CheckInResponse, error) {
	response, err := c.callAuthority(ctx, s, ticket)
	if err == nil && response.Outcome == message.OutcomeRetry {
		response, err = c.callAuthority(ctx, s, ticket)
	}
	if err == nil && response.Outcome == message.OutcomeRetry {
		return nil, errCookieRefused
	}
	return response, err
}

func (c *Client) callAuthority(ctx context.Context, s *session, ticket *message.TicketRequest) (*message.CheckInResponse, error) {
	c.mutex.Lock()
	checkIn := c.template
	checkIn.Ticket = ticket
	checkIn.Cookie = s.cookie
	checkIn.KnownGeneration = s.knownGeneration
	checkIn.KnownReplacementCount = len(c.replacements)
	if checkIn.Invitation != nil && c.isBehindNATPool() {
		checkIn.Seat = nil
	}
	c.mutex.Unlock()
	if c.config.Headers != nil {
		checkIn.CachedGeneration = c.config.Headers.GetLatestGeneration()
	}

	response, err := c.exchangeCheckIn(ctx, s, &checkIn)
	if err != nil {
		return nil, err
	}
	if len(response.Replacements) > checkIn.KnownReplacementCount {
		if err := c.adoptReplacements(response.Replacements); err != nil {
			return nil, err
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s.cookie = response.Cookie
	return response, nil
}

func (c *Client) recordResponse(s *session, response *message.CheckInResponse, err error) {
	var latestGeneration uint64
	if err == nil {
		for i := range min(len(response.Announcements), MaxAnnouncementCount) {
			if announcement := &response.Announcements[i]; c.deliverAnnouncement(announcement) == nil {
				latestGeneration = announcement.Generation
			}
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s.knownGeneration, s.err = max(s.knownGeneration, latestGeneration), err
	if err == nil {
		previousExpiry := s.response.ExpiresAt
		s.response = *response
		if c.sample != nil && response.Outcome == message.OutcomePending { // The ledger has no entry of an idle peer that joins the roster.
			s.response.ExpiresAt = max(response.ExpiresAt, previousExpiry)
		}
		s.response.Announcements, s.response.Replacements, s.response.Ticket = nil, nil, nil
	}
	c.updateStatus()
}
