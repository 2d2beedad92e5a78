package ledger

import (
	"errors"
	"fmt"
	"net/netip"
	"strings"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// ErrInForce reports a proposal that would change nothing.
var ErrInForce = errors.New("already in force")

// Action is the kind of a Proposal.
type Action string

// Values of Action, with the fields of Proposal that they use.
const (
	ActionSet     Action = "set"     // Name, Value
	ActionBan     Action = "ban"     // Key or Subnet
	ActionUnban   Action = "unban"   // Key or Subnet
	ActionRevoke  Action = "revoke"  // Key of an invitation
	ActionAdd     Action = "add"     // Key, Successor
	ActionRemove  Action = "remove"  // Key
	ActionReplace Action = "replace" // Key, Successor
	ActionMove    Action = "move"    // Key, Successor
	// actionSupport states in Value the newest protocol version that the voter runs. It never applies.
	actionSupport Action = "support"
	// actionLapse states in Value the time at which the votes after it in a ballot lapse. It never applies.
	actionLapse Action = "lapse"
)

// Proposal is a change that applies once more than two thirds of the authorities approve an equal value.
type Proposal struct {
	Action    Action           `json:"action"`
	Name      string           `json:"name,omitzero"`
	Value     string           `json:"value,omitzero"`
	Key       record.PublicKey `json:"key,omitzero"`
	Subnet    netip.Prefix     `json:"subnet,omitzero"`
	Successor epoch.Authority  `json:"successor,omitzero"`
}

// ParseBan returns the proposal with action for a peer ID, an IP address or a subnet in CIDR notation.
func ParseBan(action Action, text string) (Proposal, error) {
	text = strings.TrimSpace(text)
	if key, err := record.ParsePublicKey(text); err == nil {
		return Proposal{Action: action, Key: key}, nil
	}
	if address, err := netip.ParseAddr(text); err == nil {
		return Proposal{Action: action, Subnet: netip.PrefixFrom(address.Unmap(), address.Unmap().BitLen())}, nil
	}
	if subnet, err := netip.ParsePrefix(text); err == nil && !subnet.Addr().Is4In6() {
		return Proposal{Action: action, Subnet: subnet.Masked()}, nil
	}
	return Proposal{}, fmt.Errorf("%w: %.80q is not a peer ID, an IP address or a subnet such as 203.0.113.0/24", codec.ErrMalformed, text)
}

// GetSubject names what p changes. An operator approves at most one proposal per subject.
func (p *Proposal) GetSubject() string {
	switch {
	case p.Action == ActionSet:
		return p.Name
	case p.Action == ActionRevoke:
		return "invitation " + p.Key.String()
	case p.ChangesAuthorities():
		return "authority " + p.Key.String()
	case p.Subnet.IsValid():
		return p.Subnet.String()
	default:
		return p.Key.String()
	}
}

// ChangesAuthorities reports whether p adds, removes, replaces or moves an authority.
func (p *Proposal) ChangesAuthorities() bool {
	return p.Action == ActionAdd || p.Action == ActionRemove || p.Action == ActionReplace || p.Action == ActionMove
}

// String describes p to an operator.
func (p Proposal) String() string {
	summary := fmt.Sprint(p.Action, " ", p.GetSubject())
	switch p.Action {
	case ActionSet:
		return summary + "=" + p.Value
	case ActionAdd:
		return summary + " at " + FormatAddress(p.Successor)
	case ActionMove:
		return summary + " to " + FormatAddress(p.Successor)
	case ActionReplace:
		return fmt.Sprintf("%s with %s at %s", summary, p.Successor.Key, FormatAddress(p.Successor))
	default:
		return summary
	}
}

// FormatAddress returns the address at which peers reach authority, after its DNS name if it has one.
func FormatAddress(authority epoch.Authority) string {
	if authority.Host == "" {
		return authority.Address.String()
	}
	return fmt.Sprintf("%s (%s)", authority.Host, authority.Address)
}
