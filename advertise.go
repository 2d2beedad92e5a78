package cohortnet

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/cohortnet/internal/frontend/spelling"
	"example.com/cohortnet/internal/node/write/provider"
)

// Advertisement is what a node publishes about itself: Addresses (multiaddrs, by default
// its external address), Tags, Capacity, Payload, Endorsements and Lease. All are optional.
type Advertisement = provider.Advertisement

// Receipt describes the verified proof that a record is saved.
type Receipt struct {
	// AckCount members of a cohort of CohortSize stored the record durably. It is at least QuorumSize.
	AckCount   int
	QuorumSize int
	CohortSize int
	// ExpiresAt is the end of the saved lease, which the node renews halfway.
	ExpiresAt time.Time
	// Warnings name doubtful spellings of the topic and the tags, such as a trailing space.
	Warnings []string
}

// Advertise registers the node as a provider of topic, replacing its earlier advertisement,
// and returns once the record is saved. The node renews it until Withdraw, across restarts.
//
// If ctx ends first, the error is a *NotSavedError and the node keeps trying in the background.
// After ErrTopicLimit or ErrNotStored, the earlier advertisement remains.
func (n *Node) Advertise(ctx context.Context, topic string, advertisement Advertisement) (*Receipt, error) {
	saved, err := n.peer.Advertise(ctx, topic, advertisement)
	return convertReceipt(topic, saved, err)
}

// Withdraw ends the node's registration under topic and returns once the withdrawal is saved.
//
// If ctx ends first, the error is a *NotSavedError and the node keeps trying in the
// background. Renewal stops in either case.
func (n *Node) Withdraw(ctx context.Context, topic string) (*Receipt, error) {
	saved, err := n.peer.Withdraw(ctx, topic)
	return convertReceipt(topic, saved, err)
}

func convertReceipt(topic string, saved *provider.Confirmation, err error) (*Receipt, error) {
	if errors.Is(err, provider.ErrInvalidArgument) {
		return nil, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	} else if err != nil {
		return nil, err
	}
	return &Receipt{
		AckCount: saved.AckCount, QuorumSize: saved.QuorumSize, CohortSize: saved.CohortSize, ExpiresAt: saved.ExpiresAt,
		Warnings: spelling.ListWarnings(topic, saved.Record.Tags()),
	}, nil
}
