package overload

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/testing/netem"
)

// The downlink carries the cohort's rounds, but hedged fetches share it, and each takes longer than its first timeout.
func TestMemberCatchesUpOverASlowDownlink(t *testing.T) {
	t.Parallel()
	const largeRecordCount, outageDuration, catchUpTimeout = 40, 25 * time.Second, 120 * time.Second
	large := provider.Advertisement{Addresses: []string{"/ip4/127.0.0.1/tcp/4000"}, Payload: make([]byte, record.MaxPayloadLength)}
	synctest.Test(t, func(t *testing.T) {
		var conns []*netem.Conn
		n := startLoadedNetwork(t, 1, netem.AccessLink{}, func(config *node.Config) { conns = append(conns, config.Conn.(*netem.Conn)) })
		conns[0].SetAccessLink(netem.AccessLink{UplinkBitsPerSecond: 1, DownlinkBitsPerSecond: 1})
		var registrations sync.WaitGroup
		for range largeRecordCount {
			added := n.addLinkedPeer(node.ModeProvide, netem.AccessLink{}, nil)
			registrations.Go(func() {
				if _, err := added.Advertise(t.Context(), "large", large); err != nil {
					t.Error(err)
				}
			})
		}
		registrations.Wait()
		time.Sleep(outageDuration)
		conns[0].SetAccessLink(netem.AccessLink{DownlinkBitsPerSecond: 256e3})
		startedAt := time.Now()
		for n.Peers[0].Status().Cohorts.CertificateAge > epoch.MaxSnapshotAge*time.Millisecond {
			if time.Sleep(time.Second); time.Since(startedAt) > catchUpTimeout {
				t.Fatalf("the member is still behind after %v", catchUpTimeout)
			}
		}
		t.Logf("duration=%v", time.Since(startedAt))
	})
}
