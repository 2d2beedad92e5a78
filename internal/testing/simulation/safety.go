package simulation

import (
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot"
)

// visibilityDelay is the promised time from "saved" to every complete result.
const visibilityDelay = 10_000

// signingWindow is how long after its timestamp a member may sign a checkpoint.
const signingWindow = 3_000

// checkRecords requires the records of c and of its batch to be genuine, and c's count to be that of its live records.
func (m *monitor) checkRecords(c *candidate) {
	entries := listChangedEntries(c.version.State, c.cohort.checked)
	c.cohort.checked = c.version.State
	if batch := c.cohort.proposedBatches[c.Batch]; batch != nil {
		entries = append(entries, batch.Content.Entries...)
	}
	if slices.ContainsFunc(entries, func(entry snapshot.Entry) bool { return m.writes[string(entry.Record.Bytes())] == nil }) {
		m.reportViolation("recomputation", "%v has a vote, and a record that no provider issued", c)
	}
	liveCount := uint32(0)
	for entry := range c.version.State.Entries() {
		if entry.Record.IsLive(c.Timestamp) {
			liveCount++
		}
	}
	if liveCount != c.RecordCount {
		m.reportViolation("recomputation", "%v has recordCount=%d, expected %d", c, c.RecordCount, liveCount)
	}
}

// checkVote requires the vote of seat for c to agree with every certificate that seat signed. After a
// rollback, only catching up can ensure that. A single wrong vote fails here, long before it would
// be the deciding one.
func (m *monitor) checkVote(c *candidate, seat int) {
	if c.Timestamp > m.now+m.plan.MaxClockOffset {
		m.reportViolation("early vote", "seat=%d signs %v", seat, c)
	}
	// Pauses and slow disks delay a vote after it was signed. So does a busy processor: the vote can wait
	// for two log writes, each of which takes one task to run and one to complete.
	maxDelay := 4 * (maxSyncDelay + c.cohort.nodes[seat].maxUrgentWait)
	if !m.plan.HasFaults() && m.now > c.Timestamp+signingWindow+maxDelay+m.plan.MaxClockOffset {
		m.reportViolation("late vote", "seat=%d signs %v", seat, c)
	}
	if signed := c.cohort.certifiedBatches[getLanePosition(c.Batch)]; signed != nil && signed.Batch != c.Batch && signed.votedAt[seat] != 0 {
		m.reportViolation("equivocation", "seat=%d signs %v after %v", seat, c, signed)
	}
	for _, signed := range c.cohort.certified {
		votedAt := signed.votedAt[seat]
		isBinding := !signed.IsSealed() && (c.IsSealed() || votedAt+m.plan.MaxClockOffset < c.Timestamp)
		if votedAt != 0 && (isBinding && !c.Vector.Covers(signed.Vector) || signed.IsSealed() && !c.IsSealed() && !signed.Vector.Covers(c.Vector)) {
			m.reportViolation("lock", "seat=%d signs %v after %v", seat, c, signed)
		}
	}
}

// checkRestartDelay requires a restarted seat to ask for its votes only once no member can add to them.
func (m *monitor) checkRestartDelay(cohort *cohortMonitor, seat int) {
	if timestamp := cohort.lastTimestamps[seat]; m.now-m.plan.MaxClockOffset < timestamp+signingWindow {
		m.reportViolation("early query", "seat=%d of cohort=%s asks while members can sign timestamp=%d", seat, cohort.id, timestamp-startTime)
	}
}

// checkSnapshot checks the complete snapshot c against the history of each provider.
func (m *monitor) checkSnapshot(c *candidate) {
	// A seeker with a slow clock accepts c as fresh until usedUntil.
	usedUntil := c.Timestamp + epoch.MaxSnapshotAge + epoch.ClockAllowance
	for _, history := range m.histories {
		held, isOwned := c.findRecord(history)
		if !isOwned {
			continue
		}
		if saved := history.findLatestSaved(usedUntil - visibilityDelay); saved != nil && c.lacks(saved) {
			if held != nil && held.IsLive(c.Timestamp) {
				m.reportViolation("withdrawal", "%v holds a record that %v superseded", c, saved)
			}
			if saved.IsLive(c.Timestamp) {
				m.reportViolation("completeness", "%v lacks %v", c, saved)
			}
		}
		if (held == nil || !held.IsLive(c.Timestamp+epoch.MaxSnapshotAge)) && history.isOwedListing(c.Timestamp) {
			m.reportViolation("exclusion", "%v is complete without %s, isLive=%t", c, history.name, held != nil && held.IsLive(c.Timestamp))
		}
	}
}

// checkExclusivity requires that no later cohort has issued a receipt that precedes the receipt c and lacks w, which c saves.
func (m *monitor) checkExclusivity(c *candidate, w *write) {
	for _, later := range m.receipts {
		if later.Cohort.Generation > c.Cohort.Generation && later.Timestamp <= c.Timestamp && w.IsLive(c.Timestamp) && later.lacks(w) {
			m.reportViolation("exclusivity", "%v saves %v after %v issued receipts", c, w, later)
		}
	}
}

// checkServedEntry requires an entry that an honest seat serves as complete to describe a complete snapshot.
func (m *monitor) checkServedEntry(shard epoch.ShardID, entry *snapshot.ManifestEntry) {
	if entry.Incomplete {
		return
	}
	isSource := func(c *candidate) bool {
		if c.Timestamp != entry.Timestamp || !c.isComplete {
			return false
		}
		summary, layout := c.version.State.GetSummary(shard), &c.cohort.header.Layout
		return layout.IsLeaf(shard) && layout.FindCohort(shard) == c.Cohort.Index && summary.Root == entry.Root && summary.Count == entry.Count
	}
	if !slices.ContainsFunc(m.cohorts[entry.Cohort].certified, isSource) {
		m.reportViolation("recomputation", "no certificate of cohort=%s backs the served entry of shard=%s with timestamp=%d", entry.Cohort, shard, entry.Timestamp-startTime)
	}
}
