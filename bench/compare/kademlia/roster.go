package kademlia

import (
	"fmt"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"

	"example.com/cohortnet/internal/testing/scenario"
)

const (
	// visibilityDelay is the age from which a lookup must find a registration, as in cohortnet.
	visibilityDelay    = 10 * time.Second
	bootstrapPeerCount = 4
)

// plannedPeer is a peer of the scenario with its libp2p identity.
type plannedPeer struct {
	scenario.Peer
	key  crypto.PrivKey
	info peer.AddrInfo
}

func (p *plannedPeer) isOnline(at time.Duration) bool { return p.Join <= at && at < p.Leave }

// roster is the ground truth of a run. Every worker computes the same one. It is immutable.
type roster struct {
	peers     []*plannedPeer
	peersByID map[peer.ID]*plannedPeer
	// stablePeers are honest servers that are online throughout. They seek, and bootstrap others.
	stablePeers []*plannedPeer
	providers   map[string][]provider
}

type provider struct {
	peer         *plannedPeer
	registration scenario.Registration
}

func newRoster(config *workerConfig) (*roster, error) {
	r := &roster{peersByID: map[peer.ID]*plannedPeer{}, providers: map[string][]provider{}}
	for _, schedule := range config.Scenario.PlanPeers() {
		key, err := crypto.UnmarshalEd25519PrivateKey(config.Scenario.DeriveKey(&schedule))
		if err != nil {
			return nil, err
		}
		id, err := peer.IDFromPrivateKey(key)
		if err != nil {
			return nil, err
		}
		addresses := []multiaddr.Multiaddr{config.Addresses.getMultiaddr(schedule.Index, config.Transport)}
		planned := &plannedPeer{Peer: schedule, key: key, info: peer.AddrInfo{ID: id, Addrs: addresses}}
		r.peers, r.peersByID[id] = append(r.peers, planned), planned
		if !planned.Faulty && !planned.Unreachable && planned.Join < 0 && planned.Leave == scenario.Never {
			r.stablePeers = append(r.stablePeers, planned)
		}
		for _, registration := range planned.Registrations {
			r.providers[registration.Topic] = append(r.providers[registration.Topic], provider{planned, registration})
		}
	}
	if len(r.stablePeers) < bootstrapPeerCount {
		return nil, fmt.Errorf("too few honest peers stay online: count=%d, expected at least %d", len(r.stablePeers), bootstrapPeerCount)
	}
	return r, nil
}

func (r *roster) isFaulty(id peer.ID) bool { return r.peersByID[id] != nil && r.peersByID[id].Faulty }

// countProviders returns how many providers of topic a lookup must be able to find, and how many of those are faulty.
func (r *roster) countProviders(topic string, at time.Duration) (totalCount, faultyCount int) {
	for _, p := range r.providers[topic] {
		if p.peer.isOnline(at) && p.registration.Advertise <= at-visibilityDelay && at < p.registration.Withdraw {
			if totalCount++; p.peer.Faulty {
				faultyCount++
			}
		}
	}
	return totalCount, faultyCount
}

// selectReturningSeeker returns the index of the serving peer that makes a returning seeker's lookups.
// Streams start at evenly spaced offsets, so that they share peers only when there are too few.
func (r *roster) selectReturningSeeker(s *scenario.Scenario, streamIndex, seeker int) int {
	offset := streamIndex * len(r.stablePeers) / len(s.Streams)
	return r.stablePeers[(offset+seeker)%len(r.stablePeers)].Index
}
