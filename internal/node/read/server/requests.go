package server

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/limit"
)

const (
	// idleTimeout is how long a request keeps a replica that load has started.
	idleTimeout = 50 * time.Second
	// Other peers can make this one follow maxRequestedCount topics, apart from those whose own lists name it.
	maxRequestedCount = 4
	// It remembers maxPendingCount further requests.
	maxPendingCount   = 32
	maxActivatorCount = 3
	// maxClaimantCount hosts give a request the highest rank.
	maxClaimantCount = 32
)

// claim is one unverified message which says that the first replicaCount candidates of the recipient's region should follow a topic.
type claim struct {
	replicaCount int
	// claimant is the sender's host if its address is validated, and otherwise zero.
	claimant limit.Host
	// activator is the sender of an activation, or zero.
	activator netip.AddrPort
}

// followRequest summarizes the claims for one topic. Its slices are immutable.
type followRequest struct {
	replicaCount int
	receivedAt   time.Time
	// activators have sent the last activations, so they should hold the pages and the descriptor.
	activators  []netip.AddrPort
	activatedAt time.Time
	// claimants holds the hosts of the latest claims since claimantsSince. previousClaimantCount is their number in the period before.
	claimants             []limit.Host
	claimantsSince        time.Time
	previousClaimantCount int
	// isReserved is set if the topic's own list names the peer, isAdmitted if the peer follows it otherwise, and isVoid if that has yielded no record.
	isReserved, isAdmitted, isVoid bool
}

// compareRank is positive if r deserves a replica more than other.
func (r *followRequest) compareRank(other *followRequest) int {
	return cmp.Or(compareBools(other.isVoid, r.isVoid),
		cmp.Compare(max(len(r.claimants), r.previousClaimantCount), max(len(other.claimants), other.previousClaimantCount)),
		compareBools(r.isAdmitted, other.isAdmitted))
}

func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// requestTable selects the topics that a peer follows on request. It ranks them by their number of hosts,
// so feigned demand displaces a hot topic only if as many hosts feign it. The zero value is ready for concurrent use.
type requestTable struct {
	mutex    sync.RWMutex
	requests map[record.TopicID]*followRequest
}

// getRequest returns the zero value for an unknown topic.
func (t *requestTable) getRequest(topic record.TopicID) followRequest {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return *cmp.Or(t.requests[topic], &followRequest{})
}

// addClaim reports whether added has raised the count of topic.
func (t *requestTable) addClaim(topic record.TopicID, added claim, isReserved bool, now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	r := t.requests[topic]
	if r == nil {
		if t.evictPending(); t.requests == nil {
			t.requests = map[record.TopicID]*followRequest{}
		}
		r = &followRequest{}
		t.requests[topic] = r
	}
	if added.activator.IsValid() {
		r.activatedAt = now
	}
	if added.activator.IsValid() && !slices.Contains(r.activators, added.activator) {
		r.activators = append([]netip.AddrPort{added.activator}, r.activators[:min(len(r.activators), maxActivatorCount-1)]...)
	}
	if now.Sub(r.claimantsSince) > idleTimeout/2 {
		r.claimants, r.claimantsSince, r.previousClaimantCount = nil, now, len(r.claimants)
		r.isVoid = r.isVoid && r.isAdmitted // An outage may have ended.
	}
	if len(r.claimants) < maxClaimantCount && !slices.Contains(r.claimants, added.claimant) {
		r.claimants = append(slices.Clip(r.claimants), added.claimant)
	}
	hasGrown := added.replicaCount > r.replicaCount
	r.replicaCount, r.receivedAt, r.isReserved = added.replicaCount, now, isReserved
	return hasGrown
}

// evictPending makes room for a request. Each pending one is charged to its claimant with the fewest, and one with the
// highest charge is dropped. A flood from fewer than maxPendingCount hosts thus evicts only its own. It requires t.mutex.
func (t *requestTable) evictPending() {
	if len(t.requests) < maxPendingCount {
		return
	}
	charges, requestCounts := map[record.TopicID]int{}, map[limit.Host]int{}
	for topic, r := range t.requests {
		if !r.isReserved && !r.isAdmitted {
			charges[topic] = maxPendingCount
			for _, claimant := range r.claimants {
				requestCounts[claimant]++
			}
		}
	}
	if len(charges) < maxPendingCount {
		return
	}
	for topic := range charges {
		for _, claimant := range t.requests[topic].claimants {
			charges[topic] = min(charges[topic], requestCounts[claimant])
		}
	}
	delete(t.requests, slices.MaxFunc(slices.Collect(maps.Keys(charges)), func(a, b record.TopicID) int {
		return cmp.Or(cmp.Compare(charges[a], charges[b]), t.requests[b].compareRank(t.requests[a]))
	}))
}

// extendRequest keeps an existing request for topic until at least expiresAt.
func (t *requestTable) extendRequest(topic record.TopicID, expiresAt time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if r := t.requests[topic]; r != nil && r.receivedAt.Add(idleTimeout).Before(expiresAt) {
		r.receivedAt = expiresAt.Add(-idleTimeout)
	}
}

// setVoid records whether the replica of topic has failed to yield any record.
func (t *requestTable) setVoid(topic record.TopicID, isVoid bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if r := t.requests[topic]; r != nil {
		r.isVoid = isVoid
	}
}

// selectTopics forgets the idle requests. It returns the count of each topic to follow, and the topics that those have displaced.
func (t *requestTable) selectTopics(now time.Time) (counts map[record.TopicID]int, displaced []record.TopicID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.requests, func(_ record.TopicID, r *followRequest) bool { return now.Sub(r.receivedAt) > idleTimeout })
	isRecent := func(topic record.TopicID) bool { return now.Sub(t.requests[topic].receivedAt) <= lingerDuration }
	topics := slices.SortedFunc(maps.Keys(t.requests), func(a, b record.TopicID) int {
		return cmp.Or(compareBools(isRecent(b), isRecent(a)), t.requests[b].compareRank(t.requests[a]))
	})
	counts, admittedCount := map[record.TopicID]int{}, 0
	for _, topic := range topics {
		r := t.requests[topic]
		isAdmitted := !r.isReserved && admittedCount < maxRequestedCount
		if isAdmitted {
			admittedCount++
		}
		if isAdmitted || r.isReserved {
			counts[topic] = r.replicaCount
		} else if r.isAdmitted {
			displaced = append(displaced, topic)
		}
		r.isAdmitted = isAdmitted
	}
	return counts, displaced
}
