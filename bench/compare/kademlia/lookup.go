package kademlia

import (
	"context"
	"fmt"
	"time"

	"github.com/libp2p/go-libp2p"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/libp2p/go-libp2p/core/peer"

	"example.com/cohortnet/internal/testing/scenario"
)

const (
	// lookupTimeout ends a query. The providers found until then still count.
	lookupTimeout      = 10 * time.Second
	maxLookupsInFlight = 1000
	// seekerStartupTime is how long before its lookup a first-time seeker's host is created.
	seekerStartupTime = 200 * time.Millisecond
)

// lookupResult describes one lookup. Latencies count from the scheduled time.
type lookupResult struct {
	StreamIndex int
	// Complete is set if the lookup found as many providers as requested, or as the topic has.
	Complete bool
	// Latency ends when the caller has the requested count or the query has ended.
	Latency time.Duration
	// OracleLatency ends when the lookup became complete, which a caller cannot observe on a small topic.
	OracleLatency time.Duration

	ProviderCount, FaultyCount, OfflineCount int
	PopulationFaultyShare                    float64
}

// runStream starts the stream's lookups whose seeker this worker hosts.
func (w *worker) runStream(ctx context.Context, streamIndex int) error {
	isFirstTime := w.Scenario.Streams[streamIndex].Seekers == scenario.SeekersFirstTime
	for lookup := range w.Scenario.GenerateLookups(streamIndex, 0, 1) {
		seekerIndex := lookup.Seeker*len(w.Scenario.Streams) + streamIndex
		hostIndex, startAt, runLookup := w.roster.selectReturningSeeker(w.Scenario, streamIndex, lookup.Seeker), lookup.At, w.runReturningLookup
		if isFirstTime {
			hostIndex, startAt, runLookup = len(w.roster.peers)+seekerIndex, lookup.At-seekerStartupTime, w.runFirstTimeLookup
		}
		if !w.ownsHost(hostIndex) || lookup.Operation != scenario.OperationSample {
			continue
		}
		if err := w.sleepUntil(ctx, startAt); err != nil {
			return err
		}
		w.tasks.Go(func() (err error) {
			var result lookupResult
			select {
			case w.lookupSlots <- struct{}{}:
				result, err = runLookup(ctx, hostIndex, lookup)
				<-w.lookupSlots
			default:
			}
			if result.StreamIndex = streamIndex; lookup.At >= 0 {
				w.runLocked(func() { w.result.Lookups = append(w.result.Lookups, result) })
			}
			return err
		})
	}
	return nil
}

func (w *worker) runReturningLookup(ctx context.Context, hostIndex int, lookup scenario.Lookup) (lookupResult, error) {
	var n *node
	if w.runLocked(func() { n = w.nodes[hostIndex] }); n == nil {
		return lookupResult{}, fmt.Errorf("peer has not started by its first lookup: index=%d", hostIndex)
	}
	return w.findProviders(ctx, n, lookup), nil
}

func (w *worker) runFirstTimeLookup(ctx context.Context, hostIndex int, lookup scenario.Lookup) (lookupResult, error) {
	n, err := w.startNode(hostIndex, libp2p.RandomIdentity, dht.Mode(dht.ModeClient))
	if err != nil {
		return lookupResult{}, fmt.Errorf("start seeker: hostIndex=%d: %w", hostIndex, err)
	}
	if err := w.sleepUntil(ctx, lookup.At); err != nil {
		return lookupResult{}, err
	}
	n.addBootstrapRoutes(w.roster)
	result := w.findProviders(ctx, n, lookup)
	return result, n.Close()
}

// findProviders cancels the query as soon as it has the requested count, which spares its follow-up requests.
func (w *worker) findProviders(ctx context.Context, n *node, lookup scenario.Lookup) (result lookupResult) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	population, faultyPopulation := w.roster.countProviders(lookup.Topic, lookup.At)
	requiredCount := min(lookup.Count, population)
	found := map[peer.ID]bool{}
	for info := range n.dht.FindProvidersAsync(ctx, makeTopicKey(lookup.Topic), lookup.Count) {
		if found[info.ID] = true; len(found) == requiredCount && result.OracleLatency == 0 {
			result.OracleLatency = w.getOffset() - lookup.At
		}
		if len(found) == lookup.Count {
			break
		}
	}
	endedAt := w.getOffset()
	result.Complete, result.Latency, result.ProviderCount = len(found) >= requiredCount, endedAt-lookup.At, len(found)
	result.PopulationFaultyShare = float64(faultyPopulation) / float64(max(1, population))
	for id := range found {
		if w.roster.isFaulty(id) {
			result.FaultyCount++
		}
		if !w.roster.peersByID[id].isOnline(endedAt) {
			result.OfflineCount++
		}
	}
	return result
}
