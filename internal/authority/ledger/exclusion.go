package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// deferredBanInterval is the least time in milliseconds between two headers for the exclusions that claims cause.
const deferredBanInterval = 60_000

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

// mustWaitForCohorts reports whether claim is refused until no cohort bans its key. m is that key's member, or nil.
// A key that offers a seat is refused only tickets, because the draw that ends the ban can need it on the roster.
func (l *Ledger) mustWaitForCohorts(m *member, claim *Claim) bool {
	requestsTicket := claim.Topic != nil && !claim.IsRelease() && !claim.IsChange()
	return (requestsTicket || m == nil && claim.SeatKey == nil) && l.isBannedByCohorts(claim.Key)
}

// isBannedByCohorts reports whether a cohort of the newest header can refuse the records of key, which a ticket would not change.
// That outlasts an exclusion until each cohort is drawn again. Before a restart, the ledger's headers do not describe the running cohorts.
func (l *Ledger) isBannedByCohorts(key record.PublicKey) bool {
	latest := l.GetLatestHeader()
	if latest == nil || !l.Policy().HasVersion3() || l.getPendingRestart() != nil {
		return false
	}
	oldestGeneration := getOldestGeneration(latest.Cohorts)
	return l.state.Draft != nil && l.state.Draft.Header.IsBanned(key) || slices.ContainsFunc(l.state.Headers, func(signed epoch.SignedHeader) bool {
		return signed.Header.Generation >= oldestGeneration && signed.Header.IsBanned(key)
	})
}

func getOldestGeneration(cohorts []epoch.CohortInfo) uint64 {
	return slices.MinFunc(cohorts, func(a, b epoch.CohortInfo) int { return cmp.Compare(a.Generation, b.Generation) }).Generation
}

// getRecordExpiry returns the time until which the tickets of key can give it a live record, or 0 if it has none.
func (l *Ledger) getRecordExpiry(key record.PublicKey) int64 {
	expiresAt := max(l.state.Governance.FormerHolders[key].ExpiresAt, l.state.Governance.Version1RecordsExpireAt)
	if m := l.state.Members[key]; m != nil && len(m.Slots) > 0 {
		return max(expiresAt, m.ExpiresAt+l.Parameters().MaxLease)
	}
	return expiresAt
}

func (l *Ledger) addFormerHolder(key record.PublicKey, e exclusion) {
	if g := &l.state.Governance; g.Policy.HasVersion3() {
		if g.FormerHolders == nil {
			g.FormerHolders = make(map[record.PublicKey]exclusion)
		}
		g.FormerHolders[key] = e
	}
}

// checkVersion2Ban returns ErrNotReady if proposal is a ban that the rules of version 2 would now apply wrongly.
func (l *Ledger) checkVersion2Ban(proposal *Proposal) error {
	switch {
	case l.Policy().HasVersion3() || proposal.Action != ActionBan && proposal.Action != ActionRevoke:
		return nil
	case proposal.Subnet.Contains(netip.IPv4Unspecified()):
		return fmt.Errorf("%w: before %s=%d, subnet=%s would ban all invited keys without a seat", ErrNotReady, ProtocolVersionName, epoch.Version3, proposal.Subnet)
	case len(l.listUpcomingHeaders()) > 2:
		return fmt.Errorf("%w: two headers are not yet active", ErrNotReady)
	default:
		return nil
	}
}

// excludeKey ends the admission of key, and reports whether that voids tickets that no header has voided yet.
func (l *Ledger) excludeKey(key record.PublicKey, address netip.Addr, invitation *rules.Invitation) (isNew bool) {
	g, expiresAt := &l.state.Governance, l.getRecordExpiry(key)
	if m := l.state.Members[key]; m != nil {
		for index := range m.Slots {
			l.setSlot(key, m, index, topicSlot{})
		}
		l.countMember(key, m, -1)
		delete(l.state.Members, key)
		l.state.Measurements.deleteKey(key)
	}
	if _, isExcluded := g.Exclusions[key]; isExcluded || expiresAt == 0 {
		return false
	}
	delete(g.FormerHolders, key)
	g.Exclusions[key] = exclusion{Address: address, Invitation: invitation, ExpiresAt: expiresAt, Generation: l.getPreviousHeader().Generation + 1}
	return true
}

// excludeBannedKeys applies the policy's bans to every key that is admitted or can hold a ticket.
func (l *Ledger) excludeBannedKeys() {
	g := &l.state.Governance
	excludeIfBanned := func(key record.PublicKey, address netip.Addr, invitation *rules.Invitation) {
		if g.Policy.isBanned(key, address, invitation) && l.excludeKey(key, address, invitation) {
			g.HasUnpublishedBans = true
		}
	}
	for key, m := range l.state.Members {
		excludeIfBanned(key, m.Address, m.Invitation)
	}
	for key, e := range g.FormerHolders {
		excludeIfBanned(key, e.Address, e.Invitation)
	}
	for key := range g.Policy.BannedKeys {
		excludeIfBanned(key, netip.IPv4Unspecified(), nil)
	}
}

// causesExclusion reports whether the banned claim comes from a key that is admitted or can hold a ticket, such as one that
// has moved into a banned subnet. A key that the ledger does not know gets only an unused entry of the header's list.
func (l *Ledger) causesExclusion(claim *Claim) bool {
	g := &l.state.Governance
	_, isExcluded := g.Exclusions[claim.Key]
	_, isFormerHolder := g.FormerHolders[claim.Key]
	return g.Policy.HasVersion3() && !isExcluded &&
		(isFormerHolder || l.state.Members[claim.Key] != nil || g.Version1RecordsExpireAt > 0 && len(g.Exclusions) < epoch.MaxBannedKeyCount)
}

// publishDeferredBans is rate-limited, because a header with new bans recreates all cohorts, and peers choose when they claim.
func (l *Ledger) publishDeferredBans() {
	if g := &l.state.Governance; g.HasDeferredBans && l.state.Time >= g.NextDeferredBanAt {
		g.HasDeferredBans, g.HasUnpublishedBans, g.NextDeferredBanAt = false, true, l.state.Time+deferredBanInterval
	}
}

// removeEndedExclusions applies an unban only once every record that a cohort saved for the key has expired.
// A cohort that bans a key drops its withdrawals too, so an earlier unban would let a replay undo them.
func (l *Ledger) removeEndedExclusions() {
	g, oldestGeneration := &l.state.Governance, l.findOldestCohortGeneration()
	for key, e := range g.Exclusions {
		isLifted := !l.Policy().isBanned(key, e.Address, e.Invitation)
		if e.ExpiresAt > l.state.Time && (!isLifted || oldestGeneration < e.Generation || l.isListedAfter(key, oldestGeneration)) {
			continue
		}
		delete(g.Exclusions, key)
		if isLifted {
			l.startEpochEarly()
			l.addFormerHolder(key, e)
		}
	}
	maps.DeleteFunc(g.FormerHolders, func(_ record.PublicKey, e exclusion) bool { return e.ExpiresAt <= l.state.Time })
	if g.Version1RecordsExpireAt <= l.state.Time {
		g.Version1RecordsExpireAt = 0
	}
}

// findOldestCohortGeneration returns the generation of the oldest cohort that can have saved a live record, or 0 if that is unknown.
func (l *Ledger) findOldestCohortGeneration() uint64 {
	timestamp := l.state.Time - l.Parameters().MaxLease - minGenerationDuration
	for i := range slices.Backward(l.state.Headers) {
		if header := &l.state.Headers[i].Header; header.ActivatesAt <= timestamp {
			return getOldestGeneration(header.Cohorts)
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
