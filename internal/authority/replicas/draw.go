// Package replicas draws the replica lists of one region. The result depends only on its arguments, so every
// authority draws the same lists. See journal/replica-lists.md.
package replicas

import (
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/protocol/sampling"
)

const (
	// TermCount is the number of steps after which a slot is redrawn. In each step, the terms of an eighth of the slots end.
	TermCount = 8
	// minListLength is the number of hosts up to which a list has all of its region.
	minListLength = 64
)

// Draw holds the inputs that all lists of one region share.
type Draw struct {
	// Hosts holds the addresses of the region, one per host, in an order that was fixed before Seed.
	Hosts []netip.AddrPort
	// OtherHosts keep their slots until their terms end, but get no vacant one, and do not count for the lengths.
	OtherHosts []netip.AddrPort
	Seed       [32]byte
	// The terms of the steps after PreviousStep and up to Step end.
	PreviousStep, Step uint64
	// Depths is nil or has an element for each list, which then interleaves 2^depth stripes. A host serves only one of those.
	Depths []uint8
}

// ComputeListLength returns the length of each list of a region with hostCount hosts. Half of them remain
// candidates for vacant slots: a list of all hosts would give every vacancy to whoever joined last.
func ComputeListLength(hostCount int) int {
	return min(max(hostCount/2, min(hostCount, minListLength)), epoch.MaxListLength)
}

// computeLength returns the length of a list that interleaves 2^depth stripes of equal length.
func (d *Draw) computeLength(depth uint8) int {
	length := max(ComputeListLength(len(d.Hosts)), min(len(d.Hosts)/2, epoch.MaxListLength<<depth, epoch.MaxReplicaPoolSize))
	return length >> depth << depth
}

func (d *Draw) getDepth(listIndex int) uint8 {
	if d.Depths == nil {
		return 0
	}
	return d.Depths[listIndex]
}

// hasTermEnded reports whether a step of d ends the term of slot, in a list of depth. A step ends every TermCount-th term of each stripe.
func (d *Draw) hasTermEnded(slot int, depth uint8) bool {
	phase := uint64(slot>>depth + slot%(1<<depth))
	return (d.Step+phase)/TermCount != (d.PreviousStep+phase)/TermCount
}

// SplitList returns the lists of the 2^depth stripes that interleaved holds, in the order of their first slots.
func SplitList(interleaved epoch.AddressList, depth uint8) []epoch.AddressList {
	lists := make([]epoch.AddressList, 1<<depth)
	for slot, address := range interleaved {
		lists[slot%len(lists)] = append(lists[slot%len(lists)], address)
	}
	return lists
}

// UpdateLists returns the list that follows each of previous, whose elements are nil for new lists. A host keeps
// its slot until it leaves the region, its term ends, or the list gets too short for it. The *fronts* of all lists
// together have at most half of the hosts, and a vacancy in a front prefers the hosts that are in none.
// The cost is O(hosts + slots), except for regions in which the lists leave few such hosts.
func (d *Draw) UpdateLists(previous []epoch.AddressList) []epoch.AddressList {
	isPresent := make(map[netip.AddrPort]bool)
	for _, list := range previous {
		for _, address := range list {
			isPresent[address] = false
		}
	}
	for _, address := range slices.Concat(d.Hosts, d.OtherHosts) {
		if _, isListed := isPresent[address]; isListed {
			isPresent[address] = true
		}
	}
	lists, isInFront := make([]epoch.AddressList, len(previous)), make(map[netip.AddrPort]bool)
	frontLength := max(len(d.Hosts)/(2*max(len(lists), 1)), 1)
	for index := range lists {
		length := d.computeLength(d.getDepth(index))
		lists[index] = make(epoch.AddressList, length)
		for slot, address := range previous[index][:min(len(previous[index]), length)] {
			if isPresent[address] && !d.hasTermEnded(slot, d.getDepth(index)) {
				lists[index][slot] = address
				isInFront[address] = isInFront[address] || slot < frontLength
			}
		}
	}
	for index, list := range lists {
		front := list[:min(frontLength, len(list))]
		d.fillSlots(list, len(front), d.newPermutation("front", index), isInFront)
		d.fillSlots(list, len(list), d.newPermutation("rest", index), nil)
		for _, address := range front {
			isInFront[address] = true
		}
		// Only keys of a private network can share an address, and so leave a slot without a host.
		lists[index] = slices.DeleteFunc(list, func(address netip.AddrPort) bool { return !address.IsValid() })
	}
	return lists
}

func (d *Draw) newPermutation(purpose string, listIndex int) *sampling.Sequence {
	return sampling.NewSequence(codec.ComputeDigest("cohortnet/list-permutation/1", d.Seed, purpose, listIndex), []uint64{uint64(len(d.Hosts))}, 0)
}

// fillSlots gives the vacant ones of the first slotCount slots to the hosts of permutation that are neither in list nor excluded.
func (d *Draw) fillSlots(list epoch.AddressList, slotCount int, permutation *sampling.Sequence, isExcluded map[netip.AddrPort]bool) {
	isListed := make(map[netip.AddrPort]bool, len(list))
	for _, address := range list {
		isListed[address] = true
	}
	for slot := range slotCount {
		for !list[slot].IsValid() {
			position, ok := permutation.Next()
			if !ok {
				return
			}
			if address := d.Hosts[position.Rank]; !isListed[address] && !isExcluded[address] {
				list[slot], isListed[address] = address, true
			}
		}
	}
}
