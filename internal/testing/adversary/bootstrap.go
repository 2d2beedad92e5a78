package adversary

import (
	"net/netip"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
)

// claimedClockLag, in milliseconds, would make replayed snapshots and expired leases look current.
const claimedClockLag = 30_000

type resolveCall = call[message.ResolveRequest, message.ResolveResponse]

// backdateTimestamp signs a time in the past.
func (l *Liar) backdateTimestamp(c *call[message.TimestampRequest, message.TimestampResponse]) verdict {
	c.response.Timestamp -= claimedClockLag
	c.response.Signature = l.signDigest([32]byte(c.request.ComputeDigest(l.networkID(), c.response.Timestamp)))
	return altered
}

func (l *Liar) backdateBoundedTimestamp(c *call[message.TimestampRequest, message.BoundedTimestampResponse]) verdict {
	c.response.Timestamp, c.response.ErrorBound = c.response.Timestamp-claimedClockLag, 1
	c.response.Signature = l.signDigest([32]byte(c.response.ComputeDigest(l.networkID(), c.request)))
	return altered
}

// withholdLatestHeader presents a superseded generation, with its genuine signatures, as the latest.
func withholdLatestHeader(_ *Liar, c *resolveCall) verdict {
	if len(c.response.Headers) == 0 {
		return unchanged
	}
	oldest := c.response.Headers[0]
	for _, signed := range c.response.Headers {
		if signed.GetGeneration() < oldest.GetGeneration() {
			oldest = signed
		}
	}
	c.response.Headers = []epoch.HeaderUpdate{oldest}[:min(len(c.response.Headers)-1, 1)]
	return altered
}

// misrouteResolution names a cohort that consists of the liar, a header with another layout, or
// nothing. Its hints refer the client to itself.
func (l *Liar) misrouteResolution(c *resolveCall) verdict {
	response := c.response
	response.Holders, response.Peers = []netip.AddrPort{c.Remote}, []netip.AddrPort{c.Remote}
	response.Referrals.Replicas = response.Holders
	for i := range response.Referrals.Members {
		response.Referrals.Members[i] = response.Holders
	}
	member := epoch.Member{Address: c.Remote, IdentityKey: record.GetPublicKey(l.identityKey), SeatKey: l.seatKey.PublicKey()}
	response.Descriptor = codec.Encode(epoch.Descriptor{Members: []epoch.Member{member}, AggregateKey: member.SeatKey})
	switch l.drawInt(3) {
	case 0:
		response.Headers, response.Descriptor = nil, nil
	case 1:
		l.editHeaders(response.Headers, func(signed *epoch.SignedHeader) {
			for i := range signed.Header.Cohorts {
				signed.Header.Cohorts[i].Descriptor = epoch.HashDescriptor(response.Descriptor)
			}
		})
	}
	return altered
}
