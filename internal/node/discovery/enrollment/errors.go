package enrollment

import (
	"errors"
	"fmt"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
)

var (
	// ErrNoQuorum reports that too few authorities granted a request. A retry may succeed.
	ErrNoQuorum = errors.New("too few authorities granted the request")
	// ErrKeyLimit reports that a cap on admitted keys is reached. A retry succeeds after another admission expires.
	ErrKeyLimit = errors.New("key limit reached")
	// ErrTopicLimit reports that a key's topic slots or units are used up. A retry succeeds after a withdrawal or a ticket's expiry.
	ErrTopicLimit = errors.New("topic limit reached")
	// ErrDeferred reports that a topic's cohort is full or has a queue of new providers. A later retry succeeds.
	ErrDeferred = errors.New("ticket deferred")
	// ErrInvalidInvitation reports a missing, malformed, foreign or expired invitation.
	ErrInvalidInvitation = errors.New("invalid invitation")
	// ErrBanned reports that the authorities banned the key or its subnet, or revoked its invitation.
	ErrBanned = errors.New("the authorities banned this key or its subnet, or revoked its invitation")
)

// explainRefusal returns the error for outcome, or nil if it is no refusal.
func explainRefusal(outcome message.Outcome, parameters *epoch.Parameters) error {
	switch outcome {
	case message.OutcomeAddressLimit:
		return fmt.Errorf("%w: max_keys_per_address=%d", ErrKeyLimit, parameters.MaxKeysPerAddress)
	case message.OutcomeSubnetLimit:
		return fmt.Errorf("%w: max_keys_per_subnet=%d", ErrKeyLimit, parameters.MaxKeysPerSubnet)
	case message.OutcomeInvitationLimit:
		return fmt.Errorf("%w: the invitation has admitted its maximum key count", ErrKeyLimit)
	case message.OutcomeDirectoryFull:
		return fmt.Errorf("%w: the directory holds its maximum key count", ErrKeyLimit)
	case message.OutcomeInvitationInvalid:
		return fmt.Errorf("%w: the authorities report that it is missing, has expired or has too few of their signatures", ErrInvalidInvitation)
	case message.OutcomeDeferred:
		return fmt.Errorf("%w: the topic's cohort has a queue of new providers or holds twice cohort_capacity=%d units; the network needs more reachable peers if this persists", ErrDeferred, parameters.CohortCapacity)
	case message.OutcomeUnitLimit:
		return fmt.Errorf("%w: this key's subnet or invitation has its share of the network's capacity; use longer leases, smaller records, fewer topics or an invitation", ErrTopicLimit)
	case message.OutcomeTopicLimit:
		return fmt.Errorf("%w: topic_slot_count=%d", ErrTopicLimit, parameters.TopicSlotCount)
	case message.OutcomeBanned:
		return ErrBanned
	default:
		return nil
	}
}
