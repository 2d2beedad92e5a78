package node

import (
	"fmt"
	"net/netip"
	"strconv"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/storage"
)

// loadPort returns the port in the data directory's file name, or 0.
func (c *Config) loadPort(name string) uint16 {
	stored, _ := c.FS.ReadFile(c.getPath(name)) // without the file, any port will do
	if port, err := strconv.ParseUint(string(stored), 10, 16); err == nil {
		return uint16(port)
	}
	return 0
}

func (c *Config) savePort(name string, port uint16) {
	if err := storage.WriteFile(c.FS, c.getPath(name), fmt.Append(nil, port)); err != nil {
		c.Logger.Warn("cannot store a port", "file", name, "error", err)
	}
}

// usesPortMapping is false in loopback and private networks, whose peers therefore never contact a router.
func (c *Config) usesPortMapping() bool {
	authority := c.Genesis.ListAuthorities(nil)[0].Address
	return c.Mode == ModeServe && !c.DisablePortMapping && c.hasOwnSocket && !c.PublicAddress.IsValid() && isPublicIPv4(authority)
}

func isPublicIPv4(address netip.AddrPort) bool {
	return address.Addr().Is4() && new(epoch.Parameters).IsDialable(address)
}

// startPortMapping offers the last run's port from the first check-in on, since seats are bound to it.
func (p *Peer) startPortMapping() error {
	config := &p.config
	if !config.usesPortMapping() {
		return nil
	}
	previousPort := config.loadPort(externalPortFile)
	p.admission.SetPublicPort(previousPort)
	p.tasks.Go(func() { p.maintainPortMapping(p.ctx, previousPort) })
	return nil
}
