package cohortnet

import (
	"errors"
	"fmt"

	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/node/write/provider"
)

// Errors to test with errors.Is.
var (
	// ErrRefused matches every *RefusedError: the lookup could not be completed. See Node.Resume.
	ErrRefused = seeker.ErrRefused
	// ErrNotFound reports the proven absence of a provider.
	ErrNotFound = errors.New("provider is not registered")
	// ErrNotSaved matches every *NotSavedError: a write ended without a receipt.
	ErrNotSaved = provider.ErrNotSaved
	// ErrTopicLimit reports that the node has no free topic slot, or that Config.BandwidthBudget is too small for its advertisements.
	ErrTopicLimit = provider.ErrTopicLimit
	// ErrSuperseded reports that a later write to the same topic replaced this one. Do not retry: that would undo the later write.
	ErrSuperseded = provider.ErrSuperseded
	// ErrNotStored reports a write that the data directory could not store. An advertisement then has no effect.
	// A withdrawal is saved, but a restart can undo it until the node's retries succeed.
	ErrNotStored = provider.ErrNotStored
	// ErrNotAdvertised reports a withdrawal from a topic that the node does not advertise, while all its topic slots are in use.
	ErrNotAdvertised = provider.ErrNotAdvertised
	// ErrClosed reports a write, WaitReady, WaitForProviders or Replicate that was called after Close, or interrupted by it.
	ErrClosed = provider.ErrClosed
	// ErrSeekOnly reports a write on a node in ModeSeek.
	ErrSeekOnly = node.ErrSeekOnly
	// ErrInvalidArgument reports a malformed topic, advertisement or option. Do not retry.
	ErrInvalidArgument = seeker.ErrInvalidArgument
	// ErrInvalidConfig reports a genesis that cannot be loaded, or a Config or a data directory that New cannot use.
	ErrInvalidConfig = node.ErrInvalidConfig
)

// RefusedError lists the Faults that prevented a complete result. Its Lookup, unless nil, can be resumed.
type RefusedError = seeker.RefusedError

// NotSavedError has the AckCount and QuorumSize of a write that ended without a receipt.
type NotSavedError = provider.NotSavedError

func convertConfigError(err error) error {
	if err == nil || errors.Is(err, ErrInvalidConfig) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrInvalidConfig, err)
}

func convertClosedError(err error) error {
	if errors.Is(err, seeker.ErrClosed) {
		return fmt.Errorf("%w: %w", ErrClosed, err)
	}
	return err
}
