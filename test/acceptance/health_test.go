//go:build acceptance && unix

package acceptance

import (
	"context"
	"crypto/sha256"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/testing/history"
	"example.com/cohortnet/internal/testing/scenario"
)

var scenarioPath = flag.String("scenario", "", "absolute path of the scenario in which to check the health signals")

const maxReportDelay = 15 * time.Second

// observation is the outcome of one lookup or one request for a health signal.
type observation struct {
	endedAt   time.Duration
	isHealthy bool
}

// series holds the repeated observations of one topic or signal.
type series struct {
	name         string
	isHealthy    func() bool
	observations []observation
}

func (s *series) recordObservations(ctx context.Context, origin time.Time) {
	for request.Sleep(ctx, time.Second) == nil {
		isHealthy := s.isHealthy()
		s.observations = append(s.observations, observation{time.Since(origin), isHealthy})
	}
}

// hasRecent reports whether an observation that ended at most maxReportDelay before offset has isHealthy.
// It includes the one in progress, because a probe can finish first.
func (s *series) hasRecent(offset time.Duration, isHealthy bool) bool {
	for _, o := range s.observations {
		if o.endedAt >= offset-maxReportDelay && o.isHealthy == isHealthy {
			return true
		}
		if o.endedAt > offset {
			break
		}
	}
	return false
}

func (s *series) formatOutages() string {
	var text strings.Builder
	wasHealthy := true
	for _, o := range s.observations {
		if o.isHealthy != wasHealthy {
			fmt.Fprintf(&text, map[bool]string{false: " %.0f-", true: "%.0f"}[o.isHealthy], o.endedAt.Seconds())
		}
		wasHealthy = o.isHealthy
	}
	return text.String()
}

// TestSignalsFollowLookupsInScenario joins two nodes to a scenario's network. The first looks up topics of all
// cohorts, and the second is idle. The signals of both must agree with those lookups within maxReportDelay.
func TestSignalsFollowLookupsInScenario(t *testing.T) {
	if *scenarioPath == "" {
		t.Skip("needs -scenario")
	}
	plan, err := scenario.Load(*scenarioPath)
	requireNoError(t, err)
	n := joinScenario(t, 2)
	origin := time.Now().Add(plan.Timing.GetSetupDuration())
	lookups, signals := n.listLookups(plan), slices.Concat(n.listSignals("busy", 0), n.listSignals("idle", 1))
	time.Sleep(time.Until(origin))
	ctx, cancel := context.WithTimeout(t.Context(), time.Duration(plan.Timing.Duration))
	defer cancel()
	var recorders sync.WaitGroup
	for _, s := range slices.Concat(lookups, signals) {
		recorders.Go(func() { s.recordObservations(ctx, origin) })
	}
	recorders.Wait()

	for _, s := range slices.Concat(lookups, signals) {
		t.Logf("%-24s failed during seconds%s", s.name, s.formatOutages())
	}
	for _, signal := range signals {
		for _, o := range signal.observations {
			isDown := slices.ContainsFunc(lookups, func(s *series) bool { return !s.hasRecent(o.endedAt, true) })
			hasFailed := slices.ContainsFunc(lookups, func(s *series) bool { return s.hasRecent(o.endedAt, false) })
			if o.isHealthy && isDown || !o.isHealthy && !hasFailed {
				t.Errorf("%s: isHealthy=%t at %.1f s contradicts the lookups of the last %v", signal.name, o.isHealthy, o.endedAt.Seconds(), maxReportDelay)
			}
		}
	}
}

// joinScenario starts the scenario, and nodeCount nodes that no fault stops.
func joinScenario(t *testing.T, nodeCount int) *operatedNetwork {
	n := &operatedNetwork{t: t, directory: t.ArtifactDir()}
	n.binaryPath = buildBinary(t, "cohortnet")
	n.GenesisPath = filepath.Join(n.directory, "genesis.json")
	run := exec.Command(buildBinary(t, "cohortnet-bench"), "run", *scenarioPath, "--output", n.directory)
	run.Stdout, run.Stderr = t.Output(), t.Output()
	requireNoError(t, run.Start())
	t.Cleanup(func() { requireNoError(t, run.Wait()) })
	waitUntil(t, startupTimeout, "genesis.json is written", func() bool {
		_, err := os.Stat(n.GenesisPath)
		return err == nil
	})
	for range nodeCount {
		n.addNode("--mode", "provide")
	}
	return n
}

// listLookups returns samples of the scenario's first topic, and of one topic in each sixteenth of the ID space.
func (n *operatedNetwork) listLookups(plan *scenario.Scenario) (lookups []*series) {
	topics := []string{plan.Topics[0].Name}
	for suffix := 0; len(topics) <= 16; suffix++ {
		if topic := fmt.Sprint("topic-", suffix); int(sha256.Sum256([]byte(topic))[0]>>4) == len(topics)-1 {
			topics = append(topics, topic)
		}
	}
	for _, topic := range topics {
		lookups = append(lookups, &series{name: "lookups of " + topic, isHealthy: func() bool {
			return n.callAPI(n.t, 0, http.MethodGet, topic+"/sample", "").Status == history.StatusComplete
		}})
	}
	return lookups
}

func (n *operatedNetwork) listSignals(nodeName string, nodeIndex int) []*series {
	signals := []*series{{name: nodeName + " status", isHealthy: func() bool {
		return exec.Command(n.binaryPath, "status", "--api", n.APIURLs[nodeIndex]).Run() == nil
	}}}
	// The dashboard renders /v1/status.
	for path, healthyText := range map[string]string{"/healthz": `"ok"`, "/v1/status": `"ready":true`, "/metrics": "\ncohortnet_ready 1"} {
		signals = append(signals, &series{name: nodeName + " " + path, isHealthy: func() bool {
			reply, err := http.Get(n.APIURLs[nodeIndex] + path)
			if err != nil {
				n.t.Error(err)
				return false
			}
			defer func() { _ = reply.Body.Close() }()
			body, err := io.ReadAll(reply.Body)
			return err == nil && reply.StatusCode == http.StatusOK && strings.Contains(string(body), healthyText)
		}})
	}
	return signals
}
