package consensus

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	cometkey "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/hostname"
	"example.com/cohortnet/internal/network/request"
)

// minDialDelay is the least time between connection attempts. CometBFT's own dialer waits up to
// 3 s at first and backs off to hours.
const minDialDelay = 200 * time.Millisecond

// CometBFT counts a socket against maxSocketCount before it checks the key, and lets it idle for 3 s. One
// source then holds at most connectionBurst + 3 s * connectionsPerSecond, which is under a quarter of them.
// With a lower getSocketLimit, each connection costs proportionally more.
const (
	maxSocketCount       = 8192
	connectionBurst      = 1024
	connectionsPerSecond = 256
)

func getNodeID(authority epoch.Authority) p2p.ID {
	return p2p.PubKeyToID(cometkey.PubKey(authority.ConsensusKey[:]))
}

// listPeers returns the authorities with which the node keeps connections, each with its latest address.
func (e *Engine) listPeers() map[p2p.ID]epoch.Authority {
	latest := slices.Concat(e.listPredecessors(), e.getAuthorities())
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	peers := make(map[p2p.ID]epoch.Authority)
	for _, authority := range slices.Concat(e.ledger.ListAuthoritiesSince(e.ledger.Height()-retirementBlockCount), latest) {
		peers[getNodeID(authority)] = authority
	}
	return peers
}

// retirementBlockCount is the number of blocks for which a retired authority stays connected. A change
// in block H applies to the votes on H+2, and a lagging authority still needs its votes on H+1.
const retirementBlockCount = 16

// maintainConnections connects the node to the result of listPeers and to nobody else, until ctx ends.
func (e *Engine) maintainConnections(ctx context.Context, connections *p2p.Switch) {
	var dialers sync.WaitGroup
	defer dialers.Wait()
	cancelDialer := make(map[epoch.Authority]context.CancelFunc)
	for ctx.Err() == nil {
		e.config.Hostnames.AddAuthorities(slices.Concat(e.listPredecessors(), e.getAuthorities()))
		peers := e.listPeers()
		for authority, cancel := range cancelDialer {
			if peers[getNodeID(authority)] != authority {
				cancel()
				delete(cancelDialer, authority)
			}
		}
		for id, authority := range peers {
			if id != connections.NodeInfo().ID() && cancelDialer[authority] == nil {
				dialContext, cancel := context.WithCancel(ctx)
				cancelDialer[authority] = cancel
				dialers.Go(func() { e.maintainConnection(dialContext, connections, authority) })
			}
		}
		for _, connection := range connections.Peers().List() {
			if _, isPeer := peers[connection.ID()]; !isPeer || isDisconnected(connection) {
				connections.StopPeerGracefully(connection)
			}
		}
		_ = request.Sleep(ctx, minDialDelay) // fails only when ctx ends
	}
}

// maintainConnection redials authority whenever it is not connected, until ctx ends.
func (e *Engine) maintainConnection(ctx context.Context, connections *p2p.Switch, authority epoch.Authority) {
	id, target := getNodeID(authority), hostname.NewTarget(net.DefaultResolver, authority.ConsensusHost, authority.ConsensusAddress)
	// The jitter separates the attempts of two authorities, which otherwise reject each other as duplicates.
	for delay := rand.N(minDialDelay); request.Sleep(ctx, delay) == nil; delay = minDialDelay + rand.N(2*minDialDelay) {
		if connections.Peers().Has(id) {
			continue
		}
		address, err := authority.ConsensusAddress, error(nil)
		if authority.ConsensusHost != "" { // CometBFT dials only one address of a peer at a time.
			address, err = findConsensusAddress(ctx, target, authority.ConsensusKey)
		}
		if err == nil && !connections.Peers().Has(id) {
			err = connections.DialPeerWithAddress(p2p.NewNetAddress(id, net.TCPAddrFromAddrPort(address)))
		}
		if err != nil {
			e.config.Logger.Debug("authority not connected", "address", authority.ConsensusAddress, "host", authority.ConsensusHost, "error", err)
		}
	}
}

// admitConnection reports whether a connection with address may start its handshake. The authorities' hosts have
// their own limits, and all others share one, so that idle connections cannot take every socket.
func (e *Engine) admitConnection(address netip.AddrPort) bool {
	var source netip.Addr
	for _, authority := range e.listPeers() {
		// The port identifies the node's own connections to an authority whose name has a new address.
		if known := authority.ConsensusAddress; known.Addr() == address.Addr() || known.Port() == address.Port() {
			source = address.Addr()
		}
	}
	return e.connectionLimiter.Allow(source, maxSocketCount/float64(getSocketLimit()))
}
