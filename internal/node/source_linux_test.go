package node

import (
	"net"
	"net/netip"
	"os"
	"os/exec"
	"testing"
	"time"

	"example.com/cohortnet/internal/network/transport"
)

// namespaceSetup gives a private network namespace a stable and a temporary address, and delivers a second prefix locally.
const namespaceSetup = `ip link set lo up && ip link add home type veth peer name router &&
echo 0 > /proc/sys/net/ipv6/conf/home/accept_dad && echo 2 > /proc/sys/net/ipv6/conf/home/use_tempaddr &&
ip link set router up && ip link set home up && ip address add 2001:db8:1::1/64 dev home mngtmpaddr &&
ip route add local 2001:db8:2::/64 dev home && while ip address show dev home tentative | grep -q inet6; do sleep 0.1; done`

func TestAdmittedPeerAvoidsTemporaryAddress(t *testing.T) {
	const isolationVariable = "COHORTNET_TEST_IS_ISOLATED"
	if os.Getenv(isolationVariable) == "" {
		if output, err := exec.CommandContext(t.Context(), "unshare", "-Urn", "sh", "-c", namespaceSetup).CombinedOutput(); err != nil {
			t.Skipf("cannot create a network namespace with IPv6: %v: %s", err, output)
		}
		script := namespaceSetup + " && " + isolationVariable + `=1 "$0" -test.run "$1"`
		if output, err := exec.CommandContext(t.Context(), "unshare", "-Urn", "sh", "-c", script, os.Args[0], t.Name()).CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, output)
		}
		return
	}
	for mode, expectsStable := range map[Mode]bool{ModeSeek: false, ModeProvide: true, ModeServe: true} {
		conn, err := (&Config{Mode: mode, ListenAddress: ":7410"}).openSocket()
		if err != nil {
			t.Fatal(err)
		}
		timer := time.AfterFunc(5*time.Second, func() { _ = conn.Close() })
		_, sendErr := conn.WriteTo([]byte{1}, net.UDPAddrFromAddrPort(netip.MustParseAddrPort("[2001:db8:2::1]:7410")))
		_, source, err := conn.ReadFrom(make([]byte, 1))
		if timer.Stop(); err != nil || conn.Close() != nil || (transport.ConvertAddress(source).Addr().String() == "2001:db8:1::1") != expectsStable {
			t.Errorf("mode=%v: source=%v, sendErr=%v, err=%v, expectsStable=%t", mode, source, sendErr, err, expectsStable)
		}
	}
}
