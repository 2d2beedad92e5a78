package ledger

import (
	"errors"
	"fmt"

	"example.com/cohortnet/internal/format/epoch"
)

// CheckVersionReturn returns errors.ErrUnsupported if proposal would lower the protocol version. The seats would
// go to programs that can import neither its seals nor its records.
func (p *Policy) CheckVersionReturn(proposal *Proposal) error {
	if version := proposal.GetProtocolVersion(); version > 0 && version < p.ProtocolVersion {
		return fmt.Errorf("%w: %s=%d: a network cannot return from version %d, because older programs cannot read its records and seals",
			errors.ErrUnsupported, ProtocolVersionName, version, p.ProtocolVersion)
	}
	return nil
}

// recordVersionReturn replays the returns to version 2 that the release of version 3 allowed. Its stored chains can hold them.
func (l *Ledger) recordVersionReturn(previousVersion int) {
	switch g := &l.state.Governance; {
	case g.Policy.ProtocolVersion < previousVersion:
		g.RevertedVersion = max(g.RevertedVersion, previousVersion)
	case previousVersion < epoch.Version3 && g.Policy.HasVersion3() && g.RevertedVersion >= epoch.Version3:
		g.ReactivatedAt = l.state.Time
	}
}
