package sharedstripe

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/node/read/fetch"
	"example.com/cohortnet/internal/node/read/follower"
)

const (
	versionRetention = follower.VersionRetention
	// maxHistoryLength bounds the versions per cohort index, of which a round can certify several.
	maxHistoryLength = 48
)

var errWrongRoot = errors.New("the changes do not lead to the certified root")

// version is one certified state of a cohort. It is immutable, except for isVerified.
type version struct {
	snapshot.CertifiedState
	// header lists the cohort, and view is its view.
	header   *epoch.Header
	view     *epoch.HeaderView
	source   netip.AddrPort
	loadedAt time.Time
	// unverifiedLength is the size in bytes of the changes since a version that was verified when its successor arrived.
	unverifiedLength int
	// isVerified is set once the signatures have been checked. The copies of a version share it.
	isVerified *atomic.Bool
}

func (v *version) getCohortID() epoch.CohortID { return v.Certificate.Checkpoint.Cohort }

func (v *version) getTimestamp() int64 { return v.Certificate.Checkpoint.Timestamp }

func (v *version) isComplete(now int64) bool { return isComplete(v.Certificate, now) }

func isComplete(certificate *snapshot.Certificate, now int64) bool {
	return certificate.IsComplete() && now-certificate.Checkpoint.Timestamp <= epoch.MaxSnapshotAge
}

func getRootPrefix(root merkle.Hash) uint64 { return binary.BigEndian.Uint64(root[:]) }

// missingTopic describes a topic whose records the latest version of its cohort lacks.
type missingTopic struct {
	cohortIndex int
	// base holds the last records, if any.
	base fetch.Base
	// since is when the records went missing. No attempt starts before retryAt.
	since, retryAt time.Time
	attemptCount   int
	isClaimed      bool
}

// store holds the versions of all cohorts. Readers take no lock.
type store struct {
	parameters *epoch.Parameters
	// histories holds the versions of each cohort index by ascending timestamp. Its slices are immutable.
	histories [epoch.MaxCohortCount]atomic.Pointer[[]*version]

	// mutex is held by writers, and guards the fields below.
	mutex   sync.Mutex
	missing map[record.TopicID]*missingTopic
	// needsIndex is set for a cohort index whose last changes missed the root.
	needsIndex [epoch.MaxCohortCount]bool
	// workerCount goroutines fetch missing topics, of which downloadCount have no base.
	workerCount, downloadCount int
	// downloadedAt is when the last download finished, or the replica started.
	downloadedAt time.Time
}

func (s *store) getHistory(cohortIndex int) []*version {
	if history := s.histories[cohortIndex].Load(); history != nil {
		return *history
	}
	return nil
}

// getLatest returns nil for an empty history.
func (s *store) getLatest(cohortIndex int) *version {
	if history := s.getHistory(cohortIndex); len(history) > 0 {
		return history[len(history)-1]
	}
	return nil
}

// countRecords returns the population of the unsplit topics in the latest versions of the cohorts with indexes.
func (s *store) countRecords(indexes []int) (count int64) {
	for _, index := range indexes {
		if latest := s.getLatest(index); latest != nil {
			for summary := range latest.State.Summaries() {
				count += int64(summary.Count)
			}
		}
	}
	return count
}

// describeState returns what a request says of the latest version of cohortIndex.
func (s *store) describeState(cohortIndex int) message.KnownState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	known := message.KnownState{Index: uint8(cohortIndex), NeedsIndex: true}
	if latest := s.getLatest(cohortIndex); latest != nil {
		known.Timestamp, known.RootPrefix, known.NeedsIndex = latest.getTimestamp(), getRootPrefix(latest.State.Root()), s.needsIndex[cohortIndex]
	}
	return known
}

