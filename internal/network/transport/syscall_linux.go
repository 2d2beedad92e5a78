package transport

import (
	"encoding/binary"
	"net/netip"
	"strconv"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// socketAddress holds a struct sockaddr_in or sockaddr_in6.
type socketAddress [unix.SizeofSockaddrInet6]byte

// encodeSocketAddress ignores the zone of address. An IPv6 socket accepts both families.
func encodeSocketAddress(address netip.AddrPort) (encoded socketAddress) {
	binary.BigEndian.PutUint16(encoded[2:], address.Port())
	if ip := address.Addr(); ip.Is4() {
		binary.NativeEndian.PutUint16(encoded[:], unix.AF_INET)
		*(*[4]byte)(encoded[4:]) = ip.As4()
	} else {
		binary.NativeEndian.PutUint16(encoded[:], unix.AF_INET6)
		*(*[16]byte)(encoded[8:]) = ip.As16()
	}
	return encoded
}

func decodeSocketAddress(encoded *socketAddress) netip.AddrPort {
	port := binary.BigEndian.Uint16(encoded[2:])
	if binary.NativeEndian.Uint16(encoded[:]) == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(encoded[4:])), port)
	}
	ip := netip.AddrFrom16([16]byte(encoded[8:])).Unmap()
	if zone := binary.NativeEndian.Uint32(encoded[24:]); zone != 0 {
		ip = ip.WithZone(strconv.Itoa(int(zone)))
	}
	return netip.AddrPortFrom(ip, port)
}

// transferMessage makes the system call sendmsg or recvmsg on a non-blocking socket. Unlike package
// net, it does not notify the runtime, which would wake its monitor thread. See journal/transport.md.
func transferMessage(trap, descriptor uintptr, address *socketAddress, data, control []byte) (size, controlSize int, errno unix.Errno) {
	vector := unix.Iovec{Base: unsafe.SliceData(data)}
	vector.SetLen(len(data))
	header := unix.Msghdr{Name: &address[0], Namelen: uint32(len(address)), Iov: &vector, Iovlen: 1, Control: unsafe.SliceData(control)}
	header.SetControllen(len(control))
	result, _, errno := syscall.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(&header)), 0)
	return int(result), int(header.Controllen), errno
}
