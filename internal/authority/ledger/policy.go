package ledger

import (
	"fmt"
	"net/netip"
	"slices"
	"strconv"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// ProtocolVersionName is the name by which ActionSet activates a protocol version.
const ProtocolVersionName = "protocol_version"

// Policy is what the authorities have decided, except who they are.
type Policy struct {
	ProtocolVersion    int                       `json:"protocol_version"`
	Parameters         epoch.Parameters          `json:"parameters"`
	BannedKeys         map[record.PublicKey]bool `json:"banned_keys"`
	BannedSubnets      []netip.Prefix            `json:"banned_subnets"`
	RevokedInvitations map[record.PublicKey]bool `json:"revoked_invitations"`
}

func newPolicy(genesis *epoch.Genesis) Policy {
	return Policy{
		ProtocolVersion:    max(genesis.ProtocolVersion, epoch.MinProtocolVersion),
		Parameters:         genesis.Parameters,
		BannedKeys:         make(map[record.PublicKey]bool),
		BannedSubnets:      []netip.Prefix{},
		RevokedInvitations: make(map[record.PublicKey]bool),
	}
}

// CheckAssignments returns why the ActionSet proposals cannot all apply to p, in any order, or nil.
func (p Policy) CheckAssignments(proposals ...Proposal) error {
	for _, proposal := range proposals {
		if err := p.assignValue(proposal.Name, proposal.Value); err != nil {
			return err
		}
	}
	return p.Parameters.Validate()
}

func (p *Policy) assignValue(name, value string) error {
	if name == ProtocolVersionName {
		version, err := strconv.ParseUint(value, 10, 16)
		if err != nil || version < epoch.MinProtocolVersion {
			return fmt.Errorf("%w: %s=%s, expected a version from %d", codec.ErrMalformed, name, value, epoch.MinProtocolVersion)
		}
		p.ProtocolVersion = int(version)
		return nil
	}
	previous := p.Parameters
	if err := p.Parameters.SetValue(name, value); err != nil {
		return err
	}
	if reason := explainFixedParameter(name); reason != "" && p.Parameters != previous {
		return fmt.Errorf("parameter %s cannot change after the genesis: %s", name, reason)
	}
	if p.Parameters.GetCheckInInterval() != previous.GetCheckInInterval() { // it would follow epoch_duration_ms
		p.Parameters.CheckInInterval = previous.GetCheckInInterval().Milliseconds()
	}
	return nil
}

// explainFixedParameter returns why the named parameter must keep its value, or "" if it may change.
func explainFixedParameter(name string) string {
	switch name {
	case "max_lease_ms":
		return "cohorts keep a withdrawal for one longest lease, so a change could bring withdrawn records back"
	case "min_lease_ms":
		return "saved records and the leases that providers renew would become invalid"
	case "round_interval_ms":
		return "a cohort and its successors must agree on the times of their rounds"
	case "check_in_interval_ms":
		return "peers that have not yet learned of a change would be taken for absent"
	case "allow_private_addresses":
		return "only a node's own genesis file may allow traffic into its local network"
	default:
		return ""
	}
}

// CheckProposal returns why a proposal that leaves the authorities unchanged cannot apply, or nil.
func (p *Policy) CheckProposal(proposal *Proposal) error {
	var isInForce bool
	switch proposal.Action {
	case ActionSet:
		changed := *p
		if err := changed.assignValue(proposal.Name, proposal.Value); err != nil {
			return err
		}
		if err := changed.Parameters.Validate(); err != nil {
			return err
		}
		isInForce = changed.Parameters == p.Parameters && changed.ProtocolVersion == p.ProtocolVersion
	case ActionBan, ActionUnban:
		isBanned := p.BannedKeys[proposal.Key] || slices.Contains(p.BannedSubnets, proposal.Subnet)
		isInForce = isBanned == (proposal.Action == ActionBan)
	case ActionRevoke:
		isInForce = p.RevokedInvitations[proposal.Key]
	default:
		return fmt.Errorf("%w: unknown action=%.16q", codec.ErrMalformed, proposal.Action)
	}
	if isInForce {
		return ErrInForce
	}
	return nil
}

// applyProposal requires that CheckProposal accepts proposal.
func (p *Policy) applyProposal(proposal *Proposal) {
	switch hasSubnet := proposal.Subnet.IsValid(); {
	case proposal.Action == ActionSet:
		_ = p.assignValue(proposal.Name, proposal.Value) // checked
	case proposal.Action == ActionRevoke:
		p.RevokedInvitations[proposal.Key] = true
	case proposal.Action == ActionBan && hasSubnet:
		p.BannedSubnets = append(p.BannedSubnets, proposal.Subnet)
	case proposal.Action == ActionBan:
		p.BannedKeys[proposal.Key] = true
	case hasSubnet:
		p.BannedSubnets = slices.DeleteFunc(p.BannedSubnets, func(subnet netip.Prefix) bool { return subnet == proposal.Subnet })
	default:
		delete(p.BannedKeys, proposal.Key)
	}
}

func (p *Policy) isBanned(key record.PublicKey, address netip.Addr, invitation *rules.Invitation) bool {
	hasAddress := !address.IsUnspecified() || !p.HasVersion3()
	return p.BannedKeys[key] || invitation != nil && p.RevokedInvitations[invitation.Key] ||
		hasAddress && slices.ContainsFunc(p.BannedSubnets, func(subnet netip.Prefix) bool { return subnet.Contains(address) })
}
