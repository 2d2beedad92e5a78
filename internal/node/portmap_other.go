//go:build !js

package node

import (
	"context"

	"example.com/cohortnet/internal/network/portmap"
)

func (p *Peer) maintainPortMapping(ctx context.Context, previousPort uint16) {
	config := &p.config
	portmap.MaintainMapping(ctx, portmap.Config{
		InternalPort: p.Address().Port(), PreviousPort: previousPort, Logger: config.Logger,
		ListGateways: func() ([]portmap.Gateway, error) {
			return portmap.ListGateways(p.listAuthorities()[0].Address.Addr(), p.Address().Addr(), p.admission.Status().ObservedAddress.Addr())
		},
		IsNeeded: func() bool {
			status := p.admission.Status()
			return !status.Reachable && isPublicIPv4(status.ObservedAddress)
		},
		OnChange: func(externalPort uint16) {
			p.admission.SetPublicPort(externalPort)
			p.admission.TriggerCheckIn()
			if externalPort != 0 {
				config.savePort(externalPortFile, externalPort)
			}
		},
	})
}
