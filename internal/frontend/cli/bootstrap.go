package cli

import (
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/network/hostname"
)

// bootstrapValue is a repeatable flag that adds every address of a host:port.
type bootstrapValue struct {
	listValue[netip.AddrPort]
	command *cobra.Command
	// names, if not nil, receives each host:port whose host is a DNS name.
	names *[]string
}

func newBootstrapValue(command *cobra.Command, addresses *[]netip.AddrPort, names *[]string) bootstrapValue {
	return bootstrapValue{listValue[netip.AddrPort]{items: addresses}, command, names}
}

// Set only warns of a name that does not resolve, because the other peers and the authorities remain.
func (b bootstrapValue) Set(hostPort string) error {
	const lookupTimeout = 5 * time.Second
	host, port, err := hostname.ParseHostPort(hostPort)
	if err != nil {
		return err
	}
	if _, err := netip.ParseAddr(host); err != nil && b.names != nil {
		*b.names = append(*b.names, hostPort)
	}
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	if err != nil {
		b.command.PrintErrf("warning: bootstrap=%q does not resolve: %s\n", hostPort, escapeText(err.Error()))
	}
	for _, address := range addresses {
		if !address.Unmap().IsUnspecified() || host == address.Unmap().String() { // DNS filters answer with an unspecified address
			*b.items = append(*b.items, netip.AddrPortFrom(address.Unmap(), port))
		}
	}
	return nil
}