// addVersion completes added, which lacks its State, with update and makes it the latest version, unless a later one is held.
// It returns the number of topics that have gone missing although update is a difference.
func (s *store) addVersion(added *version, update *message.StateUpdate) (omittedCount int, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	cohortIndex := added.getCohortID().Index
	var base snapshot.State
	if latest := s.getLatest(cohortIndex); latest != nil && latest.getTimestamp() >= added.getTimestamp() {
		return 0, nil
	} else if latest != nil && !update.IsWhole {
		base = latest.State
	}
	lacking := map[record.TopicID]fetch.Base{}
	added.State, err = base.ApplyChanges(&added.header.Layout, update.Changes, func(change *snapshot.SummaryChange) snapshot.Shard {
		previous := s.findBase(cohortIndex, change.Shard.Topic)
		records := previous.Shard
		if records.Root() != change.Hash && change.Page != nil && !change.Page.IsOversized() {
			records, _ = records.ApplyDelta(s.parameters, records.JoinPages([]*snapshot.DeltaPage{change.Page})) // A failure yields another root.
		}
		if records.Root() != change.Hash {
			lacking[change.Shard.Topic] = previous
		}
		return records
	})
	if err == nil && added.State.Root() != added.Certificate.Checkpoint.Root {
		err = fmt.Errorf("%w: cohort=%s, isWhole=%t", errWrongRoot, added.getCohortID(), update.IsWhole)
	}
	if s.needsIndex[cohortIndex] = err != nil; err != nil {
		return 0, err
	}
	added.loadedAt = time.Now()
	// A version is retained from the arrival of its successor, so the children's bases outlast a stall.
	history := append(slices.Clone(s.getHistory(cohortIndex)), added)
	for len(history) > maxHistoryLength || len(history) > 1 && time.Since(history[1].loadedAt) > versionRetention {
		history = slices.Delete(history, 0, 1)
	}
	s.histories[cohortIndex].Store(&history)
	for topic, previous := range lacking {
		if known := s.missing[topic]; known != nil {
			known.cohortIndex = cohortIndex
			continue
		}
		if s.missing[topic] = (&missingTopic{cohortIndex: cohortIndex, base: previous, since: added.loadedAt}); !update.IsWhole {
			omittedCount++
		}
	}
	return omittedCount, nil
}

// findBase returns the last records of topic. It looks in cohortIndex first, and then in the
// other cohorts, from which the topic's range may have moved. It requires s.mutex.
func (s *store) findBase(cohortIndex int, topic record.TopicID) (base fetch.Base) {
	id := epoch.GetRootShard(topic)
	if latest := s.getLatest(cohortIndex); latest != nil && latest.header.Layout.FindCohort(id) == cohortIndex && latest.State.HasRecords(id) {
		if shard := latest.State.GetShard(id); shard.Len() > 0 || latest.isVerified.Load() {
			return fetch.Base{Shard: shard, Timestamp: latest.getTimestamp()}
		}
	}
	if known := s.missing[topic]; known != nil {
		return known.base
	}
	for index := range s.histories {
		if latest := s.getLatest(index); latest == nil || index != cohortIndex && s.getHistory(index)[0].header.Layout.FindCohort(id) != index {
			continue
		}
		for _, v := range s.getHistory(index) {
			if shard := v.State.GetShard(id); shard.Len() > 0 && v.getTimestamp() > base.Timestamp {
				base = fetch.Base{Shard: shard, Timestamp: v.getTimestamp()}
			}
		}
	}
	return base
}

// addRecords gives the records of topic to each version of cohortIndex that has their root. It requires s.mutex.
func (s *store) addRecords(cohortIndex int, topic record.TopicID, records snapshot.Shard) {
	history := slices.Clone(s.getHistory(cohortIndex))
	for i, v := range history {
		if state := v.State.SetRecords(epoch.GetRootShard(topic), records); state != v.State {
			history[i] = new(*v)
			history[i].State = state
		}
	}
	s.histories[cohortIndex].Store(&history)
}

// removeVersions removes the versions of cohortIndex for which isRemoved holds.
func (s *store) removeVersions(cohortIndex int, isRemoved func(*version) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.histories[cohortIndex].Store(new(slices.DeleteFunc(slices.Clone(s.getHistory(cohortIndex)), isRemoved)))
	latest := s.getLatest(cohortIndex)
	if latest == nil {
		return
	}
	for summary := range latest.State.Summaries() {
		if topic := summary.Shard.Topic; !latest.State.HasRecords(summary.Shard) && s.missing[topic] == nil {
			s.missing[topic] = &missingTopic{cohortIndex: cohortIndex, base: s.findBase(cohortIndex, topic), since: time.Now()}
		}
	}
}
