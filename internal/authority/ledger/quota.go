package ledger

import (
	"encoding/binary"
	"math"
	"net/netip"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/message"
)

func (l *Ledger) listQuotas(address netip.Addr, invitation *rules.Invitation) []rules.Quota {
	return rules.ListQuotas(l.Parameters(), address, invitation)
}

// CountSubnetKeys returns the number of admitted keys that count against the cap of address's subnet.
func (l *Ledger) CountSubnetKeys(address netip.Addr) int {
	return l.keyCounts[rules.Scope{Prefix: rules.GetSubnet(address)}]
}

// origin is the fingerprint of a key's widest rules.Scope.
type origin uint64

// uncappedOrigin belongs to the keys that count against no cap.
const uncappedOrigin origin = 0

func (l *Ledger) computeOrigin(claim *Claim) origin {
	quotas := l.listQuotas(claim.Address, claim.Invitation)
	if len(quotas) == 0 {
		return uncappedOrigin
	}
	scope := quotas[len(quotas)-1].Scope
	digest := codec.ComputeDigest("cohortnet/origin/1", scope.Prefix.Addr().AsSlice(), scope.Invitation)
	return origin(binary.BigEndian.Uint64(digest[:]))
}

// getScope returns o without the byte that computeHostOrigin sets.
func (o origin) getScope() origin { return o &^ math.MaxUint8 }

// computeHostOrigin returns the origin of claim with the index of its host in the last byte, from protocol version 3 on.
func (l *Ledger) computeHostOrigin(claim *Claim) origin {
	o, address := l.computeOrigin(claim), claim.Address.As16()
	switch {
	case o == uncappedOrigin || !l.Policy().HasVersion3():
		return o
	case claim.Address.IsUnspecified():
		return o.getScope() | origin(claim.Key[0])
	case claim.Address.Is4():
		return o.getScope() | origin(address[15])
	default:
		return o.getScope() | origin(address[6]^address[7])
	}
}

// evaluateQuotas returns OutcomePending unless claim would exceed a cap. m is nil for a new key.
func (l *Ledger) evaluateQuotas(m *member, claim *Claim) message.Outcome {
	var current []rules.Quota
	if m != nil {
		current = l.listQuotas(m.Address, m.Invitation)
	}
	return l.keyCounts.EvaluateQuotas(current, l.listQuotas(claim.Address, claim.Invitation))
}
