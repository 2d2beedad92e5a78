package cohortp2p

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"

	"example.com/cohortnet"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/frontend/cidtopic"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/testing/knownissue"
	"example.com/cohortnet/internal/testing/testnet/virtualnet"
)

const firstAddress = "/ip4/192.0.2.1/tcp/1"

type mockHost struct {
	host.Host
	addresses atomic.Pointer[[]string]
}

func (*mockHost) ID() peer.ID {
	return must(peer.Decode("12D3KooWD3eckifWpRn9wQpMG9R9hX3sD158z7EqHWmweQAJU5SA"))
}

func (h *mockHost) Addrs() (addresses []multiaddr.Multiaddr) {
	for _, text := range *h.addresses.Load() {
		addresses = append(addresses, multiaddr.StringCast(text))
	}
	return addresses
}

// startVirtualRouter advertises firstAddress under as many topics as bandwidthBudget admits, up to maxTopicCount.
func startVirtualRouter(t *testing.T, bandwidthBudget, maxTopicCount int) (router *Router, topics []string, network *virtualnet.Network) {
	return startRouterWithCohortSize(t, 4, bandwidthBudget, maxTopicCount)
}

// startRouterWithCohortSize is startVirtualRouter with cohortSize servers, of which the first roster has 4.
func startRouterWithCohortSize(t *testing.T, cohortSize, bandwidthBudget, maxTopicCount int) (router *Router, topics []string, network *virtualnet.Network) {
	parameters := epoch.LocalParameters()
	parameters.CohortSize, parameters.CohortCount, parameters.MinRosterSize = cohortSize, 1, 4
	network = virtualnet.New(t, parameters, cohortSize)
	network.StartEpoch(time.Second, nil, []int{0, 1, 2, 3})
	network.Configure = func(config *node.Config) { config.BandwidthBudget = bandwidthBudget }
	router = &Router{
		host: &mockHost{}, peer: network.AddPeer(node.ModeProvide), genesis: network.Genesis,
		logger: slog.New(slog.DiscardHandler), advertisements: map[string]*advertisement{},
	}
	requireNoError(t, router.peer.WaitReady(t.Context()))
	for index := range maxTopicCount {
		topic := cidtopic.HashNamespace(fmt.Sprint(index))
		_, err := router.peer.Advertise(t.Context(), topic, cohortnet.Advertisement{Addresses: []string{firstAddress}})
		if index > 0 && errors.Is(err, cohortnet.ErrTopicLimit) {
			break
		}
		requireNoError(t, err)
		topics, router.advertisements[topic] = append(topics, topic), &advertisement{endsAt: time.Now().Add(time.Hour)}
	}
	router.host.(*mockHost).addresses.Store(&[]string{firstAddress})
	go router.maintainAdvertisements(t.Context())
	return router, topics, network
}

// changeAddresses returns the advertised addresses of topic a few reconciliations after the host has got addresses.
func changeAddresses(router *Router, topic string, addresses ...string) []string {
	router.host.(*mockHost).addresses.Store(&addresses)
	time.Sleep(5*maintenanceInterval + maintenanceInterval/2)
	advertised, _, _ := router.peer.GetRegistration(topic)
	return advertised.Addresses
}

func TestRevertedAddressChangeIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const secondAddress = "/ip4/192.0.2.2/tcp/1"
		router, topics, _ := startVirtualRouter(t, 0, 1)
		changeAddresses(router, topics[0], secondAddress)
		// The node returns to the earlier advertisement when it refuses a write that the router has started.
		must(router.peer.Advertise(t.Context(), topics[0], cohortnet.Advertisement{Addresses: []string{firstAddress}}))
		if actual := changeAddresses(router, topics[0], secondAddress); !slices.Equal(actual, []string{secondAddress}) {
			t.Errorf("addresses=%v, expected %s", actual, secondAddress)
		}
	})
}

func TestFullBudgetKeepsNoFormerAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const budgetForOneTopic = 14_000 // leaves about 30 bytes for addresses
		router, topics, _ := startVirtualRouter(t, budgetForOneTopic, 2)
		if len(topics) != 1 {
			t.Fatalf("topicCount=%d, expected 1", len(topics))
		}
		const shortAddress = "/ip4/8.8.8.8/tcp/1"
		longAddress := "/dns4/" + strings.Repeat("a", 60) + "." + strings.Repeat("b", 40) + ".example.org/tcp/1"
		privateAddress, longPrivateAddress := "/ip4/10.0.0.1/tcp/1", strings.Replace(longAddress, ".org", ".local", 1)
		for _, step := range []struct{ addresses, expected []string }{
			{[]string{shortAddress, longPrivateAddress}, []string{shortAddress}},
			{[]string{longAddress}, nil},
			{[]string{privateAddress}, []string{privateAddress}},
			{[]string{longAddress, privateAddress}, []string{privateAddress}},
		} {
			if actual := changeAddresses(router, topics[0], step.addresses...); !slices.Equal(actual, step.expected) {
				t.Errorf("host has %v: addresses=%v, expected %v", step.addresses, actual, step.expected)
			}
		}
	})
}

