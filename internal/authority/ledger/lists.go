package ledger

import (
	"cmp"
	"maps"
	"slices"

	"example.com/cohortnet/internal/authority/regions"
	"example.com/cohortnet/internal/authority/replicas"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

const (
	// The lists are drawn before their epoch ends if the roster has grown by growthPercentage, or if changePercentage
	// of its hosts have new round trips. After a loss of lossPercentage, they are drawn with the next cohort.
	lossPercentage, changePercentage, growthPercentage = 10, 20, 25
	// minListInterval is the least time, in milliseconds, between such draws. They wait as long for a rotation's header.
	minListInterval = 20_000
)

// listState complements the replica lists of the headers. It exists from protocol version 4 on.
type listState struct {
	// Addresses holds the lists of the draft and the two latest headers, by root.
	Addresses map[merkle.Hash]epoch.AddressList
	// Step is the replicas.Draw.Step of the latest draw, and DrawnAt and RosterSize are its time and its number of candidates.
	Step       uint64
	DrawnAt    int64
	RosterSize int
	// GrownRosterSize is the roster size for whose growth terms have ended.
	GrownRosterSize int
	// Regions is that of the latest draw, with the current authority indexes.
	Regions []epoch.Region
	// StripesChangedAt holds the time at which each topic whose epoch.StripeSet has a Widening got it.
	StripesChangedAt map[record.TopicID]int64
}

// pendingLists holds every input of a draw of the lists except the seed and the roster.
type pendingLists struct {
	Regions []epoch.Region
	// HostRegions holds the region of each element of the roster.
	HostRegions []uint8
	Stripes     []plannedList
}

// GetListAddresses returns a list of one of the two latest headers, or nil.
func (l *Ledger) GetListAddresses(info epoch.ListInfo) epoch.AddressList {
	if l.state.Lists == nil {
		return nil
	}
	return l.state.Lists.Addresses[info.Root]
}

// usesLists reports whether the next header that draws seats has lists.
func (l *Ledger) usesLists() bool {
	return l.Policy().HasVersion4() && l.Parameters().ReplicaPoolSize > 0
}

// lacksLists reports whether the latest header has no lists for the small topics, or for a topic that layout splits.
func (l *Ledger) lacksLists(layout *epoch.Layout) bool {
	previous := l.getPreviousHeader()
	return previous.SharedStripes == nil || len(previous.TopicStripes) < maxStripedTopicCount &&
		slices.ContainsFunc(layout.ListSplitTopics(), func(topic record.TopicID) bool { return previous.FindTopicStripes(topic) == nil })
}

// hasUnlistedHosts reports whether too many hosts have joined or moved for the lists to last until the epoch ends.
func (l *Ledger) hasUnlistedHosts() bool {
	s, size := &l.state, l.countCandidates()
	// The hosts of each new sample bring new round trips, although none has moved.
	hasMovedHosts := !l.hasPartialSample() && 100*s.Measurements.countAgreedChanges(s.Authorities) >= changePercentage*size
	return s.Lists != nil && s.Time >= s.Lists.DrawnAt+minListInterval && (100*size >= (100+growthPercentage)*s.Lists.RosterSize || hasMovedHosts)
}

// hasLostHosts reports whether too many hosts have left for the lists to last until the epoch ends.
func (l *Ledger) hasLostHosts() bool {
	return l.state.Lists != nil && 100*l.countCandidates() <= (100-lossPercentage)*l.state.Lists.RosterSize
}

// needsListHeader reports whether a header with layout that draws no seats must get a seed for its lists.
func (l *Ledger) needsListHeader(latest *epoch.Header, layout *epoch.Layout, hasLayoutChanged bool) bool {
	if !l.usesLists() || !latest.HasVersion4() || !l.canDrawSeats() || l.state.Governance.HasUnpublishedBans {
		return false
	}
	if hasLayoutChanged {
		return l.lacksLists(layout) || l.hasOutdatedStripes(layout)
	}
	return (l.lacksLists(layout) || l.hasUnlistedHosts() || l.hasOutdatedStripes(layout)) && len(l.getRotation(latest).listDueCohorts(latest, l.state.Time+minListInterval)) == 0
}

// planLists returns the inputs of the lists that shuffle draws, or nil if they remain. shuffle must have its roster and its candidates.
func (l *Ledger) planLists(shuffle *pendingShuffle) *pendingLists {
	s := &l.state
	hasMerge := slices.ContainsFunc(l.getPreviousHeader().TopicStripes, func(set epoch.StripeSet) bool {
		return !shuffle.Layout.IsSplit(epoch.GetRootShard(set.Topic))
	})
	isDue := slices.Contains(shuffle.Indexes, 0) || hasMerge || l.lacksLists(&shuffle.Layout) || l.hasUnlistedHosts() || l.hasLostHosts() || l.hasOutdatedStripes(&shuffle.Layout)
	if !isDue || !l.usesLists() || len(shuffle.getCandidates()) == 0 {
		return nil
	}
	hosts := s.Measurements.takeRoundTrips(shuffle.Roster)
	candidates := make([]epoch.RoundTrips, 0, len(shuffle.getCandidates()))
	for index, isCandidate := range shuffle.iterateRoster() {
		if isCandidate {
			candidates = append(candidates, hosts[index])
		}
	}
	centers := regions.Update(cmp.Or(s.Lists, &listState{}).Regions, candidates, len(s.Authorities))
	return &pendingLists{Regions: centers, HostRegions: regions.Assign(centers, hosts), Stripes: l.planStripes(&shuffle.Layout)}
}

// drawLists replaces the lists that header has inherited with those of shuffle, if it has any. header must have its seed and epoch.
func (l *Ledger) drawLists(header *epoch.Header, shuffle *pendingShuffle) {
	s, plan := &l.state, shuffle.Lists
	if !l.usesLists() {
		header.SetLists(nil, nil)
	}
	if plan == nil {
		return
	}
	candidateCount := len(shuffle.getCandidates())
	if s.Lists == nil {
		s.Lists = &listState{Addresses: make(map[merkle.Hash]epoch.AddressList), GrownRosterSize: candidateCount}
	}
	previousStep := s.Lists.Step
	s.Lists.advanceStep(header.Epoch-l.getPreviousHeader().Epoch, candidateCount)
	s.Lists.DrawnAt, s.Lists.RosterSize, s.Lists.Regions = s.Time, candidateCount, plan.Regions

	draws, infos := make([]replicas.Draw, len(plan.Regions)), make(map[epoch.ListID]epoch.ListInfo)
	for index, isCandidate := range shuffle.iterateRoster() {
		if draw := &draws[plan.HostRegions[index]]; isCandidate {
			draw.Hosts = append(draw.Hosts, shuffle.Roster[index].Address)
		} else {
			draw.OtherHosts = append(draw.OtherHosts, shuffle.Roster[index].Address)
		}
	}
	for region, draw := range draws {
		draw.Seed, draw.PreviousStep, draw.Step = codec.ComputeDigest("cohortnet/region-seed/1", header.Seed, region), previousStep, s.Lists.Step
		var previous []epoch.AddressList
		for _, planned := range plan.Stripes {
			previous, draw.Depths = append(previous, l.getInheritedAddresses(header, planned, uint8(region))), append(draw.Depths, planned.Depth)
		}
		for i, interleaved := range draw.UpdateLists(previous) {
			for part, addresses := range replicas.SplitList(interleaved, draw.Depths[i]) {
				info, _ := epoch.BuildListPages(addresses)
				infos[epoch.ListID{Stripe: plan.Stripes[i].getPart(part), Region: uint8(region)}] = info
				if info.Length > 0 {
					s.Lists.Addresses[info.Root] = addresses
				}
			}
		}
	}
	header.SetLists(plan.Regions, infos)
	s.Lists.commitWidenings(header, l.getPreviousHeader(), plan.Stripes, s.Time)
}

// advanceStep ends the terms of one step per epoch, and of one more for each growthPercentage by which the roster has
// exceeded its former sizes. The hosts that started a network would otherwise hold all fronts for replicas.TermCount epochs.
func (s *listState) advanceStep(epochCount uint64, rosterSize int) {
	s.Step += epochCount
	for 100*rosterSize >= (100+growthPercentage)*s.GrownRosterSize {
		s.GrownRosterSize += max(s.GrownRosterSize*growthPercentage/100, 1)
		s.Step++
	}
}

// removeObsoleteLists follows the publication of a header.
func (l *Ledger) removeObsoleteLists() {
	s, isListed := &l.state, make(map[merkle.Hash]bool)
	for _, signed := range l.listRecentHeaders() {
		for _, info := range signed.Header.IterateLists() {
			isListed[info.Root] = true
		}
	}
	if s.Lists != nil {
		maps.DeleteFunc(s.Lists.Addresses, func(root merkle.Hash, _ epoch.AddressList) bool { return !isListed[root] })
	}
}

// reindex converts the centers from the authority indexes of previous to those of current. It accepts a nil s.
func (s *listState) reindex(previous, current epoch.AuthoritySet) {
	if s == nil {
		return
	}
	s.Regions = slices.Clone(s.Regions) // headers share them
	for index, center := range s.Regions {
		if len(center) > 0 {
			s.Regions[index] = reindexByAuthority(center, previous, current, 0)
		}
	}
}
