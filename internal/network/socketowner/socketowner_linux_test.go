package socketowner

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startListener(t testing.TB, address string) Listener {
	if !IsSupported() {
		t.Skip("the kernel has no sock_diag")
	}
	listener, err := net.Listen("tcp", address)
	if errors.Is(err, unix.EADDRNOTAVAIL) || errors.Is(err, unix.EAFNOSUPPORT) {
		t.Skip(err)
	}
	requireSuccess(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return Listener{listener}
}

func acceptConnection(t testing.TB, listener Listener) (net.Conn, *Address) {
	accepted, err := listener.Accept()
	requireSuccess(t, err)
	t.Cleanup(func() { _ = accepted.Close() })
	return accepted, accepted.LocalAddr().(*Address)
}

func dialListener(t testing.TB, listener Listener, source *net.TCPAddr) *net.TCPConn {
	client, err := net.DialTCP("tcp", source, listener.Addr().(*net.TCPAddr))
	requireSuccess(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func TestPeerUserIsFoundForEveryKindOfLoopbackSocket(t *testing.T) {
	for name, test := range map[string]struct {
		address, device string
		family          int
	}{
		"IPv4": {"127.0.0.1", "", unix.AF_INET}, "IPv6": {"::1", "", unix.AF_INET6}, "mapped": {"127.0.0.1", "", unix.AF_INET6},
		"another loopback address": {"127.0.0.2", "", unix.AF_INET}, "bound to the interface": {"127.0.0.1", "lo", unix.AF_INET},
	} {
		t.Run(name, func(t *testing.T) {
			listener := startListener(t, net.JoinHostPort(test.address, "0"))
			descriptor, err := unix.Socket(test.family, unix.SOCK_STREAM, 0)
			requireSuccess(t, err)
			defer func() { _ = unix.Close(descriptor) }()
			expected := os.Geteuid()
			if expected == 0 && unix.Fchown(descriptor, 4321, -1) == nil { // tells the client's end from the server's
				expected = 4321
			}
			requireSuccess(t, unix.BindToDevice(descriptor, test.device))
			address, port := netip.MustParseAddr(test.address), listener.Addr().(*net.TCPAddr).Port
			var destination unix.Sockaddr = &unix.SockaddrInet6{Addr: address.As16(), Port: port}
			if test.family == unix.AF_INET {
				destination = &unix.SockaddrInet4{Addr: address.As4(), Port: port}
			}
			requireSuccess(t, unix.Connect(descriptor, destination))
			_, accepted := acceptConnection(t, listener)
			if actual, err := accepted.FindPeerUser(); actual != expected || err != nil {
				t.Errorf("userID=%d, err=%v, expected %d", actual, err, expected)
			}
		})
	}
}

// The kernel shows user 0 for a closed socket, and describes whichever socket has taken over its port.
func TestEndedConnectionHasNoPeerUser(t *testing.T) {
	for name, test := range map[string]struct {
		isReset   bool
		reusePort func(*testing.T, Listener, *net.TCPAddr)
	}{
		"closed":                  {},
		"reset":                   {isReset: true},
		"a listener has the port": {true, func(t *testing.T, _ Listener, source *net.TCPAddr) { startListener(t, source.String()) }},
		"a new connection has the addresses": {true, func(t *testing.T, listener Listener, source *net.TCPAddr) {
			dialListener(t, listener, source)
			acceptConnection(t, listener)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			listener := startListener(t, "127.0.0.1:0")
			// No other test uses this address, so none can take the port in between.
			client := dialListener(t, listener, &net.TCPAddr{IP: net.IPv4(127, 83, 79, 1)})
			connection, accepted := acceptConnection(t, listener)
			if test.isReset {
				requireSuccess(t, client.SetLinger(0))
			}
			requireSuccess(t, client.Close())
			_, _ = io.ReadAll(connection) // returns once the server's end has seen the close
			if test.reusePort != nil {
				test.reusePort(t, listener, client.LocalAddr().(*net.TCPAddr))
			}
			if userID, err := accepted.FindPeerUser(); !errors.Is(err, ErrUnknown) {
				t.Errorf("userID=%d, err=%v, expected ErrUnknown", userID, err)
			}
		})
	}
}

func BenchmarkFindPeerUser(b *testing.B) {
	for _, connectionCount := range []int{1, 5_000} {
		b.Run(fmt.Sprint("connections=", connectionCount), func(b *testing.B) {
			listener := startListener(b, "127.0.0.1:0")
			var accepted *Address
			for range connectionCount {
				dialListener(b, listener, nil)
				_, accepted = acceptConnection(b, listener)
			}
			for b.Loop() {
				_, err := accepted.FindPeerUser()
				requireSuccess(b, err)
			}
		})
	}
}
