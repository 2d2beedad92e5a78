// Package registration keeps one provider's record of one topic saved. It decides when to sign, renew,
// submit and escalate, and it verifies receipts.
//
// A record first goes to a few coordinators. If no receipt arrives in time, the provider escalates it
// to every member of the cohort and of an announced successor, which then flag each checkpoint that
// lacks it. mempool.Schedule defines the times.
//
// The package performs no I/O. Times are Unix milliseconds, and equal inputs give equal outputs.
package registration

import (
	"crypto/ed25519"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/mempool"
)

const (
	// CallTimeout exceeds the time for which a coordinator holds a submission.
	CallTimeout = 5_000
	// Never is the deadline of a registration that waits only for input.
	Never = math.MaxInt64
	// refreshInterval is the time between requests for newer headers while a record is escalated. Before that
	// it is up to maxRefreshInterval, and after a seat has reported a header it is hintedRefreshInterval.
	maxRefreshInterval    = 10_000
	refreshInterval       = 3_500
	hintedRefreshInterval = 500
	// heldRefreshInterval applies while members hold the write. A successor must get it in time although some requests miss its header.
	heldRefreshInterval = 1_500
	// minRefreshLead is the least time to fetch the header and the descriptor of a successor before an escalation.
	minRefreshLead = 1_000
)

// Config holds the dependencies of a Registration. All are required.
type Config struct {
	Genesis   *epoch.Genesis
	Key       ed25519.PrivateKey
	Topic     record.TopicID
	Directory Directory
	// Uplink is shared by all registrations of a provider.
	Uplink *Uplink
	Seed   uint64
}

// Call is a request to send with rpc.Submit. Its outcome goes to HandleResponse.
type Call struct {
	Recipient netip.AddrPort
	Request   *message.SubmitRequest
	// RetransmissionDelay is the least time before the transport repeats the request or polls for its response.
	RetransmissionDelay int64

	owner     *owner
	record    record.Record
	seatIndex int
}

// Output is the result of Advance.
type Output struct {
	// Signed holds the records that are new in Calls, or will be in later ones.
	Signed []record.Record
	Calls  []Call
	// NeedsHeaders asks the driver to look for headers that Directory lacks.
	NeedsHeaders bool
	// NeedsTicket asks the driver for a ticket of at least GetUnitCount units.
	NeedsTicket bool
	// Deadline is when Advance must be called next.
	Deadline int64
}

func (o *Output) addDeadline(deadline int64) { o.Deadline = min(o.Deadline, deadline) }

// Status describes the progress of a registration.
type Status struct {
	// Confirmation is that of the latest saved record, or nil.
	Confirmation *Confirmation
	// IsConfirmed is set if Confirmation answers the latest call of SetContent.
	IsConfirmed bool
	// Answer is the latest confirmation of the content that was running then, even if later content was queued.
	Answer *Confirmation
	// RenewsAt is when the latest listed record is due for renewal, or Never.
	RenewsAt int64
	// AckCount is the latest vote count that a coordinator reported. It is unverified.
	AckCount, QuorumSize int
	// Err is the latest failure since a record was saved.
	Err error
}

// Registration is not safe for concurrent use. Call Advance after each input.
type Registration struct {
	config Config
	random *rand.Rand

	// content is the running request, which the records issued from contentSince on answer. queued is a later one, or nil.
	content, queued *template
	contentSince    int64
	hold            hold
	backoff         renewalBackoff
	// isVersion1 is set while an owner admits only records of format version 1.
	isVersion1, hasPendingRequest bool
	// listed is the latest record that the cohort is known to hold, or nil.
	listed *record.Record
	// provisional is the latest one for the running request, or nil.
	provisional *provisionalReceipt
	// ownerEscalatesAt is Never unless only a replaced cohort is known to hold listed. The requested write then
	// continues until the active owner returns a receipt, and is escalated to that owner from this time on.
	ownerEscalatesAt int64
	// unrenewed holds, in order, the later records that r has signed no due renewal of. The cohort can hold any of them.
	unrenewed []record.Record
	// lastIssuedAt is the latest issue time, and so sequence number, that the key is known to have used.
	lastIssuedAt int64
	ticket       []byte

	// requested carries content. renewal keeps listed alive while it has other content.
	requested, renewal *write
	owners             ownerHistory
	refreshedAt        int64
	hasHeaderHint      bool
	status             Status
}

