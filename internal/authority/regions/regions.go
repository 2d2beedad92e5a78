// Package regions groups hosts by their round trips to the authorities. It uses integers only and no
// randomness, so every authority finds the same regions. See journal/replica-lists.md.
package regions

import (
	"slices"

	"example.com/cohortnet/internal/format/epoch"
)

const (
	// radius is the largest distance, 40 ms, at which a host counts towards a region's center and size.
	radius = 10
	// A center follows its hosts only once they have moved it by more than centerTolerance.
	centerTolerance = 2
	// A region starts with foundingPercentage of the hosts and ends below retentionPercentage. Liars on 20%
	// of the hosts can therefore occupy at most 10 of the epoch.MaxRegionCount regions.
	foundingPercentage, retentionPercentage = 3, 2
	// minFoundingCount and minRetentionCount apply to small networks.
	minFoundingCount, minRetentionCount = 8, 6
	// maxSampleCount hosts determine the regions, and maxCandidateCount outliers are tried as each new center.
	maxSampleCount, maxCandidateCount = 4096, 64
)

// Update returns the regions that follow previous for hosts, whose elements have authorityCount round trips. A region
// keeps its index, and the result has at least one that is not vacant. Beyond maxSampleCount, the cost does not grow with hosts.
func Update(previous []epoch.Region, hosts []epoch.RoundTrips, authorityCount int) []epoch.Region {
	sample := slices.DeleteFunc(selectEvenly(hosts, maxSampleCount), func(host epoch.RoundTrips) bool { return !isMeasured(host) })
	regions := updateCenters(previous, sample, authorityCount)
	regions = addRegions(regions, sample, authorityCount)
	for len(regions) > 0 && regions[len(regions)-1] == nil {
		regions = regions[:len(regions)-1]
	}
	if len(regions) == 0 {
		return []epoch.Region{make(epoch.Region, authorityCount)}
	}
	return regions
}

// Assign returns the index of each host's nearest region. A host without a comparable measurement joins the largest one.
func Assign(regions []epoch.Region, hosts []epoch.RoundTrips) []uint8 {
	indexes, hostCounts := make([]uint8, len(hosts)), make([]int, len(regions))
	var unassigned []int
	for i, host := range hosts {
		if index, _ := host.FindRegion(regions); index >= 0 {
			indexes[i] = uint8(index)
			hostCounts[index]++
		} else {
			unassigned = append(unassigned, i)
		}
	}
	largest := uint8(slices.Index(hostCounts, slices.Max(hostCounts)))
	for _, i := range unassigned {
		indexes[i] = largest
	}
	return indexes
}

// isMeasured reports whether more than half of the authorities have measured host.
func isMeasured(host epoch.RoundTrips) bool {
	measuredCount := 0
	for _, roundTrip := range host {
		if roundTrip != 0 {
			measuredCount++
		}
	}
	return 2*measuredCount > len(host)
}

// selectEvenly returns up to maxCount evenly spaced elements of hosts in a new slice.
func selectEvenly(hosts []epoch.RoundTrips, maxCount int) []epoch.RoundTrips {
	selected := make([]epoch.RoundTrips, min(len(hosts), maxCount))
	for i := range selected {
		selected[i] = hosts[int64(i)*int64(len(hosts))/int64(len(selected))]
	}
	return selected
}

// updateCenters moves the centers of previous to their hosts. It vacates a region that has too few of them, or that has approached an earlier one.
func updateCenters(previous []epoch.Region, sample []epoch.RoundTrips, authorityCount int) []epoch.Region {
	members := make([][]epoch.RoundTrips, len(previous))
	for _, host := range sample {
		if index, distance := host.FindRegion(previous); distance <= radius {
			members[index] = append(members[index], host)
		}
	}
	regions := make([]epoch.Region, len(previous))
	for index, center := range previous {
		if len(members[index]) < max(len(sample)*retentionPercentage/100, min(minRetentionCount, len(sample)), 1) {
			continue
		}
		if median := computeMedian(members[index], authorityCount); !slices.EqualFunc(center, median, isWithinTolerance) {
			center = median
		}
		if _, distance := center.FindRegion(regions); distance > radius/2 {
			regions[index] = center
		}
	}
	return regions
}

func isWithinTolerance(a, b uint8) bool {
	return (a == 0) == (b == 0) && max(a, b)-min(a, b) <= centerTolerance
}

// addRegions starts a region at each large group of hosts that is outside the radius of all others, largest first.
func addRegions(regions []epoch.Region, sample []epoch.RoundTrips, authorityCount int) []epoch.Region {
	outliers := slices.DeleteFunc(slices.Clone(sample), func(host epoch.RoundTrips) bool {
		_, distance := host.FindRegion(regions)
		return distance <= radius
	})
	for range 2 * epoch.MaxRegionCount {
		group, minCount := findLargestGroup(outliers), max(len(sample)*foundingPercentage/100, minFoundingCount)
		if !slices.ContainsFunc(regions, func(center epoch.Region) bool { return center != nil }) {
			minCount = 1
		}
		index := slices.IndexFunc(regions, func(center epoch.Region) bool { return center == nil })
		if len(group) < minCount || index < 0 && len(regions) == epoch.MaxRegionCount {
			break
		}
		center := computeMedian(group, authorityCount)
		outliers = slices.DeleteFunc(outliers, func(host epoch.RoundTrips) bool { return host.ComputeDistance(center) <= radius })
		if _, distance := center.FindRegion(regions); distance <= radius {
			continue
		}
		if index < 0 {
			regions = append(regions, center)
		} else {
			regions[index] = center
		}
	}
	return regions
}

// findLargestGroup returns the hosts within radius of the candidate that has the most within half of it. The
// smaller distance keeps a host between two groups from joining them.
func findLargestGroup(hosts []epoch.RoundTrips) (group []epoch.RoundTrips) {
	var best epoch.RoundTrips
	bestCount := 0
	for _, candidate := range selectEvenly(hosts, maxCandidateCount) {
		neighborCount := 0
		for _, host := range hosts {
			if host.ComputeDistance(candidate) <= radius/2 {
				neighborCount++
			}
		}
		if neighborCount > bestCount {
			best, bestCount = candidate, neighborCount
		}
	}
	for _, host := range hosts {
		if host.ComputeDistance(best) <= radius {
			group = append(group, host)
		}
	}
	return group
}

// computeMedian returns, for each authority, the median of its measurements of hosts, or 0 without any.
func computeMedian(hosts []epoch.RoundTrips, authorityCount int) epoch.Region {
	center, measured := make(epoch.Region, authorityCount), make([]uint8, 0, len(hosts))
	for authority := range center {
		measured = measured[:0]
		for _, host := range hosts {
			if host[authority] != 0 {
				measured = append(measured, host[authority])
			}
		}
		if slices.Sort(measured); len(measured) > 0 {
			center[authority] = measured[len(measured)/2]
		}
	}
	return center
}
