package regions

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
)

// roundTripMatrix holds the milliseconds between Europe, North America, Asia, South America and Oceania.
var roundTripMatrix = [5][5]int{{25, 100, 200, 200, 280}, {100, 40, 160, 130, 170}, {200, 160, 50, 300, 130}, {200, 130, 300, 35, 290}, {280, 170, 130, 290, 25}}

// newHosts puts host i in location i%locationCount. Each has up to 30 ms of access delay, and each measurement up to 15 ms of jitter.
func newHosts(random *rand.Rand, hostCount, locationCount int, authorityLocations []int) (hosts []epoch.RoundTrips) {
	for i := range hostCount {
		host, accessDelay := epoch.RoundTrips{}, random.IntN(30)
		for _, location := range authorityLocations {
			host = append(host, epoch.QuantizeRoundTrip(time.Duration(roundTripMatrix[i%locationCount][location]+accessDelay+random.IntN(15))*time.Millisecond))
		}
		hosts = append(hosts, host)
	}
	return hosts
}

// expectLocations requires a region for each location that holds at least minPercentage of its hosts.
func expectLocations(t *testing.T, regions []epoch.Region, hosts []epoch.RoundTrips, locationCount, minPercentage int) {
	t.Helper()
	counts, isUsed := make([][epoch.MaxRegionCount]int, locationCount), make(map[int]bool)
	for i, region := range Assign(regions, hosts) {
		counts[i%locationCount][region]++
	}
	for location := range counts {
		hostCount := slices.Max(counts[location][:])
		isUsed[slices.Index(counts[location][:], hostCount)] = true
		if 100*hostCount < minPercentage*len(hosts)/locationCount {
			t.Errorf("location=%d has hostCounts=%v in regions=%v", location, counts[location], regions)
		}
	}
	if len(isUsed) != locationCount {
		t.Errorf("%d locations are in %d of regions=%v", locationCount, len(isUsed), regions)
	}
}

func TestFourAuthoritiesSeparateFiveStableRegions(t *testing.T) {
	for omitted := range 5 {
		for _, hostCount := range []int{100, 5_000} {
			t.Run(fmt.Sprintf("omitted=%d/hostCount=%d", omitted, hostCount), func(t *testing.T) {
				random, locations := rand.New(rand.NewPCG(1, uint64(omitted))), slices.Delete([]int{0, 1, 2, 3, 4}, omitted, omitted+1)
				hosts := newHosts(random, hostCount, 5, locations)
				regions := Update(nil, hosts, 4)
				for range 3 {
					expectLocations(t, regions, hosts, 5, 98)
					assigned := Assign(regions, hosts[:5])
					hosts = newHosts(random, hostCount, 5, locations)
					next := Update(regions, hosts, 4)
					if len(next) != 5 || !slices.Equal(Assign(next, hosts[:5]), assigned) || hostCount > 100 && !reflect.DeepEqual(next, regions) {
						t.Errorf("regions=%v follow %v", next, regions)
					}
					regions = next
				}
			})
		}
	}
}

func TestLocalNetworkHasOneRegion(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, hostCount := range []int{0, 1, 4, 3_000} {
		hosts := make([]epoch.RoundTrips, hostCount)
		for i := range hosts {
			if i%10 != 1 { // The others are unmeasured.
				hosts[i] = epoch.RoundTrips{1 + uint8(random.IntN(4)), 1 + uint8(random.IntN(4)), 1 + uint8(random.IntN(4)), 1}
			}
		}
		if regions := Update(Update(nil, hosts, 4), hosts, 4); len(regions) != 1 || len(regions[0]) != 4 || slices.Contains(Assign(regions, hosts), 1) {
			t.Errorf("hostCount=%d: regions=%v, expected one", hostCount, regions)
		}
	}
}

func TestLyingAuthorityDividesNoRegion(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for liar := range 4 {
		hosts := newHosts(random, 2_000, 5, []int{0, 1, 2, 3})
		for _, host := range hosts {
			host[liar] = uint8(random.IntN(2) * (1 + 250*random.IntN(2)))
		}
		regions := Update(nil, hosts, 4)
		expectLocations(t, regions, hosts, 5, 90)
		if len(regions) != 5 {
			t.Errorf("liar=%d: regions=%v, expected 5", liar, regions)
		}
	}
}

func TestDelayedProbesLeaveRoomForEveryLocation(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var regions []epoch.Region
	// The liars start regions one after another, and leave in each as few hosts as retain it.
	for groupCount := 1; groupCount < 20; groupCount++ {
		hosts := newHosts(random, 800, 4, []int{0, 1, 2, 3})
		for i := range 200 {
			group := uint8(min(i/20, groupCount-1))
			hosts = append(hosts, epoch.RoundTrips{100 + 15*group, 250 - 15*group, 100, 250})
		}
		regions = Update(regions, hosts, 4)
	}
	if len(regions) <= 4 || len(regions) > 14 {
		t.Errorf("regionCount=%d, expected 5 to 14", len(regions))
	}
	hosts := newHosts(random, 1_000, 5, []int{0, 1, 2, 3})
	expectLocations(t, Update(regions, hosts, 4), hosts, 5, 98)
}

func TestEmptiedRegionLeavesOtherIndexesUnchanged(t *testing.T) {
	hosts := newHosts(rand.New(rand.NewPCG(1, 1)), 500, 5, []int{0, 1, 2, 3})
	regions := Update(nil, hosts, 4)
	remaining := slices.DeleteFunc(slices.Clone(hosts), func(host epoch.RoundTrips) bool { index, _ := host.FindRegion(regions); return index == 1 })
	next := Update(regions, remaining, 4)
	if expected := slices.Replace(slices.Clone(regions), 1, 2, nil); !reflect.DeepEqual(next, expected) {
		t.Errorf("regions=%v, expected %v", next, expected)
	}
	if restored := Update(next, hosts, 4); !slices.Equal(Assign(restored, hosts), Assign(regions, hosts)) {
		t.Errorf("regions=%v after the hosts returned, expected %v", restored, regions)
	}
}
