package ledger

import (
	"cmp"
	"maps"
	"math"
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// exclusion is a banned key whose tickets, or the records that they admitted, have not expired.
// Headers list these keys, because cohorts know neither a provider's address nor its invitation.
type exclusion struct {
	_          struct{} `cbor:",toarray"`
	Address    netip.Addr
	Invitation *rules.Invitation
	ExpiresAt  int64
	// Generation is that of the first header that lists the key.
	Generation uint64
}

// ExclusionCount returns the number of banned keys that hold tickets. Headers list up to epoch.MaxBannedKeyCount.
func (l *Ledger) ExclusionCount() int { return len(l.state.Governance.Exclusions) }

func (l *Ledger) isBanned(claim *Claim) bool {
	_, isExcluded := l.state.Governance.Exclusions[claim.Key]
	return isExcluded || l.Policy().isBanned(claim.Key, claim.Address, claim.Invitation)
}

// excludeBannedMembers ends the admission of the members that the policy bans.
func (l *Ledger) excludeBannedMembers() {
	policy, exclusions := l.Policy(), l.state.Governance.Exclusions
	for key, m := range l.state.Members {
		if !policy.isBanned(key, m.Address, m.Invitation) {
			continue
		}
		delete(l.state.Members, key)
		if len(m.Slots) > 0 {
			exclusions[key] = exclusion{
				Address: m.Address, Invitation: m.Invitation,
				ExpiresAt: m.ExpiresAt + policy.Parameters.MaxLease, Generation: l.getPreviousHeader().Generation + 1,
			}
			l.state.Governance.HasUnpublishedBans = true
		}
	}
}

// removeEndedExclusions applies an unban only once every record that a cohort saved for the key has expired.
// A cohort that bans a key drops its withdrawals too, so an earlier unban would let a replay undo them.
func (l *Ledger) removeEndedExclusions() {
	exclusions := l.state.Governance.Exclusions
	oldestGeneration := l.findOldestCohortGeneration()
	for key, e := range exclusions {
		isLifted := !l.Policy().isBanned(key, e.Address, e.Invitation)
		if e.ExpiresAt > l.state.Time && (!isLifted || oldestGeneration < e.Generation || l.isListedAfter(key, oldestGeneration)) {
			continue
		}
		delete(exclusions, key)
		if isLifted {
			l.startEpochEarly()
		}
	}
}

// findOldestCohortGeneration returns the generation of the oldest cohort that can have saved a live record, or 0 if that is unknown.
func (l *Ledger) findOldestCohortGeneration() uint64 {
	timestamp := l.state.Time - l.Parameters().MaxLease - minGenerationDuration
	for i := range slices.Backward(l.state.Headers) {
		if header := &l.state.Headers[i].Header; header.ActivatesAt <= timestamp {
			return slices.MinFunc(header.Cohorts, func(a, b epoch.CohortInfo) int { return cmp.Compare(a.Generation, b.Generation) }).Generation
		}
	}
	return 0
}

// isListedAfter reports whether the newest header bans key, and one since generation did not.
func (l *Ledger) isListedAfter(key record.PublicKey, generation uint64) bool {
	isListed := l.getPreviousHeader().IsBanned(key) || l.state.Draft != nil && l.state.Draft.Header.IsBanned(key)
	return isListed && slices.ContainsFunc(l.state.Headers, func(signed epoch.SignedHeader) bool {
		return signed.Header.Generation >= generation && !signed.Header.IsBanned(key)
	})
}

// listExcludedKeys returns the keys for a header. If they do not all fit, it keeps those whose removal would be
// an early unban. It then prefers those that were banned by ID, then those that expire last.
func (l *Ledger) listExcludedKeys() []record.PublicKey {
	// reservedCount further keys fit if they are banned by ID, so that a full list does not delay the ban of a leaked key.
	const reservedCount = 64
	keys := slices.Collect(maps.Keys(l.state.Governance.Exclusions))
	if len(keys) <= epoch.MaxBannedKeyCount {
		return keys
	}
	oldestGeneration := l.findOldestCohortGeneration()
	priorities, preferredCount := make(map[record.PublicKey]int64, len(keys)), len(keys)
	for key, e := range l.state.Governance.Exclusions {
		switch {
		case l.isListedAfter(key, oldestGeneration):
			priorities[key] = math.MaxInt64
		case l.Policy().BannedKeys[key]:
			priorities[key] = math.MaxInt64 - 1
		default:
			priorities[key] = e.ExpiresAt
			preferredCount--
		}
	}
	slices.SortFunc(keys, func(a, b record.PublicKey) int {
		return cmp.Or(cmp.Compare(priorities[b], priorities[a]), compareKeys(a, b))
	})
	return keys[:min(max(preferredCount, epoch.MaxBannedKeyCount), epoch.MaxBannedKeyCount+reservedCount)]
}
