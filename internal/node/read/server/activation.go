package server

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

// A server repeats its activations until their recipients report that they run. See journal/replica-start.md.
const (
	// A round has minActivationCount to maxActivationCount recipients. The 50 honest servers of a small split topic
	// together reach 96% of 500 peers.
	minActivationCount, maxActivationCount = 4, 32
	activationTimeout                      = 800 * time.Millisecond
	// Candidates are ready once running recipients outnumber the others by minRunningLead. While only
	// 20% liars claim to run, that has probability 1/64.
	minRunningLead = 3
)

// drawRecipients returns one random candidate from each stratum of candidates[runningCount:], and the number of
// candidates up to the end of each stratum.
func drawRecipients(candidates []netip.AddrPort, runningCount int) (recipients []netip.AddrPort, ends []int) {
	addedCount := max(len(candidates)-runningCount, 0)
	// The running replicas activate too, so a small step needs few messages from each.
	recipientCount := min(max(maxActivationCount*addedCount/max(len(candidates), 1), minActivationCount), addedCount)
	for index := range recipientCount {
		start, end := runningCount+index*addedCount/recipientCount, runningCount+(index+1)*addedCount/recipientCount
		recipients, ends = append(recipients, candidates[start+rand.IntN(end-start)]), append(ends, end)
	}
	return recipients, ends
}

// activateUnconfirmed replaces activateReplicas before version 4, where a recipient may confirm at once.
// The candidates count as ready after the usual time for the download of population records.
func (s *Service) activateUnconfirmed(ctx context.Context, topic record.TopicID, candidates []netip.AddrPort, runningCount, population int) {
	const startupDelay, delayPerRecord = time.Second, 300 * time.Microsecond
	recipients, _ := drawRecipients(candidates, runningCount)
	rpc.ActivateReplica.Send(s.fetcher.Config().Client, &message.ReplicaActivation{Topic: topic, ReplicaCount: uint16(len(candidates))}, recipients...)
	if request.Sleep(ctx, min(startupDelay+time.Duration(population)*delayPerRecord, activationLifetime/2)) == nil {
		s.demand.recordReadyCount(topic, len(candidates), time.Now())
	}
}

// activateReplicas asks a sample of the candidates from index runningCount on to follow topic, and records how many are ready.
// candidates has stride addresses for each index.
func (s *Service) activateReplicas(ctx context.Context, topic record.TopicID, candidates []netip.AddrPort, stride, runningCount int) {
	recipients, ends := drawRecipients(candidates, stride*runningCount)
	ctx, cancel := context.WithTimeout(transport.WithCallOptions(ctx, transport.CallOptions{SmallResponse: true, MinTimeout: activationTimeout}), activationTimeout)
	defer cancel()
	isRunning, activation := make([]bool, len(recipients)), &message.ReplicaActivation{Topic: topic, ReplicaCount: uint16(len(candidates) / stride)}
	rpc.ActivateReplica.CallEach(ctx, s.fetcher.Config().Client, recipients, activation, func(index int, _ *rpc.Empty, err error) {
		isRunning[index] = err == nil
		if length := findReadyPrefix(isRunning); length > 0 {
			s.demand.recordReadyCount(topic, ends[length-1]/stride, time.Now())
		}
	})
}

// findReadyPrefix returns the length of the longest prefix of isRunning in which true has its largest lead, or 0
// if that is less than minRunningLead and len(isRunning).
func findReadyPrefix(isRunning []bool) (length int) {
	lead, maxLead := 0, min(minRunningLead, len(isRunning))
	for index := range isRunning {
		if lead--; isRunning[index] {
			lead += 2
		}
		if lead >= maxLead {
			length, maxLead = index+1, lead
		}
	}
	return length
}

// handleActivation fails until the peer holds a snapshot of the topic.
func (s *Service) handleActivation(ctx context.Context, sender netip.AddrPort, activation *message.ReplicaActivation) (*rpc.Empty, error) {
	if header := s.config.Resolver.FindReadHeader(epoch.GetRootShard(activation.Topic), s.fetcher.Now()); header != nil {
		added := newClaim(ctx, sender, int(activation.ReplicaCount))
		added.activator = sender
		s.requestFollowing(header, activation.Topic, added)
	}
	if _, isRunning := s.GetReplicaAge(activation.Topic); !isRunning {
		return nil, errNotFollowed
	}
	return &rpc.Empty{}, nil
}
