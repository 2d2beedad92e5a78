package provider

import (
	"bytes"
	"context"
	"net/netip"
	"path/filepath"
	"time"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/storage"
)

const (
	// grantExtension carries the format version of a stored grant.
	grantExtension = ".grant-v1"
	ticketTimeout  = 5 * time.Second
)

// grant is what a registration has learned from the authorities. It is stored so
// that renewals continue after a restart during their outage.
type grant struct {
	Ticket epoch.Ticket
	// PublicAddress is the address in the latest record, if the intent uses it.
	PublicAddress netip.AddrPort
}

func (r *registration) getGrantPath() string {
	return filepath.Join(r.provider.config.Directory, r.intent.topicID.String()+grantExtension)
}

// loadGrant leaves r.grant empty if its file is missing or damaged.
func (r *registration) loadGrant() {
	var stored grant
	if data, err := r.provider.config.FS.ReadFile(r.getGrantPath()); err == nil && codec.Decode(data, &stored) == nil {
		r.grant, r.storedGrant = stored, data
	}
}

// storeGrant writes r.grant if it has changed. It runs after a record is saved, so that a slow disk delays no submission.
func (r *registration) storeGrant() {
	data := codec.Encode(r.grant)
	if bytes.Equal(data, r.storedGrant) {
		return
	}
	if err := storage.WriteFile(r.provider.config.FS, r.getGrantPath(), data); err != nil {
		r.provider.config.Logger.Warn("cannot store a ticket", "topic", r.intent.Topic, "error", err)
		return
	}
	r.storedGrant = data
}

// ensureTicket requests a new ticket unless the current one has minValidity left.
func (r *registration) ensureTicket(minValidity, timeout time.Duration) error {
	config := &r.provider.config
	if r.grant.Ticket.ExpiresAt > config.Clock.Now().Add(minValidity).UnixMilli() && int(r.grant.Ticket.UnitCount) >= r.intent.unitCount {
		return nil
	}
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	defer cancel()
	ticket, err := config.RequestTicket(ctx, r.intent.topicID, r.intent.unitCount)
	if err != nil {
		return err
	}
	r.grant.Ticket = *ticket
	return nil
}

// releaseTicket frees the topic's slot. If that fails, the slot becomes free when its ticket expires.
func (r *registration) releaseTicket() {
	ctx, cancel := context.WithTimeout(r.ctx, 2*time.Second)
	defer cancel()
	if err := r.provider.config.ReleaseTicket(ctx, r.intent.topicID); err != nil {
		r.provider.config.Logger.Debug("cannot release a ticket", "topic", r.intent.Topic, "error", err)
	}
}

// renewTicket replaces a ticket that is past half its lifetime. It runs between
// renewals and ends before the next one is due, so no renewal waits for an authority.
func (r *registration) renewTicket() {
	config := &r.provider.config
	halfLifetime := time.Duration(config.Genesis.Parameters.TicketLifetime/2) * time.Millisecond
	timeout := min(ticketTimeout, r.getProgress().renewAt.Sub(config.Clock.Now()))
	if err := r.ensureTicket(halfLifetime, timeout); err != nil && r.ctx.Err() == nil {
		config.Logger.Warn("cannot renew a ticket", "topic", r.intent.Topic,
			"expires_at", time.UnixMilli(r.grant.Ticket.ExpiresAt), "error", err)
	}
}
