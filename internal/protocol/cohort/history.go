package cohort

import (
	"math"
	"slices"

	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/snapshot"
)

const (
	// versionRetention is how long a seat serves a state: the freshness window plus the longest lookup.
	versionRetention = 20_000
	// maxBaseCount limits the base roots that a transfer request offers.
	maxBaseCount = 24
	// landmarkRetention is the longest absence after which a member needs only a delta.
	landmarkRetention = 120_000
)

type timedState struct {
	at    int64
	state snapshot.State
}

// history holds recent states. They contain only verified entries and no manifests, and they share
// most of their memory.
type history struct {
	// obligations holds the durable records after each recent vote, in the order of the votes.
	obligations []timedState
	// versions can be the base of a proposal or a transfer. The most recently used comes last.
	versions []timedState
	// addedCount is the number of times that a new root entered versions.
	addedCount int
}

func newHistory(records snapshot.State) history {
	var h history
	h.resetObligations(records)
	return h
}

// resetObligations requires every proposal to cover records, whatever its timestamp.
func (h *history) resetObligations(records snapshot.State) {
	h.obligations = []timedState{{math.MinInt64, records}}
}

// findObligation returns the index of the last vote cast before timestamp. Each state covers the
// earlier ones, so the result is right even if the clock has stepped backwards.
func (h *history) findObligation(timestamp int64) int {
	index := len(h.obligations) - 1
	for index > 0 && h.obligations[index].at >= timestamp {
		index--
	}
	return index
}

// getObligation returns a state that covers everything the seat signed before timestamp.
func (h *history) getObligation(timestamp int64) snapshot.State {
	return h.obligations[h.findObligation(timestamp)].state
}

func (h *history) addVersion(now int64, state snapshot.State) {
	previousCount := len(h.versions)
	h.versions = slices.DeleteFunc(h.versions, func(v timedState) bool { return v.state.Root() == state.Root() })
	h.versions = append(h.versions, timedState{now, state})
	h.addedCount += len(h.versions) - previousCount
}

func (h *history) prune(now int64) {
	h.obligations = slices.Delete(h.obligations, 0, h.findObligation(now-maxProposalAge))
	h.versions = slices.DeleteFunc(h.versions, func(v timedState) bool { return now-v.at > versionRetention })
}

// stateList holds states, the most recent first.
type stateList []snapshot.State

// find returns the state with root. Every list contains the empty state.
func (l stateList) find(root merkle.Hash) (snapshot.State, bool) {
	for _, state := range l {
		if state.Root() == root {
			return state, true
		}
	}
	return snapshot.State{}, root == merkle.Hash{}
}

func (l stateList) listBaseRoots() []merkle.Hash {
	roots := make([]merkle.Hash, min(len(l), maxBaseCount))
	for i := range roots {
		roots[i] = l[i].Root()
	}
	return roots
}

// listVersions returns the durable records, the certified bases and the recent versions.
func (s *Seat) listVersions() stateList {
	states := append(make(stateList, 0, len(s.history.versions)+1), s.durable.Records)
	for _, c := range s.view.listBases(s.now) {
		states = append(states, c.records)
	}
	for _, version := range slices.Backward(s.history.versions) {
		states = append(states, version.state)
	}
	return states
}

// mergeRecords adds the owned entries of state to the durable records and to every obligation. It
// skips those that no checkpoint up to signedBy can hold, with which a liar could block the seat's votes.
func (s *Seat) mergeRecords(state snapshot.State, signedBy int64) {
	// A fixed timestamp gives the same root to all members that import the same seals.
	timestamp := s.config.Header.ActivatesAt
	entries := state.ListUncovered(s.config.Parameters, s.durable.Records, timestamp)
	entries = slices.DeleteFunc(entries, func(e snapshot.Entry) bool { return e.GetRetention(s.config.Parameters).From > signedBy })
	s.durable.Records = s.durable.Records.Merge(s.scope, entries, timestamp)
	s.history.resetObligations(s.durable.Records)
	s.history.addVersion(s.now, s.durable.Records)
}
