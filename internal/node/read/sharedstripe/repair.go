package sharedstripe

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/node/read/fetch"
)

const (
	// Up to maxWorkerCount topics are fetched at once. Downloads take at most maxDownloadCount of them, so they delay no delta.
	maxWorkerCount, maxDownloadCount = 56, 48
	// After pacedAttemptCount failures, a topic is downloaded like a seeker's, within the replica's share as a host.
	pacedAttemptCount = 4
	// deltaTimeout bounds an attempt that starts from recent records.
	deltaTimeout = 3 * time.Second
	// maxRetryDelay separates the attempts at a topic that nobody supplies.
	maxRetryDelay = 20 * time.Second
)

// isLoaded reports whether each of indexes has a version, and no topic awaits its first download, or the downloads have stalled.
// A replica without any version is never loaded, because seekers would prefer it to the members.
func (s *store) isLoaded(indexes []int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.downloadedAt) > maxStartStall {
		return slices.ContainsFunc(indexes, func(index int) bool { return s.getLatest(index) != nil })
	}
	for _, topic := range s.missing {
		if !topic.base.IsWhole() {
			return false
		}
	}
	return !slices.ContainsFunc(indexes, func(index int) bool { return s.getLatest(index) == nil })
}

// listRepairedCohorts returns the cohort indexes that have had a topic go missing within maxAge.
func (s *store) listRepairedCohorts(maxAge time.Duration) map[int]bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isRepaired := map[int]bool{}
	for id, topic := range s.missing {
		if time.Since(topic.since) < maxAge && s.findLackingVersion(id) != nil {
			isRepaired[topic.cohortIndex] = true
		}
	}
	return isRepaired
}

// findLackingVersion returns the latest version of the missing topic's cohort if it still lacks the records. It requires s.mutex.
func (s *store) findLackingVersion(topic record.TopicID) *version {
	if latest := s.getLatest(s.missing[topic].cohortIndex); latest != nil && !latest.State.HasRecords(epoch.GetRootShard(topic)) {
		return latest
	}
	return nil
}

// addWorkers returns the number of workers that the caller must start.
func (s *store) addWorkers() (addedCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	addedCount = max(min(len(s.missing), maxWorkerCount)-s.workerCount, 0)
	s.workerCount += addedCount
	return addedCount
}

// claimTopic returns a missing topic that is due, and the version that lacks it. If that is nil, the worker counts as ended.
func (s *store) claimTopic() (record.TopicID, missingTopic, *version) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	for id, topic := range s.missing {
		if topic.isClaimed || now.Before(topic.retryAt) || !topic.base.IsWhole() && s.downloadCount >= maxDownloadCount {
			continue
		}
		lacking := s.findLackingVersion(id)
		if lacking == nil {
			delete(s.missing, id)
			continue
		}
		if topic.isClaimed = true; !topic.base.IsWhole() {
			s.downloadCount++
		}
		return id, *topic, lacking
	}
	s.workerCount--
	return record.TopicID{}, missingTopic{}, nil
}

// releaseTopic ends the claim on id with the result of an attempt, which is verified unless err is set.
func (s *store) releaseTopic(id record.TopicID, result fetch.Base, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	topic := s.missing[id]
	if !topic.base.IsWhole() {
		if s.downloadCount--; err == nil {
			s.downloadedAt = time.Now()
		}
	}
	if topic.isClaimed, topic.base = false, result; err != nil {
		topic.attemptCount++
		topic.retryAt = time.Now().Add(request.AddJitter(min(time.Duration(topic.attemptCount*topic.attemptCount)*time.Second/4, maxRetryDelay)))
		return
	}
	topic.attemptCount = 0
	if s.addRecords(topic.cohortIndex, id, result.Shard); s.findLackingVersion(id) == nil {
		delete(s.missing, id)
	}
}

func (r *Replica) startWorkers() {
	for range r.store.addWorkers() {
		r.goroutines.Go(func() { r.runWorker(r.ctx) })
	}
}

// runWorker fetches missing topics until none is due. It passes on the versions that it has completed.
func (r *Replica) runWorker(ctx context.Context) {
	for hasFetched := false; ctx.Err() == nil; hasFetched = true {
		id, topic, lacking := r.store.claimTopic()
		if lacking == nil {
			if hasFetched {
				r.announceVersions()
			}
			return
		}
		result, err := topic.base, errForged
		if r.auditVersion(lacking) { // A forged root could make the replica download any amount.
			if r.fetchCount.Add(1); topic.base.Len() == 0 {
				r.downloadCount.Add(1)
			}
			result, err = r.fetchTopic(ctx, id, topic, lacking)
		}
		r.store.releaseTopic(id, result, err)
	}
}

// fetchTopic returns the records that lacking certifies for id, or the base for the next attempt and an error.
func (r *Replica) fetchTopic(ctx context.Context, id record.TopicID, topic missingTopic, lacking *version) (fetch.Base, error) {
	proof := lacking.State.Prove(lacking.Certificate, epoch.GetRootShard(id))
	pin := &fetch.Pin{Topic: id, Header: lacking.view, Proof: proof, Shards: proof.ListEntries()}
	var parents []netip.AddrPort
	if topic.attemptCount%2 == 0 && slices.Contains(r.listParents(netip.AddrPort{}), lacking.source) {
		parents = r.listParents(lacking.source)
	}
	if topic.base.Len() == 0 && topic.attemptCount < pacedAttemptCount && !r.IsReady() {
		// Servers start when the running ones are short of bandwidth, so an earlier one follows every two random members.
		callCount, placement := 0, r.placement.Load()
		return r.client.DownloadShard(ctx, pin, 0, func() (server netip.AddrPort) {
			if callCount++; callCount%3 == 0 && len(parents) > 0 && placement.Index >= rootCount {
				server = placement.Replicas[placement.Index/3+rand.N(placement.Index/2)]
			}
			return server
		})
	}
	timeout := fetch.MaxTimeout
	if topic.base.IsUsableFor(&pin.Shards[0]) && topic.attemptCount == 0 {
		timeout = deltaTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return r.client.FetchShard(ctx, pin, 0, topic.base, fetch.SourceMembers, parents[:min(len(parents), 2)]...)
}
