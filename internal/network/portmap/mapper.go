// Package portmap keeps one UDP port mapped on the local router, with NAT-PMP or UPnP.
//
// The router is not trusted with the external IP address. Only the port comes from it, and the
// authorities probe that before they publish it.
package portmap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"example.com/cohortnet/internal/network/request"
)

const (
	// requestedLifetime bounds the time for which a mapping outlives a crash.
	requestedLifetime = 20 * time.Minute
	// maxRenewalInterval bounds the time for which a restarted router lacks the mapping.
	maxRenewalInterval = time.Minute
	pollInterval       = time.Second
	minRetryDelay      = 5 * time.Second
	maxRetryDelay      = 10 * time.Minute
	exchangeTimeout    = 15 * time.Second
	removalTimeout     = 2 * time.Second
)

// Mapping forwards the router's ExternalPort to this host's InternalPort.
type Mapping struct {
	InternalPort, ExternalPort uint16
	Lifetime                   time.Duration
}

// Gateway is one protocol of one router.
type Gateway interface {
	// String names the protocol, the router and the local address to which it forwards.
	String() string
	// AddMapping creates or renews a mapping. The granted port and lifetime can differ from the requested ones.
	AddMapping(ctx context.Context, requested Mapping) (granted Mapping, err error)
	DeleteMapping(ctx context.Context, granted Mapping) error
}

// Config configures MaintainMapping. All fields but PreviousPort are required.
type Config struct {
	InternalPort uint16
	// PreviousPort is the external port of the last run, or 0.
	PreviousPort uint16
	// ListGateways returns the protocols to try, in order. It sends nothing.
	ListGateways func() ([]Gateway, error)
	// IsNeeded reports whether to look for a router. Without a PreviousPort, nothing is sent before it holds.
	IsNeeded func() bool
	// OnChange receives each new external port, and 0 when the mapping has expired or could not be created.
	OnChange func(externalPort uint16)
	Logger   *slog.Logger
}

type mapper struct {
	Config
	gateway      Gateway // nil without a mapping
	mapping      Mapping
	expiresAt    time.Time
	reportedPort uint16
	backoff      request.Backoff
	// wasNeeded stays set, because the evidence that a host is reachable can date from a mapping that has ended.
	wasNeeded bool
}

// MaintainMapping creates and renews a mapping until ctx ends, and then deletes it.
func MaintainMapping(ctx context.Context, config Config) {
	m := &mapper{
		Config: config, reportedPort: config.PreviousPort, wasNeeded: config.PreviousPort != 0,
		backoff: request.Backoff{Initial: minRetryDelay, Max: maxRetryDelay},
		mapping: Mapping{InternalPort: config.InternalPort, ExternalPort: cmp.Or(config.PreviousPort, config.InternalPort)},
	}
	for delay := time.Duration(0); request.Sleep(ctx, delay) == nil; {
		delay = m.updateMapping(ctx)
	}
	if m.gateway != nil {
		m.deleteMapping(ctx)
	}
}

func (m *mapper) deleteMapping(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), removalTimeout)
	defer cancel()
	if err := m.gateway.DeleteMapping(ctx, m.mapping); err != nil {
		m.Logger.Warn("cannot delete the port mapping", "external_port", m.mapping.ExternalPort, "error", err)
	}
	m.gateway, m.expiresAt = nil, time.Time{}
}

// updateMapping returns the delay until its next call.
func (m *mapper) updateMapping(ctx context.Context) time.Duration {
	if m.wasNeeded = m.wasNeeded || m.IsNeeded(); !m.wasNeeded {
		return pollInterval
	}
	err := m.requestMapping(ctx)
	switch {
	case err == nil:
		m.backoff.Reset()
		m.reportPort(m.mapping.ExternalPort)
		return min(max(m.mapping.Lifetime/2, pollInterval), maxRenewalInterval)
	case ctx.Err() != nil:
		return pollInterval
	case time.Now().Before(m.expiresAt):
		m.Logger.Warn("cannot renew the port mapping", "external_port", m.mapping.ExternalPort, "error", err)
		return min(m.backoff.NextDelay(), maxRenewalInterval)
	}
	m.Logger.Info("the router maps no port", "error", err)
	m.gateway = nil
	m.reportPort(0)
	return m.backoff.NextDelay()
}

// requestMapping asks the current gateway unless the route has changed, and then those of the current route.
func (m *mapper) requestMapping(ctx context.Context) error {
	gateways, failure := m.ListGateways()
	if m.gateway != nil && failure == nil && !slices.ContainsFunc(gateways, func(g Gateway) bool { return g.String() == m.gateway.String() }) {
		m.deleteMapping(ctx) // It would keep the external port for the previous address.
	}
	if m.gateway != nil && m.callGateway(ctx, m.gateway) == nil {
		return nil
	}
	for _, gateway := range gateways {
		err := m.callGateway(ctx, gateway)
		if err == nil {
			return nil
		}
		failure = errors.Join(failure, err)
	}
	return failure
}

func (m *mapper) callGateway(ctx context.Context, gateway Gateway) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	granted, err := gateway.AddMapping(ctx, Mapping{m.InternalPort, m.mapping.ExternalPort, requestedLifetime})
	if err != nil {
		return err
	}
	if granted.ExternalPort == 0 || granted.Lifetime <= 0 {
		return fmt.Errorf("the router granted externalPort=%d with lifetime=%v", granted.ExternalPort, granted.Lifetime)
	}
	if m.gateway == nil || granted.ExternalPort != m.mapping.ExternalPort {
		m.Logger.Info("port mapped", "gateway", gateway.String(), "internal_port", m.InternalPort, "external_port", granted.ExternalPort)
	}
	m.gateway = gateway
	m.mapping = granted
	m.expiresAt = time.Now().Add(min(granted.Lifetime, requestedLifetime))
	return nil
}

func (m *mapper) reportPort(externalPort uint16) {
	if externalPort != m.reportedPort {
		m.reportedPort = externalPort
		m.OnChange(externalPort)
	}
}
