package enrollment

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/transport"
)

var errCookieRefused = errors.New("the authority asked twice for a new cookie; the source address may change between datagrams")

// exchangeCheckIn signs and sends request, and checks the signature of the response. A response with
// OutcomeRetry has none, so only its cookie and its self-verifying replacements may be used.
func (c *Client) exchangeCheckIn(ctx context.Context, s *session, request *message.CheckInRequest) (*message.CheckInResponse, error) {
	network, authority := c.config.Genesis.NetworkID(), s.authority
	_, _ = rand.Read(request.Nonce[:]) // never fails

	// An authority reads no signature without a cookie.
	if request.Cookie != (message.Cookie{}) {
		copy(request.Signature[:], record.SignMessage(c.config.IdentityKey, request.ComputeDigest(network, authority.Key)))
	}
	finishClockReading := func(record.PublicKey, int64) {}
	if c.config.StartClockReading != nil {
		finishClockReading = c.config.StartClockReading()
	}
	ctx = transport.WithCallOptions(ctx, transport.CallOptions{IsRedundant: true})
	sampledResponse, err := c.sendRequest(ctx, s, request)
	if err != nil {
		return nil, err
	}
	response := &sampledResponse.CheckIn
	if response.Outcome == message.OutcomeRetry {
		return response, nil
	}
	if !authority.Key.VerifySignature(response.ComputeDigest(network, request), response.Signature) {
		return nil, fmt.Errorf("%w: check-in response from address=%s", record.ErrInvalidSignature, authority.Address)
	}
	finishClockReading(authority.Key, response.Timestamp)
	c.recordRole(s, sampledResponse, request.Ticket != nil)
	return response, nil
}
