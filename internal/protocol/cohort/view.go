package cohort

import (
	"cmp"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

type certifiedState struct {
	certificate *snapshot.Certificate
	*proposedState
	// isValid verifies the certificate on its first call. Most members never serve most certificates.
	isValid func() bool
}

func (c *certifiedState) prove(shard epoch.ShardID) *snapshot.IndexProof {
	return c.indexed.Prove(c.certificate, shard)
}

// View is what a seat serves to seekers and providers. It is immutable, so readers need no lock.
type View struct {
	// IsSealed is set once the seat takes no more registrations.
	IsSealed bool
	// AckCount is the number of votes in the latest certificate or failed turn.
	AckCount int

	scope         snapshot.Scope
	certified     []*certifiedState // unsealed, by ascending timestamp
	signed        []timedState
	decisionCount int
}

func (v View) markSealed() *View {
	v.IsSealed = true
	return &v
}

func (v View) setAckCount(ackCount int) *View {
	v.AckCount = ackCount
	return &v
}

func (v View) addSigned(signed timedState) *View {
	v.signed = append(slices.Clip(v.signed), signed)
	return &v
}

func (v View) addCertified(certified *certifiedState) *View {
	v.AckCount = certified.certificate.Multisignature.Signers.Count()
	v.certified = append(slices.Clip(v.certified), certified)
	v.decisionCount++
	slices.SortStableFunc(v.certified, func(a, b *certifiedState) int {
		return cmp.Compare(a.certificate.Checkpoint.Timestamp, b.certificate.Checkpoint.Timestamp)
	})
	return &v
}

// isLandmark selects the certified states of every eighth round, the same ones on every member. They are
// kept longer, so that a member which was cut off still shares a base with the others.
func (v View) isLandmark(c *certifiedState, since int64) bool {
	timestamp := c.certificate.Checkpoint.Timestamp
	return timestamp/v.scope.Parameters.RoundInterval%8 == 0 && timestamp >= since
}

// listBases returns the latest certified states and then the landmarks, the most recent first.
func (v View) listBases(now int64) (bases []*certifiedState) {
	const latestCount = 3
	// After half a lease nearly every record has been renewed, so an older base saves nothing.
	since := now - min(landmarkRetention, v.scope.Parameters.DefaultLease/2)
	for _, c := range slices.Backward(v.certified) {
		if len(bases) < latestCount || v.isLandmark(c, since) {
			bases = append(bases, c)
		}
	}
	return bases
}

// findLandmark returns the latest landmark, or nil.
func (v View) findLandmark(now int64) *certifiedState {
	for _, c := range v.listBases(now) {
		if v.isLandmark(c, now-landmarkRetention/2) {
			return c
		}
	}
	return nil
}

// prune drops old states, except for the bases. The latest of them still yields partial results.
func (v View) prune(now int64) *View {
	bases := v.listBases(now)
	v.signed = slices.DeleteFunc(slices.Clone(v.signed), func(s timedState) bool { return now-s.at > versionRetention })
	v.certified = slices.DeleteFunc(slices.Clone(v.certified), func(c *certifiedState) bool {
		return !slices.Contains(bases, c) && now-c.certificate.Checkpoint.Timestamp > versionRetention
	})
	return &v
}

func (v View) getLatest() *certifiedState {
	for _, c := range slices.Backward(v.certified) {
		if c.isValid() {
			return c
		}
	}
	return nil
}

// GetLatestCheckpoint returns the checkpoint of the latest decision, or nil. It is unverified, and
// meant for statistics.
func (v View) GetLatestCheckpoint() *snapshot.Checkpoint {
	if len(v.certified) == 0 {
		return nil
	}
	return &v.certified[len(v.certified)-1].certificate.Checkpoint
}

// GetIndexProof returns the best proof of topic's root shard, or nil.
func (v View) GetIndexProof(topic record.TopicID, now int64) (best *snapshot.IndexProof) {
	shard := epoch.GetRootShard(topic)
	if v.scope.Header.Layout.FindCohort(shard) != v.scope.Index {
		return nil
	}
	for _, c := range slices.Backward(v.certified) {
		// An older checkpoint cannot improve on a complete proof whose every shard is newer than it.
		if best != nil && !(snapshot.Quality{UsableFraction: 1, OldestTimestamp: c.certificate.Checkpoint.Timestamp}).
			IsBetterThan(snapshot.RateEntries(best.ListEntries(), now)) {
			break
		}
		if proof := c.prove(shard); (best == nil || proof.CompareQuality(best, now) > 0) && c.isValid() {
			best = proof
		}
	}
	return best
}

// GetShard returns the version of a shard that has root, if the seat recently signed or accepted it.
func (v View) GetShard(id epoch.ShardID, root merkle.Hash) (snapshot.Shard, bool) {
	if !id.Prefix.IsValid() || v.scope.Header.Layout.FindCohort(id) != v.scope.Index {
		return snapshot.Shard{}, false
	}
	for _, signed := range slices.Backward(v.signed) {
		if shard := signed.state.GetShard(id); shard.Root() == root {
			return shard, true
		}
	}
	for _, c := range v.certified {
		if shard := c.records.GetShard(id); shard.Root() == root {
			return shard, true
		}
	}
	return snapshot.Shard{}, false
}

// HasSameReceipts reports whether a provider that waits on other gains nothing from v.
func (v View) HasSameReceipts(other *View) bool {
	return v.IsSealed == other.IsSealed && v.decisionCount == other.decisionCount
}

// FindReceipt returns a receipt for entry or for a record that supersedes it, or nil. It prefers
// one that is not provisional.
func (v View) FindReceipt(entry snapshot.Entry) *snapshot.Receipt {
	var found *certifiedState
	for _, c := range slices.Backward(v.certified) {
		checkpoint := &c.certificate.Checkpoint
		if checkpoint.Timestamp < entry.GetRetention(v.scope.Parameters).From {
			break
		}
		isPreferred := found == nil || found.certificate.Checkpoint.IsProvisional() && !checkpoint.IsProvisional()
		if isPreferred && c.records.Covers(&v.scope.Header.Layout, entry) && c.isValid() {
			found = c
		}
	}
	if found == nil {
		return nil
	}
	shard, _ := v.scope.FindShard(entry)
	return &snapshot.Receipt{Index: *found.prove(shard), Key: found.records.GetShard(shard).ProveKey(entry.ComputePosition())}
}

// ListLoadReports returns the proofs from which the directory plans the next layout: the shards
// above the split threshold and, if isPeriodic, the manifests or else one arbitrary shard.
func (v View) ListLoadReports(isPeriodic bool) (reports []*snapshot.IndexProof) {
	latest := v.getLatest()
	if latest == nil || v.IsSealed {
		return nil
	}
	for summary := range latest.indexed.Summaries() {
		isOversized := int(summary.Count) > v.scope.Parameters.SplitThreshold && summary.Shard.Prefix.Depth() < epoch.MaxDepth
		if isOversized || isPeriodic && (len(summary.Manifest) > 0 || len(reports) == 0) {
			reports = append(reports, latest.prove(summary.Shard))
		}
	}
	return reports
}