// New returns a registration without content.
func New(config Config) *Registration {
	return &Registration{
		config: config, random: rand.New(rand.NewPCG(config.Seed, 0)), owners: ownerHistory{isTraced: map[uint64]bool{}}, status: Status{RenewsAt: Never},
		ownerEscalatesAt: Never,
	}
}

// SetContent makes r save a new record with content, and renew it. The lease is content.ExpiresAt
// minus content.IssuedAt, and 0 withdraws. r supplies the network, the topic and the times.
// For a cohort of protocol version 3, it omits what record.Content.ConvertToVersion1 does.
// A lease is signed only after the previous one has a receipt, and never if another call replaces it before then.
func (r *Registration) SetContent(content record.Content) error {
	content.Network = r.config.Genesis.NetworkID()
	content.Topic = r.config.Topic
	next := &template{content: content}
	if err := next.encodeSample(r.config.Key, r.isVersion1); err != nil {
		return err
	}
	r.queued = next
	r.status.IsConfirmed = false
	r.startQueuedRequest()
	return nil
}

// startQueuedRequest lets a lease wait until the previous one has a receipt. The cohort can hold any record
// that r has signed, and the members flag its lapse in time only while r renews its content.
func (r *Registration) startQueuedRequest() {
	next := r.queued
	if next == nil {
		return
	}
	if next.sample.IsWithdrawal() || r.content != nil && r.content.sample.IsWithdrawal() {
		r.listed = nil // It must not be renewed, even if the withdrawal is replaced before its receipt arrives.
		r.status.RenewsAt, r.ownerEscalatesAt = Never, Never
	} else if r.isAwaitingReceipt() {
		return
	}
	r.content, r.queued = next, nil
	r.restartRequest()
}

// restartRequest makes only later records answer the running request.
func (r *Registration) restartRequest() {
	r.provisional = nil
	r.contentSince = r.lastIssuedAt + 1
	r.hold = hold{}
	if r.requested != nil {
		r.requested.discardRecord()
	}
}

// HasQueuedContent reports whether the latest content waits for a receipt of the running one.
func (r *Registration) HasQueuedContent() bool { return r.queued != nil }

// isAwaitingReceipt reports whether the latest record of the running request lacks a receipt.
func (r *Registration) isAwaitingReceipt() bool {
	return r.requested != nil && r.requested.isSigned() && (r.listed == nil || r.requested.entry.Record.Supersedes(*r.listed))
}

// SetListed tells r of a record that an earlier run of the provider saved.
func (r *Registration) SetListed(listed record.Record) {
	r.lastIssuedAt = max(r.lastIssuedAt, listed.IssuedAt())
	if r.listed != nil && !listed.Supersedes(*r.listed) || r.isUndoneByRenewal(listed) {
		return
	}
	// The first renewal can also be a tenth of the lease earlier, which spreads out providers that started together.
	jitter := r.random.Float64()
	if r.listed == nil {
		jitter = 2*jitter - 1
	}
	r.listed = &listed
	r.unrenewed = slices.DeleteFunc(r.unrenewed, func(signed record.Record) bool { return !signed.Supersedes(listed) })
	r.status.RenewsAt = Never
	if !listed.IsWithdrawal() {
		r.status.RenewsAt = listed.IssuedAt() + r.getSchedule(listed).GetRenewalAge(jitter)
		r.backoff = renewalBackoff{endsAt: listed.IssuedAt() + r.getSchedule(listed).GetBackoffAge()}
	}
}

// isUndoneByRenewal reports whether saved has the requested content, and r has since signed a renewal of the previous
// content. The cohort can still save that renewal, so r must keep renewing it until a later record is confirmed.
func (r *Registration) isUndoneByRenewal(saved record.Record) bool {
	return r.renewal != nil && r.renewal.isSigned() && r.renewal.entry.Record.Supersedes(saved) &&
		r.isReplacingListed() && saved.HasSameContent(r.content.sample)
}

