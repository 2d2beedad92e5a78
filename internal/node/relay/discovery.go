package relay

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

const (
	// Each discovery asks maxMemberRelayCount members. Their relays replace the oldest ones.
	maxMemberRelayCount = 16
	discoveryInterval   = time.Minute
	// entryWeight spares the authorities while members relay.
	entryWeight = 1.0 / 16
)

var errTokenRefused = errors.New("the relay asked twice for an address token")

// Run finds dual-stack members while the bridge is in use, until ctx ends. They are drawn from a signed
// descriptor and sign their own addresses, so no relay can recommend another.
func (b *Bridge) Run(ctx context.Context) {
	backoff := request.Backoff{Initial: callTimeout, Max: discoveryInterval}
	b.restoreRelays(ctx)
	for {
		select {
		case <-ctx.Done():
			return
		case <-b.usage:
			b.restoreRelays(ctx)
			b.discoverRelays(ctx)
			b.saveCache()
			_ = backoff.Wait(ctx) // the select handles cancellation
		}
	}
}

func (b *Bridge) discoverRelays(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*callTimeout)
	defer cancel()
	cohort, err := b.config.ResolveCohort(ctx)
	if err != nil {
		return // the next discovery retries
	}
	ctx = transport.WithCallOptions(ctx, transport.CallOptions{SmallResponse: true, IsRedundant: true})
	var probes sync.WaitGroup
	for _, seatIndex := range rand.Perm(len(cohort.Members))[:min(len(cohort.Members), maxMemberRelayCount)] {
		probes.Go(func() {
			if address, err := b.probeMember(ctx, &cohort.Members[seatIndex]); err == nil {
				b.routes.addMemberRelay(*address)
			}
		})
	}
	probes.Wait()
}

// probeMember returns the relay address of member, once a peer has answered there.
func (b *Bridge) probeMember(ctx context.Context, member *epoch.Member) (*netip.AddrPort, error) {
	frame, err := b.callMember(ctx, member, rpc.GetRelayAddress.EncodeRequest(b.client, &rpc.Empty{}))
	if err != nil {
		return nil, err
	}
	address, err := rpc.GetRelayAddress.DecodeResponse(frame)
	if err != nil {
		return nil, err
	}
	_, err = rpc.ObserveAddress.Call(ctx, b.client, *address, &rpc.Empty{})
	return address, err
}

// udpRelay is a route through a dual-stack peer.
type udpRelay struct {
	route
	client  *rpc.Client
	address netip.AddrPort
}

func (r *udpRelay) relayFrame(ctx context.Context, destination netip.AddrPort, frame []byte) ([]byte, error) {
	call := rpc.Relay.Prepare(r.client, &message.RelayRequest{Destination: destination, Frame: frame})
	for range 2 {
		response, err := call(ctx, r.address)
		if err != nil {
			return nil, err
		}
		if !response.NeedsToken {
			return response.Frame, nil
		}
	}
	return nil, errTokenRefused
}

// routeTable holds the relays of a Bridge. It is safe for concurrent use.
type routeTable struct {
	client *rpc.Client

	mutex        sync.Mutex
	entryRelays  []*udpRelay
	memberRelays []*udpRelay // oldest first
}

func (t *routeTable) newRelay(address netip.AddrPort, weight float64) *udpRelay {
	r := &udpRelay{client: t.client, address: address}
	r.route = route{call: r.relayFrame, weight: weight}
	return r
}

func (t *routeTable) setEntryRelays(addresses []netip.AddrPort) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if slices.EqualFunc(t.entryRelays, addresses, func(r *udpRelay, address netip.AddrPort) bool { return r.address == address }) {
		return
	}
	t.entryRelays = nil
	for _, address := range addresses {
		t.entryRelays = append(t.entryRelays, t.newRelay(address, entryWeight))
	}
}

func (t *routeTable) addMemberRelay(address netip.AddrPort) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !slices.ContainsFunc(t.memberRelays, func(r *udpRelay) bool { return r.address == address }) {
		t.memberRelays = append(t.memberRelays[max(len(t.memberRelays)+1-maxMemberRelayCount, 0):], t.newRelay(address, 1))
	}
}

func (t *routeTable) listMemberRelays() (addresses []netip.AddrPort) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, r := range t.memberRelays {
		addresses = append(addresses, r.address)
	}
	return addresses
}

// listRoutes returns nil while there are no entry relays, which means that the host calls directly.
func (t *routeTable) listRoutes() (routes []*route) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.entryRelays) == 0 {
		return nil
	}
	for _, r := range slices.Concat(t.entryRelays, t.memberRelays) {
		routes = append(routes, &r.route)
	}
	return routes
}
