package simulation

import (
	"crypto/ed25519"
	"fmt"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/handover"
	"example.com/cohortnet/internal/protocol/cohort/lane"
	"example.com/cohortnet/internal/testing/adversary/attack"
)

// monitor sees every request and every honest vote. It assumes the strongest attacker: a checkpoint
// counts as certified as soon as its honest votes and all of the cohort's liars make a quorum,
// whether or not anyone assembles the certificate.
type monitor struct {
	*simulation
	histories []*writeHistory
	// writes holds every genuine record, by its encoding.
	writes      map[string]*write
	cohorts     map[epoch.CohortID]*cohortMonitor
	entryCounts map[snapshot.BatchID]int64
	// receipts holds the certified checkpoints that save records.
	receipts []*candidate
}

// cohortMonitor follows the lanes of one cohort.
type cohortMonitor struct {
	*cohort
	store *lane.Store
	// proposedBatches holds every batch that was sent, and certifiedBatches the first certificate of each lane and sequence.
	proposedBatches  map[snapshot.BatchID]*lane.Batch
	certifiedBatches map[snapshot.BatchID]*candidate
	candidates       map[merkle.Hash]*candidate
	certified        []*candidate
	// lastTimestamps holds, by seat, the highest timestamp of a vote.
	lastTimestamps []int64
	// checked is the last state whose records were checked, and saved the last state of a receipt.
	checked, saved snapshot.State
}

// candidate is a checkpoint that a request asked for.
type candidate struct {
	snapshot.Checkpoint
	cohort  *cohortMonitor
	version *lane.Version
	// votedAt holds, by seat, when the vote of an honest member left it, or 0. It is nil before the first vote.
	votedAt                      []int64
	voteCount, completeVoteCount int
	// isComplete is set once the checkpoint can be a complete snapshot.
	isCertified, isComplete bool
}

func (c *candidate) String() string {
	return fmt.Sprintf("checkpoint(cohort=%s timestamp=%d kind=%d hasGap=%t vector=%v batch=%d/%d/%x)",
		c.Cohort, c.Timestamp-startTime, c.Kind, c.HasGap, c.Vector, c.Batch.Lane, c.Batch.Sequence, c.Batch.Digest[:2])
}

// findRecord returns the record of history in c, or nil. isOwned is false if another cohort holds it.
func (c *candidate) findRecord(history *writeHistory) (held *record.Record, isOwned bool) {
	layout := &c.cohort.header.Layout
	shard := layout.FindShard(history.topic, history.position)
	if leaf := c.version.State.GetShard(shard).Get(history.position); leaf != nil {
		held = &leaf.Value.Record
	}
	return held, layout.FindCohort(shard) == c.Cohort.Index
}

// lacks reports whether c owns the position of w, and holds neither w nor a later record.
func (c *candidate) lacks(w *write) bool {
	held, isOwned := c.findRecord(w.history)
	return isOwned && (held == nil || w.Supersedes(*held))
}

func newMonitor(s *simulation) *monitor {
	return &monitor{simulation: s, writes: map[string]*write{}, cohorts: map[epoch.CohortID]*cohortMonitor{}, entryCounts: map[snapshot.BatchID]int64{}}
}

func (m *monitor) addCohort(c *cohort) {
	scope := snapshot.Scope{Parameters: &c.header.Parameters, Header: c.header, Index: c.Index}
	m.cohorts[c.id] = &cohortMonitor{
		cohort:           c,
		store:            lane.NewStore(scope, handover.NewAncestry(scope, m.directory.findHeader(c.header.Generation-1))),
		proposedBatches:  map[snapshot.BatchID]*lane.Batch{},
		certifiedBatches: map[snapshot.BatchID]*candidate{},
		lastTimestamps:   make([]int64, len(c.nodes)),
		candidates:       map[merkle.Hash]*candidate{},
	}
}

func (m *monitor) addHistory(name string, key ed25519.PrivateKey, topic record.TopicID) *writeHistory {
	history := &writeHistory{name: name, topic: topic, position: epoch.ComputePosition(topic, record.GetPublicKey(key))}
	m.histories = append(m.histories, history)
	return history
}

