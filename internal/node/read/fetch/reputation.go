package fetch

import (
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// banDuration follows an invalid proof, and failureBackoff a missing or late response.
	banDuration    = 30 * time.Minute
	failureBackoff = time.Minute

	maxAvoidedCount  = 512
	maxReliableCount = 8
)

// reputation remembers which servers answered and which failed. An avoided server is asked last
// rather than never: its responses are verified anyway, and a mistaken ban must not cost liveness.
type reputation struct {
	mutex        sync.Mutex
	avoidedUntil map[netip.AddrPort]time.Time
	reliable     []netip.AddrPort // most recent last
}

func newReputation() *reputation {
	return &reputation{avoidedUntil: map[netip.AddrPort]time.Time{}}
}

func (r *reputation) recordSuccess(server netip.AddrPort) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Now().After(r.avoidedUntil[server]) {
		r.reliable = append(removeAddress(r.reliable, server), server)
		r.reliable = slices.Delete(r.reliable, 0, max(len(r.reliable)-maxReliableCount, 0))
	}
}

// forgetServer stops preferring a server that is busy.
func (r *reputation) forgetServer(server netip.AddrPort) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reliable = removeAddress(r.reliable, server)
}

func (r *reputation) avoidServer(server netip.AddrPort, duration time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reliable = removeAddress(r.reliable, server)
	now := time.Now()
	// A full table drops the entries that expire soonest.
	for horizon := failureBackoff / 2; len(r.avoidedUntil) >= maxAvoidedCount; horizon *= 2 {
		maps.DeleteFunc(r.avoidedUntil, func(_ netip.AddrPort, until time.Time) bool { return until.Sub(now) < horizon })
	}
	if until := now.Add(duration); until.After(r.avoidedUntil[server]) {
		r.avoidedUntil[server] = until
	}
}

// listReliable returns, in random order, the servers that most recently answered. The client holds
// an address token for each, so their large responses take one round trip.
func (r *reputation) listReliable() []netip.AddrPort {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return sampleAddresses(maxReliableCount, r.reliable, nil)
}

// orderServers moves the avoided servers to the end of servers, in place, and returns it.
func (r *reputation) orderServers(servers []netip.AddrPort) []netip.AddrPort {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	var avoided []netip.AddrPort
	servers = slices.DeleteFunc(servers, func(server netip.AddrPort) bool {
		isAvoided := now.Before(r.avoidedUntil[server])
		if isAvoided {
			avoided = append(avoided, server)
		}
		return isAvoided
	})
	return append(servers, avoided...)
}

func removeAddress(addresses []netip.AddrPort, removed netip.AddrPort) []netip.AddrPort {
	return slices.DeleteFunc(addresses, func(address netip.AddrPort) bool { return address == removed })
}

// joinAddresses concatenates short lists and keeps the first occurrence of each address.
func joinAddresses(lists ...[]netip.AddrPort) []netip.AddrPort {
	all := slices.Concat(lists...)
	joined := all[:0]
	for _, address := range all {
		if !slices.Contains(joined, address) {
			joined = append(joined, address)
		}
	}
	return joined
}

// sampleAddresses returns up to count random elements of the concatenation of first and second.
func sampleAddresses(count int, first, second []netip.AddrPort) []netip.AddrPort {
	total := len(first) + len(second)
	sample := make([]netip.AddrPort, 0, min(count, total))
	for isTaken := make([]bool, total); len(sample) < cap(sample); {
		index := rand.IntN(total)
		switch {
		case isTaken[index]:
		case index < len(first):
			sample = append(sample, first[index])
		default:
			sample = append(sample, second[index-len(first)])
		}
		isTaken[index] = true
	}
	return sample
}
