package ledger

import (
	"slices"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// significantChange is the difference, 20 ms, from which a new round trip can move its host to another region.
const significantChange = 5

// measurements holds the round trips that came with the presence votes. It exists from protocol version 4 on.
type measurements struct {
	ByKey map[record.PublicKey]epoch.RoundTrips
	// ChangeCounts holds, by authority index, the number of new or significantly changed round trips since the lists were drawn.
	ChangeCounts []int
}

// GetRoundTrip returns the round trip that the authority at index has stated for key, or 0.
func (l *Ledger) GetRoundTrip(index int, key record.PublicKey) uint8 {
	if measured := l.state.Measurements; measured != nil && measured.ByKey[key] != nil {
		return measured.ByKey[key][index]
	}
	return 0
}

func (l *Ledger) recordRoundTrip(sender int, vote rules.PresenceVote) {
	s := &l.state
	if !l.Policy().HasVersion4() || vote.RoundTrip == 0 || vote.Address.Port() == 0 {
		return
	}
	if s.Measurements == nil {
		s.Measurements = &measurements{ByKey: make(map[record.PublicKey]epoch.RoundTrips), ChangeCounts: make([]int, len(s.Authorities))}
	}
	if s.Measurements.ByKey[vote.Key] == nil {
		s.Measurements.ByKey[vote.Key] = make(epoch.RoundTrips, len(s.Authorities))
	}
	stored := &s.Measurements.ByKey[vote.Key][sender]
	if *stored == 0 || max(*stored, vote.RoundTrip)-min(*stored, vote.RoundTrip) >= significantChange {
		s.Measurements.ChangeCounts[sender]++
	}
	*stored = vote.RoundTrip
}

// deleteKey accepts a nil m, as do the other methods.
func (m *measurements) deleteKey(key record.PublicKey) {
	if m != nil {
		delete(m.ByKey, key)
	}
}

// countAgreedChanges returns the number of changes that f+1 of authorities have reached, so that f liars cause no draw.
func (m *measurements) countAgreedChanges(authorities epoch.AuthoritySet) int {
	if m == nil {
		return 0
	}
	return slices.Sorted(slices.Values(m.ChangeCounts))[len(authorities)-authorities.WeakQuorumSize()]
}

// takeRoundTrips returns the round trips of each host of roster, or nil for an unmeasured one, and resets ChangeCounts.
func (m *measurements) takeRoundTrips(roster []epoch.Member) []epoch.RoundTrips {
	hosts := make([]epoch.RoundTrips, len(roster))
	if m != nil {
		clear(m.ChangeCounts)
		for i := range roster {
			hosts[i] = m.ByKey[roster[i].IdentityKey]
		}
	}
	return hosts
}

// reindex converts m from the authority indexes of previous to those of current.
func (m *measurements) reindex(previous, current epoch.AuthoritySet) {
	if m != nil {
		m.ChangeCounts = reindexByAuthority(m.ChangeCounts, previous, current, 0)
		for key, roundTrips := range m.ByKey {
			m.ByKey[key] = reindexByAuthority(roundTrips, previous, current, 0)
		}
	}
}
