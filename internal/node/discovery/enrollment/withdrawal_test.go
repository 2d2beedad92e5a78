package enrollment

import (
	"context"
	"errors"
	"net/netip"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/clock"
)

// muxNetwork is a network whose authorities have only the methods of mux.
type muxNetwork struct {
	transport.Network
	mux *rpc.Mux
}

func (n muxNetwork) Call(ctx context.Context, to netip.AddrPort, request []byte) ([]byte, error) {
	return n.mux.Serve(ctx, to, request), nil
}

func TestStartingAuthoritiesRuleOutNoWithdrawal(t *testing.T) {
	genesis := newMockDirectory(t).genesis
	network := muxNetwork{mux: rpc.NewMux(genesis.NetworkID())}
	client, err := New(Config{Genesis: genesis, Client: rpc.NewClient(network, genesis.NetworkID()), IdentityKey: getPeerKey()})
	if err != nil {
		t.Fatal(err)
	}
	client.header.Store(&epoch.Header{ProtocolVersion: epoch.MinProtocolVersion})
	if _, err := client.FindWithdrawal(t.Context(), record.TopicID{}, 0, 0); !errors.Is(err, ErrNoQuorum) {
		t.Errorf("err=%v, expected ErrNoQuorum", err)
	}
}

func TestMissingMethodRulesOutNoWithdrawal(t *testing.T) {
	genesis := newMockDirectory(t).genesis
	network := muxNetwork{mux: rpc.NewMux(genesis.NetworkID())}
	clock.Serve(network.mux, genesis.NetworkID(), getPeerKey(), time.Now)
	client, err := New(Config{Genesis: genesis, Client: rpc.NewClient(network, genesis.NetworkID()), IdentityKey: getPeerKey()})
	if err != nil {
		t.Fatal(err)
	}
	for _, version := range []int{epoch.MinProtocolVersion, epoch.Version3} {
		client.header.Store(&epoch.Header{ProtocolVersion: version})
		if times, err := client.FindWithdrawal(t.Context(), record.TopicID{}, 0, 0); times.GetLatest() != 0 || !errors.Is(err, ErrNoQuorum) {
			t.Errorf("version=%d: times=%+v, err=%v", version, times, err)
		}
	}
}
