package portmap

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// mockRouter grants assignedPort, or the requested port if that is 0.
type mockRouter struct {
	name         string
	assignedPort uint16
	lifetime     time.Duration
	// The router is silent from outageStart to outageEnd after startedAt.
	outageStart, outageEnd time.Duration
	startedAt              time.Time

	requestedPorts []uint16
	expiresAt      time.Time
	lapseCount     int
	isDeleted      bool
}

func (r *mockRouter) String() string { return r.name }

func (r *mockRouter) AddMapping(_ context.Context, mapping Mapping) (Mapping, error) {
	r.requestedPorts = append(r.requestedPorts, mapping.ExternalPort)
	if elapsed := time.Since(r.startedAt); elapsed >= r.outageStart && elapsed < r.outageEnd {
		return Mapping{}, errors.New("timeout")
	}
	if !r.expiresAt.IsZero() && time.Now().After(r.expiresAt) {
		r.lapseCount++
	}
	r.expiresAt = time.Now().Add(r.lifetime)
	return Mapping{mapping.InternalPort, cmp.Or(r.assignedPort, mapping.ExternalPort), r.lifetime}, nil
}

func (r *mockRouter) DeleteMapping(ctx context.Context, _ Mapping) error {
	r.isDeleted = ctx.Err() == nil
	return nil
}

// runForOneHour returns the ports that MaintainMapping reported.
func runForOneHour(t *testing.T, router *mockRouter, previousPort uint16, isNeeded bool) (ports []uint16) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		router.startedAt = time.Now()
		MaintainMapping(ctx, Config{
			InternalPort: 7400, PreviousPort: previousPort, Logger: slog.New(slog.DiscardHandler),
			ListGateways: func() ([]Gateway, error) { return []Gateway{router}, nil },
			IsNeeded:     func() bool { return isNeeded },
			OnChange:     func(port uint16) { ports = append(ports, port) },
		})
	})
	return ports
}

func TestAssignedPortIsRenewedWithinItsLifetimeAndDeleted(t *testing.T) {
	router := &mockRouter{assignedPort: 20001, lifetime: 30 * time.Second}
	ports := runForOneHour(t, router, 0, true)
	if !slices.Equal(ports, []uint16{20001}) || !slices.Equal(slices.Compact(router.requestedPorts), []uint16{7400, 20001}) {
		t.Errorf("reported ports=%v, expected 20001 to be adopted and requested again", ports)
	}
	if router.lapseCount > 0 || !router.isDeleted || router.expiresAt.Sub(router.startedAt) < time.Hour {
		t.Errorf("lapseCount=%d, isDeleted=%t, expiresAt=%v", router.lapseCount, router.isDeleted, router.expiresAt)
	}
}

func TestPortIsWithdrawnOnlyAfterItsLease(t *testing.T) {
	for outage, expected := range map[time.Duration][]uint16{2 * time.Minute: {7400}, 30 * time.Minute: {7400, 0, 7400}} {
		router := &mockRouter{lifetime: 10 * time.Minute, outageStart: time.Minute, outageEnd: time.Minute + outage}
		if ports := runForOneHour(t, router, 0, true); !slices.Equal(ports, expected) {
			t.Errorf("outage=%v: reported ports=%v, expected %v", outage, ports, expected)
		}
	}
}

func TestOnlyAPreviousPortIsMappedWithoutNeed(t *testing.T) {
	for previousPort, expected := range map[uint16][]uint16{0: nil, 20001: {20001}} {
		router := &mockRouter{lifetime: time.Hour}
		runForOneHour(t, router, previousPort, false)
		if requested := slices.Compact(router.requestedPorts); !slices.Equal(requested, expected) {
			t.Errorf("previousPort=%d: requested ports=%v, expected %v", previousPort, requested, expected)
		}
	}
}

func TestPreviousPortIsMappedAfterAFailedFirstAttempt(t *testing.T) {
	router := &mockRouter{lifetime: time.Hour, outageEnd: 4 * time.Second}
	if ports := runForOneHour(t, router, 20001, false); !slices.Equal(ports, []uint16{0, 20001}) {
		t.Errorf("reported ports=%v, expected 0 and then 20001", ports)
	}
}

func TestMappingFollowsTheHostToItsNewAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		previous, next := &mockRouter{name: "for 192.168.1.2", lifetime: time.Hour}, &mockRouter{name: "for 192.168.1.3", lifetime: time.Hour}
		movesAt := time.Now().Add(10 * time.Minute)
		MaintainMapping(ctx, Config{
			InternalPort: 7400, PreviousPort: 20001, Logger: slog.New(slog.DiscardHandler),
			ListGateways: func() ([]Gateway, error) {
				if time.Now().Before(movesAt) {
					return []Gateway{previous}, nil
				}
				return []Gateway{next}, nil
			},
			IsNeeded: func() bool { return true },
			OnChange: func(port uint16) { t.Errorf("reported port=%d, expected no change", port) },
		})
		if len(previous.requestedPorts) != 10 || !previous.isDeleted || len(next.requestedPorts) < 50 {
			t.Errorf("previous=%#v, next=%#v, expected the mapping to move after 10 requests", previous, next)
		}
	})
}
