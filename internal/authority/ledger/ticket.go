package ledger

import (
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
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
	// releasedSlotFactor times topic_slot_count bounds a key's unexpired tickets, released ones included.
	releasedSlotFactor = 4
)

// topicSlot records the latest ticket of one key for one topic. The zero value is vacant.
type topicSlot struct {
	_         struct{} `cbor:",toarray"`
	Topic     record.TopicID
	ExpiresAt int64
	// RenewsAt is the time from which a claim extends the ticket.
	RenewsAt  int64
	UnitCount uint8
	// IsReleased is set once the key has stated that it no longer advertises Topic.
	IsReleased bool
	// Origin is that of the latest claim that added units. It does not follow a key that moves.
	Origin origin
	// IssuesAt is the result of queueTicket for the first ticket.
	IssuesAt int64
}

func (s topicSlot) isVacant() bool { return s.UnitCount == 0 }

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
		unitCount += int(slot.UnitCount)
	}
	return unitCount
}

type ticketState struct {
	TicketQueues   ticketQueues
	WaitingTickets waitingTickets `cbor:",omitempty"`
	Withdrawals    withdrawalSet  `cbor:",omitempty"`
}

// ticketAllocator divides the cohorts' capacity among the members. It owns member.Slots and member.InactivityVotes.
type ticketAllocator struct {
	state   *ticketState
	members memberMap
	demand  *demand
	// sharedUnitCount sums the units that keys have beyond their reserved ones.
	sharedUnitCount int

	block       *blockState
	policy      *Policy
	authorities *authorityRegistry
	headers     *headerChain
	roster      *roster
}

// recountTickets rebuilds the demand from the members and the parameters.
func (t *ticketAllocator) recountTickets() {
	t.demand, t.sharedUnitCount = newDemand(&t.policy.Parameters), 0
	for key, m := range t.members {
		t.countSharedUnits(m, 1)
		for _, slot := range m.Slots {
			t.demand.countSlot(key, slot, t.isActive(m), 1)
		}
	}
	t.trackHeaders()
}

func (t *ticketAllocator) trackHeaders() { t.demand.trackHeaders(t.headers.listUpcomingHeaders()) }

// getReservedUnitCount returns the units that every key can have: those of the most demanding record.
func (t *ticketAllocator) getReservedUnitCount() int {
	return epoch.CountUnits(record.MaxLength, t.policy.Parameters.MinLease)
}

// getSharedUnitLimit returns the units that all keys together can have beyond their reserved ones.
func (t *ticketAllocator) getSharedUnitLimit() int {
	capacity := t.policy.Parameters.CohortCapacity
	return min(sharedCohortCount*capacity, t.roster.getMaxCohortCount()*deferralFactor*capacity*maxSharedPercentage/100)
}

// getRequestedUnitCount returns the units of claim, which no record needs more of than the reserved ones.
func (t *ticketAllocator) getRequestedUnitCount(claim *Claim) uint8 {
	return uint8(min(int(claim.UnitCount), t.getReservedUnitCount()))
}

func (t *ticketAllocator) satisfiesTicketClaim(m *member, claim *Claim) bool {
	slot := m.getSlot(*claim.Topic)
	if claim.IsRelease() {
		return !slot.isBound(t.block.Time)
	}
	return !slot.IsReleased && t.block.Time < slot.RenewsAt && slot.UnitCount >= t.getRequestedUnitCount(claim)
}

// evaluateTicketClaim returns OutcomePending unless the ticket that claim asks for would exceed a limit.
// The renewal of a bound slot is never refused.
func (t *ticketAllocator) evaluateTicketClaim(m *member, claim *Claim) message.Outcome {
	parameters, now, slot := &t.policy.Parameters, t.block.Time, m.getSlot(*claim.Topic)
	if !slot.isBound(now) && (m.countBoundSlots(now) >= parameters.TopicSlotCount ||
		m.chooseSlot(*claim.Topic, now) >= releasedSlotFactor*parameters.TopicSlotCount) {
		return message.OutcomeTopicLimit
	}
	addedCount := int(t.getRequestedUnitCount(claim)) - int(slot.UnitCount)
	switch {
	case addedCount <= 0:
		return message.OutcomePending
	case t.exceedsUnitLimit(m, claim, addedCount):
		return message.OutcomeUnitLimit
	case t.isCohortFull(m, claim, addedCount), t.exceedsOriginShare(claim, addedCount), slot.isVacant() && t.isTicketQueueFull(claim):
		return message.OutcomeDeferred
	default:
		return message.OutcomePending
	}
}

