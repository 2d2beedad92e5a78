package seeker

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"weak"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/read/follower"
)

// ErrClosed reports that the seeker or the follower was closed.
var ErrClosed = errors.New("topic is no longer followed")

// followedTopic is shared by all open Followers of one topic. Seeker.mutex guards referenceCount and view.
type followedTopic struct {
	follower       *follower.Follower
	referenceCount int
	view           weak.Pointer[watchView] // lives as long as a watcher
}

// Follower keeps a local replica of one topic until Close.
type Follower struct {
	seeker    *Seeker
	topic     record.TopicID
	shared    *followedTopic
	closeOnce sync.Once
}

// Follow starts a local replica of topic. While it is complete, Sample answers from memory.
// Otherwise Sample uses the network as usual.
func (s *Seeker) Follow(topic record.TopicID) *Follower {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	shared := s.followed[topic]
	if shared == nil {
		shared = &followedTopic{follower: follower.Start(follower.Config{Client: s.fetcher, Topic: topic, VerifyRecords: true})}
		s.followed[topic] = shared
	}
	if s.isClosed {
		shared.follower.Close()
	}
	shared.referenceCount++
	return &Follower{seeker: s, topic: topic, shared: shared}
}

// WaitReady returns once the local replica holds a complete snapshot.
func (f *Follower) WaitReady(ctx context.Context) error {
	for {
		state := f.shared.follower.GetState()
		if local, _ := f.seeker.getLocalSnapshot(f.topic); local != nil {
			return nil
		}
		select {
		case <-state.Changed:
		case <-f.shared.follower.Done():
			return ErrClosed
		case <-ctx.Done():
			return fmt.Errorf("%s: %w", f.describeLag(), ctx.Err())
		}
	}
}

func (f *Follower) describeLag() string {
	if err := f.shared.follower.GetState().Err; err != nil {
		return fmt.Sprintf("local replica has no complete snapshot: %v", err)
	}
	return "local replica has no complete snapshot"
}

// Close releases the replica, which stops with its last Follower.
func (f *Follower) Close() {
	f.closeOnce.Do(func() {
		f.seeker.mutex.Lock()
		f.shared.referenceCount--
		isLast := f.shared.referenceCount == 0
		if isLast {
			delete(f.seeker.followed, f.topic)
		}
		f.seeker.mutex.Unlock()
		if isLast {
			f.shared.follower.Close()
		}
	})
}

// getLocalSnapshot returns the local replica's snapshot of topic and a result that describes it,
// or nil for both unless that snapshot is complete now. It does not wait for the clock.
func (s *Seeker) getLocalSnapshot(topic record.TopicID) (*Snapshot, *Result) {
	s.mutex.RLock()
	shared := s.followed[topic]
	s.mutex.RUnlock()
	if shared == nil {
		return nil, nil
	}
	version := shared.follower.GetState().Latest
	if version == nil || !s.fetcher.IsClockVerified() {
		return nil, nil
	}
	now := s.fetcher.Now()
	result := s.describePin(version.Pin, now)
	if len(result.Faults) > 0 || version.Pin.IsFromFuture(now) {
		return nil, nil
	}
	return (*Snapshot)(version), result
}
