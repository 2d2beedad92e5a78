package fetch

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Values of the fields of Options.
const (
	RouteReplica = "replica"
	RouteDirect  = "direct"

	TransportDatagram = "datagram"
	TransportStream   = "stream"

	DispatchHedge = "hedge"
	DispatchRace  = "race"
)

// Limits on Options.Timeout. Replicas retain a snapshot for 20 s, of which 8 s may have passed when it is pinned.
const (
	DefaultTimeout = 5 * time.Second
	MaxTimeout     = 12 * time.Second
)

// Options tunes lookups. The zero value selects the defaults. No option changes which results are
// possible or how likely they are.
type Options struct {
	// Route is RouteReplica or RouteDirect. RouteDirect asks one member of each shard, and spares a
	// serving peer the work of following topics. It is off by default because a 16-shard sample then
	// takes 16 requests and waits for the slowest. Set it in a network with few lookups.
	// See journal/replicas.md.
	Route string `json:"route,omitempty"`
	// Transport is TransportDatagram or TransportStream. TransportStream uses QUIC, which adapts to
	// congestion. It is off by default because each new server costs a handshake. Set it on a link
	// that drops bursts of 25 datagrams. See journal/read-path.md.
	Transport string `json:"transport,omitempty"`
	// Dispatch is DispatchHedge or DispatchRace. DispatchRace fetches from two servers at once, which
	// cuts the 99th percentile by up to a quarter. It is off by default because it moves 55% more
	// bytes. Set it for the few seekers whose latency is critical. See journal/read-path.md.
	Dispatch string `json:"dispatch,omitempty"`
	// DisablePinCache makes every lookup fetch a snapshot, so results are up to one round interval
	// fresher. It is off by default because a cached snapshot saves a round trip and a certificate
	// check. Set it to benchmark cold lookups with few seekers. See journal/read-path.md.
	DisablePinCache bool `json:"disable_pin_cache,omitempty"`
	// Timeout bounds one lookup.
	Timeout time.Duration `json:"-"`
}

func (o Options) applyDefaults() Options {
	o.Route = cmp.Or(strings.ToLower(o.Route), RouteReplica)
	o.Transport = cmp.Or(strings.ToLower(o.Transport), TransportDatagram)
	o.Dispatch = cmp.Or(strings.ToLower(o.Dispatch), DispatchHedge)
	o.Timeout = cmp.Or(o.Timeout, DefaultTimeout)
	return o
}

// Validate checks the value of each field.
func (o Options) Validate() error {
	o = o.applyDefaults()
	for _, field := range []struct {
		name, value string
		allowed     []string
	}{
		{"route", o.Route, []string{RouteReplica, RouteDirect}},
		{"transport", o.Transport, []string{TransportDatagram, TransportStream}},
		{"dispatch", o.Dispatch, []string{DispatchHedge, DispatchRace}},
	} {
		if !slices.Contains(field.allowed, field.value) {
			return fmt.Errorf("lookup option %s=%q, expected %s", field.name, field.value, strings.Join(field.allowed, " or "))
		}
	}
	if o.Timeout < 0 || o.Timeout > MaxTimeout {
		return fmt.Errorf("lookup option timeout=%s, expected 0 to %s", o.Timeout, MaxTimeout)
	}
	return nil
}