// exceedsOriginShare reports whether claim's origin has used its share of a full shard that cannot split.
// Keys that are chosen for that shard could otherwise take all the units of its cohort.
func (t *ticketAllocator) exceedsOriginShare(claim *Claim, addedCount int) bool {
	shard := getDeepestShard(*claim.Topic, epoch.ComputePosition(*claim.Topic, claim.Key))
	if t.demand.shards[shard].unitCount+addedCount <= t.policy.Parameters.CohortCapacity {
		return false
	}
	return t.demand.origins[t.computeOrigin(claim)][shard]+addedCount > t.getReservedUnitCount()
}

// getKeyUnitLimit returns the units that m can have under protocol version 2, given those that other keys have.
func (t *ticketAllocator) getKeyUnitLimit(m *member) int {
	reservedCount, sharedLimit := t.getReservedUnitCount(), t.getSharedUnitLimit()
	limit := max(m.countUnits(), reservedCount) + max(sharedLimit-t.sharedUnitCount, 0)
	if 2*t.sharedUnitCount >= sharedLimit {
		return min(limit, scarceUnitFactor*reservedCount)
	}
	return limit
}

// grantTicketClaim binds, renews or releases the slot of claim's topic.
func (t *ticketAllocator) grantTicketClaim(m *member, claim *Claim) {
	parameters, now := &t.policy.Parameters, t.block.Time
	index, slot := m.chooseSlot(*claim.Topic, now), m.getSlot(*claim.Topic)
	if claim.IsRelease() {
		if !slot.isVacant() {
			slot.IsReleased = true
			t.setSlot(claim.Key, m, index, slot)
		}
		return
	}
	lifetime := parameters.TicketLifetime
	// Released tickets fill the key's regular slots, so this topic is probably short-lived too. Its
	// slot becomes vacant soon, unless the key renews the ticket.
	if slot.isVacant() && index >= parameters.TopicSlotCount {
		lifetime = parameters.MaxLease
	}
	if index == len(m.Slots) {
		m.Slots = append(m.Slots, topicSlot{})
	}
	if slot.isVacant() {
		slot.IssuesAt = t.queueTicket(claim)
	}
	// A later ticket triples the length of a compressed renewal, so a key must not obtain one for each renewal.
	if now >= slot.RenewsAt {
		slot.ExpiresAt = max(slot.ExpiresAt, max(now, slot.IssuesAt)+lifetime)
		m.ExpiresAt = max(m.ExpiresAt, slot.ExpiresAt)
		slot.RenewsAt = now + lifetime/4
	}
	// The previous ticket stays valid, so the units of a slot never decrease.
	if unitCount := t.getRequestedUnitCount(claim); unitCount > slot.UnitCount {
		slot.UnitCount = unitCount
		slot.Origin = t.computeOrigin(claim)
	}
	slot.Topic = *claim.Topic
	slot.IsReleased = false
	t.setSlot(claim.Key, m, index, slot)
}

// setSlot replaces a slot of key's member m and updates the derived counts.
func (t *ticketAllocator) setSlot(key record.PublicKey, m *member, index int, slot topicSlot) {
	t.countSharedUnits(m, -1)
	t.demand.countSlot(key, m.Slots[index], t.isActive(m), -1)
	m.Slots[index] = slot
	t.demand.countSlot(key, slot, t.isActive(m), 1)
	t.countSharedUnits(m, 1)
}

func (t *ticketAllocator) countSharedUnits(m *member, delta int) {
	t.sharedUnitCount += delta * max(m.countUnits()-t.getReservedUnitCount(), 0)
}

func (t *ticketAllocator) vacateExpiredSlots(key record.PublicKey, m *member) {
	for index, slot := range m.Slots {
		if !slot.isVacant() && slot.ExpiresAt <= t.block.Time {
			t.setSlot(key, m, index, topicSlot{})
		}
	}
}

// GetTicket returns the unsigned ticket for a claim that asks for one and evaluates to OutcomeGranted.
func (t *ticketAllocator) GetTicket(claim *Claim) *epoch.Ticket {
	m := t.members[claim.Key]
	index := m.findSlot(*claim.Topic)
	return &epoch.Ticket{Slot: uint16(index), ExpiresAt: m.Slots[index].ExpiresAt, UnitCount: m.Slots[index].UnitCount}
}

// ListCohortLoads returns the planned units of each cohort of the latest header.
func (t *ticketAllocator) ListCohortLoads() []int {
	if latest := t.headers.GetLatestHeader(); latest != nil {
		return slices.Clone(t.demand.layouts[latest.Generation].loads)
	}
	return nil
}
