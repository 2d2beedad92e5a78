//go:build acceptance

package acceptance

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"

	"example.com/cohortnet/internal/testing/history"
)

const (
	authorityCount = 4
	nodePort       = "7400"
	// The addresses exist only on the isolated bridge. miniupnpd refuses those of the IPv4 documentation ranges.
	ipv4Format = "11.0.0.%d"
	ipv6Format = "2001:db8::%d"
)

// mixedNetwork is a public IPv4 network whose hosts differ in their connectivity.
type mixedNetwork struct {
	*topology
	binaryPath string
	stopNode   map[string]func() error
}

type connectivityStatus struct {
	nodeStatus
	RosterSize    int            `json:"roster_size"`
	PublicAddress netip.AddrPort `json:"public_address"`
	RelayCount    int            `json:"relay_count"`
}

func formatIPv4Prefix(index int) string { return fmt.Sprintf(ipv4Format+"/24", index) }

func formatIPv6Prefix(index int) string { return fmt.Sprintf(ipv6Format+"/64", index) }

func TestConnectivity(t *testing.T) {
	binaryPath := os.Getenv(binaryVariable)
	if binaryPath == "" {
		runIsolated(t, "unshare", "ip", "nft", "miniupnpd")
		return
	}
	n := startMixedNetwork(t, binaryPath)
	for _, protocol := range []string{"natpmp", "upnp"} {
		t.Run("a host behind a router with "+protocol+" gets a seat", func(t *testing.T) { n.testMappedSeat(t, protocol) })
	}
	t.Run("an IPv6-only host advertises and samples", n.testIPv6OnlyHost)
	t.Run("a host without UDP verifies a sample", n.testHostWithoutUDP)
	t.Run("port mapping can be disabled", n.testDisabledMapping)
	for _, protocol := range []string{"natpmp", "upnp"} {
		t.Run("a mapping with "+protocol+" is deleted and restored", func(t *testing.T) { n.testRestart(t, protocol) })
	}
}

func startMixedNetwork(t *testing.T, binaryPath string) *mixedNetwork {
	hostsFile := "127.0.0.1 localhost\n"
	for index := 1; index <= authorityCount; index++ {
		hostsFile += fmt.Sprintf(ipv4Format+" authority%d.test\n"+ipv6Format+" authority%d.test\n", index, index, index, index)
	}
	n := &mixedNetwork{topology: newTopology(t, hostsFile), binaryPath: binaryPath, stopNode: map[string]func() error{}}
	n.writeFile("token", "a-token-that-no-seeker-has")
	n.addHost("ipv4a", formatIPv4Prefix(11))
	n.addHost("ipv4b", formatIPv4Prefix(12))
	n.addHost("dual", formatIPv4Prefix(13), formatIPv6Prefix(13))
	n.addHost("ipv6", formatIPv6Prefix(14))
	n.addHomeHost("natpmp", "natpmp-router", formatIPv4Prefix(21), "natpmp")
	n.addHomeHost("upnp", "upnp-router", formatIPv4Prefix(22), "upnp")
	n.addHomeHost("closed", "closed-router", formatIPv4Prefix(23), "natpmp")
	n.startAuthorities()
	for _, host := range []string{"ipv4a", "ipv4b", "dual", "ipv6", "natpmp", "upnp"} {
		n.startNode(host)
	}
	n.startNode("closed", "--no-port-mapping")
	// The roster is too small without the two mapped hosts.
	waitUntil(t, 2*recoveryTimeout, "the first cohort exists", func() bool { return n.getStatus("ipv4a").SeatCount > 0 })
	n.advertiseTopic(t, "ipv4a")
	return n
}

func (n *mixedNetwork) startAuthorities() {
	flags := "--set puzzle_bits=8 --set cohort_count=1 --set cohort_size=5 --set min_roster_size=5"
	var hosts []string
	for index := 1; index <= authorityCount; index++ {
		host := fmt.Sprint("authority", index)
		hosts = append(hosts, host)
		n.addHost(host, formatIPv4Prefix(index), formatIPv6Prefix(index))
		n.runScript("%s authority keygen --dir %s --address %s.test:%s", n.binaryPath, n.getPath(host), host, nodePort)
		flags += " --authority " + n.getPath(host+"/authority.json")
	}
	n.runScript("%s init --dir %s --reachable-share 100%% %s", n.binaryPath, n.directory, flags)
	for _, host := range hosts {
		n.startProcess(host, n.binaryPath, "authority", "--genesis", n.getPath("genesis.json"), "--dir", n.getPath(host))
	}
}

func (n *mixedNetwork) startNode(host string, flags ...string) {
	n.stopNode[host] = n.startProcess(host, append([]string{
		n.binaryPath, "node", "--genesis", n.getPath("genesis.json"), "--dir", n.getPath(host),
		"--listen", ":" + nodePort, "--api-listen", ":7480", "--api-token-file", n.getPath("token"),
	}, flags...)...)
}

