package consensus

import (
	"context"
	"net"
	"net/netip"
	"testing"

	cometkey "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p/conn"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/hostname"
)

type fixedResolver []netip.Addr

func (r fixedResolver) LookupNetIP(context.Context, string, string) ([]netip.Addr, error) {
	return r, nil
}

func TestSilentRecordDoesNotHideTheConsensusPort(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	described, silentRecord := netip.MustParseAddrPort(listener.Addr().String()), netip.MustParseAddr("127.0.0.2")
	silent, err := net.Listen("tcp", netip.AddrPortFrom(silentRecord, described.Port()).String())
	if err != nil {
		t.Skipf("no second loopback address: %v", err)
	}
	defer func() { _ = silent.Close() }()
	key := cometkey.GenPrivKey()
	go func() {
		if socket, err := listener.Accept(); err == nil {
			defer func() { _ = socket.Close() }()
			_, _ = conn.MakeSecretConnection(socket, key) // The probe reports a failure.
		}
	}()
	target := hostname.NewTarget(fixedResolver{silentRecord}, "authority.example", described)
	if address, err := findConsensusAddress(t.Context(), target, record.PublicKey(key.PubKey().Bytes())); address != described {
		t.Errorf("address=%s, err=%v, expected %s", address, err, described)
	}
}
