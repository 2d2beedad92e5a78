// Package seeker answers lookups: samples, listings, single providers and change feeds.
//
// A server never chooses what a seeker sees. A lookup first pins a certified snapshot, then draws
// ranks from a private seed, and then fetches the records at those ranks with Merkle proofs. If a
// server withholds, another is asked for the same ranks; ranks are never redrawn. The seeker checks
// each returned record's signature, network and topic, and its lease at the moment of return.
//
// Every lookup ends complete, partial (if the caller allows it) or with a [RefusedError].
package seeker

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/read/fetch"
)

type (
	// Config configures a Seeker.
	Config = fetch.Config
	// Options tunes lookups.
	Options = fetch.Options
	// Pin is a verified snapshot.
	Pin = fetch.Pin
)

// Stats counts a seeker's lookups and requests since its creation.
type Stats struct {
	Complete uint64 `json:"complete"`
	Partial  uint64 `json:"partial"`
	Refused  uint64 `json:"refused"`
	fetch.Stats
}

// Seeker is safe for concurrent use. Unless a topic is followed, its only background work is to finish
// measuring the servers of a lookup.
type Seeker struct {
	fetcher    *fetch.Client
	signatures record.SignatureCache
	queue      fetchQueue

	completeCount, partialCount, refusedCount atomic.Uint64

	failedTopic atomic.Pointer[record.TopicID]

	mutex    sync.RWMutex
	followed map[record.TopicID]*followedTopic
	isClosed bool
}

// New validates config and returns a seeker.
func New(config Config) (*Seeker, error) {
	fetcher, err := fetch.New(config)
	if err != nil {
		return nil, err
	}
	return &Seeker{fetcher: fetcher, queue: fetchQueue{estimateRate: config.Client.Engine().EstimateDownlinkRate}, followed: map[record.TopicID]*followedTopic{}}, nil
}

// Fetcher returns the client through which the seeker reads.
func (s *Seeker) Fetcher() *fetch.Client { return s.fetcher }

// Stats returns the current counters.
func (s *Seeker) Stats() Stats {
	return Stats{s.completeCount.Load(), s.partialCount.Load(), s.refusedCount.Load(), s.fetcher.Stats()}
}

// TakeFailedTopic returns the topic of the latest partial or refused lookup since the previous call, or nil.
func (s *Seeker) TakeFailedTopic() *record.TopicID { return s.failedTopic.Swap(nil) }

// Close stops following all topics, which ends every Watch.
func (s *Seeker) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	s.fetcher.Close()
	for _, followed := range s.followed {
		followed.follower.Close()
	}
}

// DescribeTopic returns the shards of topic without providers. Stale shards make the result partial.
func (s *Seeker) DescribeTopic(ctx context.Context, topic record.TopicID) (*Result, error) {
	ctx, cancel := s.applyTimeout(ctx)
	defer cancel()
	result, err := s.describeSnapshot(ctx, topic, false)
	if err != nil {
		return nil, err
	}
	return s.finishLookup(result, true)
}

func (s *Seeker) applyTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, s.fetcher.Config().Options.Timeout)
}

// getLeaseHorizon returns the latest that the true time can be. A lease is returned only if it outlasts it.
func (s *Seeker) getLeaseHorizon() int64 { return s.fetcher.Now() + epoch.ClockAllowance }

// pinSnapshot is describeSnapshot, but refuses a snapshot with faults unless allowPartial is set.
func (s *Seeker) pinSnapshot(ctx context.Context, topic record.TopicID, allowPartial bool) (*Result, error) {
	if allowPartial {
		return s.describeSnapshot(ctx, topic, true)
	}
	calledAt := time.Now()
	pin, err := s.fetcher.PinCompleteSnapshot(ctx, topic)
	if incomplete, ok := errors.AsType[*fetch.IncompleteError](err); ok {
		if claimed := s.describePinAt(incomplete.Claimed, calledAt); len(claimed.Faults) > 0 {
			return s.finishLookup(claimed, false)
		}
	}
	if err != nil {
		return nil, s.refuseTopic(topic, newFault(epoch.RootPrefix, err))
	}
	result := s.describePinAt(pin, calledAt)
	if len(result.Faults) > 0 {
		return s.finishLookup(result, false)
	}
	return result, nil
}

