package fetch

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

const (
	// replicaSampleLifetime is the age from which a client asks for a new sample of replicas. After twice
	// that it assumes that the replicas of an unsplit topic have stopped.
	replicaSampleLifetime = time.Minute
	// maxRetainedCount replicas of each stripe outlast their sample, so that a client keeps its near servers.
	maxRetainedCount = 8
	// After maxResampleCount lookups in a row have asked for nearer servers, there probably are none.
	maxResampleCount = 2
)

// topicHints is what servers have said of one topic, unverified. Its slices are immutable.
type topicHints struct {
	replicas  resolver.ReplicaSample
	sampledAt time.Time
	// grownAt is when replicas.Count last rose by more than a quarter.
	grownAt time.Time
	// retained holds the best replicas of earlier samples.
	retained []netip.AddrPort
	// proven holds replicas that an authority has named or, at provenAt, a page of the client's choice.
	proven                  []netip.AddrPort
	provenAt, drawStartedAt time.Time
	stripes                 stripeTable
	// pinCount is the number of lookups that have pinned a snapshot.
	pinCount int
	// isIdle is message.Capacity.IsIdle of the last server that supplied a snapshot.
	isIdle bool
	// resampleCount is the number of consecutive lookups that had too few near servers.
	resampleCount int
}

// listReplicas returns a new slice without duplicates.
func (h *topicHints) listReplicas() []netip.AddrPort {
	replicas := append(make([]netip.AddrPort, 0, len(h.retained)+len(h.proven)+len(h.replicas.Addresses)), h.retained...)
	for _, added := range [...][]netip.AddrPort{h.proven, h.replicas.Addresses} {
		for _, address := range added {
			if !slices.Contains(replicas, address) {
				replicas = append(replicas, address)
			}
		}
	}
	return replicas
}

func (h *topicHints) needsSample() bool {
	return time.Since(h.sampledAt) > replicaSampleLifetime || len(h.replicas.Addresses) < min(h.replicas.Count, message.MaxReferralCount)
}

// hintTable holds the hints of the most recently used topics. Of two concurrent updates, one can be lost.
type hintTable struct {
	engine *request.Engine
	topics *lru.Cache[record.TopicID, topicHints]
}

func (t hintTable) getHints(topic record.TopicID) topicHints {
	hints, _ := t.topics.Get(topic)
	return hints
}

// setReplicas replaces the sample of topic, unless sample is empty.
func (t hintTable) setReplicas(topic record.TopicID, sample resolver.ReplicaSample) {
	if len(sample.Addresses) == 0 {
		return
	}
	hints := t.getHints(topic)
	hints.retained = hints.stripes.selectFirst(t.sortMeasured(hints.listReplicas()), maxRetainedCount)
	if hints.replicas.Count > 0 && 4*sample.Count > 5*hints.replicas.Count {
		hints.grownAt = time.Now()
	}
	hints.replicas, hints.sampledAt = resolver.ReplicaSample{Addresses: sample.Addresses, Count: sample.Count}, time.Now()
	if len(hints.proven) > 0 && hints.stripes[hints.proven[0]].Depth < sample.Stripes[sample.Addresses[0]].Depth {
		hints.provenAt = time.Time{} // The stripes have split. Until the next draw, this one referral decides the stripe of every replica.
	}
	hints.addStripes(sample.Stripes, false)
	t.topics.Add(topic, hints)
}

// sortMeasured returns the measured ones of replicas, from the proven and the nearest. They may all be busy during an outage,
// but probing for others would prolong it.
func (t hintTable) sortMeasured(replicas []netip.AddrPort) []netip.AddrPort {
	roundTrips := map[netip.AddrPort]time.Duration{}
	for _, address := range replicas {
		if state := t.engine.GetPeer(address); state.RoundTrip > 0 && (!state.HasFailed || state.SuccessCount > 0) {
			roundTrips[address] = (state.RoundTrip + typicalSampleLength*state.ByteTime) / time.Duration(1+state.SuccessCount)
		}
	}
	return slices.SortedFunc(maps.Keys(roundTrips), func(a, b netip.AddrPort) int { return cmp.Compare(roundTrips[a], roundTrips[b]) })
}

// recordPin takes the hints of an accepted response, and whether its lookup lacked near servers.
func (t hintTable) recordPin(topic record.TopicID, response *message.PinResponse, lacksNearServers bool) {
	hints := t.getHints(topic)
	if len(response.Proof.Summary.Manifest) == 0 && response.Referrals.ReplicaCount == 0 {
		hints = topicHints{resampleCount: hints.resampleCount}
	}
	hints.isIdle = response.IsIdle
	hints.pinCount++
	hints.resampleCount++
	if !lacksNearServers {
		hints.resampleCount = 0
	}
	t.topics.Add(topic, hints)
}
