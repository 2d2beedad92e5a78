package hostname

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/transport"
)

// conditions describes one name, and the only address at which calls are answered.
type conditions struct {
	records     []string
	lookupDelay time.Duration
	liveAddress string
}

// mockInternet is a resolver and a network without sockets.
type mockInternet struct {
	transport.Network
	conditions             atomic.Pointer[conditions]
	lookupCount, callCount atomic.Int64
}

func newMockInternet(records ...string) *mockInternet {
	m := &mockInternet{}
	m.conditions.Store(&conditions{records: records})
	return m
}

func (m *mockInternet) LookupNetIP(ctx context.Context, _, _ string) (addresses []netip.Addr, _ error) {
	m.lookupCount.Add(1)
	current := m.conditions.Load()
	if request.Sleep(ctx, current.lookupDelay) != nil || current.records == nil {
		return nil, errors.New("no such host")
	}
	for _, text := range current.records {
		addresses = append(addresses, netip.MustParseAddr(text))
	}
	return addresses, nil
}

func (m *mockInternet) Call(ctx context.Context, to netip.AddrPort, _ []byte) ([]byte, error) {
	m.callCount.Add(1)
	if to.Addr().String() != m.conditions.Load().liveAddress {
		return nil, errors.Join(transport.ErrTimeout, request.Sleep(ctx, 5*time.Second))
	}
	return nil, nil
}

func TestCallsSucceedWhateverTheNameAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, internet := epoch.Authority{Host: "authority.example", Address: netip.MustParseAddrPort("192.0.2.1:7400")}, newMockInternet()
		network := NewTable(internet, epoch.AuthoritySet{authority}).WrapNetwork(internet)
		for _, step := range []struct {
			name string
			conditions
			// idleTime precedes the step. After retryInterval, only a failed call resolves the name again.
			idleTime  time.Duration
			callCount int64
		}{
			{"the name fails at first", conditions{nil, 0, "192.0.2.1"}, 0, 1},
			{"a captive portal answers", conditions{[]string{"192.0.2.99"}, 0, "192.0.2.1"}, refreshInterval, 1},
			{"the name fails", conditions{nil, 0, "192.0.2.1"}, retryInterval, 1},
			{"the authority moves", conditions{[]string{"::ffff:192.0.2.2"}, 0, "192.0.2.2"}, retryInterval, 1},
			{"a filter answers with an unspecified address", conditions{[]string{"0.0.0.0"}, 0, "192.0.2.2"}, refreshInterval, 1},
			{"a filter answers with a loopback address", conditions{[]string{"127.0.0.1"}, 0, "192.0.2.2"}, refreshInterval, 1},
			{"only the last address works", conditions{[]string{"192.0.2.4", "192.0.2.2", "192.0.2.3"}, 0, "192.0.2.4"}, retryInterval, 1},
			{"the authority moves and the DNS is slow", conditions{[]string{"192.0.2.5"}, 7 * time.Second, "192.0.2.5"}, retryInterval, 1},
			{"the DNS is silent", conditions{nil, time.Hour, "192.0.2.5"}, refreshInterval, 1},
		} {
			time.Sleep(step.idleTime)
			internet.conditions.Store(&step.conditions)
			for range 2 {
				synctest.Wait()
				internet.callCount.Store(0)
				if _, err := network.Call(t.Context(), authority.Address, nil); err != nil {
					t.Errorf("%s: %v", step.name, err)
				}
			}
			synctest.Wait()
			if callCount, lookupCount := internet.callCount.Load(), internet.lookupCount.Swap(0); callCount != step.callCount || lookupCount != 1 {
				t.Errorf("%s: callCount=%d for the second request, lookupCount=%d, expected %d and 1", step.name, callCount, lookupCount, step.callCount)
			}
		}
		time.Sleep(LookupTimeout)
	})
}

func TestCallsReturnToTheRecordAfterThePreviousAddressAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		previous, current := netip.MustParseAddrPort("192.0.2.1:7400"), netip.MustParseAddrPort("192.0.2.2:7400")
		target := NewTarget(newMockInternet(current.Addr().String()), "authority.example", previous)
		for _, step := range []struct {
			currentDelay time.Duration
			expected     netip.AddrPort
		}{{0, current}, {2 * fallbackDelay, previous}, {0, current}} {
			responder, err := target.callAnyAddress(t.Context(), nil, func(ctx context.Context, to netip.AddrPort, _ []byte) ([]byte, error) {
				if to == current {
					return []byte(to.String()), request.Sleep(ctx, step.currentDelay)
				}
				return []byte(to.String()), nil
			})
			if err != nil || string(responder) != step.expected.String() {
				t.Errorf("currentDelay=%s: responder=%s, err=%v, expected %s", step.currentDelay, responder, err, step.expected)
			}
		}
	})
}

