// Package cluster turns a scenario into the authorities, peers and liars of a test network.
//
// Every process that calls New with equal arguments obtains the same genesis, so no keys or files
// need distribution. For the same reason the keys are not secret, and serve only for tests.
package cluster

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/storage"
	"example.com/cohortnet/internal/testing/adversary"
	"example.com/cohortnet/internal/testing/scenario"
)

// loopbackAddress is where a peer listens unless its configuration supplies a socket.
const loopbackAddress = "127.0.0.1:0"

// Testbed is one process's view of a test network.
type Testbed struct {
	Genesis *epoch.Genesis
	// Peers is the result of the scenario's PlanPeers.
	Peers []scenario.Peer
	// Coalition controls the liars that this process starts.
	Coalition *adversary.Coalition

	scenario       *scenario.Scenario
	logger         *slog.Logger
	secrets        []authority.Secret
	phaseBehaviors [][]adversary.Behavior
	getFaultyKeys  func() map[record.PublicKey]bool
}

// New derives the network whose authorities have the given addresses. The creation time makes its
// network ID differ from those of other runs.
func New(s *scenario.Scenario, authorityAddresses []netip.AddrPort, createdAt time.Time, logger *slog.Logger) (*Testbed, error) {
	t := &Testbed{Peers: s.PlanPeers(), scenario: s, logger: logger}
	if err := t.generateGenesis(authorityAddresses, createdAt); err != nil {
		return nil, err
	}
	for index, phase := range s.Liars.Phases {
		behaviors, err := adversary.ParseBehaviors(phase.Behaviors...)
		if err != nil {
			return nil, fmt.Errorf("%w: liars.phases.%d.behaviors: %w", scenario.ErrInvalid, index, err)
		}
		t.phaseBehaviors = append(t.phaseBehaviors, behaviors)
	}
	t.getFaultyKeys = sync.OnceValue(t.deriveFaultyKeys)
	t.Coalition = adversary.NewCoalition(adversary.Config{Genesis: t.Genesis, IsAccomplice: t.IsFaulty})
	if len(t.phaseBehaviors) > 0 {
		t.SelectLiarPhase(0)
	}
	return t, nil
}

func (t *Testbed) deriveFaultyKeys() map[record.PublicKey]bool {
	keys := map[record.PublicKey]bool{}
	for _, plan := range t.Peers {
		if plan.Faulty {
			keys[record.GetPublicKey(t.scenario.DeriveKey(&plan))] = true
		}
	}
	return keys
}

// IsFaulty reports whether key is the identity of a liar.
func (t *Testbed) IsFaulty(key record.PublicKey) bool { return t.getFaultyKeys()[key] }

// SelectLiarPhase gives the liars of this process the behaviors of the scenario's phase with that index.
func (t *Testbed) SelectLiarPhase(index int) { t.Coalition.SetBehaviors(t.phaseBehaviors[index]...) }

// ConfigureSeeker returns the configuration of a seek-only peer.
func (t *Testbed) ConfigureSeeker() node.Config {
	return node.Config{Genesis: t.Genesis, Mode: node.ModeSeek, ListenAddress: loopbackAddress, Lookup: t.scenario.Seeker, Logger: t.logger}
}

// StartPeer starts the peer that plan describes. The adjustments can add hooks to its configuration.
func (t *Testbed) StartPeer(plan *scenario.Peer, dataDirectory string, adjustments ...func(*node.Config)) (*node.Peer, error) {
	config := t.ConfigureSeeker()
	config.Mode, config.Directory, config.Logger = node.ModeServe, dataDirectory, t.logger.With("peer", plan.Index)
	config.BandwidthBudget = t.scenario.Network.GetBandwidthBudget()
	if plan.Unreachable {
		config.Mode = node.ModeProvide
	}
	// An honest peer creates its own seat key, so that it loses the key together with its disk.
	config.Keys.Identity = t.scenario.DeriveKey(plan)
	if plan.Faulty {
		config.Keys.Seat = certificate.NewPrivateKey(t.scenario.DeriveSeed("seat", plan.Index))
		liar := t.Coalition.NewLiar(config.Keys.Identity, config.Keys.Seat)
		config.WrapHandler, config.WrapNetwork = liar.WrapHandler, liar.WrapNetwork
	}
	for _, adjust := range adjustments {
		adjust(&config)
	}
	if plan.FloodedTopic != "" {
		return t.startFlooder(config, plan.FloodedTopic)
	}
	return node.New(config)
}

// startFlooder starts a peer that floods its writes for topicName, besides any other lies.
func (t *Testbed) startFlooder(config node.Config, topicName string) (*node.Peer, error) {
	topic, err := record.NewTopicID(topicName)
	if err != nil {
		return nil, err
	}
	var started atomic.Pointer[node.Peer]
	findCohort := func(id epoch.CohortID) *epoch.Cohort {
		if peer := started.Load(); peer != nil {
			return peer.Resolver().FindCachedCohort(id)
		}
		return nil
	}
	wrapInner := config.WrapNetwork
	config.WrapNetwork = func(network transport.Network) transport.Network {
		if wrapInner != nil {
			network = wrapInner(network)
		}
		return t.Coalition.NewFlooder(network, topic, findCohort)
	}
	peer, err := node.New(config)
	started.Store(peer)
	return peer, err
}

// BuildAdvertisement returns what node advertises. An explicit address, as that of a real service,
// spares the peer from tracking its own external address.
func BuildAdvertisement(node *node.Peer, lease time.Duration) provider.Advertisement {
	return provider.Advertisement{Addresses: []string{fmt.Sprintf("/ip4/127.0.0.1/udp/%d/quic-v1", node.Address().Port())}, Lease: lease}
}

// WriteJSON atomically replaces the file at path with the indented JSON form of value.
func WriteJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return fmt.Errorf("encode JSON: path=%q: %w", path, err)
	}
	return storage.WriteFile(storage.OS{}, path, append(data, '\n'))
}
