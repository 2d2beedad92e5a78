package ledger

import (
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/protocol/risk"
)

const (
	// deferralFactor times cohort_capacity is the most units that tickets give one cohort.
	deferralFactor = 2
	// maxSeatsPerHost is the mean number of seats per host up to which cohorts are added.
	maxSeatsPerHost = 2
	// sharedCohortCount cohorts hold the units that keys take beyond their reserved ones.
	sharedCohortCount = epoch.MaxCohortCount / 2
	// maxSharedPercentage leaves a small roster room for reserved units.
	maxSharedPercentage = 75
	// scarceUnitFactor times the reserved units is a key's limit once half of the shared units are taken.
	scarceUnitFactor = 4
	// releasedSlotFactor times topic_slot_count is the number of topics that a key can use within one longest lease.
	releasedSlotFactor = 4
)

// topicSlot records the latest ticket of one key for one topic. The zero value is vacant.
type topicSlot struct {
	_         struct{} `cbor:",toarray"`
	Topic     record.TopicID
	ExpiresAt int64
	// RenewsAt is the time from which a claim extends the ticket.
	RenewsAt int64
	Units    slotUnits
	// IsReleased is set once the key has stated that it no longer advertises Topic.
	IsReleased bool
	// Origin is computeHostOrigin of the latest claim that added units. It does not follow a key that moves.
	Origin origin
	// IssuesAt is the result of queueTicket for the first ticket.
	IssuesAt int64
}

func (s topicSlot) isVacant() bool { return s.Units == 0 }

func (s topicSlot) isBound(now int64) bool { return s.ExpiresAt > now && !s.IsReleased }

func (m *member) findSlot(topic record.TopicID) int {
	return slices.IndexFunc(m.Slots, func(slot topicSlot) bool { return slot.Topic == topic && !slot.isVacant() })
}

// getSlot returns the slot of topic, or a vacant one.
func (m *member) getSlot(topic record.TopicID) topicSlot {
	if index := m.findSlot(topic); index >= 0 {
		return m.Slots[index]
	}
	return topicSlot{}
}

// chooseSlot returns the index of topic's slot, else of the first expired one, else len(m.Slots).
func (m *member) chooseSlot(topic record.TopicID, now int64) int {
	if index := m.findSlot(topic); index >= 0 {
		return index
	}
	if index := slices.IndexFunc(m.Slots, func(slot topicSlot) bool { return slot.ExpiresAt <= now }); index >= 0 {
		return index
	}
	return len(m.Slots)
}

func (m *member) countBoundSlots(now int64) (slotCount int) {
	for _, slot := range m.Slots {
		if slot.isBound(now) {
			slotCount++
		}
	}
	return slotCount
}

func (m *member) countUnits() (unitCount int) {
	for _, slot := range m.Slots {
		unitCount += slot.Units.getCount()
	}
	return unitCount
}

// getReservedUnitCount returns the units that every key can have: those of the most demanding record.
func (l *Ledger) getReservedUnitCount() int {
	return epoch.CountUnits(record.MaxLength, l.Parameters().MinLease)
}

// getMaxCohortCount returns the number of cohorts that the roster can fill.
func (l *Ledger) getMaxCohortCount() int {
	parameters := l.Parameters()
	count := min(max(maxSeatsPerHost*l.countCandidates()/parameters.CohortSize, parameters.CohortCount), epoch.MaxCohortCount)
	for count > parameters.CohortCount && count*l.getCohortSize(count) > maxSeatsPerHost*l.countCandidates() {
		count--
	}
	return count
}

// getCohortSize returns the seats of a cohort that is drawn for a layout with cohortCount cohorts.
func (l *Ledger) getCohortSize(cohortCount int) int {
	if !l.Policy().HasVersion4() {
		return l.Parameters().CohortSize
	}
	return risk.ComputeCohortSize(l.Parameters(), cohortCount)
}

// getSharedUnitLimit returns the units that all keys together can have beyond their reserved ones.
func (l *Ledger) getSharedUnitLimit() int {
	capacity := l.Parameters().CohortCapacity
	return min(sharedCohortCount*capacity, l.getMaxCohortCount()*deferralFactor*capacity*maxSharedPercentage/100)
}