func (m *monitor) observeIssue(history *writeHistory, signed record.Record) *write {
	if m.writes[string(signed.Bytes())] == nil {
		m.writes[string(signed.Bytes())] = &write{Record: signed, history: history}
	}
	return m.writes[string(signed.Bytes())]
}

// observeMessage checks a message that is leaving its author.
func (m *monitor) observeMessage(envelope *message.Envelope, body *message.SeatMessage) {
	switch cohort := m.cohorts[envelope.Cohort]; {
	case body.Request != nil:
		m.observeRequest(cohort, envelope.Sender, body.Request)
	case body.Vote != nil:
		m.observeVote(cohort, envelope.Sender, body.Vote.Checkpoint, body.Vote.IsIncomplete)
	case body.Certificate != nil:
		m.recordEvent("announcement", "seat=%d %v", envelope.Sender, cohort.candidates[body.Certificate.Checkpoint.ComputeDigest(cohort.header.Network)])
	case body.LaneQuery != nil:
		m.checkRestartDelay(cohort, envelope.Sender)
	case body.Refusal != nil && !cohort.nodes[envelope.Sender].isLiar:
		m.recordEvent("refusal", "cohort=%s seat=%d timestamp=%d needsContent=%t", cohort.id, envelope.Sender, body.Refusal.Timestamp-startTime, body.Refusal.NeedsContent)
	}
}

func (m *monitor) observeRequest(cohort *cohortMonitor, sender int, request *message.VoteRequest) {
	version := cohort.store.ComputeVersion(request.Vector, request.Timestamp)
	if version == nil {
		m.reportViolation("recomputation", "seat=%d of cohort=%s requests the uncertified vector=%v", sender, cohort.id, request.Vector)
		return
	}
	if request.Content != nil && cohort.proposedBatches[request.Batch.ID] == nil {
		entries := must(version.State.Expand(&cohort.header.Layout, &request.Content.Entries))
		batch := lane.NewBatch(sender, request.Batch.ID.Sequence, entries, request.Content.Handover)
		cohort.proposedBatches[batch.ID] = batch
		m.entryCounts[batch.ID] = int64(len(entries))
	}
	for index, checkpoint := range attack.ListCheckpoints(cohort.store, version, request) {
		digest := checkpoint.ComputeDigest(cohort.header.Network)
		if cohort.candidates[digest] == nil {
			cohort.candidates[digest] = &candidate{Checkpoint: checkpoint, cohort: cohort, version: version}
		}
		if index == 0 && !request.IsNotice {
			m.recordEvent("request", "seat=%d isLiar=%t attempt=%d entryCount=%d %v", sender, cohort.nodes[sender].isLiar, request.Attempt,
				m.entryCounts[checkpoint.Batch], cohort.candidates[digest])
		}
	}
}

func (m *monitor) observeVote(cohort *cohortMonitor, seat int, digest merkle.Hash, isIncomplete bool) {
	c := cohort.candidates[digest]
	switch {
	case cohort.nodes[seat].isLiar:
		return
	case c == nil:
		m.reportViolation("recomputation", "seat=%d of cohort=%s signed a checkpoint that follows from no request", seat, cohort.id)
		return
	case c.votedAt == nil:
		c.votedAt = make([]int64, len(cohort.nodes))
		m.checkRecords(c)
	case c.votedAt[seat] != 0:
		return
	}
	m.checkVote(c, seat)
	c.votedAt[seat] = m.now
	c.voteCount++
	cohort.lastTimestamps[seat] = max(cohort.lastTimestamps[seat], c.Timestamp)
	if !isIncomplete {
		c.completeVoteCount++
	} else if c.voteCount == c.completeVoteCount+1 {
		m.result.Damage.FlaggedCount++
		m.recordEvent("flagged incomplete", "seat=%d %v", seat, c)
	}
	honestQuorumSize := 2*len(cohort.nodes)/3 + 1 - len(cohort.lyingSeats)
	if c.voteCount == honestQuorumSize {
		m.observeCertificate(c)
	}
	if c.completeVoteCount == honestQuorumSize && !c.isComplete && c.IsReadable() && (&snapshot.Certificate{Checkpoint: c.Checkpoint}).IsComplete() {
		c.isComplete = true
		m.checkSnapshot(c)
	}
}

