//go:build acceptance && unix

package upgrade

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/testing/testnet"
)

// It is off by default, because three more handovers would take CPU time from the rolling upgrade, which allows no failed lookup.
var activatesAfterRestart = flag.Bool("activate", false, "also activate the current protocol version on each restarted network")

const (
	// absentProviderCount providers register once and never run again.
	absentProviderCount = 2
	withdrawnNodeIndex  = 1
	// splitPopulation counts the nodes and the absent providers, less one withdrawal of each.
	splitPopulation = nodeCount + absentProviderCount - 2
	smallPopulation = 3
)

func TestRestartedNetworkKeepsItsIdentitiesAndRegistrations(t *testing.T) {
	t.Parallel()
	for _, releasedCommit := range releasedCommits {
		t.Run(releasedCommit, func(t *testing.T) {
			t.Parallel()
			checkRestart(t, releasedCommit)
		})
	}
}

// startReleasedNetwork returns a network with registrations, withdrawals and documents, and its listings by topic.
func startReleasedNetwork(t *testing.T, releasedCommit string) (n *processNetwork, providerIDs []string, listings map[string]listing) {
	n = newProcessNetwork(t, buildReleasedBinary(t, releasedCommit), t.ArtifactDir())
	n.createGenesis("--authority-count", fmt.Sprint(authorityCount))
	return n, n.startProcesses(nodeCount), n.populateTopics()
}

// populateTopics creates registrations, withdrawals and documents, and returns the listings by topic.
func (n *processNetwork) populateTopics() map[string]listing {
	n.registerProviders()
	return map[string]listing{splitTopic: n.createDocuments(splitTopic, splitPopulation, 4), smallTopic: n.createDocuments(smallTopic, smallPopulation, 1)}
}

func checkRestart(t *testing.T, releasedCommit string) {
	n, providerIDs, expected := startReleasedNetwork(t, releasedCommit)
	n.stopProcesses()

	releasedBinaryPath := n.binaryPath
	n.binaryPath = buildBinary(t, "../..")
	restartedAt := time.Now()
	if restartedIDs := n.startProcesses(returningCount); !slices.Equal(restartedIDs, providerIDs[:returningCount]) {
		t.Errorf("provider IDs=%v, expected %v", restartedIDs, providerIDs[:returningCount])
	}
	for topic, before := range expected {
		if ids := n.waitForListing(topic).listProviderIDs(); !slices.Equal(ids, before.listProviderIDs()) {
			t.Errorf("topic=%q: the first complete listing has providers=%v, expected %v", topic, ids, before.listProviderIDs())
		}
	}
	t.Logf("lookups were complete %v after the restart", time.Since(restartedAt).Round(100*time.Millisecond))
	n.run("advertise", splitTopic, n.getAPIFlag(withdrawnNodeIndex), "--receipt", n.getPath("documents/registration.json"))
	checkDocuments(t, n.binaryPath, n.directory)
	n.checkOptionsAreRefused(releasedBinaryPath)
	if *activatesAfterRestart {
		n.checkActivationKeepsListings()
	}
}

// checkActivationKeepsListings activates the current protocol version, and compares the listings after the handover with those before it.
func (n *processNetwork) checkActivationKeepsListings() {
	expected := make(map[string][]string)
	for topic, population := range map[string]int{splitTopic: splitPopulation + 1, smallTopic: smallPopulation} {
		testnet.WaitUntil(n.t, stepTimeout, "the listing has the latest registration", func() bool {
			expected[topic] = n.waitForListing(topic).listProviderIDs()
			return len(expected[topic]) == population
		})
	}
	for index := range certificate.ComputeQuorumSize(authorityCount) {
		n.runUntilSuccess("authority", "set", "--dir", n.getPath("authority-%d", index), fmt.Sprint("protocol_version=", epoch.ProtocolVersion))
	}
	n.waitForActivation()
	time.Sleep(handoverDuration)
	for topic, expectedIDs := range expected {
		if ids := n.waitForListing(topic).listProviderIDs(); !slices.Equal(ids, expectedIDs) {
			n.t.Errorf("topic=%q: providers=%v after the activation, expected %v", topic, ids, expectedIDs)
		}
	}
	n.run("advertise", smallTopic, n.getAPIFlag(0))
}

// checkOptionsAreRefused checks that releasedBinaryPath does not verify a proof with a sampling option that it lacks.
func (n *processNetwork) checkOptionsAreRefused(releasedBinaryPath string) {
	for index, flags := range [][]string{
		{"--reserve-count=1"}, {"--weight-cap=1"}, {"--any-tag=gpu"}, {"--reachable"}, {"--max-per-operator=1", "--issuer", n.waitForListing(smallTopic).listProviderIDs()[0]},
	} {
		proofPath := n.getPath("option-%d.json", index)
		n.runUntilSuccess(append([]string{"sample", smallTopic, n.getAPIFlag(0), "--count=1", "--proof", proofPath}, flags...)...)
		n.run("verify", proofPath, n.getGenesisFlag())
		if _, err := runCommand(n.t, releasedBinaryPath, "verify", proofPath, n.getGenesisFlag()); err == nil || !strings.Contains(err.Error(), "unknown field") {
			n.t.Errorf("flags=%v: err=%v, expected the refusal of an unknown field", flags, err)
		}
	}
}

func (n *processNetwork) registerProviders() {
	requireNoError(n.t, os.Mkdir(n.getPath("documents"), 0o700))
	for index := range nodeCount {
		n.run("advertise", splitTopic, n.getAPIFlag(index), "--lease=10m", "--receipt", n.getPath("documents/registration.json"))
	}
	for index := range smallPopulation {
		n.run("advertise", smallTopic, n.getAPIFlag(nodeCount-1-index), "--lease=10m", "--tag=gpu")
	}
	for index := range absentProviderCount {
		n.run("advertise", splitTopic, n.getGenesisFlag(), "--dir", n.getPath("absent-%d", index), "--lease=10m")
	}
	n.run("withdraw", splitTopic, n.getGenesisFlag(), "--dir", n.getPath("absent-0"))
	n.run("withdraw", splitTopic, n.getAPIFlag(withdrawnNodeIndex), "--receipt", n.getPath("documents/withdrawal.json"))
}

// createDocuments waits until topic has population and minShardCount, then stores a sample, a snapshot and a draw.
func (n *processNetwork) createDocuments(topic string, population, minShardCount int) (result listing) {
	for start := time.Now(); len(result.Providers) != population || len(result.Shards) < minShardCount; time.Sleep(time.Second) {
		if result = n.waitForListing(topic); time.Since(start) > stepTimeout {
			n.t.Fatalf("topic=%q has population=%d, shardCount=%d", topic, len(result.Providers), len(result.Shards))
		}
	}
	snapshotPath := n.getPath("documents/%s-snapshot.json", topic)
	n.runUntilSuccess("sample", topic, n.getAPIFlag(0), "--count=2", "--proof", n.getPath("documents/%s-sample.json", topic))
	n.runUntilSuccess("snapshot", topic, n.getAPIFlag(0), "--count=3", "--output", snapshotPath)
	n.run("draw", snapshotPath, n.getGenesisFlag(), "--seed", drawSeed, "--proof", n.getPath("documents/%s-draw.json", topic))
	return result
}
