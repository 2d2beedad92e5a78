package directory_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/cohortnet/internal/directory"
	"example.com/cohortnet/internal/epoch"
	"example.com/cohortnet/internal/record"
)

// BenchmarkJoin starts all peers at once against four real authorities, and waits until each is on
// the roster and holds two tickets. Every peer has its own socket. Run it with -benchtime=1x.
func BenchmarkJoin(b *testing.B) {
	for _, peerCount := range []int{1, 2_000, 19_000} {
		b.Run(fmt.Sprint(peerCount), func(b *testing.B) {
			n := newNetwork(b, 4, func(p *epoch.Parameters) { *p = directory.LocalParameters() })
			for index := range n.configs {
				n.configs[index].SnapshotInterval = 0
				n.startAuthorities(index)
			}
			requireSuccess(b, n.startPeer(peerOptions{}).WaitAdmitted(b.Context()))
			latencies := make([]time.Duration, peerCount)
			for b.Loop() {
				var peers sync.WaitGroup
				startedAt := time.Now()
				for i := range latencies {
					peers.Go(func() {
						joinNetwork(b, n.startPeer(peerOptions{}))
						latencies[i] = time.Since(startedAt)
					})
				}
				peers.Wait()
			}
			slices.Sort(latencies)
			b.ReportMetric(latencies[peerCount/2].Seconds(), "median-s")
		})
	}
}

func joinNetwork(b *testing.B, p *testPeer) {
	for topic := range byte(2) {
		if _, err := p.RequestTicket(b.Context(), record.TopicID{topic + 1}); err != nil {
			b.Error(err)
		}
	}
	for changed := p.Changed(); !p.Status().Reachable; changed = p.Changed() {
		<-changed
	}
}
