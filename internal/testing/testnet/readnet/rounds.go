package readnet

import (
	"cmp"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/node/discovery/resolver"
	"example.com/cohortnet/internal/testing/fixture"
)

// retainedRoundCount matches the 20 s for which real members retain a version.
const retainedRoundCount = 14

// Condition is the health of the simulated cohorts.
type Condition struct {
	// IsStalled stops all certification.
	IsStalled bool
	// StalePrefix, if valid, names a shard whose manifest entry is no longer updated.
	StalePrefix epoch.Prefix
	// LastShardLead is added to the timestamp of the last manifest entry, as by a cohort with fast clocks.
	LastShardLead time.Duration
	// AreReportsMissing replaces every manifest entry by one without a root, as a long outage does.
	AreReportsMissing bool
	// IsRecovering marks every new checkpoint incomplete.
	IsRecovering bool
}

// SetCondition applies condition from the next round.
func (n *Network) SetCondition(condition Condition) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.condition = condition
}

// round holds the state of each cohort at one timestamp, and the root cohort's proof.
type round struct {
	header     *epoch.Header
	states     [CohortCount]snapshot.State
	entryCount int
	proof      *snapshot.IndexProof
}

// findCohort returns the cohort of a peer in an epoch, or -1. Each epoch moves every member to the next cohort.
func (n *Network) findCohort(header *epoch.Header, peerIndex int) int {
	if peerIndex >= CohortCount*n.options.CohortSize {
		return -1
	}
	return (peerIndex/n.options.CohortSize + int(header.Epoch)) % CohortCount
}

// AdvanceEpoch activates a new epoch in which the topic has 4^depth shards.
func (n *Network) AdvanceEpoch(depth int) { n.AnnounceEpoch(depth, 0) }

// AnnounceEpoch is AdvanceEpoch for an epoch that activates after lead.
func (n *Network) AnnounceEpoch(depth int, lead time.Duration) {
	generation, activatesAt := n.directory.GetLatestGeneration()+1, time.Now().Add(lead).UnixMilli()
	header := &epoch.Header{
		Network: n.Genesis.NetworkID(), Generation: generation, Epoch: generation,
		ActivatesAt: activatesAt, ExpiresAt: activatesAt + n.Genesis.Parameters.HeaderLifetime, Layout: epoch.Layout{CohortCount: CohortCount},
	}
	for prefix := epoch.RootPrefix; prefix.Depth() < depth; prefix++ {
		if prefix.IsValid() {
			header.Layout.Splits = append(header.Layout.Splits, epoch.ShardID{Topic: n.Topic, Prefix: prefix})
		}
	}
	var descriptors [CohortCount][]byte
	for index := range descriptors {
		descriptors[index] = n.encodeDescriptor(header, index)
		var descriptor epoch.Descriptor
		n.requireSuccess(codec.Decode(descriptors[index], &descriptor))
		header.AddCohort(&descriptor)
	}
	signed := fixture.NewDirectory().SignHeader(header)
	for _, cache := range append(slices.Clip(n.resolvers), n.directory) {
		cached, err := cache.AddHeader(&signed)
		n.requireSuccess(err)
		for index, encoded := range descriptors {
			_, err = cache.AddDescriptor(cached, index, encoded)
			n.requireSuccess(err)
		}
	}
	n.certifyRound()
	for _, service := range n.Services[CohortCount*n.options.CohortSize:] {
		service.Assign(generation, resolver.FindRootCohort(header, n.Topic))
	}
}

func (n *Network) encodeDescriptor(header *epoch.Header, index int) []byte {
	descriptor := epoch.Descriptor{Epoch: header.Epoch, Index: index}
	var keys []certificate.PublicKey
	for peerIndex, peer := range n.peers {
		switch n.findCohort(header, peerIndex) {
		case -1:
			descriptor.Replicas = append(descriptor.Replicas, peer.Address)
		case index:
			keys = append(keys, peer.SeatKey.PublicKey())
			descriptor.Members = append(descriptor.Members, epoch.Member{Address: peer.Address, SeatKey: peer.SeatKey.PublicKey()})
		}
	}
	var err error
	descriptor.AggregateKey, err = certificate.AggregateKeys(keys)
	n.requireSuccess(err)
	return codec.Encode(descriptor)
}