func (m *monitor) observeCertificate(c *candidate) {
	c.isCertified = true
	c.cohort.certified = append(c.cohort.certified, c)
	m.recordEvent(classifyCheckpoint(&c.Checkpoint), "%v", c)
	if c.Batch.Sequence > 0 {
		m.addCertifiedBatch(c)
	}
	if c.Kind == snapshot.KindState {
		m.saveRecords(c)
	}
}

func (m *monitor) addCertifiedBatch(c *candidate) {
	cohort, position := c.cohort, getLanePosition(c.Batch)
	if earlier := cohort.certifiedBatches[position]; earlier != nil {
		if earlier.Batch != c.Batch {
			m.reportViolation("equivocation", "%v and %v are both certified", earlier, c)
		}
		return
	}
	cohort.certifiedBatches[position] = c
	batch := cohort.proposedBatches[c.Batch]
	for _, imported := range batch.Content.Handover.Imports {
		if imported.Certificate == nil {
			continue
		}
		source := m.findCertified(&imported.Certificate.Checkpoint)
		if source == nil {
			m.reportViolation("recomputation", "%v imports a checkpoint that cohort=%s did not certify", c, imported.Source)
			return
		}
		batch.Images = append(batch.Images, source.version.BuildImage())
	}
	cohort.store.Add(batch, &snapshot.Certificate{Checkpoint: c.Checkpoint})
}

// getLanePosition returns id without its digest.
func getLanePosition(id snapshot.BatchID) snapshot.BatchID {
	return snapshot.BatchID{Lane: id.Lane, Sequence: id.Sequence}
}

// findCertified returns the candidate of checkpoint if it is certified, and otherwise nil.
func (m *monitor) findCertified(checkpoint *snapshot.Checkpoint) *candidate {
	if c := m.cohorts[checkpoint.Cohort].candidates[checkpoint.ComputeDigest(m.genesis.NetworkID())]; c != nil && c.isCertified {
		return c
	}
	return nil
}

// saveRecords marks the records of the receipt c as saved.
func (m *monitor) saveRecords(c *candidate) {
	for _, entry := range listChangedEntries(c.version.State, c.cohort.saved) {
		if w := m.writes[string(entry.Record.Bytes())]; w != nil && w.savedAt == 0 {
			m.checkExclusivity(c, w)
			w.savedAt = m.now
			w.history.saved = append(w.history.saved, w)
		}
	}
	c.cohort.saved = c.version.State
	m.receipts = append(m.receipts, c)
}

// listChangedEntries returns the entries of state that base lacks.
func listChangedEntries(state, base snapshot.State) (entries []snapshot.Entry) {
	for id, shard := range state.Shards() {
		for _, leaf := range shard.Diff(base.GetShard(id).Tree) {
			if leaf != nil {
				entries = append(entries, leaf.Value)
			}
		}
	}
	return entries
}

// observeReceipt checks a receipt that a provider has accepted for saved.
func (m *monitor) observeReceipt(receipt *snapshot.Receipt, saved record.Record) {
	c, w := m.findCertified(&receipt.Index.Certificate.Checkpoint), m.writes[string(saved.Bytes())]
	if c == nil || c.Kind != snapshot.KindState || c.lacks(w) {
		m.reportViolation("durability", "%v has a receipt without a quorum for it", w)
	}
	m.recordEvent("receipt", "%v", w)
	if w.history.tryingSince != 0 && !w.IsWithdrawal() && w.IssuedAt() > w.history.tryingSince-epoch.ClockAllowance {
		w.history.confirmed = append(w.history.confirmed, confirmedWrite{w, m.now})
	}
}

func classifyCheckpoint(checkpoint *snapshot.Checkpoint) string {
	switch {
	case checkpoint.IsSealed() && checkpoint.HasGap:
		return "certified: seal with a gap"
	case checkpoint.Kind == snapshot.KindLateSeal:
		return "certified: late seal"
	case checkpoint.IsSealed():
		return "certified: seal"
	case checkpoint.IsProvisional():
		return "certified: provisional"
	case checkpoint.HasGap:
		return "certified: fenced gap"
	}
	return "certified: receipt"
}