func TestSuccessfulCallsResolveTheNameOncePerRefreshInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, internet := epoch.Authority{Host: "authority.example", Address: netip.MustParseAddrPort("192.0.2.1:7400")}, newMockInternet()
		internet.conditions.Store(&conditions{records: []string{"192.0.2.2"}, liveAddress: "192.0.2.2"})
		network := NewTable(internet, epoch.AuthoritySet{authority}).WrapNetwork(internet)
		for start := time.Now(); time.Since(start) < 2*refreshInterval; time.Sleep(retryInterval) {
			if _, err := network.Call(t.Context(), authority.Address, nil); err != nil {
				t.Fatal(err)
			}
		}
		if lookupCount := internet.lookupCount.Load(); lookupCount != 2 {
			t.Errorf("lookupCount=%d, expected 2", lookupCount)
		}
	})
}

func TestWrongRecordsDelayFewCallsAndNoneByMoreThanTheFallbackDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, internet := epoch.Authority{Host: "authority.example", Address: netip.MustParseAddrPort("192.0.2.100:7400")}, newMockInternet()
		wrong := conditions{liveAddress: "192.0.2.100"}
		for index := range 8 {
			wrong.records = append(wrong.records, fmt.Sprint("192.0.2.", 1+index))
		}
		internet.conditions.Store(&wrong)
		network := NewTable(internet, epoch.AuthoritySet{authority}).WrapNetwork(internet)
		delayedCount := 0
		for range 600 {
			start := time.Now()
			if _, err := network.Call(t.Context(), authority.Address, nil); err != nil || time.Since(start) > fallbackDelay {
				t.Fatalf("latency=%v, err=%v", time.Since(start), err)
			} else if time.Since(start) > 0 {
				delayedCount++
			}
			time.Sleep(time.Second)
		}
		if delayedCount > 10 {
			t.Errorf("delayedCount=%d in 10 minutes, expected at most 10", delayedCount)
		}
	})
}

func TestRecordWhoseFirstResponseWasSlowIsTriedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		previous, current := netip.MustParseAddrPort("192.0.2.1:7400"), netip.MustParseAddrPort("192.0.2.2:7400")
		target := NewTarget(newMockInternet(current.Addr().String()), "authority.example", previous)
		for _, step := range []struct {
			currentDelay time.Duration
			expected     netip.AddrPort
		}{{2 * fallbackDelay, previous}, {fallbackDelay / 2, current}, {fallbackDelay / 2, current}} {
			responder, err := target.FindAddress(t.Context(), func(ctx context.Context, to netip.AddrPort) error {
				if to == current {
					return request.Sleep(ctx, step.currentDelay)
				}
				return nil
			})
			if err != nil || responder != step.expected {
				t.Errorf("currentDelay=%s: responder=%s, err=%v, expected %s", step.currentDelay, responder, err, step.expected)
			}
			time.Sleep(retryInterval)
		}
	})
}

func TestListenAddressIsLocalAndNotLoopbackForPublicAuthority(t *testing.T) {
	for _, test := range []struct{ described, record, expected string }{
		{"192.0.2.1:7400", "127.0.1.1", "192.0.2.1:7400"},
		{"192.0.2.1:7400", "0.0.0.0", "192.0.2.1:7400"},
		{"127.0.0.1:7400", "192.0.2.99", "127.0.0.1:7400"},
		{"127.0.0.2:7400", "127.0.0.1", "127.0.0.1:7400"},
	} {
		described := netip.MustParseAddrPort(test.described)
		if actual := NewTarget(newMockInternet(test.record), "authority.example", described).FindListenAddress(t.Context()); actual.String() != test.expected {
			t.Errorf("%+v: address=%s", test, actual)
		}
	}
	if other, _ := LookUpOtherVersion(t.Context(), newMockInternet("::1", "::"), "authority.example", netip.MustParseAddrPort("192.0.2.1:7400")); other.IsValid() {
		t.Errorf("address=%s of the other IP version, expected none", other)
	}
}

func TestPeerListFollowsItsNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		internet := newMockInternet()
		peers, err := NewPeerList(internet, nil, []string{"peer.example:7410"})
		for _, step := range []struct{ record, expected string }{
			{"0.0.0.0", "[]"}, {"192.0.2.1", "[192.0.2.1:7410]"}, {"192.0.2.2", "[192.0.2.2:7410]"}, {"::", "[192.0.2.2:7410]"},
		} {
			internet.conditions.Store(&conditions{records: []string{step.record}})
			peers.ListAddresses()
			synctest.Wait()
			if actual := fmt.Sprint(peers.ListAddresses()); err != nil || actual != step.expected {
				t.Errorf("%+v: addresses=%s, err=%v", step, actual, err)
			}
			time.Sleep(peerRefreshInterval)
		}
	})
}
