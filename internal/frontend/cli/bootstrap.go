package cli

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"strconv"
	"time"

	"github.com/spf13/cobra"
)

// bootstrapValue is a repeatable flag that adds every address of a host:port.
type bootstrapValue struct {
	listValue[netip.AddrPort]
	command *cobra.Command
}

func newBootstrapValue(command *cobra.Command, addresses *[]netip.AddrPort) bootstrapValue {
	return bootstrapValue{listValue[netip.AddrPort]{items: addresses}, command}
}

// Set only warns of a name that does not resolve, because the other peers and the authorities remain.
func (b bootstrapValue) Set(hostPort string) error {
	const lookupTimeout = 5 * time.Second
	host, portText, splitErr := net.SplitHostPort(hostPort)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	if splitErr != nil || portErr != nil || host == "" || port == 0 {
		return errors.New("expected a host and a nonzero port")
	}
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	if err != nil {
		b.command.PrintErrf("warning: bootstrap=%q is ignored: %s\n", hostPort, escapeText(err.Error()))
	}
	for _, address := range addresses {
		*b.items = append(*b.items, netip.AddrPortFrom(address.Unmap(), uint16(port)))
	}
	return nil
}