// RenewEarly starts the renewal of the listed record now if members count it as due, and the record ends
// before minExpiry. It reports whether a renewal is then pending.
func (r *Registration) RenewEarly(now, minExpiry int64) bool {
	listed := r.listed
	if listed == nil || listed.IsWithdrawal() || listed.ExpiresAt() >= minExpiry || now < listed.IssuedAt()+r.getSchedule(*listed).GetDueAge() {
		return false
	}
	r.status.RenewsAt, r.backoff.endsAt = min(r.status.RenewsAt, now), 0
	return true
}

// SetTicket replaces the ticket. r checks it before use.
func (r *Registration) SetTicket(ticket *epoch.Ticket) { r.ticket = codec.Encode(ticket) }

// GetUnitCount returns the ticket units that r needs. It requires an earlier SetContent.
func (r *Registration) GetUnitCount() int {
	unitCount := epoch.CountRecordUnits(r.content.sample)
	if r.isReplacingListed() {
		return max(unitCount, epoch.CountRecordUnits(*r.listed))
	}
	return unitCount
}

// HasLongLeases reports whether r needs no lease below epoch.LongLease.
func (r *Registration) HasLongLeases() bool {
	isLong := func(signed record.Record) bool { return signed.IsWithdrawal() || signed.Lease() >= epoch.LongLease }
	return r.content == nil || isLong(r.content.sample) && (!r.isReplacingListed() || isLong(*r.listed))
}

// Status returns the current status.
func (r *Registration) Status() Status { return r.status }

// Advance returns what to do at now, which must come from a synchronized clock.
func (r *Registration) Advance(now int64) Output {
	out := Output{Deadline: Never}
	if r.content == nil {
		return out
	}
	r.startQueuedRequest()
	r.updateBackoff(now)
	isRenewalDue := now >= r.status.RenewsAt
	if !isRenewalDue {
		out.addDeadline(r.status.RenewsAt)
	}
	r.requested = keepWrite(r.requested, !r.status.IsConfirmed || isRenewalDue || r.needsOwnerReceipt())
	if r.requested == nil {
		r.renewal = nil
		return out
	}
	active, successor := r.findOwners(now, &out)
	r.owners.setActive(now, active)
	r.selectFormat(append(r.owners.listPredecessors(), active, successor))
	r.renewal = keepWrite(r.renewal, now >= r.status.RenewsAt && r.updateRenewal(now, &out))
	if active == nil {
		r.status.Err = errNoOwner
	}
	if r.ticket == nil {
		out.NeedsTicket = true // Polling for headers meanwhile would add to the load on the authorities.
		return out
	}
	r.scheduleRefresh(now, active != nil, &out)
	if active == nil && successor == nil && len(r.owners.predecessors) == 0 {
		return out
	}
	r.signWrites(now, &out)
	for _, w := range []*write{r.renewal, r.requested} {
		if w != nil && w.isSigned() {
			r.sendWrite(now, w, active, successor, &out)
		}
	}
	return out
}

// isReplacingListed reports whether the requested content is a lease that differs from the listed one.
func (r *Registration) isReplacingListed() bool {
	sample := r.content.sample
	return r.listed != nil && !r.listed.IsWithdrawal() && !sample.IsWithdrawal() && !sample.HasSameContent(*r.listed)
}

// scheduleRefresh polls for headers often only if the provider lacks an owner, or must find a successor to escalate to.
func (r *Registration) scheduleRefresh(now int64, hasOwner bool, out *Output) {
	if r.requested.startedAt == 0 && r.status.Err == nil {
		r.refreshedAt = now // A new write first tries the known header.
	}
	if now >= r.getRefreshTime(hasOwner) {
		out.NeedsHeaders = true
		r.refreshedAt = now
		r.hasHeaderHint = false
	}
	out.addDeadline(r.getRefreshTime(hasOwner))
}

