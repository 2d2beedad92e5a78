package ledger

import (
	"iter"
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
	// Indexes holds the cohorts to draw, in ascending order. It is empty if Layout removes all that were due, or if only Lists or Sample are.
	Indexes []int
	// The header activates Lead after its publication, but not before PlannedAt.
	Lead      int64
	PlannedAt int64
	Roster    epoch.MemberList
	// Lists is nil unless the replica lists are drawn too.
	Lists *pendingLists `cbor:",omitempty"`
	// Sample is nil unless the roster is sampled.
	Sample *pendingSample `cbor:",omitempty"`
	rules.SeedRound
}

// getCandidates returns the hosts among which the seats and the vacant slots of the lists are drawn.
func (s *pendingShuffle) getCandidates() epoch.MemberList {
	if s.Sample != nil && s.Sample.HasCandidates {
		return s.Sample.Candidates
	}
	return s.Roster
}

// isForSampleOnly reports whether s seeds a sample, and draws neither seats nor lists.
func (s *pendingShuffle) isForSampleOnly() bool {
	return s.Sample != nil && s.Sample.Next != nil && len(s.Indexes) == 0 && s.Lists == nil
}

// iterateRoster yields each index of s.Roster, and whether that host is among getCandidates. Both are in key order.
func (s *pendingShuffle) iterateRoster() iter.Seq2[int, bool] {
	return func(yield func(int, bool) bool) {
		candidates := s.getCandidates()
		for index := range s.Roster {
			isCandidate := len(candidates) > 0 && candidates[0].IdentityKey == s.Roster[index].IdentityKey
			if isCandidate {
				candidates = candidates[1:]
			}
			if !yield(index, isCandidate) {
				return
			}
		}
	}
}

// getHostCount returns the RosterSize of the header that s draws.
func (s *pendingShuffle) getHostCount() int {
	if s.Sample != nil {
		return s.Sample.HostCount
	}
	return len(s.Roster)
}

func (l *Ledger) hasSeedKeys() bool { return l.state.SeedKeys.IsComplete(l.state.Authorities) }

// freezeRoster completes shuffle with the current roster and asks the authorities for its seed.
func (l *Ledger) freezeRoster(shuffle *pendingShuffle) {
	shuffle.Roster = l.buildRoster()
	shuffle.Sample = l.freezeSample()
	shuffle.Lists = l.planLists(shuffle)
	network, generation := l.genesis.NetworkID(), l.getNextGeneration()
	shuffle.SeedRound = l.state.SeedKeys.NewRound(codec.ComputeDigest("cohortnet/shuffle/2", network[:], generation, rules.HashRoster(shuffle.Roster)))
	l.state.Shuffle = shuffle
}

// buildDescriptors returns the descriptors that shuffle draws for header. previous holds, for each cohort
// index of header, the cohort of the header before, or nil.
func buildDescriptors(header *epoch.Header, shuffle *pendingShuffle, previous []*epoch.Cohort, cohortSize int) (descriptors []*epoch.Descriptor) {
	parameters := header.Parameters
	parameters.CohortSize = cohortSize
	shuffler := rules.NewShuffler(&parameters, shuffle.getCandidates(), header.Seed)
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
