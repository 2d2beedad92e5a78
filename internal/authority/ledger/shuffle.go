package ledger

import (
	"fmt"
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/protocol/sampling"
)

// replicaTermEpochCount is the number of epochs after which a replica slot is redrawn. A longer term
// saves downloads of whole topics; a shorter one limits the advantage of attackers that never leave.
const replicaTermEpochCount = 8

// shuffler derives descriptors from a frozen roster and a seed.
//
// A draw ignores the seats that hosts hold in the cohorts that continue. Preferring hosts without a seat
// would balance the load, but liars that join just before the draw would then be preferred too.
type shuffler struct {
	*pendingShuffle
	seed [32]byte
}

// buildDescriptors returns the descriptors that shuffle draws for header. previous holds, for each cohort
// index of header, the cohort of the header before, or nil.
func buildDescriptors(header *epoch.Header, shuffle *pendingShuffle, previous []*epoch.Cohort) (descriptors []*epoch.Descriptor) {
	s := shuffler{shuffle, header.Seed}
	drawn := s.drawCohorts(min(header.Parameters.CohortSize, len(s.Roster)))
	running := slices.Clone(drawn)
	for index, cohort := range previous {
		if !slices.Contains(s.Indexes, index) {
			running = append(running, cohort.Members)
		}
	}
	allCoordinators := collectCoordinators(running...)
	isOnRoster := make(map[netip.AddrPort]bool, len(s.Roster))
	for i := range s.Roster {
		isOnRoster[s.Roster[i].Address] = true
	}

	for i, index := range s.Indexes {
		descriptor := &epoch.Descriptor{Epoch: header.Epoch, Index: index, Members: drawn[i]}
		descriptor.AggregateKey = aggregateSeatKeys(descriptor)
		// Coordinators are the busiest seats. They are spared replica work if half the roster remains.
		var excluded map[netip.AddrPort]bool
		for _, coordinators := range []map[netip.AddrPort]bool{collectCoordinators(drawn[i]), allCoordinators} {
			if 2*len(coordinators) <= len(isOnRoster) {
				excluded = coordinators
			}
		}
		descriptor.Replicas = make([]netip.AddrPort, min(header.Parameters.ReplicaPoolSize, len(isOnRoster)-len(excluded)))
		if previous[index] != nil {
			copy(descriptor.Replicas, previous[index].Replicas)
		}
		s.redrawReplicas(descriptor, func(address netip.AddrPort) bool { return isOnRoster[address] && !excluded[address] })
		descriptors = append(descriptors, descriptor)
	}
	return descriptors
}

// newPermutation returns a uniform permutation of the roster, independent of those with other arguments.
func (s shuffler) newPermutation(purpose string, number int) *sampling.Sequence {
	return sampling.NewSequence(codec.ComputeDigest("cohortnet/permutation/1", s.seed, purpose, number), []uint64{uint64(len(s.Roster))}, 0)
}

// drawCohorts deals consecutive elements of a permutation to the cohorts at s.Indexes. It starts another
// permutation when too few remain for a whole cohort, so a small roster shares its seats evenly.
func (s shuffler) drawCohorts(cohortSize int) [][]epoch.Member {
	cohorts := make([][]epoch.Member, len(s.Indexes))
	var permutation *sampling.Sequence
	for index := range cohorts {
		if index%(len(s.Roster)/cohortSize) == 0 {
			permutation = s.newPermutation("seats", index)
		}
		for range cohortSize {
			position, _ := permutation.Next()
			cohorts[index] = append(cohorts[index], s.Roster[position.Rank])
		}
	}
	return cohorts
}

// redrawReplicas replaces the holders in descriptor's pool that are not eligible or whose term has ended.
// The roster must have an eligible address for every slot.
func (s shuffler) redrawReplicas(descriptor *epoch.Descriptor, isEligible func(netip.AddrPort) bool) {
	pool := descriptor.Replicas
	var vacantSlots []int
	isHolder := make(map[netip.AddrPort]bool, len(pool))
	for slot, address := range pool {
		if isEligible(address) && (descriptor.Epoch+uint64(slot))%replicaTermEpochCount != 0 {
			isHolder[address] = true
		} else {
			vacantSlots = append(vacantSlots, slot)
		}
	}
	permutation := s.newPermutation("replicas", descriptor.Index)
	for position, ok := permutation.Next(); ok && len(vacantSlots) > 0; position, ok = permutation.Next() {
		if address := s.Roster[position.Rank].Address; isEligible(address) && !isHolder[address] {
			pool[vacantSlots[0]], vacantSlots = address, vacantSlots[1:]
			isHolder[address] = true
		}
	}
}

func collectCoordinators(cohorts ...[]epoch.Member) map[netip.AddrPort]bool {
	addresses := make(map[netip.AddrPort]bool)
	for _, members := range cohorts {
		for seat := range min(len(members), epoch.CoordinatorCount) {
			addresses[members[seat].Address] = true
		}
	}
	return addresses
}

func aggregateSeatKeys(descriptor *epoch.Descriptor) certificate.PublicKey {
	aggregate, err := certificate.AggregateKeys(descriptor.ListSeatKeys())
	if err != nil {
		panic(fmt.Sprintf("ledger: f+1 authorities voted for an invalid seat key: %v", err))
	}
	return aggregate
}
