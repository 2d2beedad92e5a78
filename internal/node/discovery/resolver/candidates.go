package resolver

import (
	"math/rand/v2"
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
)

const (
	// maxContactCount bounds the remembered peers. At 15% hourly churn, one of 64
	// is still online after 18 hours with probability 97%.
	maxContactCount = 64
	// hintCount bounds each list of addresses in a response.
	hintCount = 8
	// maxAttemptCount bounds the peers that one fetch asks.
	maxAttemptCount = 48
	// authorityInterval makes every fourth attempt of a fetch go to an authority.
	authorityInterval = 4
)

// candidateQueue orders the addresses that one fetch asks. It rotates over three
// sources, so that neither false hints nor dead contacts can starve the others.
type candidateQueue struct {
	hints       []netip.AddrPort // likely holders first; mostly unverified
	peers       []netip.AddrPort
	authorities []netip.AddrPort
	taken       map[netip.AddrPort]bool
}

func (r *Resolver) newCandidateQueue(holders []netip.AddrPort) *candidateQueue {
	authorities := r.config.Genesis.ListAuthorityAddresses(r.GetLatestHeader())
	// Bootstrap addresses precede most contacts, which may all be dead after a long absence.
	peers := slices.Concat(r.SamplePeers(), shuffle(slices.Clone(r.config.BootstrapAddresses)), shuffle(r.ListContacts()))
	return &candidateQueue{holders, peers, shuffle(authorities), make(map[netip.AddrPort]bool)}
}

func (q *candidateQueue) addHints(response *message.ResolveResponse) {
	q.hints = slices.Concat(response.Holders, q.hints, response.Peers)
}

func (q *candidateQueue) takeNext() (netip.AddrPort, bool) {
	sources := [...]*[]netip.AddrPort{&q.hints, &q.peers, &q.authorities}
	switch len(q.taken) % authorityInterval {
	case authorityInterval - 2:
		sources[0], sources[1] = sources[1], sources[0]
	case authorityInterval - 1:
		sources[0], sources[2] = sources[2], sources[0]
	}
	for _, source := range sources {
		for len(*source) > 0 && len(q.taken) < maxAttemptCount {
			address := (*source)[0]
			*source = (*source)[1:]
			if address.IsValid() && !q.taken[address] {
				q.taken[address] = true
				return address, true
			}
		}
	}
	return netip.AddrPort{}, false
}

// ListContacts returns a copy of the peer addresses that survive a restart.
func (r *Resolver) ListContacts() []netip.AddrPort {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return slices.Clone(r.contacts)
}

// addContacts remembers addresses from a verified descriptor or from an
// authority. Hints from other peers are never remembered: liars recommend only
// liars, so their share of the contacts would converge to 100%.
func (r *Resolver) addContacts(addresses []netip.AddrPort) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, address := range addresses {
		if !slices.Contains(r.contacts, address) {
			r.contacts = append(r.contacts, address)
		}
	}
	r.contacts = slices.Delete(r.contacts, 0, max(len(r.contacts)-maxContactCount, 0))
}

// SamplePeers returns up to hintCount random peers. It prefers the members of
// current cohorts, who hear of new headers first.
func (r *Resolver) SamplePeers() (peers []netip.AddrPort) {
	if header := r.GetActiveHeader(r.now()); header != nil {
		for _, index := range rand.Perm(len(header.Cohorts)) {
			if cohort, _ := r.GetCachedCohort(header, index); cohort != nil && len(peers) < hintCount {
				peers = append(peers, sampleMembers(cohort.GetReadMembers(), hintCount/2)...)
			}
		}
	}
	peers = append(peers, shuffle(r.ListContacts())...)
	return peers[:min(len(peers), hintCount)]
}

// samplePredecessor returns members of the cohort that held index one epoch
// before header. They fetch their successor's descriptor when it is announced.
func (r *Resolver) samplePredecessor(header *epoch.Header, index int) []netip.AddrPort {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for _, cached := range r.descriptors {
		if cached.cohort.Epoch+1 == header.Epoch && cached.cohort.Index == index {
			return sampleMembers(cached.cohort.GetReadMembers(), hintCount)
		}
	}
	return nil
}

func (r *Resolver) isAuthority(address netip.AddrPort) bool {
	return slices.Contains(r.config.Genesis.ListAuthorityAddresses(r.GetLatestHeader()), address)
}

// sampleMembers returns the addresses of count consecutive seats from a random
// start. Seats are assigned by a shuffle, so they are a random sample.
func sampleMembers(members []epoch.Member, count int) []netip.AddrPort {
	addresses := make([]netip.AddrPort, min(count, len(members)))
	start := rand.IntN(max(len(members), 1))
	for i := range addresses {
		addresses[i] = members[(start+i)%len(members)].Address
	}
	return addresses
}

func shuffle(addresses []netip.AddrPort) []netip.AddrPort {
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return addresses
}
