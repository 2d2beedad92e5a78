package legacy

import (
	"fmt"
	"net/netip"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/protocol/sampling"
)

// replicaTermEpochCount is the number of epochs after which a replica slot is redrawn. A longer term
// saves downloads of whole topics; a shorter one limits the advantage of attackers that never leave.
const replicaTermEpochCount = 8

// shuffler derives the descriptors of one epoch from its roster and seed.
type shuffler struct {
	*pendingShuffle
	seed [32]byte
}

// buildDescriptors returns the encoded descriptors of shuffle. previous holds the cohorts of the epoch before.
func buildDescriptors(parameters *epoch.Parameters, shuffle *pendingShuffle, seed [32]byte, previous []*epoch.Cohort) [][]byte {
	s := shuffler{shuffle, seed}
	cohorts := s.drawCohorts(min(parameters.CohortSize, len(s.Roster)))
	isOnRoster := make(map[netip.AddrPort]bool, len(s.Roster))
	for i := range s.Roster {
		isOnRoster[s.Roster[i].Address] = true
	}
	allCoordinators := collectCoordinators(cohorts...)

	encoded := make([][]byte, len(cohorts))
	for index, members := range cohorts {
		// Coordinators are the busiest seats. They are spared replica work if half the roster remains.
		var excluded map[netip.AddrPort]bool
		for _, coordinators := range []map[netip.AddrPort]bool{collectCoordinators(members), allCoordinators} {
			if 2*len(coordinators) <= len(isOnRoster) {
				excluded = coordinators
			}
		}
		pool := make([]netip.AddrPort, min(parameters.ReplicaPoolSize, len(isOnRoster)-len(excluded)))
		if len(previous) == len(cohorts) {
			copy(pool, previous[index].Replicas)
		}
		s.redrawReplicas(index, pool, func(address netip.AddrPort) bool { return isOnRoster[address] && !excluded[address] })
		encoded[index] = codec.Encode(&epoch.Descriptor{
			Epoch: s.Epoch, Index: index, Members: members, AggregateKey: aggregateSeatKeys(members), Replicas: pool,
		})
	}
	return encoded
}

// newPermutation returns a uniform permutation of the roster, independent of those with other arguments.
func (s shuffler) newPermutation(purpose string, number int) *sampling.Sequence {
	return sampling.NewSequence(codec.ComputeDigest("cohortnet/permutation/1", s.seed, purpose, number), []uint64{uint64(len(s.Roster))}, 0)
}

// drawCohorts deals consecutive elements of a permutation to the cohorts. It starts another
// permutation when too few remain for a whole cohort, so a small roster shares its seats evenly.
func (s shuffler) drawCohorts(cohortSize int) [][]epoch.Member {
	cohorts := make([][]epoch.Member, s.Layout.CohortCount)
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

// redrawReplicas replaces the holders in pool that are not eligible or whose term has ended.
// At least len(pool) roster addresses must be eligible.
func (s shuffler) redrawReplicas(cohortIndex int, pool []netip.AddrPort, isEligible func(netip.AddrPort) bool) {
	var vacantSlots []int
	isHolder := make(map[netip.AddrPort]bool, len(pool))
	for slot, address := range pool {
		if isEligible(address) && (s.Epoch+uint64(slot))%replicaTermEpochCount != 0 {
			isHolder[address] = true
		} else {
			vacantSlots = append(vacantSlots, slot)
		}
	}
	permutation := s.newPermutation("replicas", cohortIndex)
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

func aggregateSeatKeys(members []epoch.Member) certificate.PublicKey {
	keys := make([]certificate.PublicKey, len(members))
	for seat := range members {
		keys[seat] = members[seat].SeatKey
	}
	aggregate, err := certificate.AggregateKeys(keys)
	if err != nil {
		panic(fmt.Sprintf("ledger: f+1 authorities voted for an invalid seat key: %v", err))
	}
	return aggregate
}
