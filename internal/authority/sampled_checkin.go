package authority

import (
	"net/netip"
	"time"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/message"
)

// applySample renews the token of a host that offers a seat, and removes that offer from request and claim unless the
// roster sample of l accepts it. It sets the role of response, and requires l.IsSampled.
func (a *Authority) applySample(l *ledger.Ledger, request *message.SampledCheckInRequest, claim *ledger.Claim, response *message.SampledCheckInResponse, now time.Time) {
	verdict := ledger.SeatRefused
	if request.CheckIn.Seat != nil {
		// The time of l follows every freeze that it has, so a slow clock cannot backdate a first sight.
		seenAt := time.UnixMilli(max(now.UnixMilli(), l.Time()))
		response.Token = a.tokenKey.renewToken(identifyHost(l, claim), &request.Token, l.GetLatestSample().Number, seenAt)
		// A request for a ticket adds no offer, so its votes agree even if the authorities disagree on the host's token.
		if l.HasSeatOffer(claim) || request.IsReachable && claim.Topic == nil {
			verdict = l.EvaluateSeatOffer(claim, response.Token.FirstSeenAt)
		}
		if verdict != ledger.SeatAccepted {
			request.CheckIn.Seat, claim.SeatKey = nil, nil
			if claim.Invitation != nil { // as in verifyCheckIn
				claim.Address = netip.IPv4Unspecified()
			}
		}
	}
	switch {
	case verdict != ledger.SeatRefused || claim.SeatKey != nil: // KeepReachableSeat sets that without an offer.
		response.Role = message.RoleRosterHost
	case l.IsIdle(claim):
		response.Role = message.RoleIdle
	default:
		response.Role = message.RoleProvider
	}
}
