package node

import (
	"fmt"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/node/read/server"
	"example.com/cohortnet/internal/node/write/member"
	"example.com/cohortnet/internal/node/write/provider"
)

// Status is a snapshot of a peer's health and counters.
type Status struct {
	ID            string         `json:"id"`
	Mode          Mode           `json:"mode"`
	Network       string         `json:"network"`
	ListenAddress netip.AddrPort `json:"listen_address"`
	PublicAddress netip.AddrPort `json:"public_address"`

	// Ready is set if the peer knows an active header and, outside ModeSeek, is admitted.
	Ready    bool `json:"ready"`
	Admitted bool `json:"admitted"`
	// Reachable is set if the authorities can reach the peer, which a seat requires.
	Reachable       bool      `json:"reachable"`
	AdmissionError  string    `json:"admission_error,omitempty"`
	TicketExpiresAt time.Time `json:"ticket_expires_at,omitzero"`

	// Generation, Epoch and HeaderExpiresAt describe the active header, or else the latest one.
	Generation      uint64    `json:"generation"`
	Epoch           uint64    `json:"epoch"`
	HeaderExpiresAt time.Time `json:"header_expires_at,omitzero"`
	KnownPeerCount  int       `json:"known_peer_count"`
	SeatCount       int       `json:"seat_count"`

	// ClockOffset is network time minus local time. The peer corrects for it.
	ClockOffset       time.Duration `json:"clock_offset_ns"`
	ClockSynchronized bool          `json:"clock_synchronized"`

	Registrations []provider.RegistrationStatus `json:"registrations"`
	Warnings      []string                      `json:"warnings"`

	Lookups           seeker.Stats         `json:"lookups"`
	Reads             server.Stats         `json:"reads"`
	Writes            provider.Stats       `json:"writes"`
	Cohorts           member.Stats         `json:"cohorts"`
	Traffic           transport.Statistics `json:"traffic"`
	MalformedRequests uint64               `json:"malformed_requests"`
}

// Status returns the peer's current state. It uses no network.
func (p *Peer) Status() Status {
	status := Status{
		ID:                p.FormatID(),
		Mode:              p.config.Mode,
		Network:           p.config.Genesis.NetworkID().String(),
		ListenAddress:     p.Address(),
		KnownPeerCount:    len(p.resolver.ListContacts()),
		ClockOffset:       p.clock.Offset(),
		ClockSynchronized: p.clock.IsSynchronized(),
		Registrations:     []provider.RegistrationStatus{},
		Lookups:           p.seeker.Stats(),
		Traffic:           p.Traffic(),
	}
	if p.config.Mode != ModeSeek {
		p.describeAdmission(&status)
		status.Registrations, status.Writes = p.provider.ListRegistrations(), p.provider.Stats()
	}
	if p.config.Mode == ModeServe {
		status.Reads, status.Cohorts, status.MalformedRequests = p.replica.Stats(), p.member.Stats(), p.mux.MalformedCount()
		status.SeatCount = status.Cohorts.SeatCount
	}

	now := p.Now()
	header := p.resolver.GetActiveHeader(now.UnixMilli())
	status.Ready = header != nil && (status.Admitted || p.config.Mode == ModeSeek)
	if header == nil {
		header = p.resolver.GetLatestHeader()
	}
	if header != nil {
		status.Generation, status.Epoch, status.HeaderExpiresAt = header.Generation, header.Epoch, time.UnixMilli(header.ExpiresAt)
	}
	status.Warnings = status.listWarnings(now)
	return status
}

// Traffic returns Status().Traffic at a fraction of the cost.
func (p *Peer) Traffic() transport.Statistics { return p.endpoint.Statistics() }

func (s *Status) listWarnings(now time.Time) []string {
	warnings := []string{}
	warn := func(format string, values ...any) { warnings = append(warnings, fmt.Sprintf(format, values...)) }
	if s.Generation > 0 && now.After(s.HeaderExpiresAt) {
		warn("the header of generation=%d has expired, and no successor is known", s.Generation)
	}
	if s.AdmissionError != "" {
		warn("admission failed: %s", s.AdmissionError)
	}
	if s.ClockOffset != 0 {
		warn("the local clock is wrong and is corrected by offset=%v", s.ClockOffset.Round(time.Millisecond))
	}
	for _, registration := range s.Registrations {
		if registration.Lagging {
			warn("the renewal of topic=%q is %v late; its lease ends at %s", registration.Topic,
				registration.RenewalLag.Round(time.Second), registration.ExpiresAt.UTC().Format(time.RFC3339))
		}
	}
	return warnings
}
