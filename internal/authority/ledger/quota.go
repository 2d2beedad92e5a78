package ledger

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
)

// quotaScope names a set of keys that share a cap: an address range or an invitation.
type quotaScope struct {
	prefix     netip.Prefix
	invitation record.PublicKey
}

type quota struct {
	scope       quotaScope
	maxKeyCount int
	refusal     message.Outcome
}

// GetSubnet returns the IPv4 /24 or the IPv6 /48 of address: the smallest globally routed ranges.
func GetSubnet(address netip.Addr) netip.Prefix { return maskAddress(address, 24, 48) }

// getHostPrefix returns the IPv4 address or the IPv6 /64 of address.
func getHostPrefix(address netip.Addr) netip.Prefix { return maskAddress(address, 32, 64) }

func maskAddress(address netip.Addr, ipv4BitCount, ipv6BitCount int) netip.Prefix {
	if address.Is4() {
		return netip.PrefixFrom(address, ipv4BitCount).Masked()
	}
	return netip.PrefixFrom(address, ipv6BitCount).Masked()
}

// listQuotas returns the caps against which a key counts, the widest last.
func (l *Ledger) listQuotas(address netip.Addr, invitation *Invitation) []quota {
	if invitation != nil {
		return []quota{{quotaScope{invitation: invitation.Key}, int(invitation.MaxKeyCount), message.OutcomeInvitationLimit}}
	}
	parameters := l.Parameters()
	return slices.DeleteFunc([]quota{
		{quotaScope{prefix: getHostPrefix(address)}, parameters.MaxKeysPerAddress, message.OutcomeAddressLimit},
		{quotaScope{prefix: GetSubnet(address)}, parameters.MaxKeysPerSubnet, message.OutcomeSubnetLimit},
	}, func(q quota) bool { return q.maxKeyCount == 0 })
}

// origin is the fingerprint of a key's widest quotaScope.
type origin uint64

// uncappedOrigin belongs to the keys that count against no cap.
const uncappedOrigin origin = 0

func (l *Ledger) computeOrigin(claim *Claim) origin {
	quotas := l.listQuotas(claim.Address, claim.Invitation)
	if len(quotas) == 0 {
		return uncappedOrigin
	}
	scope := quotas[len(quotas)-1].scope
	digest := codec.ComputeDigest("cohortnet/origin/1", scope.prefix.Addr().AsSlice(), scope.invitation)
	return origin(binary.BigEndian.Uint64(digest[:]))
}

// evaluateQuotas returns OutcomePending unless claim would exceed a cap. m is nil for a new key.
func (l *Ledger) evaluateQuotas(m *member, claim *Claim) message.Outcome {
	var current []quota
	if m != nil {
		current = l.listQuotas(m.Address, m.Invitation)
	}
	for _, q := range l.listQuotas(claim.Address, claim.Invitation) {
		if l.keyCounts[q.scope] >= q.maxKeyCount && !slices.Contains(current, q) {
			return q.refusal
		}
	}
	return message.OutcomePending
}
