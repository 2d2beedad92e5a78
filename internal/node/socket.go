package node

import (
	"fmt"
	"net"
	"net/netip"
	"strconv"

	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/storage"
)

// openSocket binds c.ListenAddress.
func (c *Config) openSocket() (net.PacketConn, error) {
	resolved, err := net.ResolveUDPAddr("udp", c.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("%w: listenAddress=%q is not host:port: %w", ErrInvalidConfig, c.ListenAddress, err)
	}
	address := netip.AddrPortFrom(resolved.AddrPort().Addr().Unmap(), resolved.AddrPort().Port())
	remembersPort := address.Port() == 0 && c.Mode == ModeServe
	if remembersPort {
		stored, _ := c.FS.ReadFile(c.getPath(portFile)) // without the file, any port will do
		if port, err := strconv.ParseUint(string(stored), 10, 16); err == nil {
			if conn, err := transport.ListenUDP(netip.AddrPortFrom(address.Addr(), uint16(port))); err == nil {
				return conn, nil
			}
		}
	}

	conn, err := transport.ListenUDP(address)
	if err != nil {
		return nil, err
	}
	if remembersPort {
		port := transport.ConvertAddress(conn.LocalAddr()).Port()
		if err := storage.WriteFile(c.FS, c.getPath(portFile), fmt.Append(nil, port)); err != nil {
			c.Logger.Warn("cannot store the listen port", "error", err)
		}
	}
	return conn, nil
}
