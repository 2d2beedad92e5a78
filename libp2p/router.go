// Package cohortp2p adapts cohortnet to go-libp2p's discovery.Discovery and routing.ContentRouting.
//
// Neither interface can mark a result as partial, so a lookup yields a complete uniform sample or
// nothing. The package is a separate module, which keeps go-libp2p out of cohortnet's dependencies.
package cohortp2p

import (
	"context"
	"fmt"
	"log/slog"
	"sync"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/discovery"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/routing"
	"github.com/multiformats/go-multiaddr"

	"example.com/cohortnet"
	"example.com/cohortnet/internal/frontend/publicaddress"
	"example.com/cohortnet/internal/node"
)

var (
	_ discovery.Discovery    = (*Router)(nil)
	_ routing.ContentRouting = (*Router)(nil)
)

// Router advertises a libp2p host and finds other hosts. It is safe for concurrent use.
type Router struct {
	host    host.Host
	node    *cohortnet.Node
	peer    *node.Peer // that of node
	genesis *cohortnet.Genesis
	logger  *slog.Logger
	cancel  context.CancelFunc
	worker  sync.WaitGroup

	mutex          sync.Mutex
	advertisements map[string]*advertisement // by topic
}

// New starts a cohortnet node with the identity of libp2pHost, which must be an Ed25519 key,
// go-libp2p's default. The router controls all registrations in config.DataDirectory.
func New(libp2pHost host.Host, config cohortnet.Config) (router *Router, err error) {
	key, ok := libp2pHost.Peerstore().PrivKey(libp2pHost.ID()).(*crypto.Ed25519PrivateKey)
	if !ok {
		return nil, fmt.Errorf("%w: host=%s does not have an Ed25519 key", cohortnet.ErrInvalidConfig, libp2pHost.ID())
	}
	if config.IdentityKey, err = key.Raw(); err != nil {
		return nil, err
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	router = &Router{host: libp2pHost, genesis: config.Genesis, logger: config.Logger, advertisements: map[string]*advertisement{}}
	if router.node, err = cohortnet.New(config); err != nil {
		return nil, err
	}
	router.peer = node.GetPeer(router.node)
	ctx, cancel := context.WithCancel(context.Background())
	router.cancel = cancel
	router.worker.Go(func() { router.maintainAdvertisements(ctx) })
	return router, nil
}

// Close stops the node, but not the host. Its registrations lapse within one lease.
func (r *Router) Close() error {
	r.cancel()
	r.worker.Wait()
	return r.node.Close()
}

// Status returns the state of the node.
func (r *Router) Status() cohortnet.Status { return r.node.Status() }

// isDialable excludes private addresses on a public network, where dialing them triggers abuse alerts.
func (r *Router) isDialable(address multiaddr.Multiaddr) bool {
	return r.genesis.Parameters.AllowPrivateAddresses || publicaddress.IsPublic(address)
}
