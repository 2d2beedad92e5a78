//go:build acceptance && unix

package upgrade

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/testing/testnet"
)

// Version 4 waits for the last node, and then needs no approval. The released commands ask for an upgrade
// also after the last header that they can verify has expired.
func TestActivationWaitsForTheNodesAndOutlastsItsHeader(t *testing.T) {
	t.Parallel()
	const epochDuration, headerLifetime = 15 * time.Second, 30 * time.Second
	releasedBinaryPath, currentBinaryPath := buildReleasedBinary(t, version3Commit), buildBinary(t, "../..")
	n := newProcessNetwork(t, releasedBinaryPath, t.ArtifactDir())
	n.createGenesis("--authority-count", fmt.Sprint(authorityCount),
		"--set", fmt.Sprint("epoch_duration_ms=", epochDuration.Milliseconds()), "--set", fmt.Sprint("header_lifetime_ms=", headerLifetime.Milliseconds()))
	n.startProcesses(nodeCount)

	n.binaryPath = currentBinaryPath
	for index := range authorityCount {
		n.startProcess("authority", index)
		n.runUntilSuccess("authority", "status", "--dir", n.getPath("authority-%d", index))
	}
	for index := range nodeCount - 1 {
		n.startNode(index)
		n.runUntilSuccess("status", n.getAPIFlag(index))
	}
	time.Sleep(2 * epochDuration)
	if version := n.getProtocolVersion(); version != epoch.Version3 {
		t.Fatalf("protocolVersion=%d with one outdated node of %d, expected %d", version, nodeCount, epoch.Version3)
	}
	n.startNode(nodeCount - 1)
	n.waitForActivation()

	time.Sleep(headerLifetime + epochDuration)
	n.runUntilSuccess("list", smallTopic, n.getGenesisFlag())
	n.checkUpgradeMessages(releasedBinaryPath)
}

func (n *processNetwork) getProtocolVersion() int {
	var status struct {
		ProtocolVersion int `json:"protocol_version"`
	}
	requireNoError(n.t, json.Unmarshal(n.runUntilSuccess("authority", "status", "--json", "--dir", n.getPath("authority-0")), &status))
	return status.ProtocolVersion
}

func (n *processNetwork) waitForActivation() {
	testnet.WaitUntil(n.t, stepTimeout, "the authorities activate the current protocol version", func() bool { return n.getProtocolVersion() == epoch.ProtocolVersion })
}

// checkUpgradeMessages expects the lookups and the doctor of releasedBinaryPath to fail and ask for an upgrade.
func (n *processNetwork) checkUpgradeMessages(releasedBinaryPath string) {
	for _, arguments := range [][]string{{"list", splitTopic}, {"sample", smallTopic}, {"doctor"}} {
		if _, err := runCommand(n.t, releasedBinaryPath, append(arguments, n.getGenesisFlag())...); err == nil || !strings.Contains(err.Error(), epoch.ErrUpgradeRequired.Error()) {
			n.t.Errorf("the released %q: err=%v, expected a failure that says %q", arguments[0], err, epoch.ErrUpgradeRequired)
		}
	}
}
