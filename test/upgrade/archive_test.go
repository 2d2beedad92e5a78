//go:build acceptance && unix

package upgrade

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"reflect"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/testing/testnet"
)

var (
	storedCommit = flag.String("store", "", "the released commit whose network TestStoreReleasedNetwork adds to testdata")
	firstPort    = flag.Int("first-port", 0, "the port of the stored network's first authority")
)

// decisions is the part of `authority status --json` that changes only by a vote.
type decisions struct {
	Parameters    map[string]any `json:"parameters"`
	BannedSubnets []string       `json:"banned_subnets"`
}

type authorityStatus struct {
	decisions
	Height, Generation int64
	Current            bool
	UpdatedAt          time.Time `json:"updated_at"`
}

// readAuthorityStatus returns the zero value while the authority has no status. It ignores the exit code, which reports the network's health.
func (n *processNetwork) readAuthorityStatus(index int) (status authorityStatus) {
	output, _ := exec.CommandContext(n.t.Context(), n.binaryPath, "authority", "status", "--json", "--dir", n.getPath("authority-%d", index)).Output()
	_ = json.Unmarshal(output, &status)
	return status
}

// An authority replays its stored blocks, and stops if one gives another state than it gave under the released binary.
func TestReleasedAuthorityDirectoriesContinueTheirChain(t *testing.T) {
	t.Parallel()
	binaryPath := buildBinary(t, "../..")
	for _, releasedCommit := range []string{version2Commit, version3Commit} {
		t.Run(releasedCommit, func(t *testing.T) {
			n := newProcessNetwork(t, binaryPath, extractNetwork(t, releasedCommit))
			stored, startedAt := readJSON[authorityStatus](t, n.getPath("status.json")), time.Now()
			n.startProcesses(0)
			for index := range authorityCount {
				var status authorityStatus
				testnet.WaitUntil(t, stepTimeout, fmt.Sprintf("authority %d has decided new blocks", index), func() bool {
					status = n.readAuthorityStatus(index)
					return status.UpdatedAt.After(startedAt) && status.Current && status.Height > stored.Height
				})
				if status.Generation < stored.Generation || !reflect.DeepEqual(status.decisions, stored.decisions) {
					t.Errorf("authority %d has status=%+v, expected the decisions and at least the generation of %+v", index, status, stored)
				}
			}
		})
	}
}

func TestStoreReleasedNetwork(t *testing.T) {
	if *storedCommit == "" {
		t.Skip("needs -store and -first-port")
	}
	n := newProcessNetwork(t, buildReleasedBinary(t, *storedCommit), t.ArtifactDir())
	var flags []string
	for index := range authorityCount {
		n.run("authority", "keygen", "--dir", n.getPath("authority-%d", index), "--address", fmt.Sprint("127.0.0.1:", *firstPort+index))
		flags = append(flags, "--authority", n.getPath("authority-%d/authority.json", index))
	}
	n.createGenesis(flags...)
	n.startProcesses(nodeCount)
	n.enactDecision("set", "topic_slot_count=32")
	n.enactDecision("ban", "198.51.100.0/24")
	n.writeJSON("listings.json", n.populateTopics())
	n.writeJSON("status.json", n.readAuthorityStatus(0))
	n.stopProcesses()
	requireSuccess(t, "tar", "-czf", getArchivePath(*storedCommit), "--sort=name", "--numeric-owner", "--owner=0", "--group=0",
		"--exclude=./node-?.log", "--exclude=./authority-?.log", "-C", n.directory, ".")
}

// enactDecision approves a command of `cohortnet authority` on a quorum, and waits for its effect.
func (n *processNetwork) enactDecision(command, argument string) {
	before := n.readAuthorityStatus(0).decisions
	for index := range certificate.ComputeQuorumSize(authorityCount) {
		n.runUntilSuccess("authority", command, "--dir", n.getPath("authority-%d", index), argument)
	}
	testnet.WaitUntil(n.t, stepTimeout, command+" "+argument+" is in force", func() bool {
		return !reflect.DeepEqual(n.readAuthorityStatus(0).decisions, before)
	})
}

func (n *processNetwork) writeJSON(name string, value any) {
	encoded, err := json.MarshalIndent(value, "", "  ")
	requireNoError(n.t, err)
	requireNoError(n.t, os.WriteFile(n.getPath("%s", name), encoded, 0o600))
}
