package follower

import (
	"net/netip"
	"slices"
)

// Each region has its own tree. The regions divide the roots and the direct replicas, so the members' load does not depend on their number.

// BackboneCount is the number of first replicas of a region that follow the members or the roots of other regions.
const BackboneCount = parentGroupSize

// CountDirectReplicas returns how many replicas of each of regionCount regions the members of a cohort with cohortSize seats serve ahead of lookups.
func CountDirectReplicas(cohortSize, regionCount int) int {
	return divideAmongRegions(directReplicasPerSeat*cohortSize, regionCount)
}

func divideAmongRegions(count, regionCount int) int {
	regionCount = max(regionCount, 1)
	return (count + regionCount - 1) / regionCount
}

func (p *Placement) countDirect() int { return CountDirectReplicas(p.CohortSize, p.RegionCount) }

// countRoots returns the number of replicas of the region that follow the members.
func (p *Placement) countRoots() int {
	return divideAmongRegions(max(2*p.CohortSize/5, parentGroupSize), p.RegionCount)
}

// countFirstLevel returns the number of replicas that have no group of parents in their own region.
func (p *Placement) countFirstLevel() int { return max(p.countRoots(), BackboneCount) }

// listNearestRoots returns the parents of a replica of the first level that is no root.
func (p *Placement) listNearestRoots() []netip.AddrPort {
	roots := slices.Clone(p.Replicas[:p.countRoots()])
	for _, backbone := range p.Backbones {
		roots = append(roots, backbone[:min(len(backbone), p.countRoots())]...)
	}
	return roots[:min(len(roots), parentGroupSize)]
}

// isBackboneChild reports whether the peer is a root, and address belongs to the first level of another region.
func (p *Placement) isBackboneChild(address netip.AddrPort) bool {
	return p.Index < p.countRoots() && slices.ContainsFunc(p.Backbones, func(backbone []netip.AddrPort) bool {
		return slices.Index(backbone, address) >= p.countRoots()
	})
}
