package node

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/format/epoch"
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
	// RelayCount is the number of relays through which the peer calls, or 0 if it calls directly.
	RelayCount int `json:"relay_count"`

	// Ready is set if the peer knows an active header, no recent health probe has failed, and the
	// authorities are not known to withhold its admission. Otherwise Problem says why not.
	Ready    bool   `json:"ready"`
	Problem  string `json:"problem,omitempty"`
	Admitted bool   `json:"admitted"`
	// Reachable is set if the authorities can reach the peer, which a seat requires.
	Reachable       bool      `json:"reachable"`
	AdmissionError  string    `json:"admission_error,omitempty"`
	TicketExpiresAt time.Time `json:"ticket_expires_at,omitzero"`

	// Generation, Epoch and HeaderExpiresAt describe the active header, or else the latest one. It serves until its first cohort expires.
	Generation      uint64    `json:"generation"`
	Epoch           uint64    `json:"epoch"`
	HeaderExpiresAt time.Time `json:"header_expires_at,omitzero"`
	KnownPeerCount  int       `json:"known_peer_count"`
	SeatCount       int       `json:"seat_count"`
	// RosterSize is the number of reachable hosts. While it is below TargetCohortSize, so is CohortSize.
	RosterSize       int `json:"roster_size"`
	CohortSize       int `json:"cohort_size"`
	TargetCohortSize int `json:"target_cohort_size"`

	// ClockOffset is network time minus local time. The peer corrects for it.
	ClockOffset       time.Duration `json:"clock_offset_ns"`
	ClockSynchronized bool          `json:"clock_synchronized"`

	Registrations []provider.RegistrationStatus `json:"registrations"`
	Warnings      []string                      `json:"warnings"`

	Lookups           seeker.Stats          `json:"lookups"`
	Reads             server.Stats          `json:"reads"`
	Replicas          []server.ReplicaState `json:"replicas,omitempty"`
	Writes            provider.Stats        `json:"writes"`
	Cohorts           member.Stats          `json:"cohorts"`
	Traffic           transport.Statistics  `json:"traffic"`
	MalformedRequests uint64                `json:"malformed_requests"`
}

// Status returns the peer's current state. It uses no network, so it shows an outage of the
// network only after CheckHealth has found it.
func (p *Peer) Status() Status { return p.buildStatus(p.monitor.GetFailure()) }

// CheckHealth is Status after a recent health probe, for which it can wait as long as a lookup takes.
func (p *Peer) CheckHealth(ctx context.Context) Status { return p.buildStatus(p.monitor.Check(ctx)) }

func (p *Peer) buildStatus(probeErr error) Status {
	status := Status{
		ID:                p.FormatID(),
		Mode:              p.config.Mode,
		Network:           p.config.Genesis.NetworkID().String(),
		ListenAddress:     p.Address(),
		RelayCount:        p.countRelays(),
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
		status.SeatCount, status.Replicas = status.Cohorts.SeatCount, p.ListReplicaStates()
	}

	now := p.Now()
	header := p.resolver.GetActiveView(now.UnixMilli())
	status.Problem = p.findProblem(header, probeErr)
	status.Ready = status.Problem == ""
	if header == nil {
		header = p.resolver.GetLatestView()
	}
	if header != nil {
		status.describeHeader(header)
	}
	status.Warnings = p.listWarnings(&status, now)
	return status
}

// describeHeader reports the first expiry and the smallest size among the cohorts of header.
func (s *Status) describeHeader(header *epoch.HeaderView) {
	expiresAt, cohortSize := header.ExpiresAt, epoch.MaxCohortSize
	for schedule := range header.IterateSchedules() {
		expiresAt, cohortSize = min(expiresAt, schedule.ExpiresAt), min(cohortSize, schedule.Size)
	}
	s.Generation, s.Epoch, s.HeaderExpiresAt = header.Generation, header.Epoch, time.UnixMilli(expiresAt)
	s.RosterSize, s.CohortSize, s.TargetCohortSize = header.RosterSize, cohortSize, header.Parameters.CohortSize
}

func (p *Peer) findProblem(activeHeader *epoch.HeaderView, probeErr error) string {
	switch admissionErr := p.findAdmissionProblem(); {
	case p.ctx.Err() != nil:
		return "the node is closed"
	case admissionErr != nil:
		return fmt.Sprintf("the node is not admitted: %v", admissionErr)
	case activeHeader == nil:
		return "no active header is known"
	case probeErr != nil:
		return fmt.Sprintf("lookups fail: %v", probeErr)
	default:
		return ""
	}
}

// Traffic returns Status().Traffic at a fraction of the cost.
func (p *Peer) Traffic() transport.Statistics { return p.endpoint.Statistics() }

// ListReplicaStates returns Status.Replicas.
func (p *Peer) ListReplicaStates() []server.ReplicaState {
	if p.config.Mode != ModeServe {
		return nil
	}
	return p.replica.ListReplicaStates()
}