func (r *Registration) getRefreshTime(hasOwner bool) int64 {
	refreshesAt := r.refreshedAt + refreshInterval
	switch {
	case r.hasHeaderHint:
		return r.refreshedAt + hintedRefreshInterval
	case hasOwner && r.renewal == nil && r.requested.isSigned():
		escalatesAt := max(r.getEscalationTime(r.requested), r.getProvisionalEscalationTime(r.requested))
		refreshesAt = max(refreshesAt, min(escalatesAt-refreshInterval, r.refreshedAt+maxRefreshInterval))
		if r.refreshedAt > r.requested.startedAt {
			refreshesAt = max(refreshesAt, min(r.refreshedAt+backoffRefreshInterval, r.backoff.endsAt))
		}
	}
	for _, w := range []*write{r.renewal, r.requested} {
		switch {
		case w == nil || !w.isSigned():
		case slices.ContainsFunc(w.escalations, (*escalation).isAccepted):
			refreshesAt = min(refreshesAt, r.refreshedAt+heldRefreshInterval)
		case r.refreshedAt <= w.startedAt:
			refreshesAt = min(refreshesAt, max(r.getEscalationTime(w)-minRefreshLead, w.startedAt+hintedRefreshInterval))
		}
	}
	return refreshesAt
}

// signWrites replaces the records that are due for it. The requested record is always the latest,
// so that no renewal of earlier content can supersede it.
func (r *Registration) signWrites(now int64, out *Output) {
	if r.renewal != nil && now >= r.getSigningTime(r.renewal) && r.signWrite(now, r.renewal, r.listed.Content(), out) {
		r.requested.discardRecord()
		r.contentSince = r.lastIssuedAt + 1
	}
	if now >= r.getSigningTime(r.requested) {
		r.signWrite(now, r.requested, r.content.sample.Content(), out)
	}
}

// getSigningTime returns when w needs a new record: members hold only recent escalations, and only renewals that are due.
func (r *Registration) getSigningTime(w *write) int64 {
	if !w.isSigned() {
		return 0
	}
	signed := w.entry.Record
	if signed.IsWithdrawal() {
		return signed.IssuedAt() + r.config.Genesis.Parameters.MaxLease/2
	}
	schedule := r.getSchedule(signed)
	signsAt := max(signed.IssuedAt()+schedule.GetSigningInterval(), min(r.backoff.endsAt, signed.IssuedAt()+schedule.GetDueAge()))
	if index := slices.IndexFunc(r.unrenewed, signed.HasSameContent); index >= 0 {
		// A running escalation needs the margin to start again with the new record.
		age := schedule.GetEscalationAge() - min(schedule.GetRenewalTimeout()/2+r.getLead(w), schedule.GetRenewalTimeout())
		signsAt = min(signsAt, r.unrenewed[index].IssuedAt()+age)
	}
	if signed.IssuedAt() < r.status.RenewsAt {
		return min(signsAt, r.status.RenewsAt)
	}
	return signsAt
}

// signWrite reports whether w has a new record. It has none if the ticket does not admit it.
func (r *Registration) signWrite(now int64, w *write, content record.Content, out *Output) bool {
	w.discardRecord()
	signed, err := signContent(r.config.Key, content, r.selectIssueTime(w, max(now, r.lastIssuedAt+1, content.ChangedAt)))
	if err == nil {
		err = r.selectTicket(w, signed)
	}
	if err != nil {
		r.status.Err = err
		out.NeedsTicket = true
		return false
	}
	r.lastIssuedAt = signed.IssuedAt()
	r.addUnrenewed(signed)
	w.setEntry(now, snapshot.Entry{Record: signed, Ticket: w.ticket})
	out.Signed = append(out.Signed, signed)
	return true
}

// addUnrenewed adds signed, and removes the records that have ended or of which it is a due renewal.
func (r *Registration) addUnrenewed(signed record.Record) {
	r.unrenewed = slices.DeleteFunc(r.unrenewed, func(earlier record.Record) bool {
		isDue := signed.IssuedAt() >= earlier.IssuedAt()+r.getSchedule(earlier).GetDueAge()
		return isDue && signed.HasSameContent(earlier) || signed.IsWithdrawal() || !earlier.IsLive(signed.IssuedAt())
	})
	r.unrenewed = append(r.unrenewed, signed)
}

