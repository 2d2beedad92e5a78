package runner

import (
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"example.com/cohortnet/internal/testing/scenario"
)

func newTestConfig(t *testing.T, overrides ...string) *Config {
	t.Helper()
	s, err := scenario.Load("../../../scenarios/quick.json", overrides...)
	if err != nil {
		t.Fatal(err)
	}
	return &Config{
		Options:   Options{Scenario: s, PeerProcessCount: 5, SeekerProcessCount: 3},
		Hosts:     []netip.Addr{netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("127.0.0.2")},
		FirstPort: 4000, LastPort: 4100,
	}
}

func TestWorkersHaveDisjointPortsAndPeers(t *testing.T) {
	config := newTestConfig(t)
	peers := config.Scenario.PlanPeers()
	isPortUsed, ownerCounts := map[[2]int]bool{}, map[int]int{}
	for _, role := range []Role{RoleAuthority, RolePeer, RoleSeeker} {
		for _, worker := range config.listWorkers(role) {
			location := config.locateWorker(worker)
			for index := range location.portCount {
				port := location.getPort(index)
				key := [2]int{location.hostIndex, int(port)}
				if isPortUsed[key] || port < config.FirstPort || port > config.LastPort {
					t.Fatalf("worker=%s: port=%d is in use or out of range", worker, port)
				}
				isPortUsed[key] = true
			}
			for _, plan := range config.selectPeers(peers, worker) {
				ownerCounts[plan.Index]++
			}
		}
	}
	for index := range peers {
		if ownerCounts[index] != 1 {
			t.Fatalf("peer=%d: ownerCount=%d, expected 1", index, ownerCounts[index])
		}
	}
}

func TestHostsAgreeOnPartitions(t *testing.T) {
	for kind, isSymmetric := range map[string]bool{"partition": true, "one_way_partition": false} {
		config := newTestConfig(t, `faults=[{"kind":"`+kind+`","fraction":0.3,"duration":"1s"}]`)
		local, localErr := newNetwork(config, 0)
		remote, remoteErr := newNetwork(config, 1)
		if localErr != nil || remoteErr != nil {
			t.Fatal(localErr, remoteErr)
		}
		sides := map[bool][]netip.AddrPort{}
		for port := range uint16(10_000) {
			address := netip.AddrPortFrom(config.Hosts[0], port)
			isIsolated := local.isIsolated(local.partitions[0], netip.AddrPortFrom(netip.IPv6Unspecified(), port))
			if isIsolated != remote.isIsolated(remote.partitions[0], address) {
				t.Fatalf("address=%s: the hosts disagree on its side", address)
			}
			sides[isIsolated] = append(sides[isIsolated], address)
		}
		if count := len(sides[true]); count < 2770 || count > 3230 { // Five standard deviations.
			t.Fatalf("isolatedCount=%d, expected about 3000", count)
		}
		isolated, other := sides[true][0], sides[false][0]
		for _, active := range []bool{true, false} {
			local.setPartitionActive(&config.Scenario.Faults[0], active)
			blocked := [3]bool{local.isBlocked(isolated, other), local.isBlocked(other, isolated), local.isBlocked(isolated, sides[true][1])}
			if expected := [3]bool{active, active && isSymmetric, false}; blocked != expected {
				t.Errorf("kind=%s, active=%t: blocked=%v, expected %v", kind, active, blocked, expected)
			}
		}
	}
}

func TestRestoreDiscardsChangesAfterBackup(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "peer")
	original := backup{filepath.Join(directory, "cohort", "log"): []byte("old")}
	if err := original.restoreDirectory(directory); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(directory, "later"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := original.restoreDirectory(directory); err != nil {
		t.Fatal(err)
	}
	if files, err := createBackup(directory); err != nil || !reflect.DeepEqual(files, original) {
		t.Errorf("files=%q, err=%v, expected %q", files, err, original)
	}
}

func TestFloodersShareNoProcessWithServingPeers(t *testing.T) {
	s := &scenario.Scenario{Topics: []scenario.TopicGroup{{Floods: true}}}
	config := &Config{Options: Options{Scenario: s, PeerProcessCount: 2}}
	peers := []scenario.Peer{{Index: 0, Unreachable: true, FloodedTopic: "flood"}, {Index: 1, FloodedTopic: "flood"}}
	for processIndex, expectedIndex := range []int{1, 0} {
		if selected := config.selectPeers(peers, WorkerID{RolePeer, processIndex}); len(selected) != 1 || selected[0].Index != expectedIndex {
			t.Errorf("processIndex=%d has peers=%v, expected only index=%d", processIndex, selected, expectedIndex)
		}
	}
}
