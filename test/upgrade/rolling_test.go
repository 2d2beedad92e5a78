//go:build acceptance && unix

package upgrade

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/testing/testnet"
)

const (
	// restartInterval covers the time for which a restarted member does not vote.
	restartInterval = 8 * time.Second
	lookupInterval  = 250 * time.Millisecond
	// handoverDuration covers the activation of a header, and the time for which its predecessor's seals are fresh.
	handoverDuration = 25 * time.Second
)

func TestRunningNetworkUpgradesWithoutAFailedLookup(t *testing.T) {
	t.Parallel()
	currentBinaryPath := buildBinary(t, "../..")
	n, _, expected := startReleasedNetwork(t, version3Commit)
	defer n.startLookups(n.binaryPath, expected)()
	defer n.startLookups(currentBinaryPath, expected)()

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
		n.run("authority", "set", "--dir", n.getPath("authority-%d", index), fmt.Sprint("protocol_version=", epoch.ProtocolVersion))
	}
	testnet.WaitUntil(t, stepTimeout, "the authorities activate the current protocol version", func() bool {
		var status struct {
			ProtocolVersion int `json:"protocol_version"`
		}
		requireNoError(t, json.Unmarshal(n.runUntilSuccess("authority", "status", "--json", "--dir", n.getPath("authority-0")), &status))
		return status.ProtocolVersion == epoch.ProtocolVersion
	})
	time.Sleep(handoverDuration)
	checkDocuments(t, n.binaryPath, n.directory)
}

// startLookups compares listings by new seekers of binaryPath with expected, until stop is called.
func (n *processNetwork) startLookups(binaryPath string, expected map[string]listing) (stop func()) {
	ctx, cancel := context.WithCancel(n.t.Context())
	var seekers sync.WaitGroup
	for topic, before := range expected {
		seekers.Go(func() {
			lookupCount := 0
			for startedAt := time.Now(); request.Sleep(ctx, lookupInterval) == nil; lookupCount++ {
				var actual listing
				output, err := runCommand(n.t, binaryPath, "list", topic, "--json", n.getGenesisFlag())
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
