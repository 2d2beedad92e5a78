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

type banState struct {
	Exclusions map[record.PublicKey]exclusion
	// HasUnpublishedBans reports that no header lists the newest exclusions. Cohorts need one at once.
	HasUnpublishedBans bool
}

// banList holds the banned keys that cohorts must know.
type banList struct {
	state *banState

	block   *blockState
	policy  *Policy
	headers *headerChain
}

func (b *banList) hasUnpublishedBans() bool { return b.state.HasUnpublishedBans }

// publishBans adds the excluded keys to header, whose Seed must be final.
func (b *banList) publishBans(header *epoch.Header) {
	header.SetBannedKeys(b.listExcludedKeys())
	b.state.HasUnpublishedBans = false
}

// excludeMember makes the next header list key, whose member m holds tickets.
func (b *banList) excludeMember(key record.PublicKey, m *member) {
	b.state.Exclusions[key] = exclusion{
		Address: m.Address, Invitation: m.Invitation,
		ExpiresAt: m.ExpiresAt + b.policy.Parameters.MaxLease, Generation: b.headers.getPreviousHeader().Generation + 1,
	}
	b.state.HasUnpublishedBans = true
}

// ExclusionCount returns the number of banned keys that hold tickets. Headers list up to epoch.MaxBannedKeyCount.
func (b *banList) ExclusionCount() int { return len(b.state.Exclusions) }

func (b *banList) isBanned(claim *Claim) bool {
	_, isExcluded := b.state.Exclusions[claim.Key]
	return isExcluded || b.policy.isBanned(claim.Key, claim.Address, claim.Invitation)
}

// removeEndedExclusions applies an unban only once every record that a cohort saved for the key has expired.
// A cohort that bans a key drops its withdrawals too, so an earlier unban would let a replay undo them.
func (b *banList) removeEndedExclusions() (hasLiftedBan bool) {
	exclusions := b.state.Exclusions
	oldestGeneration := b.headers.findOldestCohortGeneration()
	for key, e := range exclusions {
		isLifted := !b.policy.isBanned(key, e.Address, e.Invitation)
		if e.ExpiresAt > b.block.Time && (!isLifted || oldestGeneration < e.Generation || b.headers.isListedAfter(key, oldestGeneration)) {
			continue
		}
		delete(exclusions, key)
		hasLiftedBan = hasLiftedBan || isLifted
	}
	return hasLiftedBan
}

// findOldestCohortGeneration returns the generation of the oldest cohort that can have saved a live record, or 0 if that is unknown.
func (h *headerChain) findOldestCohortGeneration() uint64 {
	timestamp := h.block.Time - h.policy.Parameters.MaxLease - minGenerationDuration
	for i := range slices.Backward(h.state.Headers) {
		if header := &h.state.Headers[i].Header; header.ActivatesAt <= timestamp {
			return slices.MinFunc(header.Cohorts, func(a, b epoch.CohortInfo) int { return cmp.Compare(a.Generation, b.Generation) }).Generation
		}
	}
	return 0
}

// isListedAfter reports whether the newest header bans key, and one since generation did not.
func (h *headerChain) isListedAfter(key record.PublicKey, generation uint64) bool {
	isListed := h.getPreviousHeader().IsBanned(key) || h.state.Draft != nil && h.state.Draft.Header.IsBanned(key)
	return isListed && slices.ContainsFunc(h.state.Headers, func(signed epoch.SignedHeader) bool {
		return signed.Header.Generation >= generation && !signed.Header.IsBanned(key)
	})
}

// listExcludedKeys returns the keys for a header. If they do not all fit, it keeps those whose removal would be
// an early unban. It then prefers those that were banned by ID, then those that expire last.
func (b *banList) listExcludedKeys() []record.PublicKey {
	// reservedCount further keys fit if they are banned by ID, so that a full list does not delay the ban of a leaked key.
	const reservedCount = 64
	keys := slices.Collect(maps.Keys(b.state.Exclusions))
	if len(keys) <= epoch.MaxBannedKeyCount {
		return keys
	}
	oldestGeneration := b.headers.findOldestCohortGeneration()
	priorities, preferredCount := make(map[record.PublicKey]int64, len(keys)), len(keys)
	for key, e := range b.state.Exclusions {
		switch {
		case b.headers.isListedAfter(key, oldestGeneration):
			priorities[key] = math.MaxInt64
		case b.policy.BannedKeys[key]:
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
