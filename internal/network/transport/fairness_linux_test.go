//go:build acceptance

package transport_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/cohortnet/internal/network/transport"
)

// isolationVariable is set in the copy of the test that runs in its own namespaces.
const isolationVariable = "COHORTNET_TEST_IS_ISOLATED"

// topologyScript connects the namespaces $1-sender and $1-receiver through a router with a rate of $2 bit/s and a queue of $3.
const topologyScript = `
for role in sender router receiver; do ip netns add $1-$role; done
connect() {
	ip -n $1-router link add $2 type veth peer name eth0 netns $1-$2
	ip -n $1-router address add 10.0.$3.1/24 dev $2
	ip -n $1-router link set $2 up
	ip -n $1-$2 address add 10.0.$3.2/24 dev eth0
	ip -n $1-$2 link set eth0 up
	ip -n $1-$2 route add default via 10.0.$3.1
}
connect $1 sender 1
connect $1 receiver 2
ip netns exec $1-router sysctl -qw net.ipv4.ip_forward=1
tc -n $1-router qdisc add dev receiver root tbf rate $2bit burst 3200 latency $3
`

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// openInNamespace calls open on a thread in the named network namespace.
func openInNamespace[Socket any](t *testing.T, name string, open func() (Socket, error)) (socket Socket) {
	t.Helper()
	namespace, err := os.Open("/run/netns/" + name)
	requireNoError(t, err)
	var thread sync.WaitGroup
	thread.Go(func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		if err = unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET); err == nil {
			socket, err = open()
		}
	})
	thread.Wait()
	requireNoError(t, errors.Join(err, namespace.Close()))
	return socket
}

func startInNamespace(t *testing.T, name, address string, config transport.Config) *transport.Endpoint {
	t.Helper()
	config.Conn = openInNamespace(t, name, func() (*net.UDPConn, error) { return transport.ListenUDP(netip.MustParseAddrPort(address)) })
	return startEndpoint(t, config)
}

// measureDownload returns the bytes that one TCP connection moves through the router until deadline.
func measureDownload(t *testing.T, topology, algorithm string, deadline time.Time) int64 {
	t.Helper()
	listener := openInNamespace(t, topology+"-sender", func() (net.Listener, error) { return net.Listen("tcp", "10.0.1.2:0") })
	receiver := openInNamespace(t, topology+"-receiver", func() (net.Conn, error) { return net.Dial("tcp", listener.Addr().String()) })
	sender, err := listener.Accept()
	requireNoError(t, err)
	rawConn, err := sender.(*net.TCPConn).SyscallConn()
	requireNoError(t, err)
	requireNoError(t, rawConn.Control(func(descriptor uintptr) {
		err = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm)
	}))
	if err != nil {
		t.Skipf("algorithm=%s is unavailable: %v", algorithm, err)
	}
	requireNoError(t, receiver.SetDeadline(deadline))
	go func() { _, _ = io.Copy(sender, rand.NewChaCha8([32]byte{})) }() // Ends when sender is closed.
	byteCount, _ := io.Copy(io.Discard, receiver)                       // Ends at the deadline.
	requireNoError(t, errors.Join(sender.Close(), receiver.Close(), listener.Close()))
	return byteCount
}

// One client is a seeker behind a slow downlink. Many are the seekers of a server behind a slow uplink.
func TestSamplesShareALinkWithTCP(t *testing.T) {
	if os.Getenv(isolationVariable) == "" {
		if output, err := exec.Command("unshare", "-Urnm", "tc", "qdisc").CombinedOutput(); err != nil {
			t.Skipf("user namespaces or tc are unavailable: %v: %s", err, output)
		}
		command := exec.CommandContext(t.Context(), "unshare", "-Urnm", os.Args[0], "-test.v", "-test.parallel=8", "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), isolationVariable+"=1")
		command.Stdout = t.Output()
		requireNoError(t, command.Run())
		return
	}
	requireNoError(t, unix.Mount("tmpfs", "/run", "tmpfs", 0, ""))
	const duration, minShare = 40 * time.Second, 0.1
	for index, test := range []struct {
		bitsPerSecond int
		queue         string
		clientCount   int
		algorithm     string
	}{
		{256e3, "250ms", 1, "cubic"}, {2e6, "100ms", 1, "cubic"}, {10e6, "50ms", 1, "cubic"}, {2e6, "100ms", 1, "bbr"},
		{2e6, "100ms", 20, "cubic"}, {2e6, "500ms", 20, "cubic"}, {10e6, "100ms", 20, "cubic"}, {2e6, "100ms", 20, "bbr"},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			topology := fmt.Sprint("link", index)
			if output, err := exec.Command("sh", "-ec", topologyScript, "sh", topology, fmt.Sprint(test.bitsPerSecond), test.queue).CombinedOutput(); err != nil {
				t.Fatalf("create namespaces: %v: %s", err, output)
			}
			server, deadline := startInNamespace(t, topology+"-sender", "10.0.1.2:0", configureServer()), time.Now().Add(duration)
			ctx, cancel := context.WithDeadline(t.Context(), deadline)
			defer cancel()
			var sampleBytes atomic.Int64
			for range test.clientCount {
				client := startInNamespace(t, topology+"-receiver", "10.0.2.2:0", transport.Config{})
				go func() {
					for ctx.Err() == nil {
						response, err := client.Call(ctx, server.Address(), makeClassRequest(transport.ClassRecords, sampleSize))
						sampleBytes.Add(int64(len(response)))
						time.Sleep(transport.GetRetryAfter(err))
					}
				}()
			}
			linkBytes := float64(test.bitsPerSecond) / 8 * duration.Seconds()
			tcpShare := float64(measureDownload(t, topology, test.algorithm, deadline)) / linkBytes
			sampleShare := float64(sampleBytes.Load()) / linkBytes
			t.Logf("tcpShare=%.2f sampleShare=%.2f", tcpShare, sampleShare)
			if min(tcpShare, sampleShare) < minShare {
				t.Errorf("expected each to get at least %v of the link", minShare)
			}
		})
	}
}
