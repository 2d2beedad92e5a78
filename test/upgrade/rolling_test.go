//go:build acceptance && unix

package upgrade

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/request"
)

const (
	// restartInterval covers the time for which a restarted member does not vote.
	restartInterval = 8 * time.Second
	lookupInterval  = 250 * time.Millisecond
	// handoverDuration covers the activation of a header, and the time for which its predecessor's seals are fresh.
	handoverDuration = 25 * time.Second
	// refusedExitCode is that of a refused lookup in every release.
	refusedExitCode = 4
)

// No lookup of the current release fails. The released one answers every lookup until the deciding vote for the
// activation, and then answers correctly or refuses. Once the handover has ended, it refuses and asks for an upgrade.
func TestRunningNetworkUpgradesWithoutAFailedLookup(t *testing.T) {
	t.Parallel()
	currentBinaryPath := buildBinary(t, "../..")
	n, _, expected := startReleasedNetwork(t, version3Commit)
	releasedBinaryPath := n.binaryPath
	var isActivating atomic.Bool
	defer n.startLookups(releasedBinaryPath, expected, isActivating.Load)()
	defer n.startLookups(currentBinaryPath, expected, func() bool { return false })()

	// Each release meets the other as an authority, as a member and as a provider.
	n.binaryPath = currentBinaryPath
	for index := range nodeCount {
		n.startNode(index)
		if authorityIndex := index - 2; authorityIndex >= 0 && authorityIndex < authorityCount {
			n.startProcess("authority", authorityIndex)
		}
		time.Sleep(restartInterval)
		for _, providerIndex := range []int{0, nodeCount - 1} {
			n.run("advertise", splitTopic, n.getAPIFlag(providerIndex), "--lease=60s")
		}
	}
	// The absent provider of the old release would delay the automatic activation by the longest lease.
	for index := range certificate.ComputeQuorumSize(authorityCount) {
		isActivating.Store(index+1 == certificate.ComputeQuorumSize(authorityCount))
		n.run("authority", "set", "--dir", n.getPath("authority-%d", index), fmt.Sprint("protocol_version=", epoch.ProtocolVersion))
	}
	n.waitForActivation()
	time.Sleep(handoverDuration)
	checkDocuments(t, n.binaryPath, n.directory)
	n.checkUpgradeMessages(releasedBinaryPath)
}

// startLookups compares listings by new seekers of binaryPath with expected, until stop is called.
// A lookup may be refused only if mayRefuse holds at its end.
func (n *processNetwork) startLookups(binaryPath string, expected map[string]listing, mayRefuse func() bool) (stop func()) {
	ctx, cancel := context.WithCancel(n.t.Context())
	var seekers sync.WaitGroup
	for topic, before := range expected {
		seekers.Go(func() {
			lookupCount := 0
			for startedAt := time.Now(); request.Sleep(ctx, lookupInterval) == nil; lookupCount++ {
				var actual listing
				output, err := runCommand(n.t, binaryPath, "list", topic, "--json", n.getGenesisFlag())
				if exit := new(exec.ExitError); errors.As(err, &exit) && exit.ExitCode() == refusedExitCode && mayRefuse() {
					continue
				}
				if err != nil || json.Unmarshal(output, &actual) != nil || !slices.Equal(actual.listProviderIDs(), before.listProviderIDs()) {
					n.t.Errorf("after %v: providers=%v, err=%v, expected %v", time.Since(startedAt), actual.listProviderIDs(), err, before.listProviderIDs())
				}
			}
			n.t.Logf("binary=%s, topic=%q: lookupCount=%d", binaryPath, topic, lookupCount)
		})
	}
	return func() {
		cancel()
		seekers.Wait()
	}
}
