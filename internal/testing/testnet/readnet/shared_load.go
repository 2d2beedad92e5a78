package readnet

import (
	"context"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/sharedstripe"
	"example.com/cohortnet/internal/testing/netem"
)

// ReportDemand reports lookupsPerSecond lookups of small topics to the estimators of region, as its seekers would, until stop
// is called or the test ends. It also probes the first slotCount slots. That spares a test the cost of the lookups.
func (n *TopicNetwork) ReportDemand(region, lookupsPerSecond, slotCount int) (stop func()) {
	// An estimator counts up to 8 lookups per second of a host.
	reportsPerSecond := max(lookupsPerSecond/16, 2)
	clients := make([]*rpc.Client, 4*reportsPerSecond)
	for index := range clients {
		clients[index] = n.NewLinkedSeeker(region, netem.AccessLink{}).Fetcher().Config().Client
	}
	list := epoch.ListID{Stripe: epoch.StripeID{IsShared: true}, Region: uint8(region)}
	ctx, cancel := context.WithCancel(context.Background())
	var reporter sync.WaitGroup
	reporter.Go(func() {
		for step := 0; request.Sleep(ctx, time.Second/time.Duration(reportsPerSecond)) == nil; step++ {
			client := clients[step%len(clients)]
			hosts := n.directory.Lists().GetPrefix(list, n.directory.GetLatestHeader().GetListInfo(list), max(slotCount, message.EstimatorCount))
			rpc.ProbeStripe.Send(client, &message.StripeProbe{List: list, Weight: uint16(lookupsPerSecond / reportsPerSecond)}, hosts[:message.EstimatorCount]...)
			if step%(2*reportsPerSecond) == 0 {
				rpc.ProbeStripe.Send(client, &message.StripeProbe{List: list, ExpectsServer: true}, hosts[:min(slotCount, len(hosts))]...)
			}
		}
	})
	stop = func() { cancel(); reporter.Wait() }
	n.t.Cleanup(stop)
	return stop
}

// ListSharedReplicas returns the shared replicas of the honest peers.
func (n *TopicNetwork) ListSharedReplicas() (replicas []*sharedstripe.Replica) {
	for index, service := range n.Services {
		if !n.isLiar[index] {
			replicas = append(replicas, service.ListSharedReplicas()...)
		}
	}
	return replicas
}
