package simulation

import (
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// visibilityDelay is the promised time from "saved" to every complete result.
const visibilityDelay = 10_000

// rebuildContents fills c.contents with the latest retained record of each provider in registrations.
func (m *monitor) rebuildContents(c *candidate, registrations []snapshot.Registration) {
	s := m.simulation
	c.contents = make([]*write, s.plan.ProviderCount+attackerKeyCount)
	for _, registration := range registrations {
		w := m.writes[string(registration.Record)]
		if w == nil {
			s.reportViolation("recomputation", "%v holds a record that no provider issued", checkpointFormatter{&c.Checkpoint})
			return
		}
		if c.owns(w) && !c.covers(w) {
			c.contents[w.provider.index] = w
		}
	}
	var entries []snapshot.Entry
	for index, w := range c.contents {
		if w != nil && w.GetRetention(&s.genesis.Parameters).Contains(c.Timestamp) {
			entries = append(entries, w.Entry)
		} else {
			c.contents[index] = nil
		}
	}
	c.records = c.records.Merge(snapshot.Scope{Parameters: &s.genesis.Parameters, Header: c.header, Index: c.Cohort.Index}, entries, c.Timestamp)
}

// covers reports whether c holds w or a later record of its provider.
func (c *candidate) covers(w *write) bool {
	held := c.contents[w.provider.index]
	return held != nil && held.Record.IssuedAt() >= w.Record.IssuedAt()
}

// isRelevant reports whether w, or a record that it supersedes, can be live at timestamp.
func (m *monitor) isRelevant(w *write, timestamp int64) bool {
	return w != nil && timestamp < w.Record.IssuedAt()+m.simulation.plan.MaxLease
}

// checkRecomputation requires a signed count and root to follow from genuine records. For a root
// that includes manifests, checkManifestEntry completes the check.
func (m *monitor) checkRecomputation(c *candidate) {
	liveCount := uint32(0)
	for _, w := range c.contents {
		if w != nil && w.Record.IsLive(c.Timestamp) {
			liveCount++
		}
	}
	hasManifests := !c.Sealed && len(snapshot.Scope{Header: c.header, Index: c.Cohort.Index}.ListManifestTopics()) > 0
	if liveCount != c.RecordCount || !hasManifests && c.records.Root() != c.Root {
		m.simulation.reportViolation("recomputation", "%v does not match its inputs, which have liveCount=%d", checkpointFormatter{&c.Checkpoint}, liveCount)
	}
}

// checkManifestEntry requires a served entry to describe a certified checkpoint of the shard's cohort.
func (m *monitor) checkManifestEntry(topic record.TopicID, entry *snapshot.ManifestEntry) {
	shard := epoch.ShardID{Topic: topic, Prefix: entry.Prefix}
	isSource := func(c *candidate) bool {
		if c.Cohort != entry.Cohort || c.Timestamp != entry.Timestamp || c.Sealed || !c.IsComplete() {
			return false
		}
		summary, layout := c.records.GetSummary(shard), &c.header.Layout
		return layout.IsLeaf(shard) && layout.FindCohort(shard) == c.Cohort.Index && summary.Root == entry.Root && summary.Count == entry.Count
	}
	if !entry.Incomplete && !slices.ContainsFunc(m.certified, isSource) {
		m.simulation.reportViolation("recomputation", "no certificate of cohort=%s backs the served entry of shard=%s", entry.Cohort, shard)
	}
}

// checkDurability requires the voter's disk to cover c, and every certified checkpoint that the
// voter signed before. After a rollback, only catching up can satisfy the latter.
func (m *monitor) checkDurability(driver *seatDriver, c *candidate) {
	stored := driver.disk.logs[driver.id]
	checkStored := func(invariant string, signed *candidate) {
		for _, w := range signed.contents {
			if m.isRelevant(w, m.simulation.now) && !stored.Records.Covers(&c.header.Layout, w.Entry) {
				m.simulation.reportViolation(invariant, "node=%d votes, but its disk lacks %v of %v", driver.index, w, checkpointFormatter{&signed.Checkpoint})
			}
		}
		if signed.Sealed && (!stored.Sealed || !c.Sealed && !slices.Contains(c.signers, driver.node)) {
			m.simulation.reportViolation(invariant, "node=%d is unsealed after it signed %v", driver.index, checkpointFormatter{&signed.Checkpoint})
		}
	}
	checkStored("durability", c)
	for _, earlier := range m.certified {
		if earlier.Cohort == c.Cohort && slices.Contains(earlier.signers, driver.node) {
			checkStored("catch-up", earlier)
		}
	}
}

// checkReceipt requires a receipt that verified to rest on a quorum of synced votes for its record.
func (m *monitor) checkReceipt(checkpoint *snapshot.Checkpoint, saved record.Record) {
	c, w := m.candidates[checkpoint.ComputeDigest(m.simulation.directory.Network)], m.writes[string(saved.Bytes())]
	if c == nil || w == nil || !c.isCertified || !c.isReceipt() || !c.covers(w) {
		m.simulation.reportViolation("durability", "a receipt verified under %v without a quorum for its record", checkpointFormatter{checkpoint})
	}
}

// checkCompleteness requires c to reflect every write that was saved visibilityDelay before the
// last instant at which a seeker with a slow clock accepts c as fresh.
func (m *monitor) checkCompleteness(c *candidate) {
	savedBy := c.Timestamp + epoch.MaxSnapshotAge + epoch.ClockAllowance - visibilityDelay
	for _, w := range m.saved {
		if w.savedAt >= savedBy || c.covers(w) || !c.owns(w) {
			continue
		}
		if held := c.contents[w.provider.index]; held != nil && held.Record.IsLive(c.Timestamp) {
			m.simulation.reportViolation("withdrawal", "%v holds %v, which %v superseded", checkpointFormatter{&c.Checkpoint}, held, w)
		}
		if w.Record.IsLive(c.Timestamp) {
			m.simulation.reportViolation("completeness", "%v lacks %v", checkpointFormatter{&c.Checkpoint}, w)
		}
	}
}

// checkExclusivity applies once a later generation has issued receipts. Delayed votes can still
// complete the receipt c, but only for records that the later generation already holds.
func (m *monitor) checkExclusivity(c *candidate) {
	for _, later := range m.certified {
		if later.Cohort.Generation <= c.Cohort.Generation || !later.isReceipt() {
			continue
		}
		for _, w := range c.contents {
			if m.isRelevant(w, later.Timestamp) && w.savedAt == 0 && later.owns(w) && !later.covers(w) {
				m.simulation.reportViolation("exclusivity", "%v saves %v after %v issued receipts",
					checkpointFormatter{&c.Checkpoint}, w, checkpointFormatter{&later.Checkpoint})
			}
		}
	}
}
