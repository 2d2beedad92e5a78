package manifest

import (
	"fmt"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/protocol/cohort/local"
)

// signMessage completes m as a message of the seat.
func signMessage(s local.Seat, m message.ManifestMessage) *message.HostRequest {
	m.Cohort = s.ID
	m.Sender = s.SeatIndex
	digest := m.ComputeDigest(s.Peer.Network)
	m.Signature = record.SignMessage(s.Peer.IdentityKey, digest[:])
	return &message.HostRequest{Manifest: &m}
}

func verifySender(s local.Seat, m *message.ManifestMessage) error {
	digest := m.ComputeDigest(s.Peer.Network)
	if !s.Cohort.Members[m.Sender].IdentityKey.VerifySignature(digest[:], m.Signature) {
		return fmt.Errorf("%w: manifest message of seat=%d", record.ErrInvalidSignature, m.Sender)
	}
	return nil
}
