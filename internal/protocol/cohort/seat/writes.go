package seat

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/lane"
	"example.com/cohortnet/internal/protocol/cohort/mempool"
	"example.com/cohortnet/internal/protocol/cohort/overdue"
)

// ErrBanned reports a write by a key that the authorities have banned.
var ErrBanned = errors.New("provider is banned")

// A coordinator verifies forwardsPerSecond new entries from one seat, in bursts of forwardBurstCount.
// An honest seat forwards and shares fewer.
const (
	forwardsPerSecond = 40
	forwardBurstCount = 150
)

// poolState implements mempool.State.
type poolState struct {
	state  snapshot.State
	layout *epoch.Layout
}

func (s poolState) Find(r record.Record) *snapshot.Entry {
	if entry, found := s.state.Find(s.layout, snapshot.Entry{Record: r}); found {
		return &entry
	}
	return nil
}

func (s poolState) Entries() iter.Seq[snapshot.Entry] { return s.state.Entries() }

func (s poolState) MeasureEntry(entry snapshot.Entry) int {
	return s.state.MeasureEntry(s.layout, entry)
}

// writeQueue verifies the writes that reach the seat, and connects its mempool to the other seats.
type writeQueue struct {
	*membership
	*clock
	*outbox
	pool *mempool.Pool
	// certified is the state of the latest certificate.
	certified snapshot.State
	// hasInheritance is set once a certified state had no gap.
	hasInheritance bool
	forwardBudgets map[int]*tokenBucket
}

func newPool(now int64, m *membership, store *lane.Store, watermark lane.Watermark, seed uint64) *mempool.Pool {
	var memoryLostAt int64
	if !m.mayHaveVotedBefore() && len(m.ancestry.InitialGaps()) > 0 {
		memoryLostAt = m.ProcessStartedAt
	}
	batched := &batchedRecords{membership: m, store: store, digests: map[merkle.Hash]bool{}}
	return mempool.New(mempool.Config{SeatIndex: m.SeatIndex, CoordinatorCount: m.laneCount(), Seed: seed, Config: overdue.Config{
		Parameters:      m.scope.Parameters,
		ProtocolVersion: m.Header.ProtocolVersion,
		StartedAt:       now,
		ActivatesAt:     m.startsAt,
		IsRestart:       m.mayHaveVotedBefore(),
		Watermark:       watermark,
		MemoryLostAt:    memoryLostAt,
		IsBatched:       batched.containsRecord,
	}})
}

func (q *writeQueue) adaptState(state snapshot.State) poolState { return poolState{state, q.layout()} }

func (q *writeQueue) observeCheckpoint(version *lane.Version) {
	q.reportGap(version)
	q.hasInheritance = q.hasInheritance || len(version.Gaps) == 0
	q.certified = version.State
	q.pool.ObserveCheckpoint(q.now, q.adaptState(version.State), version.Timestamp)
}

func (q *writeQueue) reportGap(version *lane.Version) {
	if !q.hasInheritance {
		q.pool.Flag.ObserveGap(version.Timestamp)
	}
}

// batchedState lacks exactly the records that are in a certified batch, but not yet in a checkpoint.
type batchedState struct {
	poolState
	head snapshot.State
}

func (s batchedState) Find(r record.Record) *snapshot.Entry {
	if entry := (snapshot.Entry{Record: r}); !s.head.Covers(s.layout, entry) {
		return &entry
	}
	return s.poolState.Find(r)
}

// awaitsFollowUp reports whether a checkpoint of head would be the receipt of an urgent pooled write.
func (q *writeQueue) awaitsFollowUp(head *lane.Version) bool {
	return q.pool.SelectBatch(batchedState{q.adaptState(q.certified), head.State}, head.Timestamp, maxProposedLength).IsUrgent
}

// computeFlag returns whether the seat marks version as incomplete.
func (q *writeQueue) computeFlag(version *lane.Version, isSeal bool) (isIncomplete bool) {
	q.reportGap(version)
	if version.Inheritance.LacksCompleteSeal() {
		q.pool.Flag.InheritOverdueWrites()
	}
	if version.Inheritance.HasIncompleteSeal() {
		q.pool.Flag.InheritIncomplete()
	}
	if isSeal {
		return q.pool.Flag.IsSealIncomplete(q.adaptState(version.State), version.Timestamp)
	}
	return q.pool.Flag.IsIncomplete(q.adaptState(version.State), version.Timestamp)
}

// checkScope rejects a write that no state of the cohort can hold. It would stay due forever.
func (q *writeQueue) checkScope(entry snapshot.Entry) error {
	if shard, isOwned := q.scope.FindShard(entry); !isOwned {
		return fmt.Errorf("%w: cohort=%s does not own shard=%s", record.ErrWrongScope, q.id, shard)
	}
	if provider := entry.Record.Provider(); q.Header.IsBanned(provider) || q.getLatestHeader().IsBanned(provider) {
		return fmt.Errorf("%w: provider=%s", ErrBanned, provider)
	}
	return nil
}

func (q *writeQueue) verifyEntries(entries ...snapshot.Entry) error {
	batch := record.NewBatch(len(entries))
	for _, entry := range entries {
		if err := entry.QueueChecks(batch, q.scope.Parameters, q.getLatestHeader(), q.pool.FindByTicket(entry)); err != nil {
			return err
		}
	}
	return batch.Verify()
}

