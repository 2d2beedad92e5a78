// Package mempool holds the writes that a seat has received and its cohort has not yet saved.
//
// It orders a coordinator's batches, so that no flood displaces a renewal. It holds the writes that providers
// escalate to a member, reports them to the member's overdue.Tracker, and offers them to the coordinators.
// While the cohort is congested, it refuses escalations instead.
//
// The package performs no I/O and checks no signature. Times are Unix milliseconds, and equal
// inputs give equal outputs.
package mempool

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/overdue"
)

// maxPoolLength bounds the bytes of pooled entries. The tickets of one cohort allow under a third
// of it. Writes that are not due can fill half. Due renewals are exempt: the state bounds them.
const maxPoolLength = 32 << 20

// Errors of Pool.Add. A later retry can succeed.
var (
	ErrFull      = errors.New("mempool is full")
	ErrPostdated = errors.New("record has a future issue time")
)

// State is an immutable set of stored entries.
type State interface {
	overdue.State
	// MeasureEntry returns the bytes that entry takes in a message for a holder of this state.
	MeasureEntry(entry snapshot.Entry) int
}

// Source says how a write reached the seat.
type Source int

const (
	// Submitted is from a provider or another seat to a coordinator.
	Submitted Source = iota
	// Escalated is from a provider that lacks a receipt to any member.
	Escalated
)

// Config describes the seat that owns a Pool.
type Config struct {
	overdue.Config
	SeatIndex int
	// CoordinatorCount is at most epoch.CoordinatorCount.
	CoordinatorCount int
	// Seed must be unknown to other peers.
	Seed uint64
}

// Pool is the mempool of one seat. It is not safe for concurrent use.
type Pool struct {
	// Flag decides the seat's flag. The pool passes it every escalation, refusal, checkpoint and ban.
	Flag *overdue.Tracker

	config        Config
	random        *rand.Rand
	registrations map[overdue.Key]*registration
	// length is the bytes of the pooled writes.
	length int
	// fingerprints has those of the pooled writes, and of the writes that the latest checkpoint saved.
	fingerprints map[message.Fingerprint]bool

	// state belongs to the latest certified checkpoint, which has the timestamp certifiedAt. It is nil at first.
	state       State
	certifiedAt int64
	congestion  congestion
	forwarder   forwarder
}

// New returns an empty pool.
func New(config Config) *Pool {
	p := &Pool{
		config:        config,
		random:        rand.New(rand.NewPCG(config.Seed, uint64(config.SeatIndex))),
		registrations: map[overdue.Key]*registration{},
		fingerprints:  map[message.Fingerprint]bool{},
		certifiedAt:   config.ActivatesAt,
		Flag:          overdue.New(config.Config),
	}
	p.forwarder = newForwarder(config, p.random)
	return p
}

// Len returns the number of (topic, provider) pairs that have a pooled write.
func (p *Pool) Len() int { return len(p.registrations) }

// Contains reports whether the pool holds entry, whose signatures are therefore valid.
func (p *Pool) Contains(entry snapshot.Entry) bool {
	r := p.registrations[overdue.GetKey(entry.Record)]
	return r != nil && slices.ContainsFunc(r.writes[:], func(w *write) bool { return w != nil && w.Equals(entry) })
}

// FindByTicket returns a pooled entry with the topic, the provider and the ticket of entry, or the zero value.
func (p *Pool) FindByTicket(entry snapshot.Entry) snapshot.Entry {
	for w := range p.registrations[overdue.GetKey(entry.Record)].iterateWrites {
		if bytes.Equal(w.Ticket, entry.Ticket) {
			return w.Entry
		}
	}
	return snapshot.Entry{}
}

// Add pools entry, which must belong to the cohort, and be valid if NeedsVerification. It ignores an entry that is
// saved or obsolete. A seat that is no coordinator keeps only escalated leases.
func (p *Pool) Add(now int64, entry snapshot.Entry, source Source) error {
	if lead := entry.Record.IssuedAt() - now; lead > epoch.MaxClockDifference {
		return fmt.Errorf("%w: lead=%d ms, limit is %d", ErrPostdated, lead, epoch.MaxClockDifference)
	}
	r, w := p.prepareWrite(now, entry, source)
	if w == nil {
		return nil
	}
	w.tiebreak = p.random.Uint64()
	if r.writes[w.kind] == nil && !p.hasCapacity(w) {
		if w.isHeld() {
			p.Flag.RecordLoss(now, now)
		}
		return fmt.Errorf("%w: length=%d bytes", ErrFull, p.length)
	}
	if w.isHeld() {
		p.Flag.StartTimer(now, entry, r.stored)
		p.forwarder.hasHeldWrites = true
	}
	p.countWrites(r, -1)
	if p.isCoordinator() {
		w.fingerprints = []message.Fingerprint{message.ComputeFingerprint(entry)}
	}
	r.putWrite(w)
	p.countWrites(r, 1)
	p.registrations[overdue.GetKey(entry.Record)] = r
	return nil
}

