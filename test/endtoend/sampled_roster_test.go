//go:build long

package endtoend

import (
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/testing/testnet"
	"example.com/cohortnet/internal/testing/testnet/virtualnet"
)

// countingConn counts the datagrams that it sends to one address.
type countingConn struct {
	transport.BatchConn
	recipient netip.AddrPort
	count     atomic.Int64
}

func (c *countingConn) WriteBatch(datagrams []byte, datagramSize int, to transport.Route) error {
	if to.Remote == c.recipient {
		c.count.Add(1)
	}
	return c.BatchConn.WriteBatch(datagrams, datagramSize, to)
}

func TestSampledRosterInterruptsNothing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const peerCount, sampleSize = 160, 48
		parameters := epoch.LocalParameters()
		parameters.CohortSize, parameters.CohortCount, parameters.MinRosterSize, parameters.ReplicaPoolSize = 4, 1, sampleSize/2, 0
		n := &virtualNetwork{Network: virtualnet.NewWithSampledLedger(t, parameters, sampleSize), t: t, logger: testnet.NewLogger(t, "observer")}
		var conns []*countingConn
		n.Configure = func(config *node.Config) {
			socket, _ := config.Conn.(transport.BatchConn)
			conns = append(conns, &countingConn{BatchConn: socket, recipient: n.Genesis.Authorities[0].Address})
			config.Conn = conns[len(conns)-1]
		}
		for range peerCount {
			n.AddPeer(node.ModeServe)
		}
		time.Sleep(visibilityBound)
		n.observer = n.AddPeer(node.ModeSeek)
		n.addProviders()
		for range 4 {
			if time.Sleep(parameters.GetSamplePeriod() - time.Minute); n.observeListings(time.Minute) > 0 {
				t.Fatal("a listing was not complete")
			}
		}

		// This peer is too new for the running sample.
		newcomer := n.AddPeer(node.ModeServe)
		_, err := newcomer.Advertise(testnet.NewContext(t), topicName, provider.Advertisement{})
		requireNoError(t, err)
		n.providers = append(n.providers, newcomer)
		for _, conn := range conns {
			conn.count.Store(0)
		}
		time.Sleep(visibilityBound)
		if n.observeListings(2*parameters.GetCheckInInterval()) > 0 {
			t.Fatal("a listing was not complete")
		}
		silentCount := len(slices.DeleteFunc(conns[:peerCount], func(conn *countingConn) bool { return conn.count.Load() > 0 }))
		status := n.Peers[0].Status()
		t.Logf("silentCount=%d, rosterSize=%d", silentCount, status.RosterSize)
		if silentCount == 0 {
			t.Error("every peer has called the authority within two check-in intervals")
		}
		for index, peer := range append(n.Peers[:peerCount:peerCount], newcomer) {
			if status := peer.Status(); !status.Admitted || !status.Reachable {
				t.Errorf("peer=%d has admitted=%t, reachable=%t", index, status.Admitted, status.Reachable)
			}
		}
	})
}
