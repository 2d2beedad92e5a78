package ledger

import (
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
)

// pendingShuffle holds every input of the next shuffle except the seed. Nothing in it but the
// shares changes, so an authority that learns the seed first cannot influence the cohorts.
type pendingShuffle struct {
	Layout epoch.Layout
	// Indexes holds the cohorts to draw, in ascending order. It is empty if Layout removes all that were due.
	Indexes []int
	// The header activates Lead after its publication, but not before PlannedAt.
	Lead      int64
	PlannedAt int64
	Roster    epoch.MemberList
	rules.SeedRound
}

func (s *scheduler) hasSeedKeys() bool {
	return s.state.SeedKeys.IsComplete(s.authorities.Authorities())
}

// freezeRoster completes shuffle with the current roster and asks the authorities for its seed.
func (s *scheduler) freezeRoster(shuffle *pendingShuffle) {
	shuffle.Roster = s.roster.buildRoster()
	network, generation := s.genesis.NetworkID(), s.headers.getPreviousHeader().Generation+1
	shuffle.SeedRound = s.state.SeedKeys.NewRound(codec.ComputeDigest("cohortnet/shuffle/2", network[:], generation, rules.HashRoster(shuffle.Roster)))
	s.state.Shuffle = shuffle
}

// buildDescriptors returns the descriptors that shuffle draws for header. previous holds, for each cohort
// index of header, the cohort of the header before, or nil.
func buildDescriptors(header *epoch.Header, shuffle *pendingShuffle, previous []*epoch.Cohort) (descriptors []*epoch.Descriptor) {
	shuffler := rules.NewShuffler(&header.Parameters, shuffle.Roster, header.Seed)
	drawn := shuffler.DrawCohorts(len(shuffle.Indexes))
	running := slices.Clone(drawn)
	for index, cohort := range previous {
		if !slices.Contains(shuffle.Indexes, index) {
			running = append(running, cohort.Members)
		}
	}
	allCoordinators := rules.CollectCoordinators(running...)
	for i, index := range shuffle.Indexes {
		var previousReplicas []netip.AddrPort
		if previous[index] != nil {
			previousReplicas = previous[index].Replicas
		}
		descriptor := &epoch.Descriptor{Epoch: header.Epoch, Index: index, Members: drawn[i]}
		shuffler.CompleteDescriptor(descriptor, previousReplicas, allCoordinators)
		descriptors = append(descriptors, descriptor)
	}
	return descriptors
}

// draftShuffle draws the cohorts of the pending shuffle with seed and drafts their header.
func (s *scheduler) draftShuffle(seed [32]byte) {
	shuffle := s.state.Shuffle
	s.state.Shuffle = nil
	header := s.headers.newHeader(shuffle.Layout, &s.policy.Parameters, max(s.block.Time+signingAllowance+shuffle.Lead, shuffle.PlannedAt))
	header.ProtocolVersion = s.policy.ProtocolVersion
	header.Seed = seed
	header.RosterSize = len(shuffle.Roster)
	if slices.Contains(shuffle.Indexes, 0) {
		header.Epoch++
	}
	if len(shuffle.Indexes) == len(header.Cohorts) {
		s.state.RotationOrigin = header.ActivatesAt
	}
	previous := make([]*epoch.Cohort, len(header.Cohorts))
	for index := range header.Cohorts {
		previous[index] = s.headers.cohorts[header.Cohorts[index].Descriptor]
	}
	for _, descriptor := range buildDescriptors(header, shuffle, previous) {
		info := epoch.NewCohortInfo(header, s.getRotation(header).planTerm(header, descriptor.Index), descriptor)
		header.Cohorts[descriptor.Index] = info
		s.headers.addDescriptor(codec.Encode(descriptor))
	}
	s.draftHeader(header)
}
