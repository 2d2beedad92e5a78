package enrollment

import (
	"context"
	"net/netip"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

// previousRelease is a network of authorities that lack every method.
type previousRelease struct{ transport.Network }

func (previousRelease) Call(context.Context, netip.AddrPort, []byte) ([]byte, error) {
	return rpc.EncodeError(rpc.ErrUnavailable), nil
}

func TestMissingMethodMeansNoWithdrawalOnlyUnderVersion2(t *testing.T) {
	genesis := newMockDirectory(t).genesis
	client, err := New(Config{Genesis: genesis, Client: rpc.NewClient(previousRelease{}, genesis.NetworkID()), IdentityKey: getPeerKey()})
	if err != nil {
		t.Fatal(err)
	}
	for version, isAnswered := range map[int]bool{epoch.MinProtocolVersion: true, epoch.Version3: false} {
		client.header.Store(&epoch.Header{ProtocolVersion: version})
		if withdrawnAt, err := client.FindWithdrawal(t.Context(), record.TopicID{}, 0); withdrawnAt != 0 || (err == nil) != isAnswered {
			t.Errorf("version=%d: withdrawnAt=%d, err=%v", version, withdrawnAt, err)
		}
	}
}