func (n *Network) certifyRound() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.condition.IsStalled {
		return
	}
	now := time.Now().UnixMilli()
	next := round{header: cmp.Or(n.directory.GetActiveHeader(now), n.directory.GetLatestHeader())}
	if len(n.rounds) > 0 && n.rounds[0].header == next.header {
		next = n.rounds[0]
	}
	for index, state := range next.states {
		scope := snapshot.Scope{Parameters: &n.Genesis.Parameters, Header: next.header, Index: index}
		next.states[index] = state.Merge(scope, n.entries[next.entryCount:], now).Advance(scope.Parameters, now)
	}
	next.entryCount, next.proof = len(n.entries), n.proveTopic(&next, now)
	n.rounds = slices.Insert(n.rounds[:min(len(n.rounds), retainedRoundCount)], 0, next)
}

func (n *Network) proveTopic(r *round, now int64) *snapshot.IndexProof {
	rootID := epoch.CohortID{Generation: r.header.Generation, Index: resolver.FindRootCohort(r.header, n.Topic)}
	state := r.states[rootID.Index]
	if leaves := r.header.Layout.ListLeaves(n.Topic); len(leaves) > 1 {
		manifest := make([]snapshot.ManifestEntry, len(leaves))
		for i, leaf := range leaves {
			id := epoch.CohortID{Generation: r.header.Generation, Index: r.header.Layout.FindCohort(leaf)}
			summary := r.states[id.Index].GetSummary(leaf)
			manifest[i] = snapshot.ManifestEntry{
				Prefix: leaf.Prefix, Cohort: id, Root: summary.Root, TagRoot: summary.TagRoot, Count: summary.Count, Timestamp: now,
				Incomplete: n.condition.IsRecovering, HasGap: n.condition.IsRecovering,
			}
			if n.condition.AreReportsMissing {
				manifest[i] = snapshot.ManifestEntry{Prefix: leaf.Prefix, Incomplete: true}
			} else if leaf.Prefix == n.condition.StalePrefix {
				manifest[i] = n.rounds[0].proof.Summary.Manifest[i]
			}
		}
		manifest[len(manifest)-1].Timestamp += n.condition.LastShardLead.Milliseconds()
		state = state.SetManifest(n.Topic, manifest)
	}

	checkpoint := snapshot.Checkpoint{Cohort: rootID, Timestamp: now, Root: state.Root(), HasGap: n.condition.IsRecovering}
	return state.Prove(n.signCheckpoint(checkpoint), epoch.GetRootShard(n.Topic))
}

// RenewCertificate returns proof with the current time, signed by its own cohort even if that has ended.
func (n *Network) RenewCertificate(proof *snapshot.IndexProof) *snapshot.IndexProof {
	renewed := *proof
	renewed.Certificate.Checkpoint.Timestamp = time.Now().UnixMilli()
	renewed.Certificate = *n.signCheckpoint(renewed.Certificate.Checkpoint)
	return &renewed
}

func (n *Network) signCheckpoint(checkpoint snapshot.Checkpoint) *snapshot.Certificate {
	digest := checkpoint.ComputeDigest(n.Genesis.NetworkID())
	cohort := n.directory.FindCachedCohort(checkpoint.Cohort)
	collector := certificate.NewCollector(cohort.Keys, digest[:])
	for seat, member := range cohort.Members[:cohort.Keys.QuorumSize()] {
		collector.Add(seat, n.peers[member.Address.Port()-1].SeatKey.Sign(digest[:]))
	}
	multisignature, _ := collector.Aggregate()
	return &snapshot.Certificate{Checkpoint: checkpoint, Multisignature: multisignature}
}

// memberSource is the replica.Source of one peer: the states of the cohorts in which it sat.
type memberSource struct {
	network   *Network
	peerIndex int
}

func (m memberSource) GetIndexProof(topic record.TopicID) (*snapshot.IndexProof, bool) {
	m.network.mutex.Lock()
	defer m.network.mutex.Unlock()
	for _, r := range m.network.rounds {
		if topic == m.network.Topic && m.network.findCohort(r.header, m.peerIndex) == resolver.FindRootCohort(r.header, topic) {
			return r.proof, true
		}
	}
	return nil, false
}

func (m memberSource) GetShard(id epoch.ShardID, root merkle.Hash) (snapshot.Shard, bool) {
	m.network.mutex.Lock()
	defer m.network.mutex.Unlock()
	for _, r := range m.network.rounds {
		if index := m.network.findCohort(r.header, m.peerIndex); index >= 0 && r.states[index].GetShard(id).Root() == root {
			return r.states[index].GetShard(id), true
		}
	}
	return snapshot.Shard{}, false
}
