package health

import (
	"cmp"
	"context"
	"crypto/sha256"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/frontend/httpapi"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/health"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/long"
	"example.com/cohortnet/internal/testing/testnet"
)

const (
	maxReportDelay = 15 * time.Second
	faultDuration  = 40 * time.Second
	// recoveryDuration covers the longest lease, for which a cohort stays incomplete after an outage.
	recoveryDuration = 100 * time.Second
)

// fault affects the peers at indexes, and returns the function that ends it.
type fault func(n *network, indexes []int) (undo func())

// applyToEach returns the fault that calls start, and later end, for each index.
func applyToEach(start, end func(n *network, index int)) fault {
	return func(n *network, indexes []int) func() {
		for _, index := range indexes {
			start(n, index)
		}
		return func() {
			for _, index := range indexes {
				end(n, index)
			}
		}
	}
}

func newPartition(isBlocked func(hasSender, hasReceiver bool) bool) fault {
	return func(n *network, indexes []int) func() {
		n.blockTraffic(indexes, isBlocked)
		return func() { n.emulator.SetPartition(nil) }
	}
}

func cutPower(n *network, index int) {
	n.getDisk(index).LosePower()
	n.StopPeer(index)
}

func restartOnEmptyDisk(n *network, index int) {
	requireNoError(n.t, os.RemoveAll(n.GetConfig(index).Directory))
	n.RestartPeer(index)
}

func backUpDisk(n *network, index int) {
	n.StopPeer(index)
	directory := n.GetConfig(index).Directory
	requireNoError(n.t, os.CopyFS(directory+".backup", os.DirFS(directory)))
	for _, keyFile := range []string{"identity.key", "cohort/seat.key"} {
		requireNoError(n.t, os.Chmod(filepath.Join(directory+".backup", keyFile), 0o600))
	}
	n.RestartPeer(index)
}

func restartOnBackup(n *network, index int) {
	n.GetConfig(index).Directory += ".backup"
	n.RestartPeer(index)
}

func stopAuthorities(n *network, _ []int) func() {
	n.SetAuthoritiesDown(true)
	return func() {}
}

func TestSignalsFollowLookups(t *testing.T) {
	long.Require(t)
	kill := applyToEach((*network).StopPeer, (*network).RestartPeer)
	fillDisk := applyToEach(func(n *network, index int) { n.getDisk(index).SetFull(true) }, func(n *network, index int) { n.getDisk(index).SetFull(false) })
	delaySyncs := applyToEach(func(n *network, index int) { n.getDisk(index).SetSyncDelay(400 * time.Millisecond) }, func(n *network, index int) { n.getDisk(index).SetSyncDelay(0) })
	stepClock := applyToEach(func(n *network, index int) { n.setClockOffset(index, -30*time.Second) }, func(n *network, index int) { n.setClockOffset(index, 0) })
	partition := newPartition(func(hasSender, hasReceiver bool) bool { return hasSender != hasReceiver })
	blockOutput := newPartition(func(hasSender, hasReceiver bool) bool { return hasSender && !hasReceiver })
	// To all other peers, a paused one is one that neither sends nor receives.
	pause := newPartition(func(hasSender, hasReceiver bool) bool { return hasSender || hasReceiver })

	for name, test := range map[string]struct {
		inject        fault
		indexes       []int
		expectsOutage bool
	}{
		"minority killed":       {kill, []int{1, 5}, false},
		"one cohort killed":     {kill, []int{4, 5, 6, 7}, true},
		"all but one killed":    {kill, []int{1, 2, 3, 4, 5, 6, 7}, true},
		"power loss":            {applyToEach(cutPower, (*network).RestartPeer), []int{1, 2, 5, 6}, true},
		"old disk":              {applyToEach(backUpDisk, restartOnBackup), []int{1}, false},
		"empty disk":            {applyToEach((*network).StopPeer, restartOnEmptyDisk), []int{1}, false},
		"full disk of minority": {fillDisk, []int{0, 5}, false},
		"full disk of half":     {fillDisk, []int{4, 5}, true},
		"slow disk":             {delaySyncs, []int{0, 5}, false},
		"pause":                 {pause, []int{1, 2, 5, 6}, true},
		"clock step":            {stepClock, []int{0, providerIndex}, false},
		"partition":             {partition, []int{0, 1, 4, 5}, true},
		"observers isolated":    {partition, []int{0, providerIndex}, true},
		"minority isolated":     {partition, []int{1, 5}, false},
		"one-way partition":     {blockOutput, []int{1, 2, 5, 6}, true},
		"authorities down":      {stopAuthorities, nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				n := startNetwork(t)
				duration := faultDuration + 2*maxReportDelay
				if test.expectsOutage {
					duration = faultDuration + recoveryDuration
				}
				var observers sync.WaitGroup
				for _, peer := range []*node.Peer{n.Peers[0], n.Peers[providerIndex]} {
					observers.Go(func() { compareSignals(t, peer, duration, test.expectsOutage) })
				}
				time.Sleep(time.Second)
				undo := test.inject(n, test.indexes)
				time.Sleep(faultDuration)
				undo()
				observers.Wait()
			})
		})
	}
}

