package node

import (
	"context"

	"example.com/cohortnet/internal/format/epoch"
)

// followHeaders applies what the authorities decide, until ctx ends.
func (p *Peer) followHeaders(ctx context.Context) {
	p.tasks.Go(func() { p.resolver.Maintain(ctx) })
	applied := &epoch.HeaderView{}
	for {
		changed := p.resolver.Changed()
		if header := p.resolver.GetLatestView(); header != nil && header != applied {
			p.applyHeader(header, applied)
			applied = header
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
	}
}

func (p *Peer) applyHeader(header, previous *epoch.HeaderView) {
	if !epoch.ExtendsChain(previous.Replacements, header.Replacements) {
		p.hostnames.AddAuthorities(p.config.Genesis.ListAuthoritiesAfter(header.Replacements))
	}
	if p.admission != nil {
		_ = p.admission.ApplyHeader(&header.GetWhole().Header) // Only ModeSeek takes proofs, and a verified header cannot fail.
	}
	if err := epoch.CheckProtocolVersion(header.ProtocolVersion); err != nil && header.ProtocolVersion != previous.ProtocolVersion {
		p.config.Logger.Error("this node holds no seat, and its lookups and registrations can fail", "error", err)
	}
}
