//go:build acceptance && unix

package acceptance

import (
	"encoding/json"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func (d *devnet) testMalformedInput(t *testing.T) {
	d.sendMalformedRequests(t)
	d.runMalformedCommands(t)
	d.sendMalformedPackets(t)
	for nodeIndex := range d.APIURLs {
		d.listProviders(t, nodeIndex)
	}
	d.requireAllListed(t)
	d.testWriteVisibility(t)
}

func (d *devnet) sendMalformedRequests(t *testing.T) {
	for _, request := range []struct{ method, path, body, expectedWord string }{
		{http.MethodGet, "%00/sample", "", "topic"},
		{http.MethodGet, "%ff%fe/providers", "", "topic"},
		{http.MethodPut, strings.Repeat("x", 2000) + "/registration", "{}", "topic"},
		{http.MethodGet, hotTopic + "/sample?count=0", "", "count"},
		{http.MethodGet, hotTopic + "/sample?count=-1", "", "count"},
		{http.MethodGet, hotTopic + "/sample?count=fifty", "", "count"},
		{http.MethodGet, hotTopic + "/sample?count=99999999999", "", "count"},
		{http.MethodGet, hotTopic + "/sample?allow_partial=perhaps", "", "allow_partial"},
		{http.MethodGet, hotTopic + "/providers?cursor=!", "", "cursor"},
		{http.MethodPut, hotTopic + "/registration", `{"addresses": ["no-multiaddr"]}`, "no-multiaddr"},
		{http.MethodPut, hotTopic + "/registration", `{"lease_seconds": 1}`, "lease"},
		{http.MethodPut, hotTopic + "/registration", `{"capacity": -1}`, "capacity"},
		{http.MethodPut, hotTopic + "/registration", `{"tags": [`, "body"},
	} {
		result := d.callAPI(t, 0, request.method, request.path, request.body)
		t.Logf("%s %.50s %s: %.200s", request.method, request.path, request.body, result.Reason)
		if result.statusCode != http.StatusBadRequest || !strings.Contains(result.Reason, request.expectedWord) {
			t.Errorf("statusCode=%d, expected 400 and a reason that names %q", result.statusCode, request.expectedWord)
		}
	}
}

func (d *devnet) runMalformedCommands(t *testing.T) {
	requireFailure := func(expectedWord string, arguments ...string) {
		exitCode, message := d.runCommand(t, arguments...)
		t.Logf("%q: exitCode=%d: %.300s", arguments[:len(arguments)-2], exitCode, message)
		if (exitCode != 1 && exitCode != 2) || !strings.Contains(message, expectedWord) || strings.Contains(message, "goroutine") {
			t.Errorf("expected exit code 1 or 2 and an error that names %q", expectedWord)
		}
	}
	requireFailure("topic", "sample", "", "--api", d.APIURLs[0])
	requireFailure("topic", "list", "a\x1b[2J", "--genesis", d.GenesisPath)
	requireFailure("count", "sample", hotTopic, "--count", "0", "--api", d.APIURLs[0])
	requireFailure("count", "sample", hotTopic, "--count", "fifty", "--genesis", d.GenesisPath)
	requireFailure("no-multiaddr", "advertise", hotTopic, "--address", "no-multiaddr", "--api", d.APIURLs[0])

	genesis, err := os.ReadFile(d.GenesisPath)
	requireNoError(t, err)
	path := filepath.Join(t.TempDir(), "damaged.json")
	requireFailure(path, "sample", hotTopic, "--genesis", path)
	for _, content := range []string{
		"", "{}", "[]", "\x00\xff", string(genesis[:len(genesis)/2]),
		strings.Replace(string(genesis), `"cohort_size": `, `"cohort_size": -`, 1),
	} {
		requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
		requireFailure(path, "sample", hotTopic, "--genesis", path)
	}
}

// listSocketAddresses returns the UDP addresses of the devnet's authorities and providers.
func (d *devnet) listSocketAddresses(t *testing.T) (addresses []netip.AddrPort) {
	content, err := os.ReadFile(d.GenesisPath)
	requireNoError(t, err)
	var genesis struct {
		Authorities []struct{ Address netip.AddrPort }
	}
	requireNoError(t, json.Unmarshal(content, &genesis))
	for _, authority := range genesis.Authorities {
		addresses = append(addresses, authority.Address)
	}
	for _, listed := range d.listProviders(t, 0) {
		if parts := strings.Split(listed.Addresses[0], "/"); len(parts) > 4 && parts[3] == "udp" {
			addresses = append(addresses, netip.MustParseAddrPort(net.JoinHostPort(parts[2], parts[4])))
		}
	}
	return addresses
}

// sendMalformedPackets sends random datagrams, one for each value of the first byte, to 100 of the devnet's sockets.
func (d *devnet) sendMalformedPackets(t *testing.T) {
	const targetCount = 100
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	defer func() { _ = conn.Close() }()
	source, addresses := rand.NewChaCha8([32]byte{}), d.listSocketAddresses(t)
	if len(addresses) < targetCount {
		t.Fatalf("addressCount=%d, expected at least %d", len(addresses), targetCount)
	}
	for _, address := range addresses[:targetCount] {
		if !address.Addr().IsLoopback() {
			t.Fatalf("devnet advertises address=%v, expected loopback", address)
		}
		for firstByte := range 256 {
			packet := make([]byte, 1+source.Uint64()%1400)
			_, _ = source.Read(packet) // It never fails.
			packet[0] = byte(firstByte)
			_, err := conn.WriteToUDPAddrPort(packet, address)
			requireNoError(t, err)
		}
	}
}
