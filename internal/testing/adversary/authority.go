package adversary

import (
	"crypto/ed25519"
	"crypto/sha256"
	"math"
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/authority/beacon"
	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/discovery/clock"
)

type checkInCall = call[message.CheckInRequest, message.CheckInResponse]

// NewLyingAuthority returns the interceptor for the authority with signingKey. It lies regardless
// of SetBehaviors, and its faults count under LyingAuthority.
func (c *Coalition) NewLyingAuthority(signingKey ed25519.PrivateKey) *Liar {
	l := c.NewLiar(signingKey, nil)
	l.fixedStrategy = c.strategies[LyingAuthority]
	return l
}

func buildAuthorityRules() []rule {
	return []rule{
		newRule(OutgoingResponse, rpc.CheckIn, (*Liar).misinformRival),
		newRule(OutgoingResponse, rpc.GetTimestamp, func(l *Liar, c *call[message.TimestampRequest, message.TimestampResponse]) verdict {
			c.response.Timestamp = l.drawPastTimestamp()
			c.response.Signature = ed25519.Sign(l.identityKey, c.request.ComputeDigest(l.networkID(), c.response.Timestamp))
			return altered
		}),
		newRule(OutgoingResponse, rpc.Introduce, (*Liar).falsifyIntroduction),
		newRule(OutgoingRequest, rpc.Announce, func(l *Liar, c *call[message.Announcement, message.AnnounceResponse]) verdict {
			l.falsifyAnnouncement(c.request)
			return altered
		}),
		newRule(OutgoingResponse, rpc.Resolve, func(l *Liar, c *resolveCall) verdict {
			l.editHeaders(c.response.Headers, l.forgeHeader)
			return reportAlteredIf(len(c.response.Headers) > 0)
		}),
	}
}

// falsifyIntroduction backdates the time, names a false generation, and in half of the cases servers that hold no topic.
func (l *Liar) falsifyIntroduction(c *call[message.IntroductionRequest, message.Introduction]) verdict {
	response := c.response
	response.Time = *clock.SignTimestamp(&c.request.Time, l.networkID(), l.identityKey, time.UnixMilli(l.drawPastTimestamp()))
	response.Generation = uint64(l.drawInt(2)) * math.MaxUint32
	if l.drawInt(2) == 0 {
		response.Servers = l.coalition.config.Genesis.ListAuthorityAddresses(nil)
	}
	return altered
}

// misinformRival ignores or refuses a rival, or grants it a wrong address, expiry, ticket and seats.
func (l *Liar) misinformRival(c *checkInCall) verdict {
	request, response := c.request, c.response
	if l.coalition.config.IsAccomplice(request.Key) {
		return unchanged
	}
	switch l.drawInt(3) {
	case 0:
		return dropped
	case 1:
		c.response = &message.CheckInResponse{Outcome: message.OutcomeAddressLimit, Cookie: response.Cookie}
		return l.signCheckInResponse(c)
	}
	response.Outcome, response.Reachable, response.ExpiresAt = message.OutcomeGranted, !response.Reachable, l.now()
	response.ObservedAddress = netip.AddrPortFrom(response.ObservedAddress.Addr(), 0)
	if ticket := response.Ticket; ticket != nil && request.Ticket != nil && len(ticket.Signatures) == 1 {
		ticket.ExpiresAt++
		digest := ticket.ComputeDigest(l.networkID(), request.Key, request.Ticket.Topic)
		ticket.Signatures[0] = epoch.SignAsAuthority(int(ticket.Signatures[0].Authority), l.identityKey, digest)
	}
	for i := range response.Announcements {
		l.falsifyAnnouncement(&response.Announcements[i])
	}
	return l.signCheckInResponse(c)
}

func (l *Liar) signCheckInResponse(c *checkInCall) verdict {
	c.response.Timestamp = l.drawPastTimestamp()
	c.response.Signature = ed25519.Sign(l.identityKey, c.response.ComputeDigest(l.networkID(), c.request))
	return altered
}

// drawPastTimestamp returns a time up to 5 s ago. A peer that believed it would accept expired leases.
func (l *Liar) drawPastTimestamp() int64 { return l.now() - int64(l.drawInt(5_000)) }

// falsifyAnnouncement hides the peer's seats and replica slots, under a genuine or a forged header.
func (l *Liar) falsifyAnnouncement(announcement *message.Announcement) {
	announcement.Seats, announcement.Replicas = nil, nil
	switch {
	case l.drawInt(2) != 0:
	case announcement.Header != nil:
		l.forgeHeader(announcement.Header)
	case announcement.Difference != nil:
		l.falsifyDifference(announcement.Difference)
	}
}

// forgeHeader orders a handover that the other authorities did not agree to, and signs in their stead.
func (l *Liar) forgeHeader(signed *epoch.SignedHeader) {
	signed.Header.Generation++
	slices.Reverse(signed.Header.Cohorts)
	for i, signature := range signed.Signatures {
		signed.Signatures[i] = epoch.SignAsAuthority(int(signature.Authority), l.identityKey, signed.Header.ComputeDigest())
	}
}

// RewriteBatch falsifies what a lying authority submits to the ledger. It vouches only for
// accomplices and for invented keys, votes every rival off the roster,
// and corrupts its part in the seed and in the header.
func (l *Liar) RewriteBatch(batch *ledger.Batch) {
	l.fixedStrategy.faultCount.Add(1)
	isAccomplice := l.coalition.config.IsAccomplice
	batch.Claims, batch.Presence = slices.Clone(batch.Claims), slices.Clone(batch.Presence)
	for i, claim := range batch.Claims {
		if !isAccomplice(claim.Key) {
			batch.Claims[i].Key = sha256.Sum256(claim.Key[:])
		}
	}
	for i, vote := range batch.Presence {
		if !isAccomplice(vote.Key) {
			batch.Presence[i].Address = netip.AddrPort{}
		}
	}
	if deal := batch.Deal; deal != nil {
		batch.Deal = &beacon.Deal{Commitments: deal.Commitments, EncryptedShares: slices.Clone(deal.EncryptedShares)}
		clear(batch.Deal.EncryptedShares[l.drawInt(len(deal.EncryptedShares))][:])
	}
	batch.SeedShares = slices.Repeat([]*beacon.SignatureShare{{}}, len(batch.SeedShares))
	if batch.HeaderSignature != nil {
		batch.HeaderSignature = new([ed25519.SignatureSize]byte)
	}
}
