package endtoend

import (
	"context"
	"sync"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/testing/long"
)

func TestAnonymousBatchFetchesExcludeNoProvider(t *testing.T) {
	long.Require(t)
	runFetchFlood(t, 4, 20, func(n *virtualNetwork, _ int) *node.Peer { return n.AddPeer(node.ModeSeek) })
}

// runFetchFlood lets clientCount peers request the recent batches from every member, faster than its budget allows.
func runFetchFlood(t *testing.T, cohortSize, clientCount int, getClient func(n *virtualNetwork, index int) *node.Peer) {
	const recentTickCount, tickInterval = 30, 400 * time.Millisecond
	const topicCount = 64
	runVirtualTest(t, newOutageParameters(), cohortSize, func(t *testing.T, n *virtualNetwork) {
		var clients []*rpc.Client
		for index := range clientCount {
			clients = append(clients, getClient(n, index).Client())
		}
		id, members := n.observer.Resolver().GetLatestView().GetCohortID(0), n.Peers[:cohortSize]
		var calls sync.WaitGroup
		defer calls.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var mutex sync.Mutex
		vectors := make([]snapshot.Vector, recentTickCount)
		runTick := func(tick int) {
			write := &message.SubmitRequest{Cohort: id, Registration: n.signLargeEntry(0, record.TopicID{byte(tick % topicCount)}).Registration()}
			rpc.Submit.Send(n.observer.Client(), write, members[0].Address())
			latest, err := rpc.SeatFetch.Call(ctx, clients[0], members[0].Address(), &message.FetchRequest{Cohort: id, GetCertificate: true})
			mutex.Lock()
			defer mutex.Unlock()
			vectors = append(vectors[1:], vectors[recentTickCount-1])
			if err != nil {
				return
			}
			checkpoint := &latest.Certificate.Checkpoint
			vectors[recentTickCount-1] = checkpoint.Vector
			if expected := topicCount + virtualProviderCount; tick > 2*topicCount && latest.Certificate.IsComplete() && int(checkpoint.RecordCount) < expected {
				t.Errorf("a complete certificate has recordCount=%d, expected %d", checkpoint.RecordCount, expected)
			}
		}
		calls.Go(func() {
			for tick := 0; request.Sleep(ctx, tickInterval/time.Duration(clientCount)) == nil; tick++ {
				if tick%clientCount == 0 {
					calls.Go(func() { runTick(tick / clientCount) })
				}
				mutex.Lock()
				fetch := &message.FetchRequest{Cohort: id, Lanes: &message.LaneRequest{Held: vectors[0], Target: vectors[recentTickCount-1]}}
				mutex.Unlock()
				for _, member := range members {
					calls.Go(func() { _, _ = rpc.SeatFetch.Call(ctx, clients[1+tick%(clientCount-1)], member.Address(), fetch) })
				}
			}
		})
		if failedAfter := n.observeListings(150 * time.Second); failedAfter > 0 {
			t.Errorf("a listing was refused after %v", failedAfter)
		}
	})
}
