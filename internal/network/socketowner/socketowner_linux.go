package socketowner

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// loopbackIndex is the index of the loopback interface in every network namespace.
const loopbackIndex = 1

// socketID is struct inet_diag_sockid of sock_diag(7). Ports and addresses are in network byte order.
type socketID struct {
	SourcePort, DestinationPort [2]byte
	Source, Destination         [16]byte
	InterfaceIndex              uint32
	Cookie                      [2]uint32
}

// socketQuery is a netlink message with struct inet_diag_req_v2.
type socketQuery struct {
	Header           unix.NlMsghdr
	Family, Protocol uint8
	_                [2]uint8
	States           uint32
	ID               socketID
}

// socketDescription is struct inet_diag_msg.
type socketDescription struct {
	Family, State uint8
	_             [2]uint8
	ID            socketID
	_             [3]uint32
	UserID, Inode uint32
}

// IsSupported reports whether the kernel reveals the owners of sockets. It does not without the module
// tcp_diag, or in a sandbox that forbids netlink.
var IsSupported = sync.OnceValue(func() bool {
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return false
	}
	_, err = describeSocket(getAddrPort(listener.Addr()), netip.AddrPortFrom(netip.IPv4Unspecified(), 0))
	return errors.Join(err, listener.Close()) == nil
})

func findPeerUser(connection *net.TCPConn) (int, error) {
	peer, err := describeSocket(getAddrPort(connection.RemoteAddr()), getAddrPort(connection.LocalAddr()))
	switch {
	case err != nil:
		return 0, fmt.Errorf("%w: look up the socket at address=%s: %w", ErrUnknown, connection.RemoteAddr(), err)
	// Without a connected socket the kernel describes a listener on that port. A closed socket has no inode, and can show user 0.
	case peer.State != unix.BPF_TCP_ESTABLISHED || peer.Inode == 0:
		return 0, fmt.Errorf("%w: the socket at address=%s is closed", ErrUnknown, connection.RemoteAddr())
	// A later socket with the same addresses can connect only after this connection has ended, so this check must follow the lookup.
	case !isEstablished(connection):
		return 0, fmt.Errorf("%w: the connection from address=%s has ended", ErrUnknown, connection.RemoteAddr())
	case int(peer.UserID) == getUnmappedUserID():
		return 0, fmt.Errorf("%w: uid=%d stands for every user outside this user namespace", ErrUnknown, peer.UserID)
	}
	return int(peer.UserID), nil
}

// getAddrPort unmaps the address, because the kernel lists an IPv6 socket with a mapped address under IPv4.
func getAddrPort(address net.Addr) netip.AddrPort {
	tcp, _ := address.(*net.TCPAddr) // the type of every TCP socket's address
	return netip.AddrPortFrom(tcp.AddrPort().Addr().Unmap(), tcp.AddrPort().Port())
}

// describeSocket costs one lookup in the kernel's hash table, because the query lacks NLM_F_DUMP.
func describeSocket(source, destination netip.AddrPort) (description socketDescription, err error) {
	query := socketQuery{
		Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, States: ^uint32(0),
		// This index also finds unbound sockets. This cookie is INET_DIAG_NOCOOKIE.
		ID: socketID{InterfaceIndex: loopbackIndex, Cookie: [2]uint32{^uint32(0), ^uint32(0)}},
	}
	if source.Addr().Is4() {
		query.Family = unix.AF_INET
	}
	query.Header = unix.NlMsghdr{Len: uint32(binary.Size(query)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	binary.BigEndian.PutUint16(query.ID.SourcePort[:], source.Port())
	binary.BigEndian.PutUint16(query.ID.DestinationPort[:], destination.Port())
	copy(query.ID.Source[:], source.Addr().AsSlice())
	copy(query.ID.Destination[:], destination.Addr().AsSlice())
	encoded, _ := binary.Append(nil, binary.NativeEndian, query) // fails only for a type of variable size
	reply, err := callKernel(encoded)
	if err != nil {
		return description, err
	}
	var header unix.NlMsghdr
	headerLength, err := binary.Decode(reply, binary.NativeEndian, &header)
	if err == nil && header.Type == unix.NLMSG_ERROR {
		var negativeErrno int32
		_, err = binary.Decode(reply[headerLength:], binary.NativeEndian, &negativeErrno)
		return description, cmp.Or[error](err, unix.Errno(-negativeErrno))
	}
	if err == nil {
		_, err = binary.Decode(reply[headerLength:], binary.NativeEndian, &description)
	}
	return description, err
}

// callKernel does not block: the kernel queues its reply before the send returns.
func callKernel(request []byte) (_ []byte, err error) {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, unix.Close(descriptor)) }()
	if err := unix.Sendto(descriptor, request, 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK}); err != nil {
		return nil, err
	}
	reply := make([]byte, 1024)
	length, sender, err := unix.Recvfrom(descriptor, reply, 0)
	if err != nil {
		return nil, err
	}
	if address, isNetlink := sender.(*unix.SockaddrNetlink); !isNetlink || address.Pid != 0 {
		return nil, fmt.Errorf("the reply has sender=%v, expected the kernel", sender)
	}
	return reply[:length], nil
}

func isEstablished(connection *net.TCPConn) (isEstablished bool) {
	raw, err := connection.SyscallConn()
	return err == nil && raw.Control(func(descriptor uintptr) {
		information, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		isEstablished = err == nil && information.State == unix.BPF_TCP_ESTABLISHED
	}) == nil && isEstablished
}

// getUnmappedUserID returns the ID that the kernel shows for users whom this user namespace lacks, or -1 if it has all.
var getUnmappedUserID = sync.OnceValue(func() int {
	const defaultOverflowID = 65534
	mapping, _ := os.ReadFile("/proc/self/uid_map") // an unreadable map counts as incomplete
	if slices.Equal(strings.Fields(string(mapping)), []string{"0", "0", "4294967295"}) {
		return -1
	}
	text, _ := os.ReadFile("/proc/sys/kernel/overflowuid")
	if userID, err := strconv.Atoi(strings.TrimSpace(string(text))); err == nil {
		return userID
	}
	return defaultOverflowID
})
