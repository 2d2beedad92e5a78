package server

import (
	"cmp"
	"slices"
	"time"
)

// ReplicaState describes the peer's replica of one topic or stripe.
type ReplicaState struct {
	// IsStarting is set until the first download has finished. Age is then 0.
	IsStarting bool `json:"is_starting"`
	// Age is that of the latest snapshot whose records the replica holds.
	Age time.Duration `json:"age_ns"`
	// IsOrphan is set if the last update came from the members, because no parent answered.
	IsOrphan bool `json:"is_orphan"`
}

// ListReplicaStates returns the state of each replica, by ascending Age.
func (s *Service) ListReplicaStates() []ReplicaState {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	states := make([]ReplicaState, 0, len(s.followed))
	for _, followed := range s.followed {
		latest := followed.follower.GetState().Latest
		state := ReplicaState{IsStarting: latest == nil, IsOrphan: len(followed.follower.ListMissingParents()) > 0}
		if latest != nil {
			state.Age = time.Duration(s.fetcher.Now()-latest.Pin.Proof.Certificate.Checkpoint.Timestamp) * time.Millisecond
		}
		states = append(states, state)
	}
	slices.SortFunc(states, func(a, b ReplicaState) int { return cmp.Compare(a.Age, b.Age) })
	return states
}
