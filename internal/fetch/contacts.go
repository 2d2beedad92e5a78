package fetch

import (
	"net/netip"
	"slices"
	"sync"

	"example.com/cohortnet/internal/epoch"
	"example.com/cohortnet/internal/resolver"
	"example.com/cohortnet/internal/wire"
)

// contactTable holds a few unverified member addresses for each cohort of one epoch. With them a
// client requests a snapshot while it is still fetching the cohort's descriptor.
type contactTable struct {
	mutex    sync.Mutex
	epoch    uint64
	byCohort [][]netip.AddrPort
}

// SampleContacts returns the value of wire.PinResponse.Contacts from the descriptors in cache, or
// nil unless most of them are cached.
func SampleContacts(cache *resolver.Resolver, header *epoch.Header) [][]netip.AddrPort {
	if len(header.Descriptors) > wire.MaxContactCohortCount {
		return nil
	}
	contacts, cachedCount := make([][]netip.AddrPort, len(header.Descriptors)), 0
	for index := range contacts {
		if cohort, _ := cache.GetCachedCohort(header, index); cohort != nil {
			contacts[index] = sampleAddresses(wire.ContactsPerCohort, ListReadMembers(cohort), nil)
			cachedCount++
		}
	}
	if 2*cachedCount <= len(contacts) {
		return nil
	}
	return contacts
}

// addContacts keeps the contacts that sender reported for the cohorts of header.
func (t *contactTable) addContacts(header *epoch.Header, sender netip.AddrPort, contacts [][]netip.AddrPort) {
	if len(contacts) != len(header.Descriptors) {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if header.Epoch != t.epoch || t.byCohort == nil {
		t.epoch, t.byCohort = header.Epoch, make([][]netip.AddrPort, len(contacts))
	}
	for index, addresses := range contacts {
		addresses = slices.Clone(addresses[:min(len(addresses), wire.ContactsPerCohort)])
		addresses = slices.DeleteFunc(addresses, func(address netip.AddrPort) bool { return !isInScope(address.Addr(), sender.Addr()) })
		if len(addresses) > 0 {
			t.byCohort[index] = addresses
		}
	}
}

// isInScope keeps a sender from directing requests to a kind of network that it is not on itself.
func isInScope(hint, sender netip.Addr) bool {
	if sender.IsLoopback() {
		return hint.IsLoopback()
	}
	return hint.IsGlobalUnicast() && hint.IsPrivate() == sender.IsPrivate()
}

// getContacts returns the contacts of one cohort of header. Callers must not modify them.
func (t *contactTable) getContacts(header *epoch.Header, index int) []netip.AddrPort {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if header.Epoch != t.epoch || index >= len(t.byCohort) {
		return nil
	}
	return t.byCohort[index]
}

// getCompleteEpoch returns the epoch for which every cohort has contacts, or 0.
func (t *contactTable) getCompleteEpoch() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if slices.ContainsFunc(t.byCohort, func(addresses []netip.AddrPort) bool { return len(addresses) == 0 }) {
		return 0
	}
	return t.epoch
}