// getShortTicketLifetime returns the lifetime of a key's first tickets beyond topic_slot_count. A key that uses one renews it
// within a longest lease, so it lasts through any outage of the directory that the cohorts survive.
func (l *Ledger) getShortTicketLifetime() int64 {
	parameters := l.Parameters()
	if !l.Policy().HasVersion3() {
		return parameters.MaxLease
	}
	return min(parameters.MaxLease+parameters.HeaderLifetime, parameters.TicketLifetime)
}

// getMaxSlotCount bounds a key's unexpired tickets, released ones included.
func (l *Ledger) getMaxSlotCount() int {
	parameters := l.Parameters()
	shortCount := int64((releasedSlotFactor-1)*parameters.TopicSlotCount) * l.getShortTicketLifetime() / parameters.MaxLease
	return int(min(int64(parameters.TopicSlotCount)+shortCount, releasedSlotFactor*epoch.MaxTopicSlotCount))
}

// getRequestedUnitCount returns the units of claim, which no record needs more of than the reserved ones.
func (l *Ledger) getRequestedUnitCount(claim *Claim) int {
	return min(int(claim.UnitCount), l.getReservedUnitCount())
}

func (l *Ledger) satisfiesTicketClaim(m *member, claim *Claim) bool {
	slot := m.getSlot(*claim.Topic)
	if claim.IsRelease() {
		return !slot.isBound(l.state.Time)
	}
	return !slot.IsReleased && l.state.Time < slot.RenewsAt && slot.Units.getCount() >= l.getRequestedUnitCount(claim) &&
		(!l.hasLongLease(claim.Key, slot) || l.asksForLongLease(claim))
}

// evaluateTicketClaim returns OutcomePending unless the ticket that claim asks for would exceed a limit.
// The renewal of a bound slot is never refused.
func (l *Ledger) evaluateTicketClaim(m *member, claim *Claim) message.Outcome {
	parameters, now, slot := l.Parameters(), l.state.Time, m.getSlot(*claim.Topic)
	if !slot.isBound(now) && (m.countBoundSlots(now) >= parameters.TopicSlotCount ||
		m.chooseSlot(*claim.Topic, now) >= l.getMaxSlotCount()) {
		return message.OutcomeTopicLimit
	}
	addedCount, addedLoad := l.getRequestedUnitCount(claim)-slot.Units.getCount(), l.countAddedLoad(slot, claim)
	switch {
	case addedLoad <= 0:
		return message.OutcomePending
	case addedCount > 0 && l.exceedsUnitLimit(m, claim, addedCount):
		return message.OutcomeUnitLimit
	case l.isCohortFull(m, claim, addedLoad), l.exceedsOriginShare(claim, addedLoad, max(addedCount, 0)), slot.isVacant() && l.isTicketQueueFull(claim):
		return message.OutcomeDeferred
	default:
		return message.OutcomePending
	}
}

// exceedsOriginShare reports whether claim's origin has used its share of a full shard that cannot split.
// Keys that are chosen for that shard could otherwise take all the units of its cohort.
func (l *Ledger) exceedsOriginShare(claim *Claim, addedLoad, addedCount int) bool {
	shard := getDeepestShard(*claim.Topic, epoch.ComputePosition(*claim.Topic, claim.Key))
	if l.demand.shards[shard].getReservedLoad()+addedLoad <= l.Parameters().CohortCapacity {
		return false
	}
	return l.demand.origins[l.computeOrigin(claim).getScope()][shard]+addedCount > l.getReservedUnitCount()
}

// getKeyUnitLimit returns the units that m can have under protocol version 2, given those that other keys have.
func (l *Ledger) getKeyUnitLimit(m *member) int {
	reservedCount, sharedLimit := l.getReservedUnitCount(), l.getSharedUnitLimit()
	limit := max(m.countUnits(), reservedCount) + max(sharedLimit-l.sharedUnitCount, 0)
	if 2*l.sharedUnitCount >= sharedLimit {
		return min(limit, scarceUnitFactor*reservedCount)
	}
	return limit
}

