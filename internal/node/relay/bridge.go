package relay

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/netip"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/hostname"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/storage"
)

// BridgeConfig configures a Bridge. CachePath is optional.
type BridgeConfig struct {
	EntryConfig
	NetworkID record.NetworkID
	Network   transport.Network
	// FindCohort returns a cached cohort or nil, and ResolveCohort any current one.
	FindCohort    func(epoch.CohortID) *epoch.Cohort
	ResolveCohort func(context.Context) (*epoch.Cohort, error)
	// CachePath is the file in FS that keeps the relays' addresses for the next run.
	FS        storage.FS
	CachePath string
}

// Bridge is a transport.Network that calls through dual-stack peers while the host has no route to the
// network's IP version. Otherwise it passes all calls on unchanged.
type Bridge struct {
	transport.Network
	config   BridgeConfig
	client   *rpc.Client // calls directly
	selector *Selector
	entries  entryCache
	routes   routeTable
	// usage tells Run of a call that has no direct route. One to an authority counts, so that relays are known before an outage.
	usage chan struct{}
	// storedCache is the content of the file at CachePath, and storedRelays its members. After NewBridge, only Run uses them.
	storedCache  []byte
	storedRelays []netip.AddrPort
}

// NewBridge returns a bridge that relays through the authorities and bootstrap peers, until Run has found members.
func NewBridge(config BridgeConfig, selector *Selector) *Bridge {
	client := rpc.NewClient(config.Network, config.NetworkID)
	b := &Bridge{
		Network: config.Network, config: config, client: client, selector: selector,
		entries: entryCache{config: config.EntryConfig, runningLookups: map[netip.AddrPort]bool{}},
		routes:  routeTable{client: client}, usage: make(chan struct{}, 1),
	}
	b.loadCache()
	return b
}

// Call implements transport.Network.
func (b *Bridge) Call(ctx context.Context, to netip.AddrPort, frame []byte) ([]byte, error) {
	return b.routeCall(ctx, to, frame, b.Network.Call)
}

// CallStream implements transport.Network.
func (b *Bridge) CallStream(ctx context.Context, to netip.AddrPort, frame []byte) ([]byte, error) {
	return b.routeCall(ctx, to, frame, b.Network.CallStream)
}

// CallEach implements transport.Broadcaster.
func (b *Bridge) CallEach(ctx context.Context, recipients []netip.AddrPort, frame []byte, handleResult transport.ResultHandler) {
	if entries := b.entries.resolveEntryPoints(); len(entries.relays) > 0 || entries.isAwaitingRelay() {
		transport.CallSeparately(ctx, b, recipients, frame, handleResult)
	} else {
		transport.CallEach(ctx, b.Network, recipients, frame, handleResult)
	}
}

// WaitForRoute returns once the host has a direct route or an entry point, or the DNS has failed to supply one.
func (b *Bridge) WaitForRoute(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, hostname.LookupTimeout)
	defer cancel()
	if entries := b.entries.waitForEntryPoints(ctx, b.config.GetAuthorities()[0].Address, true); len(entries.runningLookups) > 0 {
		_ = request.Sleep(ctx, relayedRouteCheckInterval) // The other names normally resolve at about the same time.
	}
}

// CountRelays returns the number of relays in use, which is 0 while the host calls directly.
func (b *Bridge) CountRelays() int { return len(b.routes.listRoutes()) }

func (b *Bridge) routeCall(ctx context.Context, to netip.AddrPort, frame []byte, callDirectly callFunc) ([]byte, error) {
	entries := b.entries.waitForEntryPoints(ctx, to, findReadMethod(frame) != nil)
	b.routes.setEntryRelays(entries.relays)
	if len(entries.relays) == 0 || hasSameVersion(to, entries.relays[0]) {
		return callDirectly(ctx, to, frame)
	}
	select {
	case b.usage <- struct{}{}:
	default:
	}
	if address, found := entries.byAuthority[to]; found {
		return callDirectly(ctx, address, frame)
	}
	if !rpc.Submit.Matches(frame) && findReadMethod(frame) == nil {
		return nil, fmt.Errorf("the host has no route to address=%s: %w", to, errNotRelayed)
	}
	if rpc.Submit.Matches(frame) {
		return b.relaySubmit(ctx, to, frame)
	}
	return b.selector.callRoute(b.routes.listRoutes(), to, func(call callFunc) ([]byte, error) { return call(ctx, to, frame) })
}

// relaySubmit needs the member's signature: an acknowledgement carries no proof, and forged ones would end an escalation.
func (b *Bridge) relaySubmit(ctx context.Context, to netip.AddrPort, frame []byte) ([]byte, error) {
	submit, err := rpc.Submit.DecodeRequest(frame)
	if err != nil {
		return nil, err
	}
	if cohort := b.config.FindCohort(submit.Cohort); cohort != nil {
		if member := cohort.FindMember(to); member != nil {
			return b.callMember(ctx, member, frame)
		}
	}
	return nil, fmt.Errorf("address=%s is no known member of cohort=%s", to, submit.Cohort)
}

// callMember returns the response to frame that member has signed.
func (b *Bridge) callMember(ctx context.Context, member *epoch.Member, frame []byte) ([]byte, error) {
	attested := &message.AttestedRequest{Frame: frame}
	_, _ = rand.Read(attested.Nonce[:]) // never fails
	return b.selector.callRoute(b.routes.listRoutes(), member.Address, func(call callFunc) ([]byte, error) {
		responseFrame, err := call(ctx, member.Address, rpc.AttestResponse.EncodeRequest(b.client, attested))
		if err != nil {
			return nil, err
		}
		response, err := rpc.AttestResponse.DecodeResponse(responseFrame)
		if err != nil {
			return nil, err
		}
		if !member.IdentityKey.VerifySignature(attested.ComputeDigest(b.config.NetworkID, response.Frame), response.Signature) {
			return nil, fmt.Errorf("%w: relayed response of member=%s", record.ErrInvalidSignature, member.IdentityKey)
		}
		return response.Frame, nil
	})
}
