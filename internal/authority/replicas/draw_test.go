package replicas

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
)

func newHosts(firstIndex, count int) (hosts []netip.AddrPort) {
	for index := firstIndex; index < firstIndex+count; index++ {
		hosts = append(hosts, netip.AddrPortFrom(netip.AddrFrom4([4]byte{1, byte(index >> 16), byte(index >> 8), byte(index)}), 7000))
	}
	return hosts
}

func drawLists(hosts []netip.AddrPort, previousStep, step uint64, previous []epoch.AddressList) []epoch.AddressList {
	draw := Draw{Hosts: hosts, Seed: codec.ComputeDigest("seed", previousStep, step), PreviousStep: previousStep, Step: step}
	return draw.UpdateLists(previous)
}

func countDistinct(addresses []netip.AddrPort) int {
	return len(slices.Compact(slices.SortedFunc(slices.Values(addresses), netip.AddrPort.Compare)))
}

func TestListsHaveDistinctHostsAndDisjointFronts(t *testing.T) {
	for hostCount, expectedLength := range map[int]int{0: 0, 1: 1, 7: 7, 100: 64, 600: 300, 5_000: 2048} {
		hosts, lists := newHosts(0, hostCount), make([]epoch.AddressList, 3)
		for step := range uint64(3) {
			lists = drawLists(hosts, step, step+1, lists)
			var fronts []netip.AddrPort
			for _, list := range lists {
				if len(list) != expectedLength || countDistinct(list) != expectedLength {
					t.Fatalf("hostCount=%d: length=%d, distinctCount=%d, expected %d", hostCount, len(list), countDistinct(list), expectedLength)
				}
				fronts = append(fronts, list[:hostCount/6]...)
			}
			if hostCount > minListLength && countDistinct(fronts) != len(fronts) {
				t.Errorf("hostCount=%d, step=%d: %d front slots have %d hosts", hostCount, step, len(fronts), countDistinct(fronts))
			}
		}
	}
}

func TestOnlyDepartedHostsAndEndedTermsAreReplaced(t *testing.T) {
	hosts := newHosts(0, 1_000)
	before := drawLists(hosts, 0, 0, make([]epoch.AddressList, 2))
	departed, remaining := hosts[:100], newHosts(100, 1_000)
	for _, stepCount := range []uint64{0, 1, 3, TermCount, 100} {
		after, changedCount := drawLists(remaining, 5, 5+stepCount, before), 0
		for slot, address := range after[1] {
			previous, hasTermEnded := before[1][slot], uint64(TermCount-(5+slot)%TermCount) <= stepCount
			if slices.Contains(departed, address) || address != previous && !hasTermEnded && !slices.Contains(departed, previous) {
				t.Errorf("stepCount=%d: slot=%d passed from %s to %s", stepCount, slot, previous, address)
			}
			if hasTermEnded && address != previous {
				changedCount++
			}
		}
		if expected := len(after[1]) * int(min(stepCount, TermCount)) / TermCount; changedCount < expected*95/100 {
			t.Errorf("stepCount=%d: changedCount=%d, expected about %d", stepCount, changedCount, expected)
		}
	}
}

// Honest hosts leave at 15% per hour, which is 1.25% per step, and the liars on 20% of the hosts never do.
// With endless terms, the liars would hold over 40% of the slots after these 8 hours.
func TestLiarsThatNeverLeaveGainFewSlots(t *testing.T) {
	const hostCount, liarCount, stepCount = 2_000, 400, 96
	random, hosts, lists := rand.New(rand.NewPCG(1, 1)), newHosts(0, hostCount), make([]epoch.AddressList, 1)
	liarSlotCount, slotCount := 0, 0
	for step := range uint64(stepCount) {
		for _, address := range newHosts(hostCount*int(step+1), (hostCount-liarCount)/80) {
			hosts[liarCount+random.IntN(hostCount-liarCount)] = address
		}
		lists = drawLists(hosts, step, step+1, lists)
		for _, address := range lists[0] {
			if slotCount++; address.Compare(hosts[liarCount-1]) <= 0 {
				liarSlotCount++
			}
		}
	}
	if share := float64(liarSlotCount) / float64(slotCount); share < 0.19 || share > 0.22 {
		t.Errorf("liarShare=%.3f, expected 0.19 to 0.22", share)
	}
}

func TestStepEndsAnEighthOfTheTermsOfEachStripe(t *testing.T) {
	const depth, stripeLength = 3, epoch.MaxReplicaPoolSize >> 3
	draw := Draw{Hosts: newHosts(0, 20_000), Depths: []uint8{depth}}
	before := draw.UpdateLists(make([]epoch.AddressList, 1))
	draw.Seed, draw.Step = [32]byte{1}, 1
	after := draw.UpdateLists(before)
	if countDistinct(after[0]) != stripeLength<<depth {
		t.Fatalf("distinctCount=%d, expected %d", countDistinct(after[0]), stripeLength<<depth)
	}
	formerLists := SplitList(before[0], depth)
	for stripe, list := range SplitList(after[0], depth) {
		changedCount := 0
		for slot, host := range list {
			if host != formerLists[stripe][slot] {
				changedCount++
			}
		}
		if changedCount > stripeLength/TermCount || changedCount < stripeLength/TermCount-2 {
			t.Errorf("stripe=%d: changedCount=%d, expected %d", stripe, changedCount, stripeLength/TermCount)
		}
	}
}
