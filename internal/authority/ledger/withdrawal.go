package ledger

import (
	"bytes"
	"cmp"
	"slices"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// maxWithdrawalCount withdrawals take 36 MB of a snapshot.
const maxWithdrawalCount = codec.MaxArrayLength

// registrationID is the start of a provider's position in a topic.
type registrationID [16]byte

func computeRegistrationID(key record.PublicKey, topic record.TopicID) registrationID {
	position := epoch.ComputePosition(topic, key)
	return registrationID(position[:])
}

type withdrawal struct {
	_           struct{} `cbor:",toarray"`
	Origin      origin
	WithdrawnAt int64
}

// withdrawalSet holds the released tickets that their keys have not claimed again. It outlasts tickets
// and admissions, so that a node that is restored from an old backup learns of its own withdrawal.
type withdrawalSet map[registrationID]withdrawal

// addWithdrawal keeps at most maxCount withdrawals.
func (s *withdrawalSet) addWithdrawal(id registrationID, added withdrawal, maxCount int) {
	if *s == nil {
		*s = make(withdrawalSet)
	}
	if len(*s) >= maxCount {
		s.evictWithdrawals(maxCount - maxCount/8)
	}
	(*s)[id] = added
}

// evictWithdrawals removes the oldest withdrawals of the origins that have the most, until keptCount
// remain. An origin with less than an equal share therefore loses none to a flood.
func (s *withdrawalSet) evictWithdrawals(keptCount int) {
	type candidate struct {
		withdrawal
		id registrationID
		// newerCount is the number of later withdrawals of the same origin.
		newerCount int
	}
	candidates := make([]candidate, 0, len(*s))
	for id, stored := range *s {
		candidates = append(candidates, candidate{withdrawal: stored, id: id})
	}
	compareCandidates := func(a, b candidate) int {
		return cmp.Or(a.newerCount-b.newerCount, cmp.Compare(b.WithdrawnAt, a.WithdrawnAt), bytes.Compare(a.id[:], b.id[:]))
	}
	slices.SortFunc(candidates, compareCandidates)
	countsByOrigin := make(map[origin]int)
	for index, c := range candidates {
		candidates[index].newerCount = countsByOrigin[c.Origin]
		countsByOrigin[c.Origin]++
	}
	slices.SortFunc(candidates, compareCandidates)
	for _, evicted := range candidates[keptCount:] {
		delete(*s, evicted.id)
	}
}

// trackWithdrawal records a granted claim for a ticket, or for its release.
func (t *ticketAllocator) trackWithdrawal(claim *Claim) {
	id := computeRegistrationID(claim.Key, *claim.Topic)
	if !claim.IsRelease() {
		delete(t.state.Withdrawals, id)
	} else if t.policy.HasVersion3() {
		t.state.Withdrawals.addWithdrawal(id, withdrawal{Origin: t.computeOrigin(claim), WithdrawnAt: t.block.Time}, maxWithdrawalCount)
	}
}

// FindWithdrawal returns the time at which key released its ticket for topic, or 0 if it has claimed one since.
func (t *ticketAllocator) FindWithdrawal(key record.PublicKey, topic record.TopicID) (withdrawnAt int64) {
	return t.state.Withdrawals[computeRegistrationID(key, topic)].WithdrawnAt
}