// submit refuses no escalation if hasWaiver is set, because only an acknowledgement can carry the waiver.
// A coordinator pools even a refused one, which tells it of the backlog.
func (q *writeQueue) submit(registration snapshot.Registration, isEscalated, hasWaiver bool) error {
	entry, err := registration.Parse()
	if err != nil {
		return err
	}
	if err := q.checkScope(entry); err != nil || q.certified.Covers(q.layout(), entry) {
		return err
	}
	source := mempool.Submitted
	var refusal error
	if isEscalated {
		source = mempool.Escalated
	}
	if isEscalated && !hasWaiver {
		refusal = q.pool.AdmitEscalation(q.now)
	}
	if refusal != nil && !q.isCoordinator(q.SeatIndex) {
		return refusal
	}
	if q.pool.NeedsVerification(q.now, entry, source) {
		if err := q.verifyEntries(entry); err != nil {
			return err
		}
	}
	return cmp.Or(q.pool.Add(q.now, entry, source), refusal)
}

func (q *writeQueue) handleForward(sender int, writes *message.ForwardedWrites) error {
	if count := len(writes.Registrations) + len(writes.Renewals) + len(writes.Offered) + len(writes.Requested); count > forwardBurstCount {
		return fmt.Errorf("%w: forward has %d writes, limit is %d", codec.ErrMalformed, count, forwardBurstCount)
	}
	if len(writes.Requested) > 0 {
		q.forwardWrites(sender, writes.Requested)
	}
	entries, err := snapshot.ParseRegistrations(writes.Registrations)
	if err != nil || !q.isCoordinator(q.SeatIndex) {
		return err
	}
	if missing := q.pool.SelectMissing(writes.Offered); len(missing) > 0 {
		q.sendWrites(sender, &message.ForwardedWrites{Requested: missing})
	}
	entries = q.dropRedundant(entries)
	renewals := q.dropRedundant(q.expandRenewals(writes.Renewals))
	if count := len(entries) + len(renewals); count == 0 || !q.spendForwardBudget(sender, count) {
		return nil
	}
	// Only a forged registration proves a lie. An honest sender can have another state or other ticket signers.
	_ = q.addForwarded(renewals)
	if err := q.addForwarded(entries); errors.Is(err, record.ErrInvalidSignature) {
		return err
	}
	return nil
}

// dropRedundant returns the entries that are new to the seat.
func (q *writeQueue) dropRedundant(entries []snapshot.Entry) []snapshot.Entry {
	return slices.DeleteFunc(entries, func(entry snapshot.Entry) bool {
		return q.pool.Contains(entry) || q.checkScope(entry) != nil || q.certified.Covers(q.layout(), entry)
	})
}

// expandRenewals omits the renewals whose previous record the certified state lacks.
func (q *writeQueue) expandRenewals(renewals []message.ForwardedRenewal) (entries []snapshot.Entry) {
	for _, renewal := range renewals {
		position := epoch.ComputePosition(renewal.Topic, renewal.Provider)
		stored := q.certified.GetShard(q.layout().FindShard(renewal.Topic, position)).Get(position)
		if stored == nil {
			continue
		}
		if entry, err := renewal.Expand(stored.Value.Record); err == nil {
			entries = append(entries, entry)
		}
	}
	return entries
}

// addForwarded pools the valid entries, and returns an error if there are others.
func (q *writeQueue) addForwarded(entries []snapshot.Entry) error {
	err := q.verifyEntries(entries...)
	for _, entry := range entries {
		if err == nil || q.verifyEntries(entry) == nil {
			_ = q.pool.Add(q.now, entry, mempool.Submitted) // the sender repeats a write that it holds
		}
	}
	return err
}

func (q *writeQueue) spendForwardBudget(sender, entryCount int) bool {
	limit := rateLimit{rate: forwardsPerSecond / 1_000.0, burst: forwardBurstCount}
	if q.forwardBudgets[sender] == nil {
		q.forwardBudgets[sender] = &tokenBucket{}
	}
	return q.forwardBudgets[sender].trySpend(q.now, limit, entryCount)
}

func (q *writeQueue) sendWrites(recipient int, writes *message.ForwardedWrites) {
	q.sendDeferrable(q.signEnvelope(&message.SeatMessage{Writes: writes}), recipient)
}

func (q *writeQueue) forwardWrites(coordinator int, requested []message.Fingerprint) {
	if entries := q.pool.ForwardWrites(q.now, coordinator, requested); len(entries) > 0 {
		q.sendWrites(coordinator, newForwardedWrites(entries))
	}
}

func newForwardedWrites(entries []snapshot.Entry) *message.ForwardedWrites {
	writes := &message.ForwardedWrites{}
	for _, entry := range entries {
		writes.Registrations = append(writes.Registrations, entry.Registration())
	}
	return writes
}

// advance offers the held writes to the coordinators.
func (q *writeQueue) advance() {
	if offer, ok := q.pool.OfferWrites(q.now); ok {
		q.sendWrites(offer.SeatIndex, &message.ForwardedWrites{Offered: offer.Fingerprints})
	}
	if offerAt, ok := q.pool.GetOfferTime(); ok {
		q.wakeAt(offerAt)
	}
}