// decodeOutput leaves target unchanged if the command prints no JSON.
func (n *mixedNetwork) decodeOutput(target any, host string, arguments ...string) {
	output, _ := newHostCommand(host, slices.Concat([]string{n.binaryPath}, arguments, []string{"--json"})...).Output()
	_ = json.Unmarshal(output, target)
}

func (n *mixedNetwork) getStatus(host string) (status connectivityStatus) {
	n.decodeOutput(&status, host, "status", "--api-token-file", n.getPath("token"))
	return status
}

func (n *mixedNetwork) runDoctor(host string) string {
	report, _ := newHostCommand(host, n.binaryPath, "doctor", "--api-token-file", n.getPath("token")).Output() // fails if a check does
	return string(report)
}

func (n *mixedNetwork) advertiseTopic(t *testing.T, host string) {
	waitUntil(t, recoveryTimeout, host+" has a receipt", func() bool {
		var result response
		n.decodeOutput(&result, host, "advertise", hotTopic, "--api-token-file", n.getPath("token"))
		return result.Status == "saved"
	})
}

// waitForProvider returns the record of providerHost in a complete sample that a new process on host verifies.
func (n *mixedNetwork) waitForProvider(t *testing.T, host, providerHost string, flags ...string) provider {
	providerID := n.getStatus(providerHost).ProviderID
	var found provider
	waitUntil(t, recoveryTimeout, host+" samples "+providerHost, func() bool {
		var result response
		n.decodeOutput(&result, host, append([]string{"sample", hotTopic, "--genesis", n.getPath("genesis.json")}, flags...)...)
		if result.Status != history.StatusComplete {
			t.Logf("status=%q, reason=%q", result.Status, result.Reason)
			return false
		}
		index := slices.IndexFunc(result.Providers, func(p provider) bool { return p.ProviderID == providerID })
		if index >= 0 {
			found = result.Providers[index]
		}
		return index >= 0
	})
	return found
}

func (n *mixedNetwork) hasMapping(t *testing.T, host string) bool {
	rules, err := newHostCommand(host+"-router", "nft", "list", "chain", "inet", "filter", "prerouting_miniupnpd").Output()
	requireNoError(t, err)
	return strings.Contains(string(rules), "192.168.1.2:"+nodePort)
}

func (n *mixedNetwork) testMappedSeat(t *testing.T, host string) {
	waitUntil(t, recoveryTimeout, host+" has a seat", func() bool { return n.getStatus(host).SeatCount > 0 })
	address := n.getStatus(host).PublicAddress
	if !n.hasMapping(t, host) || address.Port() < 7410 {
		t.Fatalf("public_address=%s, expected a port that the router has mapped", address)
	}
}

func (n *mixedNetwork) testRestart(t *testing.T, host string) {
	expected := n.getStatus(host).PublicAddress
	requireNoError(t, n.stopNode[host]())
	if n.hasMapping(t, host) {
		t.Error("the mapping outlived the node")
	}
	n.startNode(host)
	waitUntil(t, recoveryTimeout, fmt.Sprintf("%s is reachable at %s again", host, expected), func() bool {
		return n.hasMapping(t, host) && strings.Contains(n.runDoctor(host), "the authorities reach "+expected.String())
	})
}

func (n *mixedNetwork) testDisabledMapping(t *testing.T) {
	if report := n.runDoctor("closed"); !strings.Contains(report, "the authorities have not reached") || n.hasMapping(t, "closed") {
		t.Errorf("expected an admitted, unreachable node without a mapping:\n%s", report)
	}
}

func (n *mixedNetwork) testIPv6OnlyHost(t *testing.T) {
	n.advertiseTopic(t, "ipv6")
	n.waitForProvider(t, "ipv6", "ipv4a")
	expected := fmt.Sprintf("/ip6/"+ipv6Format+"/udp/"+nodePort, 14)
	if addresses := n.waitForProvider(t, "ipv4b", "ipv6").Addresses; !slices.Contains(addresses, expected) {
		t.Errorf("addresses=%v, expected %s", addresses, expected)
	}
	if status := n.getStatus("ipv6"); status.RosterSize != 5 || status.SeatCount > 0 {
		t.Errorf("status=%+v, expected no seat that IPv4-only hosts cannot reach", status)
	}
	waitUntil(t, recoveryTimeout, "the dual-stack member is a relay", func() bool { return n.getStatus("ipv6").RelayCount == authorityCount+1 })
}

func (n *mixedNetwork) testHostWithoutUDP(t *testing.T) {
	n.addHost("tcp", formatIPv4Prefix(15))
	n.runScript("ip netns exec tcp nft 'add table inet filter { chain output { type filter hook output priority 0; meta l4proto udp drop; }; }'")
	n.waitForProvider(t, "tcp", "ipv4a", "--relay", fmt.Sprintf("http://"+ipv4Format+":7480", 12))
	if output, err := newHostCommand("tcp", n.binaryPath, "sample", hotTopic, "--genesis", n.getPath("genesis.json")).Output(); err == nil {
		t.Errorf("a sample without --relay succeeded, so UDP is not blocked: %s", output)
	}
}
