package kademlia

import (
	"context"
	"fmt"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/libp2p/go-libp2p/core/peerstore"
	"github.com/multiformats/go-multihash"

	"example.com/cohortnet/internal/testing/scenario"
)

// provideTimeout is the timeout that libp2p's routing discovery gives an advertisement.
const provideTimeout = time.Minute

// makeTopicKey maps a topic to a CID as libp2p's routing discovery does.
func makeTopicKey(topic string) cid.Cid {
	digest, _ := multihash.Sum([]byte(topic), multihash.SHA2_256, -1) // SHA-256 is always registered.
	return cid.NewCidV1(cid.Raw, digest)
}

// runPeer follows the schedule of one peer. Kademlia has no withdrawal, so a registration only begins.
func (w *worker) runPeer(ctx context.Context, planned *plannedPeer) error {
	if err := w.sleepUntil(ctx, planned.Join); err != nil {
		return err
	}
	n, err := w.startNode(planned.Index, libp2p.Identity(planned.key), w.listPeerOptions(planned)...)
	if err != nil {
		return fmt.Errorf("start peer: index=%d: %w", planned.Index, err)
	}
	w.runLocked(func() { w.nodes[planned.Index] = n })
	if planned.Join >= 0 {
		n.addBootstrapRoutes(w.roster)
		n.dht.RefreshRoutingTable() // Runs in the background, as after a regular bootstrap.
	} else if err := w.preloadRoutingTable(ctx, n, planned); err != nil {
		return err
	}
	for _, registration := range planned.Registrations {
		w.tasks.Go(func() error { return w.provideTopic(ctx, n, registration) })
	}
	if planned.Leave == scenario.Never {
		return nil
	}
	if err := w.sleepUntil(ctx, planned.Leave); err != nil {
		return err
	}
	return n.Close()
}

func (w *worker) listPeerOptions(planned *plannedPeer) []dht.Option {
	switch {
	case planned.Unreachable:
		return []dht.Option{dht.Mode(dht.ModeClient)}
	case planned.Faulty:
		return []dht.Option{dht.Mode(dht.ModeServer), dht.OnRequestHook(w.roster.hideRivals)}
	default:
		return []dht.Option{dht.Mode(dht.ModeServer)}
	}
}

// preloadRoutingTable waits for the end of the join phase, and gives n the state that repeated refreshes
// converge to: full buckets, and a connection to each entry. The dials are spread over the next two phases.
func (w *worker) preloadRoutingTable(ctx context.Context, n *node, planned *plannedPeer) error {
	timing := w.Scenario.Timing
	start := time.Duration(timing.Join) - timing.GetSetupDuration()
	if err := w.sleepUntil(ctx, start); err != nil {
		return err
	}
	random := w.Scenario.NewRandom("routing-table", planned.Index)
	for _, index := range random.Perm(len(w.roster.peers)) {
		other := w.roster.peers[index]
		if other == planned || other.Join >= 0 || other.Unreachable || !n.addRoute(other) {
			continue
		}
		dialAt := start + time.Duration(random.Float64()*float64(timing.Registration+timing.Settle))
		time.AfterFunc(dialAt-w.getOffset(), func() {
			_ = n.host.Connect(ctx, other.info) // After a failure, the first lookup that needs the peer dials again.
		})
	}
	return nil
}

// addBootstrapRoutes saves a new host the round trips of the DHT's own bootstrap procedure.
func (n *node) addBootstrapRoutes(r *roster) {
	for _, stable := range r.stablePeers[:bootstrapPeerCount] {
		n.addRoute(stable)
	}
}

// addRoute reports whether the routing table had room for other.
func (n *node) addRoute(other *plannedPeer) bool {
	const isUseful, isReplaceable = true, false
	added, _ := n.dht.RoutingTable().TryAddPeer(other.info.ID, isUseful, isReplaceable) // The error means that the bucket is full.
	if added {
		n.host.Peerstore().AddAddrs(other.info.ID, other.info.Addrs, peerstore.PermanentAddrTTL)
	}
	return added
}

func (w *worker) provideTopic(ctx context.Context, n *node, registration scenario.Registration) error {
	if err := w.sleepUntil(ctx, registration.Advertise); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, provideTimeout)
	defer cancel()
	if n.dht.Provide(ctx, makeTopicKey(registration.Topic), true) != nil {
		w.runLocked(func() { w.result.FailedProvideCount++ })
	}
	return nil
}
