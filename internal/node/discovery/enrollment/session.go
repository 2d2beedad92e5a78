package enrollment

import (
	"context"
	"math/rand/v2"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
)

const (
	// The first retry follows about one directory block; later ones back off by half each time.
	minRetryDelay = 400 * time.Millisecond
	maxRetryDelay = 5 * time.Second
	// overloadDelayFactor lengthens the delay after an overload reply.
	overloadDelayFactor = 4
	// MaxAnnouncementCount is the number of recent generations that a check-in response covers.
	MaxAnnouncementCount = 4
)

// session is the client's state for one authority. Client.mutex guards the fields after wakeup.
type session struct {
	authority epoch.Authority
	wakeup    chan struct{}

	cookie          message.Cookie
	knownGeneration uint64
	response        message.CheckInResponse // the latest one, without announcements
	err             error                   // of the latest check-in
}

func increaseDelay(delay, limit time.Duration) time.Duration { return min(delay*3/2, limit) }

// applyRetryHint extends delay according to the outcome of a check-in.
func applyRetryHint(delay time.Duration, response *message.CheckInResponse, err error) time.Duration {
	switch {
	case rpc.IsOverload(err):
		return overloadDelayFactor * delay
	case err != nil:
		return delay
	}
	return max(delay, time.Duration(response.RetryAfter)*time.Millisecond)
}

// addJitter returns a uniform duration from 80% to 100% of delay.
func addJitter(delay time.Duration) time.Duration { return delay - rand.N(delay/5) }

// runSession checks in once per interval, and sooner while admission or reachability is outstanding.
func (c *Client) runSession(ctx context.Context, s *session) {
	interval := c.config.Genesis.Parameters.GetCheckInInterval()
	retryDelay := minRetryDelay
	for {
		response, err := c.sendCheckIn(ctx, s, nil)
		if ctx.Err() != nil {
			return
		}
		c.recordResponse(s, response, err)

		delay := applyRetryHint(retryDelay, response, err)
		switch {
		case err == nil && response.Outcome == message.OutcomeGranted && (response.Reachable || c.config.SeatKey == nil):
			delay, retryDelay = interval, minRetryDelay
		case c.Status().Admitted || err == nil && response.Outcome > message.OutcomeGranted:
			retryDelay = increaseDelay(retryDelay, interval)
		default:
			retryDelay = increaseDelay(retryDelay, min(interval, maxRetryDelay))
		}
		select {
		case <-ctx.Done():
			return
		case <-s.wakeup:
			retryDelay = minRetryDelay
		case <-time.After(addJitter(min(delay, interval))):
		}
	}
}

// sendCheckIn calls the session's authority, twice if the first call only yields a cookie.
func (c *Client) sendCheckIn(ctx context.Context, s *session, topic *record.TopicID) (*message.CheckInResponse, error) {
	response, err := c.callAuthority(ctx, s, topic)
	if err == nil && response.Outcome == message.OutcomeRetry {
		response, err = c.callAuthority(ctx, s, topic)
	}
	if err == nil && response.Outcome == message.OutcomeRetry {
		return nil, errCookieRefused
	}
	return response, err
}

func (c *Client) callAuthority(ctx context.Context, s *session, topic *record.TopicID) (*message.CheckInResponse, error) {
	c.mutex.Lock()
	request, authority := c.template, s.authority
	request.Topic, request.Cookie = topic, s.cookie
	request.KnownGeneration, request.KnownReplacementCount = s.knownGeneration, len(c.replacements)
	if request.Invitation != nil && c.isBehindNATPool() {
		request.Seat = nil
	}
	c.mutex.Unlock()

	response, err := c.exchangeCheckIn(ctx, authority, &request)
	if err != nil {
		return nil, err
	}
	if len(response.Replacements) > request.KnownReplacementCount {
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
				latestGeneration = announcement.Header.Header.Generation
			}
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s.knownGeneration, s.err = max(s.knownGeneration, latestGeneration), err
	if err == nil {
		s.response = *response
		s.response.Announcements, s.response.Replacements, s.response.Ticket = nil, nil, nil
	}
	c.updateStatus()
}
