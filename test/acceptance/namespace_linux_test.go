//go:build acceptance

package acceptance

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
)

// binaryVariable marks the process that runs inside the isolated namespaces, and names the built binary.
const binaryVariable = "COHORTNET_TEST_ISOLATED_BINARY"

// runIsolated repeats the test in new network, mount and PID namespaces, which have no link to the
// machine's network and end with all their processes.
func runIsolated(t *testing.T, requiredPrograms ...string) {
	for _, program := range requiredPrograms {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("requires the programs %v: %v", requiredPrograms, err)
		}
	}
	flags := strings.Fields("--net --mount --pid --fork --kill-child")
	if output, err := exec.Command("unshare", append(flags, "true")...).CombinedOutput(); err != nil {
		t.Skipf("requires the privilege to create namespaces (CAP_SYS_ADMIN): %v: %s", err, output)
	}
	command := exec.CommandContext(t.Context(), "unshare", append(flags, os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")...)
	command.Env = []string{binaryVariable + "=" + buildBinary(t, "cohortnet"), "PATH=" + os.Getenv("PATH"), "GOMAXPROCS=2"}
	command.Stdout, command.Stderr = t.Output(), t.Output()
	requireNoError(t, command.Run())
}

// topology is a bridge that stands for the Internet, and hosts in named network namespaces.
type topology struct {
	t         *testing.T
	directory string
}

// newTopology requires the namespaces of runIsolated. hostsFile replaces /etc/hosts in them.
func newTopology(t *testing.T, hostsFile string) *topology {
	if os.Getpid() != 1 {
		t.Fatalf("%s is set outside the namespaces of runIsolated", binaryVariable)
	}
	n := &topology{t: t, directory: t.TempDir()}
	n.runScript(`mount -t tmpfs tmpfs /run
		mount --bind %s /etc/hosts
		ip link add internet type bridge
		ip link set internet up`, n.writeFile("hosts", hostsFile))
	return n
}

func (n *topology) runScript(format string, values ...any) {
	n.t.Helper()
	if output, err := exec.Command("sh", "-exc", fmt.Sprintf(format, values...)).CombinedOutput(); err != nil {
		n.t.Fatalf("%v\n%s", err, output)
	}
}

func (n *topology) getPath(name string) string { return filepath.Join(n.directory, name) }

func (n *topology) writeFile(name, content string) (path string) {
	requireNoError(n.t, os.WriteFile(n.getPath(name), []byte(content), 0o600))
	return n.getPath(name)
}

// addHost connects a new namespace to the bridge.
func (n *topology) addHost(host string, prefixes ...string) {
	n.runScript(`ip netns add %[1]s
		ip link add %[1]s type veth peer name wan netns %[1]s
		ip link set %[1]s master internet up
		ip -n %[1]s link set lo up
		ip -n %[1]s link set wan up`, host)
	for _, prefix := range prefixes {
		n.runScript("ip -n %s address add %s dev wan nodad", host, prefix)
	}
}

// routerRules is a NAT that picks random source ports and admits only replies and mapped ports.
const routerRules = `table inet filter {
	chain miniupnpd {}
	chain prerouting_miniupnpd {}
	chain postrouting_miniupnpd {}
	chain input { type filter hook input priority 0; iifname "wan" drop; }
	chain prerouting { type nat hook prerouting priority -100; jump prerouting_miniupnpd; }
	chain postrouting { type nat hook postrouting priority 100; oifname "wan" masquerade random; }
}
`

// addHomeHost creates host behind the namespace router, which maps ports with protocol: "natpmp" or "upnp".
// The router refuses external ports below 7410, so a mapped port differs from the internal one.
func (n *topology) addHomeHost(host, router, publicPrefix, protocol string) {
	n.addHost(router, publicPrefix)
	n.runScript(`ip netns add %[1]s
		ip -n %[2]s link add lan type veth peer name wan netns %[1]s
		ip -n %[2]s address add 192.168.1.1/24 dev lan
		ip -n %[2]s link set lan up
		ip -n %[1]s address add 192.168.1.2/24 dev wan
		ip -n %[1]s link set lo up
		ip -n %[1]s link set wan up
		ip -n %[1]s route add default via 192.168.1.1
		ip netns exec %[2]s sh -c 'echo 1 > /proc/sys/net/ipv4/ip_forward'
		ip netns exec %[2]s nft -f %[3]s`, host, router, n.writeFile("router.nft", routerRules))
	settings := strings.Replace(`ext_ifname=wan
listening_ip=lan
enable_natpmp=no
enable_upnp=no
secure_mode=yes
uuid=00000000-0000-4000-8000-000000000001
upnp_table_name=filter
upnp_nat_table_name=filter
allow 7410-65535 192.168.1.0/24 1024-65535
deny 0-65535 0.0.0.0/0 0-65535
`, protocol+"=no", protocol+"=yes", 1)
	n.startProcess(router, "miniupnpd", "-d", "-f", n.writeFile(router+".conf", settings), "-P", n.getPath(router+".pid"))
}

func newHostCommand(host string, arguments ...string) *exec.Cmd {
	return exec.Command("ip", append([]string{"netns", "exec", host}, arguments...)...)
}

// startProcess runs a program on host until stop is called or the test ends. A failed test prints the end of its log.
func (n *topology) startProcess(host string, arguments ...string) (stop func() error) {
	log, err := os.CreateTemp(n.directory, host+"-*.log")
	requireNoError(n.t, err)
	command := newHostCommand(host, arguments...)
	command.Stdout, command.Stderr = log, log
	requireNoError(n.t, errors.Join(command.Start(), log.Close()))
	waitForExit := sync.OnceValue(command.Wait)
	n.t.Cleanup(func() {
		_ = errors.Join(command.Process.Kill(), waitForExit()) // fails if stop has run
		if text, _ := os.ReadFile(log.Name()); n.t.Failed() {
			n.t.Logf("log of %s:\n%s", host, text[max(len(text)-1500, 0):])
		}
	})
	return func() error { return errors.Join(command.Process.Signal(syscall.SIGTERM), waitForExit()) }
}
