package epoch

import (
	"math"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/certificate"
)

const (
	// MaxRegionCount bounds Header.Regions.
	MaxRegionCount = 16
	// RoundTripUnit is the resolution of a RoundTrips element.
	RoundTripUnit = 4 * time.Millisecond
	// UnknownDistance is the distance of two RoundTrips without a common measurement.
	UnknownDistance = math.MaxInt32
)

// RoundTrips holds a host's round trip to each authority, by authority index, in units of RoundTripUnit.
// An element is 0 if it was not measured.
type RoundTrips []uint8

// Region is the center of a group of hosts. An empty one is vacant, which keeps the indexes of the later ones.
type Region = RoundTrips

// QuantizeRoundTrip returns the RoundTrips element for a measured roundTrip. It is at least 1.
func QuantizeRoundTrip(roundTrip time.Duration) uint8 {
	return uint8(min(max((roundTrip+RoundTripUnit/2)/RoundTripUnit, 1), math.MaxUint8))
}

// ComputeDistance compares r with other, in units of RoundTripUnit. Of their differences by authority it omits the
// f that fit least, because f authorities may lie. The result is the range of the others plus half of their median:
// a difference that all authorities see can be a slow access link instead of another location.
func (r RoundTrips) ComputeDistance(other RoundTrips) int {
	differences := make([]int, 0, 16)
	for index := range min(len(r), len(other)) {
		if r[index] != 0 && other[index] != 0 {
			differences = append(differences, int(r[index])-int(other[index]))
		}
	}
	slices.Sort(differences)
	// A missing measurement counts as an omitted one.
	keptCount := min(len(differences), len(other)-certificate.ComputeFaultLimit(len(other)))
	distance := UnknownDistance
	for start := 0; keptCount > 0 && start+keptCount <= len(differences); start++ {
		kept := differences[start : start+keptCount]
		median := (kept[(keptCount-1)/2] + kept[keptCount/2]) / 2
		distance = min(distance, kept[keptCount-1]-kept[0]+max(median, -median)/2)
	}
	return distance
}

// FindRegion returns the index of the nearest of regions, and its distance. Without a comparable region, the index is -1.
func (r RoundTrips) FindRegion(regions []Region) (index, distance int) {
	index, distance = -1, UnknownDistance
	for candidate, center := range regions {
		if candidateDistance := r.ComputeDistance(center); candidateDistance < distance {
			index, distance = candidate, candidateDistance
		}
	}
	return index, distance
}
