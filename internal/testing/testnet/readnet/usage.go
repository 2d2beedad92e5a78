package readnet

import (
	"fmt"
	"time"

	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/resolver"
	"example.com/cohortnet/internal/node/read/sharedstripe"
)

// Usage holds the counters of all peers at one moment.
type Usage struct {
	measuredAt time.Time
	endpoints  []transport.Statistics
	replicas   map[*sharedstripe.Replica]sharedstripe.Stats
}

// MeasureUsage returns the current counters.
func (n *Network) MeasureUsage() Usage {
	usage := Usage{measuredAt: time.Now(), replicas: map[*sharedstripe.Replica]sharedstripe.Stats{}}
	for _, endpoint := range n.endpoints {
		usage.endpoints = append(usage.endpoints, endpoint.Statistics())
	}
	for _, service := range n.Services {
		for _, replica := range service.ListSharedReplicas() {
			usage.replicas[replica] = replica.Stats()
		}
	}
	return usage
}

// FormatSince describes the peers' work since earlier, for lookupCount lookups. It omits the shared replicas that have stopped.
func (u Usage) FormatSince(earlier Usage, lookupCount int) string {
	var datagramCount, byteCount, maxByteCount uint64
	for index, current := range u.endpoints {
		sentBytes := current.SentBytes - earlier.endpoints[index].SentBytes
		datagramCount += current.SentDatagrams - earlier.endpoints[index].SentDatagrams
		byteCount, maxByteCount = byteCount+sentBytes, max(maxByteCount, sentBytes)
	}
	var total sharedstripe.Stats
	for replica, current := range u.replicas {
		total.VerifiedCount += current.VerifiedCount - earlier.replicas[replica].VerifiedCount
		total.PollCount += current.PollCount - earlier.replicas[replica].PollCount
		total.FetchCount += current.FetchCount - earlier.replicas[replica].FetchCount
	}
	divide := func(count uint64) float64 { return float64(count) / float64(lookupCount) }
	return fmt.Sprintf("per lookup %.1f datagrams and %.0f bytes sent, %.3f certificates verified, %.3f polls, %.3f topic fetches; sharedServerCount=%d; busiest peer %.2f Mbit/s",
		divide(datagramCount), divide(byteCount), divide(total.VerifiedCount), divide(total.PollCount), divide(total.FetchCount),
		len(u.replicas), 8e-6*float64(maxByteCount)/u.measuredAt.Sub(earlier.measuredAt).Seconds())
}

// ListCandidateBytes returns the bytes that each candidate of Network.Topic in region has sent, in the order of their activation.
func (n *Network) ListCandidateBytes(region int) (byteCounts []int) {
	set := resolver.FindReplicaSet(n.directory.GetLatestHeader(), n.Topic)
	for _, address := range set.GetCandidates(n.directory.Lists(), region, 0, set.GetMaxLength()) {
		byteCounts = append(byteCounts, int(n.endpoints[address.Port()-1].Statistics().SentBytes))
	}
	return byteCounts
}
