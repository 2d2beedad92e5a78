package endtoend

import (
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/testing/testnet"
	"example.com/cohortnet/internal/testing/testnet/virtualnet"
)

const (
	headerLead           = 5 * time.Second
	virtualProviderCount = 20
)

// virtualNetwork has running providers of topicName, and a seeker that checks every complete listing.
type virtualNetwork struct {
	*virtualnet.Network
	t         *testing.T
	providers []*node.Peer
	observer  *node.Peer
	logger    *slog.Logger
}

func listIndexes(start, end int) (indexes []int) {
	for index := start; index < end; index++ {
		indexes = append(indexes, index)
	}
	return indexes
}

// runVirtualTest runs test on 2*cohortSize serving peers, of which the first half form the only cohort.
func runVirtualTest(t *testing.T, parameters epoch.Parameters, cohortSize int, test func(*testing.T, *virtualNetwork)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		parameters.CohortSize = cohortSize
		parameters.CohortCount = 1
		n := &virtualNetwork{Network: virtualnet.New(t, parameters, 2*cohortSize), t: t, logger: testnet.NewLogger(t, "observer")}
		n.StartEpoch(headerLead, nil, listIndexes(0, cohortSize))
		time.Sleep(headerLead)
		n.observer = n.AddPeer(node.ModeSeek)
		n.addProviders()
		test(t, n)
	})
}

// addProviders registers virtualProviderCount providers, and requires a complete listing of them.
func (n *virtualNetwork) addProviders() {
	registrations, ctx := errgroup.WithContext(testnet.NewContext(n.t))
	for range virtualProviderCount {
		added := n.AddPeer(node.ModeProvide)
		n.providers = append(n.providers, added)
		registrations.Go(func() error {
			_, err := added.Advertise(ctx, topicName, provider.Advertisement{Addresses: []string{"/ip4/127.0.0.1/tcp/4000"}})
			return err
		})
	}
	requireNoError(n.t, registrations.Wait())
	time.Sleep(visibilityBound)
	if n.observeListings(time.Second) > 0 {
		n.t.Fatal("the first listing is not complete")
	}
}

// observeListings lists the topic every second for duration, and returns the time from the start
// until listings last became complete. A complete listing that lacks a provider fails the test.
func (n *virtualNetwork) observeListings(duration time.Duration) (recoveryTime time.Duration) {
	n.t.Helper()
	hasFailed := false
	for start := time.Now(); time.Since(start) < duration; time.Sleep(time.Second) {
		result, err := n.observer.Seeker().List(n.t.Context(), topicID, seeker.ListOptions{})
		if err != nil || hasFailed {
			recoveryTime = time.Since(start)
		}
		hasFailed = err != nil
		if hasFailed {
			n.logger.Debug("listing failed", "error", err)
		} else if len(result.Providers) != len(n.providers) {
			n.t.Fatalf("a complete listing after %v has %d of %d running providers", time.Since(start), len(result.Providers), len(n.providers))
		}
	}
	return recoveryTime
}

// requireRecovery fails unless every listing is complete from timeout on, for a further minute.
func (n *virtualNetwork) requireRecovery(timeout time.Duration) {
	n.t.Helper()
	recoveryTime := n.observeListings(timeout + time.Minute)
	n.t.Logf("listings are complete after %v", recoveryTime)
	if recoveryTime > timeout {
		n.t.Errorf("recovery exceeded timeout=%v", timeout)
	}
}

// outageHeaderLead is long enough for peers to defer their fetches of a descriptor.
const outageHeaderLead = 12 * time.Second

func TestCohortStartsAfterAnOutageThatFollowsItsAnnouncement(t *testing.T) {
	runVirtualTest(t, epoch.LocalParameters(), issueCohortSize, func(t *testing.T, n *virtualNetwork) {
		n.StartEpoch(outageHeaderLead, nil, listIndexes(issueCohortSize, 2*issueCohortSize))
		time.Sleep(100 * time.Millisecond)
		n.SetAuthoritiesDown(true)
		time.Sleep(outageHeaderLead + 2*visibilityBound)
		if recoveryTime := n.observeListings(2 * time.Second); recoveryTime > 0 {
			t.Errorf("recoveryTime=%v, expected only complete listings", recoveryTime)
		}
	})
}

// A provider stores no descriptors, so it must download one to ask members for the time and for its own record.
func TestProviderWithAHeaderThatServersLackRenewsAfterARestart(t *testing.T) {
	parameters := epoch.LocalParameters()
	parameters.DefaultLease = time.Minute.Milliseconds()
	runVirtualTest(t, parameters, issueCohortSize, func(t *testing.T, n *virtualNetwork) {
		n.SetAuthoritiesDown(true)
		addUnpublishedHeader(t, n.Network, n.providers[0], 2)
		time.Sleep(outageHeaderLead + visibilityBound)
		index := slices.Index(n.Peers, n.providers[0])
		n.RestartPeer(index)
		time.Sleep(time.Duration(n.Genesis.Parameters.DefaultLease)*time.Millisecond + 3*visibilityBound)
		if _, err := n.Peers[index].CheckClock(t.Context()); err != nil {
			t.Error(err)
		}
		n.requireRecovery(recoveryTimeout)
	})
}
