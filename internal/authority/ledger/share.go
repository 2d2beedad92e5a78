package ledger

import (
	"example.com/cohortnet/internal/format/epoch"
)

// Tickets cannot be revoked, so the units that one origin can hold shrink with the square of the share of the
// network's units that other origins leave free: a dynamic threshold, after Choudhury and Hahne (1998). After k
// origins have taken all that they can, the free share is about 1/k, where a linear threshold leaves e^-k.
// The factors are multiples of a key's reserved units.
const (
	// originUnitFactor, per key that an origin may have, is its limit on an empty network. Its small hosts can add a half,
	// and its keys' reserved units one. By default that is 88% of cohort_capacity, so one subnet causes no further cohort.
	originUnitFactor = 2
	// smallOriginFactor is the least limit of an origin. Origins within it also get the last units of a full cohort.
	smallOriginFactor = 4
	// hostShareDivisor divides what the other small hosts of an origin leave of their common budget.
	hostShareDivisor = 4
)

// getOriginUnitCount returns the units that the origin of claim would hold after its grant to m.
func (l *Ledger) getOriginUnitCount(m *member, claim *Claim) int {
	o, slot := l.computeOrigin(claim).getScope(), m.getSlot(*claim.Topic)
	unitCount := l.getRequestedUnitCount(claim)
	switch o {
	case uncappedOrigin: // each key counts as an origin
		return unitCount + m.countUnits() - slot.Units.getCount()
	case slot.Origin.getScope():
		return unitCount + l.demand.originTotals[o] - slot.Units.getCount()
	default:
		return unitCount + l.demand.originTotals[o]
	}
}

// exceedsUnitLimit reports whether addedCount further units for m exceed the limit of claim's origin.
func (l *Ledger) exceedsUnitLimit(m *member, claim *Claim, addedCount int) bool {
	if !l.Policy().HasVersion3() {
		return m.countUnits()+addedCount > l.getKeyUnitLimit(m)
	}
	parameters, reservedCount, unitCount := l.Parameters(), l.getReservedUnitCount(), l.getOriginUnitCount(m, claim)
	keyCount := max(parameters.MaxKeysPerSubnet, epoch.DefaultMaxKeysPerSubnet)
	if claim.Invitation != nil {
		keyCount = max(keyCount, int(min(claim.Invitation.MaxKeyCount, MaxMemberCount)))
	}
	reserveCount, smallHostReserveCount := originUnitFactor*keyCount, keyCount/2
	if m.countUnits()+addedCount <= reservedCount {
		reserveCount += smallHostReserveCount + keyCount
	}
	maxTicketsPerKey := releasedSlotFactor * parameters.TopicSlotCount
	totalCount := int64(l.getMaxCohortCount() * deferralFactor * parameters.CohortCapacity)
	freeCount := min(max(totalCount-int64(l.demand.unitCount-l.demand.longUnitCount/2+addedCount-unitCount), 0), totalCount)
	getLimit := func(reserveCount int) int {
		return max(int(int64(reservedCount*reserveCount)*freeCount/totalCount*freeCount/totalCount), smallOriginFactor*reservedCount)
	}
	return unitCount > getLimit(max(reserveCount, maxTicketsPerKey)) && l.exceedsHostShare(m, claim, getLimit(smallHostReserveCount))
}

// exceedsHostShare reports whether the host of claim would exceed its share of budget. That budget is common to the small
// hosts of an origin, so a large host keeps no other out, even if it took its units while the origin's limit was higher.
func (l *Ledger) exceedsHostShare(m *member, claim *Claim, budget int) bool {
	host, slot := l.computeHostOrigin(claim), m.getSlot(*claim.Topic)
	if host == uncappedOrigin {
		return true
	}
	unitCount, freeCount := l.demand.hostTotals[host]+l.getRequestedUnitCount(claim), budget-l.demand.sumOtherSmallHosts(host)
	if slot.Origin == host {
		unitCount -= slot.Units.getCount()
	}
	return unitCount > min(max(freeCount/hostShareDivisor, smallOriginFactor*l.getReservedUnitCount()), freeCount, l.demand.getSmallHostLimit())
}

// isCohortFull reports whether a present or future cohort of claim's record lacks addedCount units for m. A cohort above
// maxReservedLoad is about to be relieved. Until then it serves only small origins, each up to one key's reserved units.
func (l *Ledger) isCohortFull(m *member, claim *Claim, addedCount int) bool {
	capacity, reservedCount := l.Parameters().CohortCapacity, l.getReservedUnitCount()
	position := epoch.ComputePosition(*claim.Topic, claim.Key)
	for _, tracked := range l.demand.layouts {
		index := tracked.layout.FindCohort(tracked.layout.FindShard(*claim.Topic, position))
		switch unitCount := tracked.unitCounts[index]; {
		case unitCount+addedCount > max(deferralFactor*capacity, addedCount):
			return true
		case !l.Policy().HasVersion3() || 100*unitCount <= maxReservedLoad*capacity:
		case l.getOriginUnitCount(m, claim) > smallOriginFactor*reservedCount,
			l.demand.sumOriginUnits(l.computeOrigin(claim), &tracked.layout, index)+addedCount > reservedCount:
			return true
		}
	}
	return false
}
