package rules

import (
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
)

// Invitation is the part of a verified invitation that the ledger enforces.
type Invitation struct {
	_           struct{} `cbor:",toarray"`
	Key         record.PublicKey
	MaxKeyCount uint32
	ExpiresAt   int64
}

// Scope names a set of keys that share a cap: an address range or an invitation.
type Scope struct {
	Prefix     netip.Prefix
	Invitation record.PublicKey
}

// Quota caps the keys of Scope.
type Quota struct {
	Scope       Scope
	maxKeyCount int
	refusal     message.Outcome
}

// GetSubnet returns the IPv4 /24 or the IPv6 /48 of address: the smallest globally routed ranges.
func GetSubnet(address netip.Addr) netip.Prefix { return MaskAddress(address, 24, 48) }

// GetHostPrefix returns the IPv4 address or the IPv6 /64 of address.
func GetHostPrefix(address netip.Addr) netip.Prefix { return MaskAddress(address, 32, 64) }

// MaskAddress returns the prefix of address that has the length for its IP version.
func MaskAddress(address netip.Addr, ipv4BitCount, ipv6BitCount int) netip.Prefix {
	if address.Is4() {
		return netip.PrefixFrom(address, ipv4BitCount).Masked()
	}
	return netip.PrefixFrom(address, ipv6BitCount).Masked()
}

// ListQuotas returns the caps against which a key counts, the widest last. invitation may be nil.
func ListQuotas(parameters *epoch.Parameters, address netip.Addr, invitation *Invitation) []Quota {
	if invitation != nil {
		return []Quota{{Scope{Invitation: invitation.Key}, int(invitation.MaxKeyCount), message.OutcomeInvitationLimit}}
	}
	return slices.DeleteFunc([]Quota{
		{Scope{Prefix: GetHostPrefix(address)}, parameters.MaxKeysPerAddress, message.OutcomeAddressLimit},
		{Scope{Prefix: GetSubnet(address)}, parameters.MaxKeysPerSubnet, message.OutcomeSubnetLimit},
	}, func(q Quota) bool { return q.maxKeyCount == 0 })
}

// KeyCounts holds the number of admitted keys of each scope that has any.
type KeyCounts map[Scope]int

// CountKey adds a key with quotas if delta is 1, and removes it if delta is -1.
func (c KeyCounts) CountKey(quotas []Quota, delta int) {
	for _, q := range quotas {
		c[q.Scope] += delta
		if c[q.Scope] == 0 {
			delete(c, q.Scope)
		}
	}
}

// EvaluateQuotas returns OutcomePending unless a key that moves from current to requested would exceed a cap.
func (c KeyCounts) EvaluateQuotas(current, requested []Quota) message.Outcome {
	for _, q := range requested {
		if c[q.Scope] >= q.maxKeyCount && !slices.Contains(current, q) {
			return q.refusal
		}
	}
	return message.OutcomePending
}
