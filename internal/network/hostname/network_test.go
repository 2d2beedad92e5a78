package hostname

import (
	"context"
	"errors"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/transport"
)

// mockInternet resolves one name, and answers calls at one address.
type mockInternet struct {
	transport.Network
	records     []string
	liveAddress string
	lookupCount int
}

func (m *mockInternet) LookupNetIP(context.Context, string, string) (addresses []netip.Addr, _ error) {
	m.lookupCount++
	for _, text := range m.records {
		addresses = append(addresses, netip.MustParseAddr(text))
	}
	if addresses == nil {
		return nil, errors.New("no such host")
	}
	return addresses, nil
}

func (m *mockInternet) Call(_ context.Context, to netip.AddrPort, _ []byte) ([]byte, error) {
	if to.String() != m.liveAddress {
		return nil, transport.ErrTimeout
	}
	return nil, nil
}

func TestCallsFollowTheName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority := epoch.Authority{Host: "authority.example", Address: netip.MustParseAddrPort("127.0.0.1:7400")}
		internet := &mockInternet{}
		network := NewTable(internet, epoch.AuthoritySet{authority}).WrapNetwork(internet)
		for _, step := range []struct {
			name                      string
			records                   []string
			liveAddress               string
			failureCount, lookupCount int
		}{
			{"the name fails at first", nil, "127.0.0.1:7400", 0, 1},
			{"the authority moves", []string{"::ffff:127.0.0.2"}, "127.0.0.2:7400", 1, 1},
			{"only the last address works", []string{"127.0.0.4", "127.0.0.2", "127.0.0.3"}, "127.0.0.4:7400", 3, 3},
			{"the name fails later", nil, "127.0.0.4:7400", 0, 0},
		} {
			*internet = mockInternet{records: step.records, liveAddress: step.liveAddress}
			failureCount := 0
			for range 10 {
				time.Sleep(retryInterval)
				if _, err := network.Call(t.Context(), authority.Address, nil); err != nil {
					failureCount++
				}
			}
			if failureCount != step.failureCount || internet.lookupCount != step.lookupCount {
				t.Errorf("%s: failureCount=%d, lookupCount=%d, expected %d and %d", step.name, failureCount, internet.lookupCount, step.failureCount, step.lookupCount)
			}
		}
	})
}
