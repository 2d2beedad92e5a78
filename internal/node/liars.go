package node

import (
	"net/netip"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/node/evidence"
	"example.com/cohortnet/internal/protocol/cohort/seat"
)

// reportInvalidResponse logs a response that failed verification. It is unsigned, so there is no evidence.
func (p *Peer) reportInvalidResponse(address netip.AddrPort, cause error) {
	if p.relaySelector.ReportInvalid(address) {
		p.config.Logger.Warn("a peer or its relay sent an invalid response", "address", address, "error", cause)
		return
	}
	attributes := []any{"address", address, "error", cause}
	if member := p.resolver.FindMember(address); member != nil {
		attributes = append(attributes, "peer_id", member.IdentityKey)
	}
	p.config.Logger.Warn("a peer sent an invalid response", attributes...)
}

// reportOffense logs a member that one of the peer's seats has banned, and stores its signed message.
func (p *Peer) reportOffense(offense seat.Offense) {
	config := &p.config
	config.Logger.Warn("a member signed an invalid message",
		"peer_id", offense.Member.IdentityKey, "address", offense.Member.Address, "cohort", offense.Envelope.Cohort, "error", offense.Cause)
	report := &evidence.Report{
		Version: evidence.Version, PeerID: offense.Member.IdentityKey, ObservedAt: p.Now().UTC(),
		Reason: offense.Cause.Error(), Envelope: codec.Encode(offense.Envelope),
	}
	p.evidenceMutex.Lock()
	defer p.evidenceMutex.Unlock()
	if err := evidence.SaveReport(config.FS, config.getPath(evidenceDirectory), report); err != nil {
		config.Logger.Warn("cannot store evidence", "peer_id", report.PeerID, "error", err)
	}
}
