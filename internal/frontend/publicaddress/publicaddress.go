// Package publicaddress decides whether a provider's multiaddr can direct a client into its local network.
package publicaddress

import (
	"net"
	"net/netip"
	"regexp"
	"strings"

	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"
	"golang.org/x/net/publicsuffix"
)

// qualifiedName captures the top-level domain. It admits no character that could end the host of a URL.
var qualifiedName = regexp.MustCompile(`^(?:[a-z0-9_-]+\.)+([a-z0-9-]+)$`)

var (
	nat64Prefix      = netip.MustParsePrefix("64:ff9b::/96")
	localNAT64Prefix = netip.MustParsePrefix("64:ff9b:1::/48")
	sixToFourPrefix  = netip.MustParsePrefix("2002::/16")
	teredoPrefix     = netip.MustParsePrefix("2001::/32")
)

// IsPublic reports whether address starts with a public IP address, or with a name under a top-level
// domain of the public DNS. It does not resolve names.
func IsPublic(address multiaddr.Multiaddr) bool {
	if len(address) == 0 {
		return false
	}
	switch address[0].Code() {
	case multiaddr.P_DNS, multiaddr.P_DNS4, multiaddr.P_DNS6, multiaddr.P_DNSADDR:
		return isPublicHost(strings.TrimSuffix(strings.ToLower(address[0].Value()), "."))
	case multiaddr.P_IP6ZONE:
		return IsPublic(address[1:])
	case multiaddr.P_IP6:
		return manet.IsPublicAddr(address) && !embedsPrivateIPv4(address[0].RawValue())
	default:
		return manet.IsPublicAddr(address)
	}
}

// embedsPrivateIPv4 reports whether NAT64, 6to4 or Teredo can translate the 16 bytes of ip to an IPv4 address that is not public.
func embedsPrivateIPv4(ip []byte) bool {
	switch address := netip.AddrFrom16([16]byte(ip)); {
	case nat64Prefix.Contains(address):
		return !isPublicHost(net.IP(ip[12:]).String())
	case sixToFourPrefix.Contains(address):
		return !isPublicHost(net.IP(ip[2:6]).String())
	case teredoPrefix.Contains(address): // It holds the server's address, and the complement of the client's.
		return !isPublicHost(net.IP(ip[4:8]).String()) || !isPublicHost(net.IP{^ip[12], ^ip[13], ^ip[14], ^ip[15]}.String())
	default:
		return localNAT64Prefix.Contains(address)
	}
}

// isPublicHost takes a host in lower case, which resolvers also accept if it is an IP address.
func isPublicHost(host string) bool {
	if address, err := manet.FromIP(net.ParseIP(host)); err == nil {
		return IsPublic(address)
	}
	match := qualifiedName.FindStringSubmatch(host)
	if match == nil || match[1] == "onion" { // The public suffix list has that domain, but the DNS does not.
		return false
	}
	_, isDelegated := publicsuffix.PublicSuffix("_." + match[1]) // The only rule of some domains is a wildcard, such as *.np.
	return isDelegated && manet.IsPublicAddr(multiaddr.StringCast("/dns/"+host))
}
