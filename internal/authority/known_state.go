package authority

import (
	"cmp"
	"errors"
	"slices"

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
		err := cmp.Or(checkVersionSupport(&proposal), s.CheckHeaderLifetime(&proposal))
		if proposal.Action == ledger.ActionSet {
			assignments = append(assignments, proposal)
		} else if !s.IsInForce(&proposal) {
			err = s.checkProposal(&proposal)
		}
		if err != nil {
			return err
		}
	}
	return s.CheckAssignments(assignments...)
}

// PreviewProposals returns the parameters and the authorities that would follow from proposals, which CheckProposals accepts.
func (s *KnownState) PreviewProposals(proposals []ledger.Proposal) (epoch.Parameters, epoch.AuthoritySet) {
	parameters, chain := s.Parameters, slices.Clone(s.genesis.Replacements)
	for _, proposal := range proposals {
		if proposal.Action == ledger.ActionSet {
			_ = parameters.SetValue(proposal.Name, proposal.Value) // fails only for protocol_version
		} else if replacement, err := ledger.BuildReplacement(s.genesis, chain, &proposal); err == nil {
			chain = append(chain, *replacement)
		}
	}
	return parameters, s.genesis.ListAuthoritySets(chain)[len(chain)]
}

func (s *KnownState) checkProposal(proposal *ledger.Proposal) error {
	if !proposal.ChangesAuthorities() {
		return s.CheckProposal(proposal)
	}
	_, err := ledger.BuildReplacement(s.genesis, s.genesis.Replacements, proposal)
	return err
}
