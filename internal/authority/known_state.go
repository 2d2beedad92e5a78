package authority

import (
	"cmp"
	"errors"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
)

// KnownState is the directory's state as an authority last saved it. Commands check proposals against it.
type KnownState struct {
	*Overview
	genesis *epoch.Genesis
}

// LoadKnownState reads the files of the authority in directory, which need not be running.
func LoadKnownState(directory string) (*KnownState, error) {
	overview, err := LoadOverview(directory)
	if err != nil {
		return nil, err
	}
	genesis, err := LoadCurrentGenesis(directory)
	return &KnownState{overview, genesis}, err
}

// IsInForce reports whether proposal would change nothing.
func (s *KnownState) IsInForce(proposal *ledger.Proposal) bool {
	return errors.Is(s.checkProposal(proposal), ledger.ErrInForce)
}

// CheckProposals returns why proposals cannot apply, or nil. It judges their parameters together.
func (s *KnownState) CheckProposals(proposals []ledger.Proposal) error {
	var assignments []ledger.Proposal
	for _, proposal := range proposals {
		err := cmp.Or(checkVersionSupport(&proposal), s.CheckVersionReturn(&proposal))
		if proposal.Action == ledger.ActionSet {
			assignments = append(assignments, proposal)
		} else if !s.IsInForce(&proposal) {
			err = cmp.Or(s.checkProposal(&proposal), checkSuccessorAddress(s.genesis, s.Authorities, &proposal))
		}
		if err != nil {
			return err
		}
	}
	return s.CheckAssignments(assignments...)
}

func (s *KnownState) checkProposal(proposal *ledger.Proposal) error {
	if !proposal.ChangesAuthorities() {
		return s.CheckProposal(proposal)
	}
	_, err := ledger.BuildReplacement(s.genesis, s.genesis.Replacements, proposal)
	return err
}
