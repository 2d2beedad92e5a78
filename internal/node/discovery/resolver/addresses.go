package resolver

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"

	"example.com/cohortnet/internal/format/epoch"
)

// recentAddresses holds the last capacity distinct addresses that were added. It is safe for concurrent use.
type recentAddresses struct {
	capacity int

	mutex     sync.Mutex
	addresses []netip.AddrPort // oldest first
}

func (r *recentAddresses) addAddresses(added ...netip.AddrPort) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, address := range added {
		r.addresses = append(slices.DeleteFunc(r.addresses, func(known netip.AddrPort) bool { return known == address }), address)
	}
	r.addresses = slices.Delete(r.addresses, 0, max(len(r.addresses)-r.capacity, 0))
}

func (r *recentAddresses) listAddresses() []netip.AddrPort {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.addresses)
}

// SampleAddresses returns up to count of addresses, in random order.
func SampleAddresses(addresses []netip.AddrPort, count int) []netip.AddrPort {
	return sampleElements(addresses, count, func(address *netip.AddrPort) netip.AddrPort { return *address })
}

// ShuffleAddresses permutes addresses randomly, in place.
func ShuffleAddresses(addresses []netip.AddrPort) {
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
}

// SampleMembers returns the addresses of up to count of the members that serve reads, in random order.
func SampleMembers(cohort *epoch.Cohort, count int) []netip.AddrPort {
	return sampleElements(cohort.GetReadMembers(), count, func(member *epoch.Member) netip.AddrPort { return member.Address })
}

func sampleElements[Element any](elements []Element, count int, getAddress func(*Element) netip.AddrPort) []netip.AddrPort {
	sample := make([]netip.AddrPort, 0, min(count, len(elements)))
	for isTaken := make([]bool, len(elements)); len(sample) < cap(sample); {
		if index := rand.IntN(len(elements)); !isTaken[index] {
			isTaken[index] = true
			sample = append(sample, getAddress(&elements[index]))
		}
	}
	return sample
}

// FilterHints returns up to maxCount distinct addresses of hints. It omits those on a kind of network
// that sender is not on itself, so that sender cannot direct requests there.
func FilterHints(sender netip.AddrPort, hints []netip.AddrPort, maxCount int) (accepted []netip.AddrPort) {
	hints = hints[:min(len(hints), maxCount)]
	accepted = slices.Grow(accepted, len(hints))
	for _, hint := range hints {
		if isInScope(hint.Addr(), sender.Addr()) && !slices.Contains(accepted, hint) {
			accepted = append(accepted, hint)
		}
	}
	return accepted
}

func isInScope(hint, sender netip.Addr) bool {
	if sender.IsLoopback() {
		return hint.IsLoopback()
	}
	return hint.IsGlobalUnicast() && hint.IsPrivate() == sender.IsPrivate()
}
