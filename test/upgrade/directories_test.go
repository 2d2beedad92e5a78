package upgrade

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/testnet"
	"example.com/cohortnet/internal/testing/testnet/virtualnet"
)

const (
	authorityCount = 4
	// returningCount nodes start again after the upgrade.
	returningCount = nodeCount - 1
)

// The test runs in virtual time, from one minute after the released binary wrote the directories.
func TestReleasedNodeDirectoriesKeepTheirRegistrations(t *testing.T) {
	for name, variant := range map[string]struct {
		releasedCommit                  string
		hasLostLogs, hasAnnouncedHeader bool
	}{
		"version 1": {releasedCommit: version1Commit},
		"version 1 needs two members that never voted": {releasedCommit: version1Commit, hasLostLogs: true},
		"version 1 only announced its last generation": {releasedCommit: version1Commit, hasAnnouncedHeader: true},
		"version 2": {releasedCommit: version2Commit},
		"version 3": {releasedCommit: version3Commit},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := extractNetwork(t, variant.releasedCommit)
			if variant.hasLostLogs {
				requireNoError(t, os.Remove(filepath.Join(directory, "node-0/cohort/seat-2-0.log")))
				requireNoError(t, os.Remove(filepath.Join(directory, "node-1/cohort/seat-2-0.log")))
			}
			synctest.Test(t, func(t *testing.T) {
				checkRegistrations(t, directory, restartNetwork(t, directory, variant.hasAnnouncedHeader))
			})
		})
	}
}

func readSnapshotTime(t *testing.T, directory string) time.Time {
	type document struct {
		SnapshotTime time.Time `json:"snapshot_time"`
	}
	return readJSON[document](t, filepath.Join(directory, "documents", smallTopic+"-snapshot.json")).SnapshotTime
}

func restartNetwork(t *testing.T, directory string, hasAnnouncedHeader bool) *virtualnet.Network {
	time.Sleep(time.Until(readSnapshotTime(t, directory)) + time.Minute)
	genesis, err := node.LoadGenesis(filepath.Join(directory, "genesis.json"))
	requireNoError(t, err)
	secrets := make([]authority.Secret, authorityCount)
	for index := range secrets {
		secrets[index], err = authority.LoadSecret(filepath.Join(directory, fmt.Sprint("authority-", index)))
		requireNoError(t, err)
	}
	n := virtualnet.Open(t, genesis, secrets)
	var members []int
	for index := range returningCount {
		nodeDirectory := filepath.Join(directory, fmt.Sprint("node-", index))
		port := readJSON[uint16](t, filepath.Join(nodeDirectory, "port"))
		n.AddConfiguredPeer(node.Config{Directory: nodeDirectory}, netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), port))
		members = append(members, index)
	}
	cache := n.Peers[0].Resolver()
	headers := cache.ListHeaders()
	for _, header := range headers {
		descriptors := make([][]byte, len(header.Cohorts))
		for index := range descriptors {
			_, descriptors[index] = cache.GetCachedCohort(header, index)
		}
		n.ServeHeader(header, descriptors)
		if hasAnnouncedHeader && header == headers[len(headers)-1] {
			n.ServeHeader(deriveNextHeader(t, *header), descriptors)
		}
	}
	topic, err := record.NewTopicID(splitTopic)
	requireNoError(t, err)
	n.StartEpoch(5*time.Second, []epoch.ShardID{epoch.GetRootShard(topic)}, members, members)
	return n
}

// deriveNextHeader returns a version 1 successor of header that activated while the network was stopped.
func deriveNextHeader(t *testing.T, header epoch.Header) (next *epoch.Header) {
	header.Generation++
	header.ActivatesAt = time.Now().Add(-10 * time.Second).UnixMilli()
	requireNoError(t, codec.Decode(codec.Encode(&header), &next)) // derives the cohorts' IDs
	return next
}

func checkRegistrations(t *testing.T, directory string, n *virtualnet.Network) {
	restartedAt, observer := time.Now(), n.AddPeer(node.ModeSeek)
	for name, expected := range readJSON[map[string]listing](t, filepath.Join(directory, "listings.json")) {
		topic, err := record.NewTopicID(name)
		requireNoError(t, err)
		var result *seeker.Result
		testnet.WaitForSuccess(t, func() (err error) {
			result, err = observer.Seeker().List(t.Context(), topic, seeker.ListOptions{})
			return err
		})
		var ids []string
		for _, provider := range result.Providers {
			ids = append(ids, provider.Record.Provider().String())
		}
		slices.Sort(ids)
		if !slices.Equal(ids, expected.listProviderIDs()) {
			t.Errorf("topic=%q: the first complete listing has providers=%v, expected %v", name, ids, expected.listProviderIDs())
		}
	}
	t.Logf("lookups were complete %v after the restart", time.Since(restartedAt))
}
