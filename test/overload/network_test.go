package overload

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/testnet/virtualnet"
)

const (
	cohortSize           = 4
	initialProviderCount = 60
	sampleSize           = 50
	topicName            = "transcode-av1"
	headerLead           = 5 * time.Second
	visibilityBound      = 10 * time.Second
	saveTimeout          = 10 * time.Second
)

var topicID, _ = record.NewTopicID(topicName)

// loadedNetwork has a few members, no replicas, and providers with short leases. Every round trip takes 80 ms.
type loadedNetwork struct {
	*virtualnet.Network
	t             *testing.T
	emulator      *netem.Emulator
	providerCount int
	completeCount atomic.Int64
}

func startLoadedNetwork(t *testing.T, cohortCount int, serverLink netem.AccessLink, adjustServer func(*node.Config)) *loadedNetwork {
	t.Helper()
	parameters := epoch.LocalParameters()
	parameters.CohortSize = cohortSize
	parameters.CohortCount = cohortCount
	parameters.DefaultLease = (30 * time.Second).Milliseconds()
	emulator, err := netem.New(netem.Config{Seed: 1, Links: [][]netem.Link{{{Delay: 40 * time.Millisecond}}}})
	if err != nil {
		t.Fatal(err)
	}
	n := &loadedNetwork{Network: virtualnet.New(t, parameters, 0), t: t, emulator: emulator}
	for range cohortSize {
		n.addLinkedPeer(node.ModeServe, serverLink, adjustServer)
	}
	n.StartEpoch(headerLead, nil, slices.Repeat([][]int{{0, 1, 2, 3}}, cohortCount)...)
	time.Sleep(headerLead + visibilityBound)
	var registrations sync.WaitGroup
	n.startProviders(&registrations, initialProviderCount, 0)
	registrations.Wait()
	time.Sleep(visibilityBound)
	return n
}

func (n *loadedNetwork) addLinkedPeer(mode node.Mode, link netem.AccessLink, adjust func(*node.Config)) *node.Peer {
	n.Configure = func(config *node.Config) {
		conn := n.emulator.Wrap(config.Conn)
		conn.SetAccessLink(link)
		config.Conn = conn
		if adjust != nil {
			adjust(config)
		}
	}
	return n.AddPeer(mode)
}

// startProviders adds count providers, which advertise at intervals and must be saved within saveTimeout.
func (n *loadedNetwork) startProviders(registrations *sync.WaitGroup, count int, interval time.Duration) {
	n.providerCount += count
	for index := range count {
		added := n.addLinkedPeer(node.ModeProvide, netem.AccessLink{}, nil)
		registrations.Go(func() {
			time.Sleep(time.Duration(index) * interval)
			ctx, cancel := context.WithTimeout(n.t.Context(), saveTimeout)
			defer cancel()
			if _, err := added.Advertise(ctx, topicName, provider.Advertisement{Addresses: []string{"/ip4/127.0.0.1/tcp/4000"}}); err != nil {
				n.t.Errorf("advertise: %v", err)
			}
		})
	}
}