// grantTicketClaim binds, renews or releases the slot of claim's topic.
func (l *Ledger) grantTicketClaim(m *member, claim *Claim) {
	parameters, now := l.Parameters(), l.state.Time
	index, slot := m.chooseSlot(*claim.Topic, now), m.getSlot(*claim.Topic)
	if claim.IsRelease() {
		if !slot.isVacant() {
			slot.IsReleased = true
			l.setSlot(claim.Key, m, index, slot)
		}
		return
	}
	leaseFlag := l.grantLease(slot, claim)
	lifetime, renewalDelay := parameters.TicketLifetime, parameters.TicketLifetime/4
	// Released tickets fill the key's regular slots, so this topic is probably short-lived too. Its
	// slot becomes vacant sooner, unless the key renews the ticket.
	if slot.isVacant() && index >= parameters.TopicSlotCount {
		lifetime, renewalDelay = l.getShortTicketLifetime(), parameters.MaxLease/4
	}
	if index == len(m.Slots) {
		m.Slots = append(m.Slots, topicSlot{})
	}
	if slot.isVacant() {
		slot.IssuesAt = l.queueTicket(claim)
	}
	// A later ticket triples the length of a compressed renewal, so a key must not obtain one for each renewal.
	if now >= slot.RenewsAt {
		slot.ExpiresAt = max(slot.ExpiresAt, max(now, slot.IssuesAt)+lifetime)
		m.ExpiresAt = max(m.ExpiresAt, slot.ExpiresAt)
		slot.RenewsAt = now + renewalDelay
	}
	// The previous ticket stays valid, so the units of a slot never decrease.
	unitCount := max(l.getRequestedUnitCount(claim), slot.Units.getCount())
	if unitCount > slot.Units.getCount() {
		slot.Origin = l.computeHostOrigin(claim)
	}
	slot.Units = slotUnits(unitCount) | leaseFlag
	slot.Topic = *claim.Topic
	slot.IsReleased = false
	l.setSlot(claim.Key, m, index, slot)
}

// setSlot replaces a slot of key's member m and updates the derived counts.
func (l *Ledger) setSlot(key record.PublicKey, m *member, index int, slot topicSlot) {
	if previous := m.Slots[index]; len(l.state.ShortTickets) > 0 && !previous.isVacant() && (slot.isVacant() || slot.Topic != previous.Topic) {
		delete(l.state.ShortTickets, newSlotKey(key, previous.Topic))
	}
	l.countSharedUnits(m, -1)
	l.demand.countSlot(key, m.Slots[index], l.isActive(m), -1)
	m.Slots[index] = slot
	l.demand.countSlot(key, slot, l.isActive(m), 1)
	l.countSharedUnits(m, 1)
}

func (l *Ledger) countSharedUnits(m *member, delta int) {
	l.sharedUnitCount += delta * max(m.countUnits()-l.getReservedUnitCount(), 0)
}

func (l *Ledger) vacateExpiredSlots(key record.PublicKey, m *member) {
	for index, slot := range m.Slots {
		if !slot.isVacant() && slot.ExpiresAt <= l.state.Time {
			l.setSlot(key, m, index, topicSlot{})
		}
	}
}

// GetTicket returns the unsigned ticket for a claim that asks for one and evaluates to OutcomeGranted.
func (l *Ledger) GetTicket(claim *Claim) *epoch.Ticket {
	m := l.state.Members[claim.Key]
	index := m.findSlot(*claim.Topic)
	ticket := &epoch.Ticket{Slot: uint16(index), ExpiresAt: m.Slots[index].ExpiresAt, UnitCount: uint8(m.Slots[index].Units.getCount())}
	if l.hasLongLease(claim.Key, m.Slots[index]) {
		ticket.MinLease = epoch.LongLease
	}
	return ticket
}

// HoldsTicket reports whether key has an unexpired ticket for topic, released or not.
func (l *Ledger) HoldsTicket(key record.PublicKey, topic record.TopicID) bool {
	m := l.state.Members[key]
	return m != nil && m.getSlot(topic).ExpiresAt > l.state.Time
}

// BuildRebinding returns the claim that undoes the release of key's slot for topic and changes nothing else, or nil if it is not released.
func (l *Ledger) BuildRebinding(key record.PublicKey, topic record.TopicID) *Claim {
	m := l.state.Members[key]
	if m == nil || !m.getSlot(topic).IsReleased {
		return nil
	}
	return &Claim{
		Key: key, Address: m.Address, SeatKey: m.SeatKey, Invitation: m.Invitation, Versions: m.Versions,
		Topic: &topic, UnitCount: uint8(m.getSlot(topic).Units.getCount()), HasLongLease: l.hasLongLease(key, m.getSlot(topic)),
	}
}

// ListCohortLoads returns the planned units of each cohort of the latest header.
func (l *Ledger) ListCohortLoads() []int {
	if latest := l.GetLatestHeader(); latest != nil {
		return slices.Clone(l.demand.layouts[latest.Generation].loads)
	}
	return nil
}
