package ledger

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
)

const (
	// maxWithdrawalCount withdrawals take 55 MB of a snapshot.
	maxWithdrawalCount = codec.MaxArrayLength
	// withdrawalSweepInterval is the time between searches for expired withdrawals. Each is kept that much
	// beyond message.WithdrawalRetention, which also covers the difference between a peer's time and the ledger's.
	withdrawalSweepInterval = 60 * 60 * 1000
)

// registrationID is the start of a provider's position in a topic.
type registrationID [16]byte

func computeRegistrationID(key record.PublicKey, topic record.TopicID) registrationID {
	position := epoch.ComputePosition(topic, key)
	return registrationID(position[:])
}

type withdrawal struct {
	_      struct{} `cbor:",toarray"`
	Origin origin
	// Times holds what the key has stated, and RecordedAt the ledger's time at its latest statement.
	Times      message.WriteTimes
	RecordedAt int64
}

// withdrawalSet holds the latest withdrawal and change of each key in each topic. It outlasts tickets
// and admissions, so that a node that is restored from an old backup learns of its own later writes.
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
		return cmp.Or(a.newerCount-b.newerCount, cmp.Compare(b.RecordedAt, a.RecordedAt), bytes.Compare(a.id[:], b.id[:]))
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

// removeExpiredWithdrawals sweeps once per withdrawalSweepInterval. It must precede the update of SweptAt.
func (l *Ledger) removeExpiredWithdrawals() {
	if s := &l.state; s.Time/withdrawalSweepInterval > s.SweptAt/withdrawalSweepInterval {
		maps.DeleteFunc(s.Withdrawals, func(_ registrationID, stored withdrawal) bool {
			return s.Time > stored.RecordedAt+message.WithdrawalRetention+withdrawalSweepInterval
		})
	}
}

// hasNewWithdrawal reports whether claim states a later withdrawal or change than the recorded one.
func (l *Ledger) hasNewWithdrawal(claim *Claim) bool {
	if !l.Policy().HasVersion3() || claim.WithdrawnAt == 0 {
		return false
	}
	recorded := l.FindWriteTimes(claim.Key, *claim.Topic)
	return claim.advanceWriteTimes(recorded) != recorded
}

// advanceWriteTimes returns times with the one that c states.
func (c *Claim) advanceWriteTimes(times message.WriteTimes) message.WriteTimes {
	if c.IsRelease() {
		times.WithdrawnAt = max(times.WithdrawnAt, c.WithdrawnAt)
	} else {
		times.ChangedAt = max(times.ChangedAt, c.WithdrawnAt)
	}
	return times
}

func (l *Ledger) recordWithdrawal(claim *Claim) {
	if l.hasNewWithdrawal(claim) {
		times := claim.advanceWriteTimes(l.FindWriteTimes(claim.Key, *claim.Topic))
		added := withdrawal{Origin: l.computeOrigin(claim), Times: times, RecordedAt: l.state.Time}
		l.state.Withdrawals.addWithdrawal(computeRegistrationID(claim.Key, *claim.Topic), added, maxWithdrawalCount)
	}
}

// FindWriteTimes returns what key has stated about its writes to topic.
func (l *Ledger) FindWriteTimes(key record.PublicKey, topic record.TopicID) message.WriteTimes {
	return l.state.Withdrawals[computeRegistrationID(key, topic)].Times
}

// GetReactivationTime returns the end of the latest return to version 2, during which the ledger recorded no write, or 0.
func (l *Ledger) GetReactivationTime() int64 { return l.state.Governance.ReactivatedAt }

// getVoteSubject returns the value on which the votes for c must agree.
func (c *Claim) getVoteSubject() any {
	switch {
	case c.HasLongLease:
		return []any{c, c.WithdrawnAt, c.HasLongLease}
	case c.WithdrawnAt != 0:
		return []any{c, c.WithdrawnAt}
	default:
		return c
	}
}
