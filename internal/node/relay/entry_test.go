package relay

import (
	"context"
	"errors"
	"maps"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/hostname"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/testing/faultfs"
)

// mockHost has IPv6, and two named authorities in an IPv4 network.
type mockHost struct {
	transport.Network
	hasIPv4   bool
	records   map[string]string
	cachePath string
	// lookupDelay precedes each answer of the DNS.
	lookupDelay time.Duration
	// extraDelays is added to lookupDelay, by name.
	extraDelays map[string]time.Duration
}

func newMockHost(t *testing.T) *mockHost {
	return &mockHost{records: map[string]string{"a.example": "2001:db8::1", "b.example": "2001:db8::2"}, cachePath: filepath.Join(t.TempDir(), "relays.json")}
}

func (h *mockHost) LookupNetIP(ctx context.Context, _, host string) (addresses []netip.Addr, _ error) {
	if delay := h.lookupDelay + h.extraDelays[host]; delay > 0 && request.Sleep(ctx, delay) != nil || h.records[host] == "" {
		return nil, errors.New("server failure")
	}
	for text := range strings.FieldsSeq(h.records[host]) {
		addresses = append(addresses, netip.MustParseAddr(text))
	}
	return addresses, nil
}

// Call is answered only at the IP address of a.example.
func (h *mockHost) Call(_ context.Context, to netip.AddrPort, _ []byte) ([]byte, error) {
	if to.Addr() != netip.MustParseAddr("2001:db8::1") {
		return nil, transport.ErrTimeout
	}
	return rpc.ObserveAddress.EncodeResponse(&to), nil
}

func (h *mockHost) startBridge() *Bridge {
	authorities := epoch.AuthoritySet{
		{Host: "a.example", Address: netip.MustParseAddrPort("192.0.2.1:7400")}, {Host: "b.example", Address: netip.MustParseAddrPort("192.0.2.2:7400")},
	}
	hostnames := hostname.NewTable(h, nil)
	return NewBridge(BridgeConfig{Network: hostnames.WrapNetwork(h), FS: faultfs.New(), CachePath: h.cachePath, EntryConfig: EntryConfig{
		HasRoute: func(to netip.AddrPort) bool { return h.hasIPv4 || to.Addr().Is6() }, GetAuthorities: func() epoch.AuthoritySet { return authorities }, Names: h,
		Hostnames: hostnames, ListBootstrapPeers: func() []netip.AddrPort { return nil },
	}}, &Selector{})
}

func TestRelaysOutlastFailingNamesAndARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host, members := newMockHost(t), []netip.AddrPort{netip.MustParseAddrPort("[2001:db8::1]:7410")}
		bridge := host.startBridge()
		expected := bridge.entries.resolveEntryPoints().byAuthority
		bridge.routes.addMemberRelay(members[0])
		bridge.routes.addMemberRelay(netip.MustParseAddrPort("[2001:db8::9]:7410")) // is gone after the restart

		delete(host.records, "a.example")
		time.Sleep(nameCheckInterval)
		if actual := bridge.entries.resolveEntryPoints().byAuthority; len(actual) != 2 || !maps.Equal(actual, expected) {
			t.Errorf("entries=%v while one name fails, expected %v", actual, expected)
		}

		bridge.saveCache()
		clear(host.records)
		bridge = host.startBridge()
		bridge.restoreRelays(t.Context())
		if actual := bridge.entries.resolveEntryPoints().byAuthority; !maps.Equal(actual, expected) || !slices.Equal(bridge.routes.listMemberRelays(), members) {
			t.Errorf("entries=%v and members=%v after a restart, expected %v and %v", actual, bridge.routes.listMemberRelays(), expected, members)
		}
	})
}

func TestLateRouteEndsRelayingWithinASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := newMockHost(t)
		bridge := host.startBridge()
		for _, hasIPv4 := range []bool{false, true} {
			host.hasIPv4 = hasIPv4
			time.Sleep(time.Second)
			if relays := bridge.entries.resolveEntryPoints().relays; (len(relays) == 0) != hasIPv4 {
				t.Errorf("hasIPv4=%t: relays=%v", hasIPv4, relays)
			}
		}
	})
}

func TestCallTriesEachIPv6AddressOfAnAuthority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := newMockHost(t)
		host.records["a.example"] = "2001:db8:: 2001:db8::1"
		if _, err := host.startBridge().Call(t.Context(), netip.MustParseAddrPort("192.0.2.1:7400"), nil); err != nil {
			t.Error(err)
		}
	})
}

