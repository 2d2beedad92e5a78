package rules

import (
	"fmt"
	"net/netip"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/protocol/sampling"
)

// ReplicaTermEpochCount is the number of epochs after which a replica slot is redrawn. A longer term
// saves downloads of whole topics; a shorter one limits the advantage of attackers that never leave.
const ReplicaTermEpochCount = 8

// Shuffler derives descriptors from a frozen roster and a seed.
//
// A draw ignores the seats that hosts hold in the cohorts that continue. Preferring hosts without a seat
// would balance the load, but liars that join just before the draw would then be preferred too.
type Shuffler struct {
	parameters *epoch.Parameters
	roster     []epoch.Member
	isOnRoster map[netip.AddrPort]bool
	seed       [32]byte
}

// NewShuffler returns a shuffler for roster, which must not be empty.
func NewShuffler(parameters *epoch.Parameters, roster []epoch.Member, seed [32]byte) *Shuffler {
	s := &Shuffler{parameters: parameters, roster: roster, isOnRoster: make(map[netip.AddrPort]bool, len(roster)), seed: seed}
	for i := range roster {
		s.isOnRoster[roster[i].Address] = true
	}
	return s
}

// CompleteDescriptor adds the aggregate key and the replica pool to descriptor. The pool follows
// previousReplicas. allCoordinators covers all cohorts of the header.
func (s *Shuffler) CompleteDescriptor(descriptor *epoch.Descriptor, previousReplicas []netip.AddrPort, allCoordinators map[netip.AddrPort]bool) {
	descriptor.AggregateKey = aggregateSeatKeys(descriptor)
	// Coordinators are the busiest seats. They are spared replica work if half the roster remains.
	var excluded map[netip.AddrPort]bool
	for _, coordinators := range []map[netip.AddrPort]bool{CollectCoordinators(descriptor.Members), allCoordinators} {
		if 2*len(coordinators) <= len(s.isOnRoster) {
			excluded = coordinators
		}
	}
	descriptor.Replicas = make([]netip.AddrPort, min(s.parameters.ReplicaPoolSize, len(s.isOnRoster)-len(excluded)))
	copy(descriptor.Replicas, previousReplicas)
	s.redrawReplicas(descriptor, func(address netip.AddrPort) bool { return s.isOnRoster[address] && !excluded[address] })
}

// newPermutation returns a uniform permutation of the roster, independent of those with other arguments.
func (s *Shuffler) newPermutation(purpose string, number int) *sampling.Sequence {
	return sampling.NewSequence(codec.ComputeDigest("cohortnet/permutation/1", s.seed, purpose, number), []uint64{uint64(len(s.roster))}, 0)
}

// DrawCohorts deals consecutive elements of a permutation to cohortCount cohorts. It starts another
// permutation when too few remain for a whole cohort, so a small roster shares its seats evenly.
func (s *Shuffler) DrawCohorts(cohortCount int) [][]epoch.Member {
	cohorts, cohortSize := make([][]epoch.Member, cohortCount), min(s.parameters.CohortSize, len(s.roster))
	var permutation *sampling.Sequence
	for index := range cohorts {
		if index%(len(s.roster)/cohortSize) == 0 {
			permutation = s.newPermutation("seats", index)
		}
		for range cohortSize {
			position, _ := permutation.Next()
			cohorts[index] = append(cohorts[index], s.roster[position.Rank])
		}
	}
	return cohorts
}

// redrawReplicas replaces the holders in descriptor's pool that are not eligible or whose term has ended.
// The roster must have an eligible address for every slot.
func (s *Shuffler) redrawReplicas(descriptor *epoch.Descriptor, isEligible func(netip.AddrPort) bool) {
	pool := descriptor.Replicas
	var vacantSlots []int
	isHolder := make(map[netip.AddrPort]bool, len(pool))
	for slot, address := range pool {
		if isEligible(address) && (descriptor.Epoch+uint64(slot))%ReplicaTermEpochCount != 0 {
			isHolder[address] = true
		} else {
			vacantSlots = append(vacantSlots, slot)
		}
	}
	permutation := s.newPermutation("replicas", descriptor.Index)
	for position, ok := permutation.Next(); ok && len(vacantSlots) > 0; position, ok = permutation.Next() {
		if address := s.roster[position.Rank].Address; isEligible(address) && !isHolder[address] {
			pool[vacantSlots[0]], vacantSlots = address, vacantSlots[1:]
			isHolder[address] = true
		}
	}
}

// CollectCoordinators returns the set of the addresses that coordinate any of cohorts.
func CollectCoordinators(cohorts ...[]epoch.Member) map[netip.AddrPort]bool {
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
