package api

import (
	"context"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/frontend/cidtopic"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/write/provider"
)

// NodeStatus is the state of a node. Its counters are exported as metrics instead.
type NodeStatus struct {
	NetworkID     string         `json:"network_id"`
	NetworkName   string         `json:"network_name"`
	ProviderID    string         `json:"provider_id,omitempty"`
	Mode          node.Mode      `json:"mode"`
	Ready         bool           `json:"ready"`
	ListenAddress netip.AddrPort `json:"listen_address"`
	PublicAddress netip.AddrPort `json:"public_address,omitzero"`
	RelayCount    int            `json:"relay_count"`
	Epoch         uint64         `json:"epoch"`
	Generation    uint64         `json:"generation"`
	RosterSize    int            `json:"roster_size"`
	SeatCount     int            `json:"seat_count"`
	// Problem is empty if and only if Ready is set.
	Problem string `json:"problem,omitempty"`
	// CohortSize is that of the smallest cohort. It is below TargetCohortSize while the roster is.
	CohortSize       int `json:"cohort_size"`
	TargetCohortSize int `json:"target_cohort_size"`
	// ClockOffsetMilliseconds is network time minus system time.
	ClockOffsetMilliseconds int64              `json:"clock_offset_ms"`
	CopyDetection           node.CopyDetection `json:"copy_detection,omitempty"`
	// SplitTopics names topics by ID, because the network does not know their names.
	SplitTopics   []string       `json:"split_topics"`
	Registrations []Registration `json:"registrations"`
	Warnings      []string       `json:"warnings"`
	// Topics lists the split topics and those that the node advertises, replicates or has found providers of.
	Topics []string `json:"topics"`
}

// RegistrationState is the progress of a Registration.
type RegistrationState string

// Values of Registration.State.
const (
	StatePending     RegistrationState = "pending"
	StateSaved       RegistrationState = "saved"
	StateLagging     RegistrationState = "lagging" // the renewal is so late that the lease is at risk
	StateWithdrawing RegistrationState = "withdrawing"
)

// Registration is a topic that the node advertises or is withdrawing from.
type Registration struct {
	Topic     string            `json:"topic"`
	State     RegistrationState `json:"state"`
	ExpiresAt time.Time         `json:"expires_at,omitzero"`
	LastError string            `json:"last_error,omitempty"`
}

// GetStatus implements Service.
func (l *Local) GetStatus(ctx context.Context) (*NodeStatus, error) {
	current := l.peer.CheckHealth(ctx)
	status := &NodeStatus{
		NetworkID:               current.Network,
		NetworkName:             l.peer.Genesis().Name,
		ProviderID:              current.ID,
		Mode:                    current.Mode,
		Ready:                   current.Ready,
		Problem:                 current.Problem,
		RosterSize:              current.RosterSize,
		CohortSize:              current.CohortSize,
		TargetCohortSize:        current.TargetCohortSize,
		ListenAddress:           current.ListenAddress,
		PublicAddress:           current.PublicAddress,
		RelayCount:              current.RelayCount,
		Epoch:                   current.Epoch,
		Generation:              current.Generation,
		SeatCount:               current.SeatCount,
		ClockOffsetMilliseconds: current.ClockOffset.Milliseconds(),
		CopyDetection:           l.peer.GetCopyDetection(),
		SplitTopics:             []string{},
		Registrations:           convertAll(current.Registrations, newRegistration),
		Warnings:                current.Warnings,
	}
	if header := l.peer.Resolver().GetLatestView(); header != nil {
		status.SplitTopics = convertAll(header.ListSplitTopics(), cidtopic.FormatID)
	}
	status.Topics = l.listTopics(status)
	return status, nil
}

func newRegistration(status provider.RegistrationStatus) Registration {
	registration := Registration{Topic: status.Topic, State: StatePending, ExpiresAt: status.ExpiresAt.UTC(), LastError: status.LastError}
	switch {
	case status.Withdrawing:
		registration.State = StateWithdrawing
	case status.Lagging:
		registration.State = StateLagging
	case status.Saved:
		registration.State = StateSaved
	}
	return registration
}
