//go:build acceptance && unix

package acceptance

import (
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/cohortnet/internal/node/read/fetch"
	"example.com/cohortnet/internal/testing/history"
)

func (d *devnet) testWriteVisibility(t *testing.T) {
	const address = "/ip4/127.0.0.1/tcp/4001"
	for _, write := range []struct {
		method, body string
		isListed     bool
	}{
		{http.MethodPut, `{"addresses": ["` + address + `"]}`, true},
		{http.MethodDelete, "", false},
	} {
		receipt := d.callAPI(t, 0, write.method, hotTopic+"/registration", write.body)
		if receipt.Status != "saved" || 3*receipt.AckCount <= 2*receipt.CohortSize {
			t.Fatalf("%s: response=%+v, expected a quorum", write.method, receipt)
		}
		waitUntil(t, visibilityDelay, write.method+" is visible on another node", func() bool {
			hasAddress := func(listed provider) bool { return slices.Contains(listed.Addresses, address) }
			return slices.ContainsFunc(d.listProviders(t, 1), hasAddress) == write.isListed
		})
	}
}

// signalHalf sends signal to every second peer process.
func (d *devnet) signalHalf(t *testing.T, signal syscall.Signal) {
	isSelected := false
	for _, process := range d.Processes {
		if process.Role != "peer" {
			continue
		}
		if isSelected = !isSelected; isSelected {
			requireNoError(t, syscall.Kill(process.PID, signal))
		}
	}
}

// checkPartialSamples requires an explicit result of each node, and all 50 providers from half of them.
// A lookup asks a bounded number of servers, of which 60% are paused or lying, so up to 4% obtain
// fewer. The check therefore fails with probability 3e-4.
func (d *devnet) checkPartialSamples(t *testing.T) {
	var lookups sync.WaitGroup
	var fullCount atomic.Int64
	for nodeIndex := range d.APIURLs {
		lookups.Go(func() {
			result := d.callAPI(t, nodeIndex, http.MethodGet, hotTopic+"/sample?count=50&allow_partial=true", "")
			t.Logf("node %d: status=%q, providerCount=%d, last fault=%v", nodeIndex, result.Status, len(result.Providers), result.Faults[max(len(result.Faults)-1, 0):])
			isPartial := result.Status == history.StatusPartial && len(result.Faults) > 0
			lacksSnapshot := result.Status == history.StatusRefused && strings.Contains(result.Reason, fetch.ErrNoSnapshot.Error())
			if !isPartial && !lacksSnapshot {
				t.Errorf("status=%q, reason=%.300q, faults=%v, expected a partial result with faults", result.Status, result.Reason, result.Faults)
			}
			if len(result.Providers) == 50 {
				fullCount.Add(1)
			}
		})
	}
	lookups.Wait()
	if 2*int(fullCount.Load()) < len(d.APIURLs) {
		t.Errorf("%d of %d partial samples have 50 providers, expected at least half", fullCount.Load(), len(d.APIURLs))
	}
}

func (d *devnet) testPause(t *testing.T) {
	d.signalHalf(t, syscall.SIGSTOP)
	defer d.signalHalf(t, syscall.SIGCONT)
	time.Sleep(visibilityDelay) // Until then, a snapshot from before the pause can be fresh.

	d.checkPartialSamples(t)
	strict := d.callAPI(t, 0, http.MethodGet, hotTopic+"/sample?count=50", "")
	t.Logf("refusal: %.300s", strict.Reason)
	if strict.statusCode != http.StatusServiceUnavailable || strict.Status != history.StatusRefused || strict.Reason == "" {
		t.Errorf("statusCode=%d, status=%q, expected 503, refused and a reason", strict.statusCode, strict.Status)
	}
	if exitCode, message := d.runCommand(t, "sample", hotTopic, "--genesis", d.GenesisPath); exitCode != 4 {
		t.Errorf("sample: exitCode=%d, expected 4: %s", exitCode, message)
	}
	if exitCode, message := d.runCommand(t, "sample", hotTopic, "--allow-partial", "--api", d.APIURLs[2]); exitCode != 3 && exitCode != 4 {
		t.Errorf("sample --allow-partial: exitCode=%d, expected 3 or 4: %s", exitCode, message)
	}

	d.signalHalf(t, syscall.SIGCONT)
	waitUntil(t, recoveryTimeout, "every node's lookups are complete", func() bool {
		for nodeIndex := range d.APIURLs {
			if d.callAPI(t, nodeIndex, http.MethodGet, hotTopic+"/sample?count=50", "").Status != history.StatusComplete {
				return false
			}
		}
		return true
	})
	d.requireAllListed(t)
	if exitCode, message := d.runCommand(t, "sample", hotTopic, "--genesis", d.GenesisPath); exitCode != 0 {
		t.Errorf("sample after resuming: exitCode=%d: %s", exitCode, message)
	}
}
