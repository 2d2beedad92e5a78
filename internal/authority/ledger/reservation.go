package ledger

import (
	"cmp"
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
)

// Version1Admission is a key that the ledger of version 1 had admitted.
type Version1Admission struct {
	_          struct{} `cbor:",toarray"`
	Key        record.PublicKey
	Address    netip.Addr
	Invitation *rules.Invitation
	ExpiresAt  int64
}

// Reservations keeps the keys of version 1 counting against their caps until they check in again, or their admission
// expires. It is not part of the ledger, and only decides whether one authority votes. Each list has the latest expiry first.
type Reservations map[rules.Scope][]*Version1Admission

// NewReservations takes the parameters of the genesis, which version 1 could not change.
func NewReservations(parameters *epoch.Parameters, admissions []Version1Admission) Reservations {
	r := Reservations{}
	for index := range admissions {
		admission := &admissions[index]
		for _, q := range rules.ListQuotas(parameters, admission.Address, admission.Invitation) {
			r[q.Scope] = append(r[q.Scope], admission)
		}
	}
	for _, reserved := range r {
		slices.SortFunc(reserved, func(a, b *Version1Admission) int { return cmp.Compare(b.ExpiresAt, a.ExpiresAt) })
	}
	return r
}

// EvaluateClaim is l.EvaluateClaim, except that it refuses a new key that would displace one of version 1.
func (r Reservations) EvaluateClaim(l *Ledger, claim *Claim) message.Outcome {
	outcome := l.EvaluateClaim(claim)
	if len(r) == 0 || outcome != message.OutcomePending || l.state.Members[claim.Key] != nil {
		return outcome
	}
	quotas, keyCounts := l.listQuotas(claim.Address, claim.Invitation), rules.KeyCounts{}
	for _, q := range quotas {
		keyCounts[q.Scope] = l.keyCounts[q.Scope]
		for _, reserved := range r[q.Scope] {
			if reserved.ExpiresAt <= l.state.Time {
				break
			}
			if reserved.Key == claim.Key {
				return outcome
			}
			if l.state.Members[reserved.Key] == nil && !l.Policy().isBanned(reserved.Key, reserved.Address, reserved.Invitation) {
				keyCounts[q.Scope]++
			}
		}
	}
	return keyCounts.EvaluateQuotas(nil, quotas)
}