func TestSlowNamesBecomeEntryPoints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := newMockHost(t)
		host.lookupDelay = 5 * time.Second
		bridge := host.startBridge()
		bridge.entries.resolveEntryPoints()
		time.Sleep(host.lookupDelay)
		if relays := bridge.entries.resolveEntryPoints().relays; len(relays) != 2 {
			t.Errorf("relays=%v, expected 2", relays)
		}
	})
}

func TestFailedNameIsRetriedAlthoughAnotherResolved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := newMockHost(t)
		delete(host.records, "b.example")
		bridge := host.startBridge()
		bridge.entries.resolveEntryPoints()
		host.records["b.example"] = "2001:db8::2"
		time.Sleep(routeCheckInterval)
		if relays := bridge.entries.resolveEntryPoints().relays; len(relays) != 2 {
			t.Errorf("relays=%v, expected 2", relays)
		}
	})
}

func TestCallToAnAuthorityStartsTheDiscoveryOfRelays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bridge, discoveries := newMockHost(t).startBridge(), make(chan struct{}, 1)
		bridge.config.ResolveCohort = func(context.Context) (*epoch.Cohort, error) {
			discoveries <- struct{}{}
			return &epoch.Cohort{}, nil
		}
		go bridge.Run(t.Context())
		_, err := bridge.Call(t.Context(), netip.MustParseAddrPort("192.0.2.1:7400"), nil)
		if synctest.Wait(); err != nil || len(discoveries) != 1 {
			t.Errorf("discoveryCount=%d, err=%v, expected 1", len(discoveries), err)
		}
	})
}

func TestFirstCallWaitsForSlowNamesUntilItsDeadline(t *testing.T) {
	const timeout = 8 * time.Second
	for lookupDelay, expectsSuccess := range map[time.Duration]bool{5 * time.Second: true, 12 * time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			host, startedAt := newMockHost(t), time.Now()
			host.lookupDelay = lookupDelay
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			_, err := host.startBridge().Call(ctx, netip.MustParseAddrPort("192.0.2.1:7400"), nil)
			if elapsed := time.Since(startedAt); (err == nil) != expectsSuccess || elapsed > timeout {
				t.Errorf("lookupDelay=%s: err=%v after %s, expectsSuccess=%t", lookupDelay, err, elapsed, expectsSuccess)
			}
			time.Sleep(hostname.LookupTimeout)
		})
	}
}

func TestWaitForRouteTakesTheDelayOfTheDNSOnlyWithoutARoute(t *testing.T) {
	const callTimeout = time.Second
	for _, test := range []struct {
		hasIPv4, expectsSuccess    bool
		lookupDelay, expectedDelay time.Duration
	}{
		{lookupDelay: 10 * time.Second, expectedDelay: 10 * time.Second, expectsSuccess: true},
		{lookupDelay: 15_500 * time.Millisecond, expectedDelay: 15_500 * time.Millisecond, expectsSuccess: true}, // the second attempt of a second server
		{lookupDelay: time.Hour, expectedDelay: hostname.LookupTimeout},
		{lookupDelay: time.Hour, hasIPv4: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			host, startedAt := newMockHost(t), time.Now()
			host.hasIPv4, host.lookupDelay = test.hasIPv4, test.lookupDelay
			bridge := host.startBridge()
			bridge.WaitForRoute(t.Context())
			delay := time.Since(startedAt)
			ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
			defer cancel()
			_, err := bridge.Call(ctx, netip.MustParseAddrPort("192.0.2.1:7400"), nil)
			if (err == nil) != test.expectsSuccess || (delay-test.expectedDelay).Abs() > time.Second {
				t.Errorf("%+v: err=%v after delay=%s", test, err, delay)
			}
			time.Sleep(2 * hostname.LookupTimeout)
		})
	}
}

func TestCallWaitsForTheNameOfItsDestinationUnlessItCanBeRelayed(t *testing.T) {
	const slowDelay = 5 * time.Second
	for _, isRelayable := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			host, startedAt := newMockHost(t), time.Now()
			host.extraDelays = map[string]time.Duration{"a.example": slowDelay}
			bridge := host.startBridge()
			var frame []byte
			if isRelayable {
				frame = rpc.Resolve.EncodeRequest(bridge.client, &message.ResolveRequest{})
			}
			_, err := bridge.Call(t.Context(), netip.MustParseAddrPort("192.0.2.1:7400"), frame)
			// The relay b.example does not answer.
			if elapsed := time.Since(startedAt); (elapsed < slowDelay) != isRelayable || (err != nil) != isRelayable {
				t.Errorf("isRelayable=%t: err=%v after %s", isRelayable, err, elapsed)
			}
			time.Sleep(hostname.LookupTimeout)
		})
	}
}
