package api

import (
	"context"
	"time"

	"example.com/cohortnet/internal/frontend/spelling"
	"example.com/cohortnet/internal/node/read/proof"
	"example.com/cohortnet/internal/node/write/provider"
)

// saveTimeout covers admission, a ticket and a handover. After it, the peer continues in the background.
const saveTimeout = 25 * time.Second

// Advertise implements Service.
func (l *Local) Advertise(ctx context.Context, topic string, advertisement Advertisement) (*Confirmation, error) {
	lease, err := convertLease(advertisement.LeaseSeconds)
	if err != nil {
		return nil, err
	}
	content := provider.Advertisement{
		Lease:        lease,
		Addresses:    advertisement.Addresses,
		Tags:         advertisement.Tags,
		Capacity:     advertisement.Capacity,
		Payload:      advertisement.Payload,
		Endorsements: advertisement.Endorsements,
	}
	return l.runWrite(ctx, topic, func(ctx context.Context, topic string) (*provider.Confirmation, error) {
		return l.peer.Advertise(ctx, topic, content)
	})
}

// convertLease returns 0, which selects the network's default, for nil.
func convertLease(seconds *uint32) (time.Duration, error) {
	switch {
	case seconds == nil:
		return 0, nil
	case *seconds == 0:
		return 0, NewError(StatusInvalid, "lease_seconds=0, expected a positive number; omit it for the default")
	default:
		return time.Duration(*seconds) * time.Second, nil
	}
}

// Withdraw implements Service.
func (l *Local) Withdraw(ctx context.Context, topic string) (*Confirmation, error) {
	return l.runWrite(ctx, topic, l.peer.Withdraw)
}

func (l *Local) runWrite(ctx context.Context, topic string, write func(context.Context, string) (*provider.Confirmation, error)) (*Confirmation, error) {
	ctx, cancel := context.WithTimeout(ctx, saveTimeout)
	defer cancel()
	saved, err := write(ctx, topic)
	if err != nil {
		return nil, err
	}
	confirmation := &Confirmation{
		Status:     StatusSaved,
		ProviderID: saved.Record.Provider().String(),
		AckCount:   saved.AckCount,
		QuorumSize: saved.QuorumSize,
		CohortSize: saved.CohortSize,
		Warnings:   spelling.ListWarnings(topic, saved.Record.Tags()),
	}
	if !saved.Record.IsWithdrawal() {
		confirmation.ExpiresAt = saved.ExpiresAt.UTC()
	}
	confirmation.Receipt = proof.NewReceipt(topic, saved)
	return confirmation, nil
}
