package consensus_test

import (
	"crypto/ed25519"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/cometbft/cometbft/p2p"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/authority/consensus"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/hostname"
	"example.com/cohortnet/internal/network/rpc"
)

// startConnectedEngines starts two of four authorities, which decide no block, and returns one of them.
func startConnectedEngines(t *testing.T) (last *consensus.Engine) {
	addresses, err := authority.FindLoopbackAddresses(4)
	if err != nil {
		t.Fatal(err)
	}
	genesis := &epoch.Genesis{Parameters: epoch.DefaultParameters()}
	var keys []ed25519.PrivateKey
	for index, address := range addresses {
		keys = append(keys, ed25519.NewKeyFromSeed(append(make([]byte, ed25519.SeedSize-1), byte(index))))
		public := record.GetPublicKey(keys[index])
		genesis.Authorities = append(genesis.Authorities, epoch.Authority{Key: public, ConsensusKey: public, ConsensusAddress: address.Consensus})
	}
	for index, key := range keys[:2] {
		e, err := consensus.Start(consensus.Config{
			Genesis: genesis, SigningKey: key, ConsensusKey: key, Directory: t.TempDir(), ListenAddress: addresses[index].Consensus,
			SnapshotInterval: consensus.DefaultSnapshotInterval, Mux: rpc.NewMux(genesis.NetworkID()), Logger: slog.New(slog.DiscardHandler),
			Hostnames: hostname.NewTable(net.DefaultResolver, nil),
		})
		if err != nil {
			t.Fatal(err)
		}
		e.StopRecovery()
		t.Cleanup(func() {
			if err := e.Close(); err != nil {
				t.Error(err)
			}
		})
		last = e
	}
	return last
}

func waitForRunningPeer(t *testing.T, e *consensus.Engine) p2p.Peer {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if peers := e.GetPeerSet().List(); len(peers) == 1 && peers[0].IsRunning() && consensus.HasReported(peers[0]) {
			return peers[0]
		}
	}
	t.Fatal("the peer set has no running peer")
	return nil
}

// CometBFT removes peers by ID, so the failure of a duplicate connection can leave a running peer outside the set, or a stopped one in it.
func TestInconsistentPeerSetIsRepaired(t *testing.T) {
	e := startConnectedEngines(t)
	e.GetPeerSet().Remove(waitForRunningPeer(t, e))
	_ = waitForRunningPeer(t, e).Stop() // fails if the connection has just ended
	waitForRunningPeer(t, e)
}
