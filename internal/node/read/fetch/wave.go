package fetch

import (
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
)

// A wave is a first verified pass that asks all of its servers at once, and does not wait for dead ones beyond waveTimeout.
// See spec/partial-samples.md and journal/partial-samples-review.md.
const (
	// If a share q of the honest servers misses waveTimeout, a wave misses a complete snapshot with probability
	// (0.2 + 0.8 q)^waveCallCount at 20% liars: 3e-6 for q = 0, and 4e-5 for q = 0.1.
	waveCallCount    = 8
	waveTimeout      = 400 * time.Millisecond
	wavePollInterval = 20 * time.Millisecond
	// firstWaveTimeout replaces waveTimeout where nothing but the offers of hinted servers indicates a stall.
	firstWaveTimeout = 700 * time.Millisecond
	// waveSuccessorCount members of an announced successor are asked in addition.
	waveSuccessorCount = 2
)

// verifiedReplies counts the replies to the verified passes of one search.
type verifiedReplies struct {
	// areServersVerified is false if the first pass had only referrals, which liars can choose.
	areServersVerified         bool
	answerCount, overloadCount atomic.Int32
	// denialCount reserve replicas have reported no snapshot, and planReplacementPass has planned replacementCount calls for them.
	denialCount      atomic.Int32
	replacementCount int

	mutex sync.Mutex
	// servers have answered, in this order. offered omits those that were asked only for later versions.
	servers []netip.AddrPort
	offered offeredVersions
}

func (r *verifiedReplies) listServers() []netip.AddrPort {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.servers)
}

func (r *verifiedReplies) listVersions() offeredVersions {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return maps.Clone(r.offered)
}

func (r *verifiedReplies) addReply(server netip.AddrPort, sent *message.PinRequest, response *message.PinResponse, err error) {
	switch {
	case rpc.IsOverload(err), err == nil && response.IsOverloaded:
		r.overloadCount.Add(1)
	case err == nil:
		r.answerCount.Add(1)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.servers = append(r.servers, server); response.Proof != nil && sent.KnownTimestamp == 0 {
			r.offered[server] = message.ComputeVersionID(response.Proof)
		}
	}
}

// isConclusive reports whether the absence of a complete snapshot from the replies indicates a stall. Overloaded servers can hold one.
func (r *verifiedReplies) isConclusive() bool {
	return r.areServersVerified && r.answerCount.Load() > r.overloadCount.Load()
}

// openWave returns a wave to servers, which are in random order. It fixes the selection, because the engine
// would replace the peers that it avoids, and after an outage those are mostly honest.
func (s *pinSearch) openWave(servers []netip.AddrPort) *request.Pass {
	successors := s.route.successorMembers
	selected := appendDistinct(slices.Clone(servers[:min(len(servers), waveCallCount)]), successors[:min(len(successors), waveSuccessorCount)])
	s.isWaveOpen = true
	return &request.Pass{Tiers: []request.Tier{request.NewTier(selected)}, InitialCount: len(selected), IsFree: true}
}

// getRemainingWait returns for how long the pending calls of the latest verified pass still count.
func (s *pinSearch) getRemainingWait() time.Duration {
	if s.pendingCount.Load() == 0 {
		return 0
	}
	timeout := firstWaveTimeout
	if s.isRenewal {
		timeout = waveTimeout
	}
	return max(timeout-time.Since(s.verifiedPassAt), 0)
}