// observation is the result of one lookup or one request for a health signal.
type observation struct {
	endedAt   time.Duration
	isHealthy bool
}

func recordObservations(duration time.Duration, isHealthy func() bool) (observations []observation) {
	for start := time.Now(); time.Since(start) < duration; time.Sleep(2 * time.Second) {
		result := isHealthy()
		observations = append(observations, observation{time.Since(start), result})
	}
	return observations
}

// findOutage returns the time of the first failure and that of the success after the last one, or 0 for either.
func findOutage(observations []observation) (start, end time.Duration) {
	for index, current := range observations {
		if !current.isHealthy {
			start = cmp.Or(start, current.endedAt)
			end = 0
		} else if index > 0 && !observations[index-1].isHealthy {
			end = current.endedAt
		}
	}
	return start, end
}

// compareSignals checks that each health signal of peer starts and stops failing within maxReportDelay of lookups
// from its socket. Those use a separate seeker, so the peer has to find the outage by itself.
func compareSignals(t *testing.T, peer *node.Peer, duration time.Duration, expectsOutage bool) {
	client, err := seeker.New(*peer.Seeker().Fetcher().Config())
	if err != nil {
		t.Error(err)
		return
	}
	defer client.Close()
	signals := []struct {
		path, healthyText string
		observations      []observation
	}{{path: "/healthz", healthyText: `"ok"`}, {path: "/v1/status", healthyText: `"ready":true`}, {path: "/metrics", healthyText: "\ncohortnet_ready 1"}}
	handler := httpapi.NewHandler(t.Context(), httpapi.Config{Peer: peer})
	var pollers sync.WaitGroup
	for index, signal := range signals {
		pollers.Go(func() {
			signals[index].observations = recordObservations(duration, func() bool {
				response := httptest.NewRecorder()
				handler.ServeHTTP(deadlineRecorder{response}, httptest.NewRequest(http.MethodGet, "http://localhost"+signal.path, nil))
				return response.Code == http.StatusOK && strings.Contains(response.Body.String(), signal.healthyText)
			})
		})
	}
	start, end := findOutage(recordObservations(duration, func() bool { return sampleEachCohort(t.Context(), client) == nil }))
	pollers.Wait()
	if (start > 0) != expectsOutage || end < start {
		t.Errorf("mode=%s: lookups failed from %v to %v, expectsOutage=%t", peer.Status().Mode, start, end, expectsOutage)
	}
	for _, signal := range signals {
		reportedStart, reportedEnd := findOutage(signal.observations)
		t.Logf("mode=%s: %s failed from %v to %v, and lookups from %v to %v", peer.Status().Mode, signal.path, reportedStart, reportedEnd, start, end)
		if (reportedStart > 0) != expectsOutage || max((reportedStart-start).Abs(), (reportedEnd-end).Abs()) > maxReportDelay {
			t.Errorf("%s does not follow the lookups within %v", signal.path, maxReportDelay)
		}
	}
}

func sampleEachCohort(ctx context.Context, client *seeker.Seeker) error {
	var lookups errgroup.Group
	for _, topic := range []record.TopicID{sha256.Sum256([]byte(topicName)), {0x01}, {0xfe}} {
		lookups.Go(func() error {
			_, err := client.Sample(ctx, topic, seeker.SampleOptions{Count: 50})
			return err
		})
	}
	return lookups.Wait()
}

// deadlineRecorder accepts the write deadline that the server sets.
type deadlineRecorder struct{ *httptest.ResponseRecorder }

func (deadlineRecorder) SetWriteDeadline(time.Time) error { return nil }

func TestNodeRestartedWithoutAuthoritiesIsReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNetwork(t)
		n.SetAuthoritiesDown(true)
		n.RestartPeer(providerIndex)
		requireNoError(t, n.Peers[providerIndex].WaitReady(testnet.NewContext(t)))
		status := n.Peers[providerIndex].CheckHealth(t.Context())
		if !status.Ready || !strings.Contains(strings.Join(status.Warnings, "\n"), "the authorities do not answer") {
			t.Errorf("problem=%q, warnings=%q", status.Problem, status.Warnings)
		}
	})
}

func TestProbeOfACohortFitsTwoDatagrams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const probeCount, cohortCount, maxByteCount = 10, 2, 2 * 1200
		observed := startNetwork(t).AddPeer(node.ModeSeek)
		first := observed.CheckHealth(t.Context())
		last := first
		for range probeCount {
			time.Sleep(health.ProbeInterval)
			last = observed.CheckHealth(t.Context())
		}
		byteCount := (last.Traffic.SentBytes + last.Traffic.ReceivedBytes - first.Traffic.SentBytes - first.Traffic.ReceivedBytes) / (probeCount * cohortCount)
		t.Logf("%d bytes per cohort and probe", byteCount)
		if !last.Ready || byteCount == 0 || byteCount > maxByteCount || last.Lookups.Complete > 0 {
			t.Errorf("problem=%q, byteCount=%d, lookups=%+v", last.Problem, byteCount, last.Lookups)
		}
	})
}
