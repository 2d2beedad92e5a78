// Package overdue decides a member's flag: a checkpoint is incomplete if it can lack a write that is past its deadline.
//
// A provider escalates an unsaved lease to a quorum, so each complete certificate has an honest signer that was
// called. That signer has either a timer for the lease, or a loss interval that stands for the calls that it can
// have missed. spec/flag.md states the rules and their proof, and spec/flag.pml is their model.
//
// The package performs no I/O and checks no signature. Times are Unix milliseconds.
package overdue

import (
	"cmp"
	"iter"
	"maps"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/lane"
)

// State is an immutable set of stored entries.
type State interface {
	// Find returns the stored entry, live or not, that has the topic and provider of r, or nil.
	Find(r record.Record) *snapshot.Entry
	// Entries yields every stored entry.
	Entries() iter.Seq[snapshot.Entry]
}

// Key identifies the records that replace each other.
type Key struct {
	Topic    record.TopicID
	Provider record.PublicKey
}

// GetKey returns the key of r.
func GetKey(r record.Record) Key { return Key{r.Topic(), r.Provider()} }

// IsCovered reports whether stored, which can be nil, holds r or a later record.
func IsCovered(r record.Record, stored *snapshot.Entry) bool {
	return stored != nil && !r.Supersedes(stored.Record)
}

// Config describes the seat that owns a Tracker.
type Config struct {
	Parameters *epoch.Parameters
	// ProtocolVersion is that of the cohort's header.
	ProtocolVersion int
	// StartedAt is when the seat began to accept writes, and ActivatesAt is when its cohort activates.
	StartedAt, ActivatesAt int64
	// IsRestart is set if the seat may have voted before StartedAt. Watermark is any result of ComputeWatermark before that.
	IsRestart bool
	Watermark lane.Watermark
	// MemoryLostAt, unless it is 0, is when a successor's seat that has never voted can have lost its timers.
	MemoryLostAt int64
	// IsBatched reports whether the cohort saved a record that no complete seal of a predecessor holds. It is
	// called only shortly after ActivatesAt. If it is nil, all records count as inherited.
	IsBatched func(record.Record) bool
}

// Tracker holds the timers and the loss intervals of one seat. It is not safe for concurrent use.
type Tracker struct {
	config Config
	logs   map[Key]*timerLog
	// generalLosses omits the intervals of losses in which only renewals were waived.
	losses, generalLosses lossLog
	// waivedAt is the latest timestamp of a waiver that the seat may have signed, or 0.
	waivedAt int64
	// certifiedAt is the timestamp of the latest certified checkpoint.
	certifiedAt int64
	// importedAt is the latest timestamp whose state can lack inherited records.
	importedAt int64
	// By discoveredAt, every provider that was waiting in a predecessor has called the seat.
	discoveredAt     int64
	hasInheritedFlag bool
	// announcedAt is when the seat learned of its successors, and sealsAt is their first slot. Until then both are noDeadline.
	announcedAt, sealsAt int64
}

// New returns a tracker without timers.
func New(config Config) *Tracker {
	if config.IsRestart {
		config.MemoryLostAt = config.StartedAt
	}
	if config.Watermark.HeldSince > config.StartedAt {
		config.Watermark = lane.Watermark{IsWaived: config.Watermark.IsWaived} // The clock was set back.
	}
	config.Watermark.StartedAt = cmp.Or(config.Watermark.StartedAt, config.StartedAt)
	t := &Tracker{
		config: config, logs: map[Key]*timerLog{}, certifiedAt: config.ActivatesAt,
		importedAt: max(config.StartedAt, config.ActivatesAt), announcedAt: noDeadline, sealsAt: noDeadline,
	}
	t.recordHandover()
	t.recordRestart()
	return t
}

// ObserveCheckpoint takes the state and the timestamp of the latest certified checkpoint. Only such a state can end a
// timer, because a certified batch may stay outside every later vector. It takes time linear in the number of timers.
func (t *Tracker) ObserveCheckpoint(now int64, state State, timestamp int64) {
	t.recordStall(now)
	changedAt := t.getChangeTime()
	t.certifiedAt = timestamp
	for key, l := range t.logs {
		if stored := state.Find(l.latest); stored != nil && !IsCovered(stored.Record, l.stored) {
			t.replaceStored(l, stored, changedAt)
		}
		if t.expireLog(l) {
			delete(t.logs, key)
		}
	}
}

// RemoveProviders drops the timers of the keys that isBanned selects. No coordinator would save their writes.
func (t *Tracker) RemoveProviders(isBanned func(record.PublicKey) bool) {
	maps.DeleteFunc(t.logs, func(key Key, _ *timerLog) bool { return isBanned(key.Provider) })
}

func (t *Tracker) getSchedule(r record.Record) Schedule { return NewSchedule(t.config.Parameters, r) }