// selectTicket keeps the ticket of w while it admits signed. With a new one, the provider would seem to have just arrived.
func (r *Registration) selectTicket(w *write, signed record.Record) error {
	if w.ticket != nil && r.checkTicket(w.ticket, signed) == nil {
		return nil
	}
	w.ticket = r.ticket
	return r.checkTicket(w.ticket, signed)
}

// checkTicket applies the check of the members, so that a ticket that they would reject is replaced.
func (r *Registration) checkTicket(ticket []byte, signed record.Record) error {
	batch := record.NewBatch(0)
	err := r.config.Directory.GetLatestHeader().QueueTicket(batch, ticket, signed)
	if err == nil {
		err = batch.Verify()
	}
	if err != nil {
		return fmt.Errorf("check ticket: %w", err)
	}
	return nil
}

func (r *Registration) sendWrite(now int64, w *write, active, successor *owner, out *Output) {
	out.addDeadline(r.getSigningTime(w))
	if active != nil {
		r.submitWrite(now, w, active, out)
	}
	escalatesAt := r.getEscalationTime(w)
	if tracesAt := escalatesAt - min((escalatesAt-w.startedAt)/2, maxTraceLead); now < tracesAt {
		out.addDeadline(tracesAt)
	} else {
		r.tracePredecessors(now)
	}
	var targets []*owner
	if startsAt := max(min(escalatesAt, r.ownerEscalatesAt), r.getProvisionalEscalationTime(w)); now < startsAt {
		out.addDeadline(startsAt)
	} else {
		targets = []*owner{active, successor}
	}
	// The uplink reserves nothing for predecessors, so their calls start once the coordinators have had time to answer.
	if startsAt := min(max(escalatesAt-maxTraceLead, w.startedAt+CallTimeout), escalatesAt); now < startsAt {
		out.addDeadline(startsAt)
	} else {
		targets = append(targets, r.owners.listPredecessors()...)
	}
	r.escalateWrite(now, w, targets, out)
}

func (r *Registration) isRenewal(w *write) bool {
	return r.listed != nil && w.entry.Record.HasSameContent(*r.listed)
}

// getReceiptThreshold returns the earliest issue time of a record whose receipt ends w. That record must
// leave the time to renew it on schedule, even if a liar withholds the receipt until the call's timeout.
func (r *Registration) getReceiptThreshold(now int64, w *write) int64 {
	signed := w.entry.Record
	if w != r.requested {
		return signed.IssuedAt()
	}
	threshold := max(w.startedAt, r.contentSince, now+CallTimeout-r.getSchedule(signed).GetRenewalAge(1))
	if r.needsOwnerReceipt() {
		threshold = max(threshold, r.status.Confirmation.Record.IssuedAt()+1) // w has outlasted that record's receipt.
	}
	return min(signed.IssuedAt(), threshold)
}

func (r *Registration) getEscalationTime(w *write) int64 {
	if w.entry.Record.IsWithdrawal() {
		return Never // Members hold no withdrawals.
	}
	return r.getScheduledTime(w) - r.getLead(w)
}

// getLead returns how long the calls of w can wait for the uplink. Those of a change wait for the renewals.
func (r *Registration) getLead(w *write) int64 {
	if w == r.requested && r.isReplacingListed() {
		return r.config.Uplink.getLead(concurrentWriteCount)
	}
	return r.config.Uplink.getLead(1)
}

// getScheduledTime returns the time of the escalation of w on which the members' timers rely.
func (r *Registration) getScheduledTime(w *write) int64 {
	schedule := r.getSchedule(w.entry.Record)
	timesOutAt := w.startedAt + schedule.GetChangeTimeout()
	if !r.isRenewal(w) {
		return timesOutAt
	}
	scheduledAt := max(w.startedAt+schedule.GetRenewalTimeout(), r.listed.IssuedAt()+schedule.GetEscalationAge())
	if w == r.requested && !r.status.IsConfirmed {
		return min(scheduledAt, timesOutAt) // A request is waiting for this renewal.
	}
	return scheduledAt
}

func (r *Registration) getSchedule(signed record.Record) mempool.Schedule {
	return mempool.Schedule{Lease: signed.Lease(), SlotDuration: r.config.Genesis.Parameters.RoundInterval}
}