// describeSnapshot returns a result that describes a newly pinned snapshot and has no providers yet.
// allowPartial is as in fetch.Client.PinForLookup.
func (s *Seeker) describeSnapshot(ctx context.Context, topic record.TopicID, allowPartial bool) (*Result, error) {
	calledAt := time.Now()
	pin, err := s.fetcher.PinForLookup(ctx, topic, allowPartial)
	if err != nil {
		return nil, s.refuseTopic(topic, newFault(epoch.RootPrefix, err))
	}
	return s.describePinAt(pin, calledAt), nil
}

// describePinAt judges the freshness of pin at calledAt, the start of a lookup, by the clock as corrected since then.
func (s *Seeker) describePinAt(pin *Pin, calledAt time.Time) *Result {
	result := s.describePin(pin, s.fetcher.Now()-time.Since(calledAt).Milliseconds())
	result.CheckedAt = s.getLeaseHorizon()
	return result
}

// prepareProof attaches the descriptor for an offline proof. A verifier does not know when the lookup started,
// so it also requires shards that were fresh at the earliest time at which the snapshot could be read.
func (s *Seeker) prepareProof(ctx context.Context, result *Result, allowPartial bool) error {
	for _, fault := range newResult(result.Pin, result.Pin.Proof.Certificate.Checkpoint.Timestamp-2*epoch.ClockAllowance).Faults {
		result.addFault(fault)
	}
	if len(result.Faults) > 0 && !allowPartial {
		_, err := s.finishLookup(result, false)
		return err
	}
	attached, err := s.fetcher.AttachDescriptor(ctx, result.Pin)
	if err == nil {
		attached, err = s.fetcher.AttachHashes(ctx, attached, fetch.SourceAny)
	}
	if err != nil {
		return s.refuseTopic(result.Pin.Topic, newFault(epoch.RootPrefix, err))
	}
	result.Pin = attached
	return nil
}

func (s *Seeker) refuseTopic(topic record.TopicID, fault Fault) *RefusedError {
	s.refusedCount.Add(1)
	s.failedTopic.Store(&topic)
	return &RefusedError{Topic: topic, Faults: []Fault{fault}, CompleteBy: s.estimateRecovery(topic, nil, []Fault{fault})}
}

// finishLookup sets the status of result from its faults, or converts it to a refusal.
func (s *Seeker) finishLookup(result *Result, allowPartial bool) (*Result, error) {
	if err := s.fetcher.CheckClockDispute(); err != nil {
		result.addFault(newFault(epoch.RootPrefix, err))
		allowPartial = false
	}
	if len(result.Faults) > 0 {
		s.failedTopic.Store(new(result.Pin.Topic))
	}
	if slices.ContainsFunc(result.Faults, func(fault Fault) bool { return fault.Reason == ReasonUnavailable }) {
		s.fetcher.ReportUnavailable(result.Pin.Topic)
	}
	result.setBound()
	switch {
	case len(result.Faults) == 0:
		s.completeCount.Add(1)
		result.Status = StatusComplete
	case allowPartial:
		s.partialCount.Add(1)
		result.Status = StatusPartial
	default:
		s.refusedCount.Add(1)
		return nil, &RefusedError{Topic: result.Pin.Topic, Faults: result.Faults, Lookup: result.Lookup, CompleteBy: s.estimateRecovery(result.Pin.Topic, result.Pin, result.Faults)}
	}
	return result, nil
}

// ErrInvalidArgument reports a lookup that cannot succeed with the same arguments.
var ErrInvalidArgument = errors.New("invalid argument")
