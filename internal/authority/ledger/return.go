package ledger

import (
	"errors"
	"fmt"

	"example.com/cohortnet/internal/format/epoch"
)

// CheckVersionReturn returns errors.ErrUnsupported if proposal would end epoch.Version4. The seats would
// go to programs that can import neither its seals nor its records.
func (p *Policy) CheckVersionReturn(proposal *Proposal) error {
	if version := proposal.GetProtocolVersion(); p.HasVersion4() && version > 0 && version < epoch.Version4 {
		return fmt.Errorf("%w: %s=%d: a network cannot return from version %d, because older programs cannot read its records and seals",
			errors.ErrUnsupported, ProtocolVersionName, version, epoch.Version4)
	}
	return nil
}
