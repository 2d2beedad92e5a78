package record

import (
	"fmt"
	"net/netip"
	"path"
	"strconv"
	"strings"
)

// Flags is the provider's own statement about a record of format version 2.
type Flags uint8

const (
	// FlagDefaultAddress is set if the address is the node's external one, because the request gave none.
	FlagDefaultAddress Flags = 1 << iota
	// FlagReachable is set if the node has found that address reachable. It requires FlagDefaultAddress.
	FlagReachable
	// FlagUnconfirmed is set if the node resumed the content from its disk before the authorities had ruled out a later write.
	FlagUnconfirmed
)

func (f Flags) isValid() bool {
	f &^= FlagUnconfirmed
	return f == 0 || f == FlagDefaultAddress || f == FlagDefaultAddress|FlagReachable
}

// Flags returns 0 in format version 1.
func (r Record) Flags() Flags {
	if !r.IsVersion2() {
		return 0
	}
	return Flags(r.data[flagsOffset])
}

// IsReachable reports whether the provider gave addresses, or found its default address reachable.
// In format version 1, a sole address with the form of a default address counts as unreachable.
func (r Record) IsReachable() bool {
	if flags := r.Flags(); flags&FlagDefaultAddress != 0 {
		return flags&FlagReachable != 0
	}
	parts, _ := r.splitSections()
	return !parts.addresses.Empty() && (r.IsVersion2() || !ParseDefaultAddress(decodeList(parts.addresses)).IsValid())
}

// FormatDefaultAddress returns address as a multiaddr. It omits the port if it is 0: behind a symmetric NAT, every destination sees another one.
func FormatDefaultAddress(address netip.AddrPort) string {
	ip, family := address.Addr().Unmap().WithZone(""), "ip6"
	if ip.Is4() {
		family = "ip4"
	}
	if address.Port() == 0 {
		return fmt.Sprintf("/%s/%s", family, ip)
	}
	return fmt.Sprintf("/%s/%s/udp/%d", family, ip, address.Port())
}

// ParseDefaultAddress returns the address that FormatDefaultAddress turns into the only element of addresses, or the zero value.
func ParseDefaultAddress(addresses []string) netip.AddrPort {
	if len(addresses) != 1 {
		return netip.AddrPort{}
	}
	host, portText, _ := strings.Cut(addresses[0], "/udp/")
	ip, _ := netip.ParseAddr(path.Base(host))
	port, _ := strconv.ParseUint(portText, 10, 16)
	if address := netip.AddrPortFrom(ip, uint16(port)); ip.IsValid() && FormatDefaultAddress(address) == addresses[0] {
		return address
	}
	return netip.AddrPort{}
}
