package ledger

import (
	"net/netip"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// spec/roster-sample.md has the rules of the roster sample, and journal/sampled-roster.md the reasons.
const (
	// freezeAllowance, in milliseconds, covers the lead of a block's time and the error of an authority's clock.
	freezeAllowance = 3 * epoch.ClockAllowance
	// A sample starts once it has minFilledPercentage of the hosts that the active one shows, or one lead later.
	minFilledPercentage = 98
	// A sample with 1/thresholdStepDivisor more hosts than its target loses that fraction of its threshold.
	thresholdStepDivisor = 8
	// A time without blocks counts as an outage beyond 1/outageLeadDivisor of a sample's lead. A lying proposer causes shorter ones.
	outageLeadDivisor = 4
)

// sampleState exists from protocol version 4 on, once the ledger has held as many keys as a sample has hosts.
type sampleState struct {
	// Active selects the candidates for seats.
	Active epoch.RosterSample
	// Next is nil, or replaces Active from StartsAt on. Until then its hosts join.
	Next     *epoch.RosterSample
	StartsAt int64
}

// pendingSample holds what a shuffle freezes of a sampled roster.
type pendingSample struct {
	// Candidates holds the hosts among which the seats are drawn. Without HasCandidates, those are the whole roster.
	Candidates    epoch.MemberList
	HasCandidates bool
	// HostCount is the result of EstimateHostCount.
	HostCount int
	// Next is nil, or the sample that takes the shuffle's seed.
	Next *epoch.RosterSample
}

// GetLatestSample returns a copy of the newest roster sample, or nil if the roster is not sampled.
func (l *Ledger) GetLatestSample() *epoch.RosterSample {
	switch sample := l.state.Sample; {
	case sample == nil:
		return nil
	case sample.Next != nil:
		return new(*sample.Next)
	default:
		return new(sample.Active)
	}
}

// IsSampled reports whether the ledger omits idle peers.
func (l *Ledger) IsSampled() bool { return l.state.Sample != nil }

// EstimateHostCount returns the number of reachable hosts, including those outside the roster sample.
func (l *Ledger) EstimateHostCount() int {
	if l.state.Sample == nil {
		return l.RosterSize()
	}
	return l.estimateFromSample(&l.state.Sample.Active, l.slots.activeCount)
}

func (l *Ledger) estimateFromSample(sample *epoch.RosterSample, slotCount int) int {
	if sample.IsFull() {
		return l.RosterSize()
	}
	return int(min(uint64(slotCount)*epoch.FullThreshold/sample.Threshold, 1<<30))
}

// allowsSampling is false if invitations or caps on keys bound the hosts, because neither counts idle keys. The holder of an invitation
// could take its key to whichever address is selected. Where each key is a host, an address could fill its cap with selected keys.
func (l *Ledger) allowsSampling() bool {
	p := l.Parameters()
	hasCappedHosts := p.AllowPrivateAddresses && (p.MaxKeysPerAddress > 0 || p.MaxKeysPerSubnet > 0)
	return !p.RequireInvitation && !p.RequireSeatInvitation && !hasCappedHosts
}

// isFullSampleOversized reports whether the roster has no room for further hosts before the threshold has fallen.
func (l *Ledger) isFullSampleOversized() bool {
	return l.state.Sample.Active.IsFull() && l.allowsSampling() && l.RosterSize() >= 2*l.genesis.GetRosterSampleSize()
}

// freezeSample returns nil for a ledger that neither has nor starts a sample. It must follow buildRoster.
func (l *Ledger) freezeSample() *pendingSample {
	s := &l.state
	next := &epoch.RosterSample{Number: 1, Threshold: epoch.FullThreshold, FrozenAt: s.Time - freezeAllowance}
	if s.Sample == nil {
		if !l.getPreviousHeader().HasVersion4() || !l.Policy().HasVersion4() || l.MemberCount() < l.genesis.GetRosterSampleSize() {
			return nil
		}
		return &pendingSample{HostCount: l.RosterSize(), Next: next}
	}
	pending, active := &pendingSample{HostCount: l.EstimateHostCount()}, &s.Sample.Active
	if !active.IsFull() {
		pending.Candidates, pending.HasCandidates = l.listCandidates(), true
	}
	period := l.Parameters().GetSamplePeriod().Milliseconds()
	// The tolerance lets the same rotation draw the sample in every epoch.
	if isDue := s.Time >= active.FrozenAt+period-period/(2*maxRotationStepCount); s.Sample.Next == nil && (isDue || l.isFullSampleOversized()) {
		if next.Number = active.Number + 1; l.allowsSampling() {
			// A loss of hosts can be a partition, so the threshold at most doubles.
			next.Threshold = min(uint64(l.genesis.GetRosterSampleSize())*epoch.FullThreshold/uint64(max(pending.HostCount, 1)), 2*active.Threshold, epoch.FullThreshold)
			if pending.HostCount == 0 { // A full sample would admit the hosts that are fastest after the heal.
				next.Threshold = active.Threshold
			}
		}
		pending.Next = next
	}
	return pending
}

// listCandidates returns, in key order, the reachable member with the lowest key of each slot of the active sample.
func (l *Ledger) listCandidates() epoch.MemberList {
	active := &l.state.Sample.Active
	candidates, isListed := make(epoch.MemberList, 0, l.slots.activeCount), make(map[epoch.HostSlot]bool, l.slots.activeCount)
	for _, m := range l.reachable.members {
		if slot := l.Parameters().ComputeHostSlot(m.IdentityKey, m.Address.Addr()); active.SelectsSlot(slot) && !isListed[slot] {
			isListed[slot] = true
			candidates = append(candidates, m)
		}
	}
	return candidates
}

// drawSample gives seed to the sample that pending has frozen, if any. pending may be nil.
func (l *Ledger) drawSample(pending *pendingSample, seed [32]byte) {
	if pending == nil || pending.Next == nil {
		return
	}
	s, next := &l.state, *pending.Next
	if next.Seed = seed; s.Sample == nil {
		l.adoptSample(&next)
		return
	}
	s.Sample.Next, s.Sample.StartsAt = &next, s.Time+l.getJoinDuration()
	l.slots.nextCount = l.slots.countSelected(&next)
}

// adoptSample makes sample the active one, unless it is nil or the ledger has one that is as recent.
func (l *Ledger) adoptSample(sample *epoch.RosterSample) {
	if latest := l.GetLatestSample(); sample != nil && (latest == nil || latest.FrozenAt < sample.FrozenAt) {
		l.state.Sample = &sampleState{Active: *sample}
		l.recountSlots()
	}
}

// postponeSampleAfterOutage extends the lead of the next sample by a time without blocks, in which no host could join.
func (l *Ledger) postponeSampleAfterOutage(blockTime int64) {
	s := &l.state
	if s.Sample != nil && s.Sample.Next != nil && blockTime-s.Time > l.Parameters().GetSampleLead().Milliseconds()/outageLeadDivisor {
		s.Sample.StartsAt += blockTime - s.Time
	}
}

// advanceSample bounds the sizes of the samples, and starts the next one once its hosts have joined.
func (l *Ledger) advanceSample() {
	s, sample := &l.state, l.state.Sample
	if sample == nil {
		return
	}
	l.lowerThreshold(&sample.Active, &l.slots.activeCount)
	if sample.Next == nil {
		return
	}
	l.lowerThreshold(sample.Next, &l.slots.nextCount)
	l.postponeEmptySample()
	// The hosts of a pending draw must remain.
	if s.Time < sample.StartsAt || s.Shuffle != nil || s.Draft != nil {
		return
	}
	isFilled := 100*int64(l.estimateFromSample(sample.Next, l.slots.nextCount)) >= minFilledPercentage*int64(l.EstimateHostCount())
	if isFilled || s.Time >= sample.StartsAt+l.Parameters().GetSampleLead().Milliseconds() {
		previousHostCount := l.EstimateHostCount()
		*sample = sampleState{Active: *sample.Next}
		l.slots.activeCount, l.slots.nextCount = l.slots.nextCount, 0
		l.countNotices(min(previousHostCount-l.EstimateHostCount(), 0)) // Hosts that left the previous sample with notice can be back.
		l.evictIdleMembers()
	}
}

// lowerThreshold follows a network that has grown since sample was frozen. The hosts with the lowest hashes
// remain, whoever joined first, and all of them were seen before the seed.
func (l *Ledger) lowerThreshold(sample *epoch.RosterSample, slotCount *int) {
	if size := l.genesis.GetRosterSampleSize(); !sample.IsFull() && *slotCount > size+size/thresholdStepDivisor {
		sample.Threshold -= sample.Threshold / thresholdStepDivisor
		*slotCount = l.slots.countSelected(sample)
	}
}

// evictIdleMembers takes off the roster each host that is neither a candidate, nor holds a seat or a slot of a replica list.
// It deletes the keys that are then left with nothing.
func (l *Ledger) evictIdleMembers() {
	s, isSeated, isListed := &l.state, make(map[record.PublicKey]bool), make(map[netip.AddrPort]bool)
	for _, cohort := range l.cohorts {
		for seat := range cohort.Members {
			isSeated[cohort.Members[seat].IdentityKey] = true
		}
	}
	for _, info := range l.getPreviousHeader().IterateLists() {
		for _, address := range l.GetListAddresses(info) {
			isListed[address] = true
		}
	}
	for key, m := range s.Members {
		if m.SeatKey == nil && len(m.Slots) > 0 || isSeated[key] {
			continue
		}
		if port := l.findAgreedPort(m); port != 0 &&
			(isListed[netip.AddrPortFrom(m.Address, port)] || s.Sample.Active.SelectsSlot(l.Parameters().ComputeHostSlot(key, m.Address))) {
			continue
		}
		l.countMember(key, m, -1)
		s.Measurements.deleteKey(key)
		if len(m.Slots) == 0 {
			delete(s.Members, key)
			continue
		}
		m.SeatKey = nil
		clear(m.Ports)
		l.countMember(key, m, 1)
	}
}