func TestAddressesBeyondTheTicketKeepNoFormerAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router, topics, network := startVirtualRouter(t, 0, 1)
		findAddresses := func() []string {
			time.Sleep(30 * time.Second)
			result := must(network.Peers[0].Seeker().FindProvider(t.Context(), must(record.NewTopicID(topics[0])), router.peer.ID()))
			if len(result.Providers) != 1 {
				t.Fatalf("providerCount=%d, expected 1", len(result.Providers))
			}
			return result.Providers[0].Record.Addresses()
		}
		var addresses []string
		network.SetAuthoritiesDown(true)
		for labelIndex, label := range []string{"a", "b", "c"} {
			addresses = nil
			for index := range record.MaxAddressCount {
				addresses = append(addresses, fmt.Sprintf("/dns4/%s.example.org/tcp/%d", strings.Repeat(label, 60), index+1))
			}
			if labelIndex == 2 { // A call of the application precedes the reconciliation.
				time.Sleep(maintenanceInterval / 2) // A reconciliation that waits for the mutex would stop virtual time.
				router.host.(*mockHost).addresses.Store(new(addresses))
				prepared := router.prepareAddresses(t.Context(), topics[0], router.advertisements[topics[0]])
				requireNoError(t, router.startAdvertisement(t.Context(), topics[0], prepared))
			}
			changeAddresses(router, topics[0], addresses...)
			if actual := findAddresses(); !slices.Equal(actual, addresses[:1]) {
				t.Errorf("without authorities: addresses=%v, expected %v", actual, addresses[:1])
			}
		}
		network.SetAuthoritiesDown(false)
		if actual := findAddresses(); !slices.Equal(actual, addresses) {
			t.Errorf("with authorities: addresses=%v, expected %v", actual, addresses)
		}
	})
}

// startRouterAboveBudget returns a router whose cohort has grown since its budget admitted topic.
func startRouterAboveBudget(t *testing.T) (router *Router, topic string) {
	router, topics, network := startRouterWithCohortSize(t, 7, 14_000, 1)
	network.StartEpoch(time.Second, nil, []int{0, 1, 2, 3, 4, 5, 6})
	time.Sleep(2 * time.Minute)
	return router, topics[0]
}

func TestTopicAboveBudgetOutlastsAddressLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router, topic := startRouterAboveBudget(t)
		changeAddresses(router, topic)
		if actual := changeAddresses(router, topic, firstAddress); !slices.Equal(actual, []string{firstAddress}) {
			t.Errorf("addresses=%v, expected %s", actual, firstAddress)
		}
	})
}

func TestTopicAboveBudgetReturnsAfterLongerAddress(t *testing.T) {
	var failure error
	synctest.Test(t, func(t *testing.T) {
		router, topic := startRouterAboveBudget(t)
		changeAddresses(router, topic, "/ip4/192.0.2.100/tcp/40001")
		if actual := changeAddresses(router, topic, firstAddress); !slices.Equal(actual, []string{firstAddress}) {
			failure = fmt.Errorf("addresses=%v, expected %s", actual, firstAddress)
		}
	})
	knownissue.Report(t, "N191", failure)
}

func TestKnownIssueTopicAboveBudgetLosesAddressesAfterAChange(t *testing.T) {
	var failure error
	synctest.Test(t, func(t *testing.T) {
		router, topics, network := startRouterWithCohortSize(t, 7, 24_000, 1)
		var addresses []string
		for port := range record.MaxAddressCount {
			addresses = append(addresses, fmt.Sprintf("/ip4/192.0.2.1/tcp/%d", 4001+port))
		}
		if actual := changeAddresses(router, topics[0], addresses...); len(actual) != len(addresses) {
			t.Fatalf("addresses=%v before the growth, expected %d", actual, len(addresses))
		}
		network.StartEpoch(time.Second, nil, []int{0, 1, 2, 3, 4, 5, 6})
		time.Sleep(2 * time.Minute)
		addresses[0] = "/ip4/192.0.2.1/tcp/5001"
		if actual := changeAddresses(router, topics[0], addresses...); len(actual) != len(addresses) {
			failure = fmt.Errorf("addresses=%v, expected %d", actual, len(addresses))
		}
	})
	knownissue.Report(t, "N191", failure)
}

func TestEachTopicGetsOneAddressBeforeAnyGetsMore(t *testing.T) {
	var failure error
	synctest.Test(t, func(t *testing.T) {
		router, topics, _ := startVirtualRouter(t, 28_000, 2)
		addresses := []string{"/dns4/provider-host.example.org/tcp/4001"}
		for port := 1; port < record.MaxAddressCount; port++ {
			addresses = append(addresses, fmt.Sprintf("/ip4/10.0.0.1/tcp/%d", port))
		}
		if changeAddresses(router, topics[0], addresses[0]); len(topics) != 2 || changeAddresses(router, topics[1], addresses[0]) == nil {
			t.Fatalf("topicCount=%d, expected 2 that fit with one address", len(topics))
		}
		changeAddresses(router, topics[0], firstAddress)
		for index, topic := range topics {
			if len(changeAddresses(router, topic, addresses...)) == 0 {
				failure = fmt.Errorf("topics[%d] is withdrawn", index)
			}
		}
	})
	knownissue.Report(t, "N190", failure)
}

// go-libp2p-pubsub repeats a call once its TTL has passed, so that call always comes slightly late.
func TestAdvertisementOutlastsItsTTLByAGracePeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router, topics, _ := startVirtualRouter(t, 0, 1)
		router.mutex.Lock()
		router.advertisements[topics[0]].endsAt = time.Now()
		router.mutex.Unlock()
		for _, isExpected := range []bool{true, false} {
			time.Sleep(4 * time.Second)
			if _, _, err := router.peer.GetRegistration(topics[0]); (err == nil) != isExpected {
				t.Errorf("err=%v, expected isAdvertised=%t", err, isExpected)
			}
		}
	})
}
