package hostname

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/transport"
)

const (
	// maxLookupWait is how long a call waits for the DNS before it tries the described address.
	maxLookupWait = 100 * time.Millisecond
	// fallbackDelay exceeds the round trip to most authorities.
	fallbackDelay = 400 * time.Millisecond
	// maxBatchSize bounds the addresses that a call adds at once.
	maxBatchSize = 16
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
		} else if known == nil || known.name.host != authority.Host {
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
	return target.callAnyAddress(ctx, request, call)
}

// FindAddress returns the first address for which probe succeeds, and tries them like a call.
func (t *Target) FindAddress(ctx context.Context, probe func(context.Context, netip.AddrPort) error) (address netip.AddrPort, _ error) {
	encoded, err := t.callAnyAddress(ctx, nil, func(ctx context.Context, to netip.AddrPort, _ []byte) ([]byte, error) {
		return to.AppendTo(nil), probe(ctx, to)
	})
	if err != nil {
		return address, err
	}
	return netip.ParseAddrPort(string(encoded))
}

// callAnyAddress returns the first response. It starts with the preferred addresses, adds the others when a call fails
// or fallbackDelay passes, and then also resolves the name again.
func (t *Target) callAnyAddress(ctx context.Context, request []byte, call callFunc) (_ []byte, err error) {
	type outcome struct {
		address  netip.AddrPort
		response []byte
		err      error
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	t.waitForFirstLookup(ctx)
	var tried []netip.AddrPort
	var lookupDone <-chan struct{}
	outcomes, startLookup := make(chan outcome), sync.OnceFunc(func() { lookupDone = t.name.startLookup(retryInterval) })
	preferred := t.listPreferredAddresses()
	for pendingCount, candidates := 0, preferred; ; candidates = t.listUntriedAddresses(tried) {
		for _, address := range candidates[:min(len(candidates), maxBatchSize)] {
			tried = append(tried, address)
			pendingCount++
			calls.Go(func() {
				response, err := call(ctx, address, request)
				select {
				case outcomes <- outcome{address, response, err}:
				case <-ctx.Done():
				}
			})
		}
		if pendingCount == 0 && lookupDone == nil {
			return nil, err
		}
		select {
		case <-ctx.Done():
			return nil, cmp.Or(err, ctx.Err())
		case <-time.After(fallbackDelay):
		case <-lookupDone:
			lookupDone = nil
		case result := <-outcomes:
			if pendingCount--; result.err == nil || errors.Is(result.err, transport.ErrOverloaded) {
				t.reportSuccess(result.address, preferred)
				return result.response, result.err
			}
			err = cmp.Or(err, result.err)
		}
		startLookup()
	}
}

// waitForFirstLookup starts a lookup if one is due, and waits briefly if the name has never resolved.
func (t *Target) waitForFirstLookup(ctx context.Context) {
	if done := t.name.startLookup(refreshInterval); len(t.name.listAddresses(0)) == 0 {
		select {
		case <-done:
		case <-ctx.Done():
		case <-time.After(maxLookupWait):
		}
	}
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
