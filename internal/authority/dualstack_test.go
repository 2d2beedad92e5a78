package authority

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/request"
)

// fixedResolver answers with one IPv6 address unless err is set.
type fixedResolver struct{ err error }

func (r fixedResolver) LookupNetIP(context.Context, string, string) ([]netip.Addr, error) {
	if r.err != nil {
		return nil, r.err
	}
	return []netip.Addr{netip.MustParseAddr("2001:db8::1")}, nil
}

func TestFailingDNSKeepsTheIPVersionsOfTheLastStart(t *testing.T) {
	directory, failure, absence := t.TempDir(), &net.DNSError{IsTemporary: true}, &net.DNSError{IsNotFound: true}
	for index, start := range []struct {
		err      error
		expected bool
	}{{failure, false}, {nil, true}, {failure, true}, {absence, false}, {failure, false}} {
		a := &Authority{config: Config{Directory: directory}, description: epoch.Authority{Host: "a.example", Address: netip.MustParseAddrPort("192.0.2.1:7400")}}
		if actual := a.hasBothVersions(t.Context(), fixedResolver{start.err}); actual != start.expected {
			t.Errorf("start index=%d: hasBothVersions=%t, expected %t", index, actual, start.expected)
		}
	}
}

// slowResolver answers like a system resolver whose first server is silent.
type slowResolver struct{}

func (slowResolver) LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error) {
	return fixedResolver{request.Sleep(ctx, 5100*time.Millisecond)}.LookupNetIP(ctx, network, host)
}

func TestSlowDNSShowsBothIPVersions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &Authority{config: Config{Directory: t.TempDir()}, description: epoch.Authority{Host: "a.example", Address: netip.MustParseAddrPort("192.0.2.1:7400")}}
		if !a.hasBothVersions(t.Context(), slowResolver{}) {
			t.Error("hasBothVersions=false, expected true")
		}
	})
}
