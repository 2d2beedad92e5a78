package readnet

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/request"
)

const (
	// renewalRoundCount rounds renew every provider once.
	renewalRoundCount = 100
	// A member receives a certificate between certificationDelay and twice that after its timestamp.
	certificationDelay = 200 * time.Millisecond
	// historyLength rounds of each cohort are served.
	historyLength = 22
)

// certifiedState is one round of one cohort of a TopicNetwork.
type certifiedState struct {
	header    *epoch.Header
	state     snapshot.State
	timestamp int64
	isHidden  bool
	// getCertificate signs on its first call.
	getCertificate func() *snapshot.Certificate
}

// runRounds certifies the active cohorts' states once per round interval, until ctx ends.
func (n *TopicNetwork) runRounds(ctx context.Context) {
	entries := make([]snapshot.Entry, len(n.providers))
	states := map[epoch.CohortID]snapshot.State{}
	stepsPerRound := 1
	if n.topicOptions.HidesManifests {
		stepsPerRound = 2
	}
	for step, renewalStepCount := 0, stepsPerRound*renewalRoundCount; ctx.Err() == nil; step++ {
		var renewed []snapshot.Entry
		for index := range entries {
			if step == 0 || index%renewalStepCount == step%renewalStepCount {
				entries[index] = n.signRecord(index)
				renewed = append(renewed, entries[index])
			}
		}
		now := time.Now().UnixMilli()
		header := n.directory.GetActiveHeader(now)
		for index := range header.Cohorts {
			id, added := header.GetCohortID(index), renewed
			if _, isRunning := states[id]; !isRunning {
				added = entries
			}
			scope := snapshot.Scope{Parameters: &n.Genesis.Parameters, Header: header, Index: index}
			states[id] = states[id].Merge(scope, added, now).Advance(scope.Parameters, now)
		}
		for index := range header.Cohorts {
			if !n.isStalled.Load() {
				n.addState(header, header.GetCohortID(index), states, now, step%stepsPerRound > 0)
			}
		}
		_ = request.Sleep(ctx, time.Duration(n.Genesis.Parameters.RoundInterval)*time.Millisecond/time.Duration(stepsPerRound)) // The loop condition handles cancellation.
	}
}

// addState publishes the state of the cohort with id, with the manifest of the split topic if it is its root.
func (n *TopicNetwork) addState(header *epoch.Header, id epoch.CohortID, states map[epoch.CohortID]snapshot.State, now int64, isHidden bool) {
	state, hotTopic := states[id], n.Topics[0]
	if leaves := header.Layout.ListLeaves(hotTopic); len(leaves) > 1 && header.FindOwner(epoch.GetRootShard(hotTopic)) == id {
		var manifest []snapshot.ManifestEntry
		for _, leaf := range leaves {
			summary := states[header.FindOwner(leaf)].GetSummary(leaf)
			manifest = append(manifest, snapshot.ManifestEntry{
				Prefix: leaf.Prefix, Cohort: header.FindOwner(leaf), Root: summary.Root, TagRoot: summary.TagRoot, Count: summary.Count, Timestamp: now,
			})
		}
		state = state.SetManifestUnder(header, hotTopic, manifest)
	}
	sign := func() *snapshot.Certificate {
		return n.signWithSharedKey(snapshot.NewCheckpoint(header, id.Index, now, state.Root()))
	}
	n.historyMutex.Lock()
	defer n.historyMutex.Unlock()
	earlier := n.history[id]
	n.history[id] = append([]*certifiedState{{header, state, now, isHidden, sync.OnceValue(sign)}}, earlier[:min(len(earlier), historyLength-1)]...)
}

// IsHidden reports whether only the liars received the recent certificate of checkpoint.
func (n *TopicNetwork) IsHidden(checkpoint *snapshot.Checkpoint) bool {
	n.historyMutex.Lock()
	defer n.historyMutex.Unlock()
	return slices.ContainsFunc(n.history[checkpoint.Cohort], func(c *certifiedState) bool { return c.isHidden && c.timestamp == checkpoint.Timestamp })
}

// signWithSharedKey returns a certificate from which a sixteenth of the seats is always absent, and 1% at random.
func (n *TopicNetwork) signWithSharedKey(checkpoint snapshot.Checkpoint) *snapshot.Certificate {
	digest := checkpoint.ComputeDigest(n.Genesis.NetworkID())
	cohort, signature := n.directory.FindCachedCohort(checkpoint.Cohort), n.peers[0].SeatKey.Sign(digest[:])
	collector := certificate.NewCollector(cohort.Keys, digest[:])
	for seat := range cohort.Members {
		if seat%16 != 15 && (seat%4 != 0 || rand.IntN(25) > 0) {
			collector.Add(seat, signature)
		}
	}
	multisignature, _ := collector.Aggregate()
	return &snapshot.Certificate{Checkpoint: checkpoint, Multisignature: multisignature}
}

// seatSource is the server.Source of one peer of a TopicNetwork.
type seatSource struct {
	network   *TopicNetwork
	peerIndex int
}

// findState returns the newest state of the peer's seats in the cohorts that own shard for which matches holds, or nil.
func (s seatSource) findState(shard epoch.ShardID, matches func(*certifiedState) bool) (found *certifiedState) {
	s.network.historyMutex.Lock()
	defer s.network.historyMutex.Unlock()
	oldest := time.Now().UnixMilli() - historyLength*s.network.Genesis.Parameters.RoundInterval
	for id, states := range s.network.history {
		if states[0].timestamp < oldest || states[0].header.FindOwner(shard) != id || !slices.Contains(s.network.seats[id], s.peerIndex) {
			continue
		}
		if index := slices.IndexFunc(states, matches); index >= 0 && (found == nil || states[index].timestamp > found.timestamp) {
			found = states[index]
		}
	}
	return found
}

// hasCertificate reports whether the certificate of c has reached the peer, if it is a member.
func (s seatSource) hasCertificate(c *certifiedState) bool {
	if c.isHidden {
		return s.network.isLiar[s.peerIndex]
	}
	delay := certificationDelay + certificationDelay*time.Duration(s.peerIndex%7)/7
	return time.Since(time.UnixMilli(c.timestamp)) >= delay && (!s.network.isLiar[s.peerIndex] || !s.network.topicOptions.HidesManifests)
}

func (s seatSource) GetIndexProof(topic record.TopicID) (*snapshot.IndexProof, bool) {
	shard := epoch.GetRootShard(topic)
	certified := s.findState(shard, s.hasCertificate)
	if certified == nil {
		return nil, false
	}
	return certified.state.Prove(certified.getCertificate(), shard), true
}

func (s seatSource) GetShard(id epoch.ShardID, root merkle.Hash) (snapshot.Shard, bool) {
	signed := s.findState(id, func(c *certifiedState) bool { return c.state.GetShard(id).Root() == root })
	if signed == nil {
		return snapshot.Shard{}, false
	}
	return signed.state.GetShard(id), true
}

func (s seatSource) FindShardTree(topic record.TopicID, root merkle.Hash) *snapshot.ShardTree {
	shard := epoch.GetRootShard(topic)
	signed := s.findState(shard, func(c *certifiedState) bool { return c.state.GetSummary(shard).Tree.Root() == root })
	if signed == nil {
		return nil
	}
	return signed.state.GetSummary(shard).Tree
}
