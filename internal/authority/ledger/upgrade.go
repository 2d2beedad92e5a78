package ledger

import (
	"fmt"
	"strconv"

	"example.com/cohortnet/internal/format/epoch"
)

// maxOutdatedPercentage bounds the active keys, relative to the roster, that an adopted version leaves behind.
const maxOutdatedPercentage = 2

// HasVersion3 reports whether the ledger follows the rules of epoch.Version3.
func (p *Policy) HasVersion3() bool { return p.ProtocolVersion >= epoch.Version3 }

// HasVersion4 reports whether the ledger follows the rules of epoch.Version4.
func (p *Policy) HasVersion4() bool { return p.ProtocolVersion >= epoch.Version4 }

func newVersionProposal(action Action, version int) Proposal {
	return Proposal{Action: action, Name: ProtocolVersionName, Value: strconv.Itoa(version)}
}

// GetProtocolVersion returns the protocol version that p names, or 0.
func (p *Proposal) GetProtocolVersion() int {
	if version, err := strconv.Atoi(p.Value); err == nil && p.Name == ProtocolVersionName {
		return version
	}
	return 0
}

// getNewestVersion returns the protocol version that the ballot of v states.
func (v *voter) getNewestVersion() int {
	for _, vote := range v.Ballot {
		if vote.Proposal.Action == actionSupport {
			return vote.Proposal.GetProtocolVersion()
		}
	}
	return epoch.MinProtocolVersion
}

// CheckAuthorityVersions returns ErrNotReady unless all authorities run version. A quorum is not
// enough: the remaining authorities would apply older rules, and their states would diverge. One that has not
// returned from version 1 has applied no rules yet, and delays nothing.
func (l *Ledger) CheckAuthorityVersions(version int) error {
	for index := range l.state.Voters {
		if l.getPreviousHeader().IsVersion1() && l.GetSequence(index) == 0 {
			continue
		}
		if newest := l.state.Voters[index].getNewestVersion(); newest < version && version > l.Policy().ProtocolVersion {
			return fmt.Errorf("%w: authority %s runs protocol versions up to %d, expected %d", ErrNotReady, l.state.Authorities[index].Key, newest, version)
		}
	}
	return nil
}

// ProposeUpgrade returns the proposal that activates epoch.ProtocolVersion. isPossible is false if that
// version is in force, or if an authority does not run it.
func (l *Ledger) ProposeUpgrade() (_ Proposal, isPossible bool) {
	isNew := epoch.ProtocolVersion > l.Policy().ProtocolVersion
	return newVersionProposal(ActionSet, epoch.ProtocolVersion), isNew && l.CheckAuthorityVersions(epoch.ProtocolVersion) == nil
}

// IsAdopted reports whether nearly all active members, seatless providers included, run version. It is false
// while the roster is incomplete, because the missing peers can be the outdated ones. Those of version 1 cannot return.
func (l *Ledger) IsAdopted(version int) bool {
	if latest := l.GetLatestHeader(); latest == nil || !latest.IsVersion1() && !l.canDrawSeats() {
		return false
	}
	outdatedCount := 0
	for _, m := range l.state.Members {
		if !m.Versions.Contains(version) && (l.isActive(m) && m.countUnits() > 0 || l.findAgreedPort(m) != 0) {
			outdatedCount++
		}
		if 100*outdatedCount > maxOutdatedPercentage*l.RosterSize() {
			return false
		}
	}
	return l.RosterSize() > 0
}
