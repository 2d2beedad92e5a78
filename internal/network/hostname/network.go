package hostname

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/transport"
)

// Table holds the targets of the named authorities. It is safe for concurrent use.
type Table struct {
	resolver Resolver

	mutex   sync.RWMutex
	targets map[netip.AddrPort]*Target // by epoch.Authority.Address
}

// NewTable returns the table of authorities.
func NewTable(resolver Resolver, authorities epoch.AuthoritySet) *Table {
	t := &Table{resolver: resolver, targets: make(map[netip.AddrPort]*Target)}
	t.AddAuthorities(authorities)
	return t
}

// AddAuthorities adds or updates the names of authorities. An unchanged name keeps its addresses.
func (t *Table) AddAuthorities(authorities epoch.AuthoritySet) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, authority := range authorities {
		if known := t.targets[authority.Address]; authority.Host == "" {
			delete(t.targets, authority.Address)
		} else if known == nil || known.host != authority.Host {
			t.targets[authority.Address] = NewTarget(t.resolver, authority.Host, authority.Address)
		}
	}
}

// WrapNetwork returns network with its calls to named authorities redirected to their current addresses.
func (t *Table) WrapNetwork(network transport.Network) transport.Network {
	return redirectedNetwork{network, t}
}

type redirectedNetwork struct {
	transport.Network
	table *Table
}

func (n redirectedNetwork) Call(ctx context.Context, to netip.AddrPort, request []byte) ([]byte, error) {
	return n.table.redirectCall(ctx, to, request, n.Network.Call)
}

func (n redirectedNetwork) CallStream(ctx context.Context, to netip.AddrPort, request []byte) ([]byte, error) {
	return n.table.redirectCall(ctx, to, request, n.Network.CallStream)
}

type callFunc func(ctx context.Context, to netip.AddrPort, request []byte) ([]byte, error)

func (t *Table) redirectCall(ctx context.Context, to netip.AddrPort, request []byte, call callFunc) ([]byte, error) {
	target := t.findTarget(to)
	if target == nil {
		return call(ctx, to, request)
	}
	address := target.ResolveAddress(ctx)
	response, err := call(ctx, address, request)
	if err != nil && !errors.Is(err, context.Canceled) {
		target.ReportFailure(address)
	}
	return response, err
}

// CallEach implements transport.Broadcaster.
func (n redirectedNetwork) CallEach(ctx context.Context, recipients []netip.AddrPort, request []byte, handleResult transport.ResultHandler) {
	if slices.ContainsFunc(recipients, func(to netip.AddrPort) bool { return n.table.findTarget(to) != nil }) {
		transport.CallSeparately(ctx, n, recipients, request, handleResult)
	} else {
		transport.CallEach(ctx, n.Network, recipients, request, handleResult)
	}
}

func (t *Table) findTarget(address netip.AddrPort) *Target {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.targets[address]
}
