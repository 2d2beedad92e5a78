// Package publicaddress decides whether a provider's multiaddr can direct a client into its local network.
package publicaddress

import (
	"net"
	"regexp"
	"strings"

	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"
	"golang.org/x/net/publicsuffix"
)

// qualifiedName captures the top-level domain. It admits no character that could end the host of a URL.
var qualifiedName = regexp.MustCompile(`^(?:[a-z0-9_-]+\.)+([a-z0-9-]+)$`)

// IsPublic reports whether address starts with a public IP address, or with a name under a top-level
// domain of the public DNS. It does not resolve names.
func IsPublic(address multiaddr.Multiaddr) bool {
	if len(address) == 0 {
		return false
	}
	switch address[0].Code() {
	case multiaddr.P_DNS, multiaddr.P_DNS4, multiaddr.P_DNS6, multiaddr.P_DNSADDR:
		return isPublicHost(strings.TrimSuffix(strings.ToLower(address[0].Value()), "."))
	default:
		return manet.IsPublicAddr(address)
	}
}

// isPublicHost takes a host in lower case, which resolvers also accept if it is an IP address.
func isPublicHost(host string) bool {
	if address, err := manet.FromIP(net.ParseIP(host)); err == nil {
		return manet.IsPublicAddr(address)
	}
	match := qualifiedName.FindStringSubmatch(host)
	if match == nil {
		return false
	}
	_, isDelegated := publicsuffix.PublicSuffix("_." + match[1]) // The only rule of some domains is a wildcard, such as *.np.
	return isDelegated && manet.IsPublicAddr(multiaddr.StringCast("/dns/"+host))
}