// countWrites adds the writes of r to the pool's length and fingerprints if sign is 1, and removes them if it is -1.
func (p *Pool) countWrites(r *registration, sign int) {
	for w := range r.iterateWrites {
		p.length += sign * (len(w.Record.Bytes()) + len(w.Ticket))
		p.markFingerprints(w, sign > 0)
	}
}

func (p *Pool) markFingerprints(w *write, isKnown bool) {
	for _, fingerprint := range w.fingerprints {
		if isKnown {
			p.fingerprints[fingerprint] = true
		} else {
			delete(p.fingerprints, fingerprint)
		}
	}
}

// NeedsVerification reports whether Add would pool entry, and the pool does not hold it yet.
func (p *Pool) NeedsVerification(now int64, entry snapshot.Entry, source Source) bool {
	_, w := p.prepareWrite(now, entry, source)
	return w != nil && !p.Contains(entry)
}

// prepareWrite returns entry as a write with its registration, or nil if the seat ignores it.
func (p *Pool) prepareWrite(now int64, entry snapshot.Entry, source Source) (*registration, *write) {
	r := cmp.Or(p.registrations[overdue.GetKey(entry.Record)], &registration{})
	if r.stored == nil && p.state != nil {
		r.stored = p.state.Find(entry.Record)
	}
	w := &write{Entry: entry, receivedAt: now, queuedAt: now, earliestStart: entry.Record.IssuedAt(), obsoleteAt: entry.Record.ExpiresAt()}
	if w.kind, w.isDue = classifyWrite(entry, r.stored); w.kind == kindWithdrawal {
		w.obsoleteAt = entry.Record.IssuedAt() + p.config.Parameters.MaxLease // Every lease that it ends has then expired.
	}
	if source == Escalated && p.Flag.NeedsTimer(now, entry.Record) {
		w.heldAt = now
	}
	if overdue.IsCovered(entry.Record, r.stored) || now >= w.obsoleteAt || !w.isHeld() && !p.isCoordinator() {
		return nil, nil
	}
	return r, w
}

func (p *Pool) hasCapacity(w *write) bool {
	if !w.isDue {
		return p.length < maxPoolLength/2
	}
	return w.kind == kindRenewal || p.length < maxPoolLength
}

// RemoveProviders drops the writes of the keys that isBanned selects. No coordinator would save them.
func (p *Pool) RemoveProviders(isBanned func(record.PublicKey) bool) {
	p.Flag.RemoveProviders(isBanned)
	for key, r := range p.registrations {
		if isBanned(key.Provider) {
			p.countWrites(r, -1)
			delete(p.registrations, key)
		}
	}
}

// ObserveCheckpoint removes the writes that state, the state of a certified checkpoint, has saved.
// It ignores a checkpoint that is older than the latest one, and takes time linear in the pool's size.
func (p *Pool) ObserveCheckpoint(now int64, state State, timestamp int64) {
	if timestamp < p.certifiedAt {
		return
	}
	p.observeStall(now)
	p.Flag.ObserveCheckpoint(now, state, timestamp)
	p.state = state
	p.certifiedAt = timestamp
	clear(p.fingerprints)
	for key, r := range p.registrations {
		p.countWrites(r, -1)
		p.refreshRegistration(now, r)
		p.countWrites(r, 1)
		if cmp.Or(r.writes[:]...) == nil {
			delete(p.registrations, key)
		}
	}
}

// refreshRegistration classifies the writes of r against p.state, and drops those that need no saving.
func (p *Pool) refreshRegistration(now int64, r *registration) {
	stored := p.state.Find(cmp.Or(r.writes[:]...).Record)
	isReplaced := stored != nil && !overdue.IsCovered(stored.Record, r.stored)
	if isReplaced {
		r.stored = stored
	}
	writes := r.writes
	clear(r.writes[:])
	for _, w := range writes {
		if w == nil || now >= w.obsoleteAt {
			continue
		}
		if overdue.IsCovered(w.Record, r.stored) {
			p.markFingerprints(w, true) // Offers that preceded the checkpoint are still in flight.
			continue
		}
		wasDue := w.isDue
		if isReplaced {
			w.kind, w.isDue = classifyWrite(w.Entry, stored)
			w.queuedAt = now
			w.offerCount = 0
		}
		// The receipt for an earlier copy ends the provider's write. Saving the later ones would double a backlog.
		if wasDue && !w.isDue && w.kind == kindRenewal && !w.isHeld() {
			continue
		}
		r.putWrite(w)
	}
}

func (p *Pool) isCoordinator() bool { return p.config.SeatIndex < p.config.CoordinatorCount }

func (p *Pool) getSchedule(r record.Record) overdue.Schedule {
	return overdue.NewSchedule(p.config.Parameters, r)
}

// iterateWrites yields each write with the stored record of its registration, in no fixed order.
func (p *Pool) iterateWrites(yield func(*write, *snapshot.Entry) bool) {
	for _, r := range p.registrations {
		for w := range r.iterateWrites {
			if !yield(w, r.stored) {
				return
			}
		}
	}
}
