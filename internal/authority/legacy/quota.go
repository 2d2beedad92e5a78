package legacy

import (
	"net/netip"
	"slices"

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
}

// getSubnet returns the IPv4 /24 or the IPv6 /48 of address: the smallest globally routed ranges.
func getSubnet(address netip.Addr) netip.Prefix { return maskAddress(address, 24, 48) }

func maskAddress(address netip.Addr, ipv4BitCount, ipv6BitCount int) netip.Prefix {
	if address.Is4() {
		return netip.PrefixFrom(address, ipv4BitCount).Masked()
	}
	return netip.PrefixFrom(address, ipv6BitCount).Masked()
}

// listQuotas returns the caps against which a key counts.
func (l *Ledger) listQuotas(address netip.Addr, invitation *Invitation) []quota {
	if invitation != nil {
		return []quota{{quotaScope{invitation: invitation.Key}, int(invitation.MaxKeyCount)}}
	}
	parameters := &l.genesis.Parameters
	return slices.DeleteFunc([]quota{
		{quotaScope{prefix: maskAddress(address, 32, 64)}, parameters.MaxKeysPerAddress},
		{quotaScope{prefix: getSubnet(address)}, parameters.MaxKeysPerSubnet},
	}, func(q quota) bool { return q.maxKeyCount == 0 })
}

// isWithinQuotas reports whether claim exceeds no cap. m is nil for a new key.
func (l *Ledger) isWithinQuotas(m *member, claim *Claim) bool {
	var current []quota
	if m != nil {
		current = l.listQuotas(m.Address, m.Invitation)
	}
	for _, q := range l.listQuotas(claim.Address, claim.Invitation) {
		if l.keyCounts[q.scope] >= q.maxKeyCount && !slices.Contains(current, q) {
			return false
		}
	}
	return true
}
