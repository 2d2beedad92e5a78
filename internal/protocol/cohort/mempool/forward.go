package mempool

import (
	"math/bits"
	"math/rand/v2"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

const (
	// forwardInterval is the least time, in ms, between two messages to one coordinator.
	forwardInterval = 250
	// A seat sends each coordinator heldBytesPerSecond of held writes, in bursts of heldBurstLength.
	// All members of a full cohort together then use 3.6 Mbit/s of a coordinator's downlink.
	heldBytesPerSecond = 2_800
	heldBurstLength    = 8_000
	// MaxForwardLength bounds the entries of one Forward, in bytes as sent.
	MaxForwardLength = heldBurstLength + 2*record.MaxLength

	// resendSlotCount is how many slots after its last copy a held write is forwarded anew.
	resendSlotCount = 2
	// A renewal is sent to priorityCopyCount coordinators before any change is sent. With 20% liars,
	// all of them lie for 0.16% of renewals.
	priorityCopyCount = 4
	// Between two copies of a write, a seat waits for one part in copySpacingDivisor of the time that it can
	// spare. A third of the cohort is honest and holds it too, so their first copies reach every coordinator.
	copySpacingDivisor = 6
)

// Forward is a message for one coordinator, which passes each entry to Add as Forwarded.
type Forward struct {
	SeatIndex int
	// Renewals have the content of the stored records, and travel without it. Entries travel in full.
	Entries, Renewals []snapshot.Entry
}

// forwardingState records where a held write was sent.
type forwardingState struct {
	// linkOrder is random. With one order for all writes, the coordinator after a liar would get its whole share too.
	linkOrder []int
	// recipients has a bit for each coordinator that was sent the current entry.
	recipients uint64
	// copyCount includes the copies of replaced entries, so replacing a write gains no turn.
	copyCount int
	sentAt    int64
	// isCompressible is set if the state holds the content of the write.
	isCompressible bool
}

// forwarder divides a seat's bandwidth to the coordinators among its writes.
type forwarder struct {
	// links has an element for each coordinator but the seat itself.
	links         []link
	hasHeldWrites bool
	forwardedAt   int64
}

// link is a token bucket with the entries of the next message. The last entry can overdraw it, or
// short entries would starve long ones.
type link struct {
	seatIndex         int
	budgetLength      int
	entries, renewals []snapshot.Entry
}

func (l *link) addWrite(w *write) {
	if w.forwarding.isCompressible {
		l.budgetLength -= message.ForwardedRenewalOverhead + len(w.Ticket)
		l.renewals = append(l.renewals, w.Entry)
		return
	}
	l.budgetLength -= w.GetFullLength()
	l.entries = append(l.entries, w.Entry)
}

func newForwarder(config Config) (f forwarder) {
	for seatIndex := range config.CoordinatorCount {
		if seatIndex != config.SeatIndex {
			f.links = append(f.links, link{seatIndex: seatIndex, budgetLength: heldBurstLength})
		}
	}
	return f
}

// GetForwardTime returns when Forward should next be called. ok is false if it has nothing to send,
// and while no certificates arrive, since the coordinators can then save nothing.
func (p *Pool) GetForwardTime() (forwardAt int64, ok bool) {
	f := &p.forwarder
	return f.forwardedAt + forwardInterval, len(f.links) > 0 && f.hasHeldWrites && f.forwardedAt-p.certifiedAt <= epoch.MaxSnapshotAge
}

// Forward returns the messages to send now.
// Every seat sends each held write to one coordinator after another until it is saved, so in a
// backlog the lanes receive different writes.
func (p *Pool) Forward(now int64) (forwards []Forward) {
	if forwardAt, ok := p.GetForwardTime(); !ok || now < forwardAt {
		return nil
	}
	f := &p.forwarder
	f.refillBudgets(now)
	renewals, changes := p.listHeldWrites(now)
	f.hasHeldWrites = len(renewals)+len(changes) > 0
	isEarly := func(c candidate) bool { return now < p.getCopyTime(c.write) }
	renewals = slices.DeleteFunc(renewals, isEarly)
	changes = slices.DeleteFunc(changes, isEarly)
	f.assignCopies(renewals, priorityCopyCount, isEarly)
	f.assignCopies(changes, 1, isEarly)
	f.assignCopies(append(renewals, changes...), len(f.links), isEarly)

	for i := range f.links {
		l := &f.links[i]
		if len(l.entries)+len(l.renewals) > 0 {
			forwards = append(forwards, Forward{SeatIndex: l.seatIndex, Entries: l.entries, Renewals: l.renewals})
		}
		l.entries = nil
		l.renewals = nil
	}
	p.scheduleResends(now, append(renewals, changes...))
	return forwards
}

// getCopyTime returns the earliest time for the next copy of w. Copies are densest just before its deadline.
func (p *Pool) getCopyTime(w *write) int64 {
	schedule := p.getSchedule(w.Record)
	holdTime := int64(changeHoldTime)
	if w.kind == kindRenewal {
		holdTime = schedule.getHoldTime()
	}
	spareTime := holdTime - schedule.getSaveDuration()
	remainingTime := w.queuedAt + spareTime - w.forwarding.sentAt
	spacing := min(max(remainingTime, -remainingTime), spareTime) / copySpacingDivisor
	isOverdueSinceHandover := w.timers[0].startedAt <= min(p.recoversAt, p.getDiscoveryTime())
	if w.forwarding.copyCount == 0 || isOverdueSinceHandover || spacing < forwardInterval {
		return 0
	}
	return w.forwarding.sentAt + spacing
}

// listHeldWrites returns the live held writes, those with the fewest copies first.
func (p *Pool) listHeldWrites(now int64) (renewals, changes []candidate) {
	for w, stored := range p.iterateWrites {
		if !w.isHeld() || p.isObsolete(w.Record, now) {
			continue
		}
		c := p.newCandidate(w, stored)
		c.round = w.forwarding.copyCount
		w.forwarding.isCompressible = w.kind == kindRenewal && now < stored.Record.IssuedAt()+p.config.Parameters.MaxLease
		if w.kind == kindRenewal {
			c.priority = p.getForwardingPriority(now, w)
			renewals = append(renewals, c)
		} else {
			changes = append(changes, c)
		}
	}
	sortCandidates(renewals)
	sortCandidates(changes)
	return renewals, changes
}

// getForwardingPriority orders renewals by hold time, and then the latest first. In a backlog, other
// members have probably sent an earlier one, and oldest-first order would make every renewal late.
// One that has outlasted its hold time precedes them all.
func (p *Pool) getForwardingPriority(now int64, w *write) int64 {
	holdTime, age := p.getSchedule(w.Record).getHoldTime(), now-w.queuedAt
	if age >= holdTime {
		return 0
	}
	return holdTime + age
}

// scheduleResends presumes that the copies of a write were lost if every coordinator has had time to save it.
func (p *Pool) scheduleResends(now int64, held []candidate) {
	for _, c := range held {
		isSentToAll := bits.OnesCount64(c.forwarding.recipients) == len(p.forwarder.links)
		if isSentToAll && now >= c.forwarding.sentAt+resendSlotCount*p.config.Parameters.RoundInterval {
			c.forwarding.recipients = 0
		}
	}
}

func (f *forwarder) refillBudgets(now int64) {
	refillLength := int(min((now-f.forwardedAt)*heldBytesPerSecond/1_000, heldBurstLength))
	for i := range f.links {
		f.links[i].budgetLength = min(f.links[i].budgetLength+refillLength, heldBurstLength)
	}
	f.forwardedAt = now
}

// assignCopies adds one copy of each candidate per pass, until each has maxRecipientCount recipients
// or the budgets are spent.
func (f *forwarder) assignCopies(candidates []candidate, maxRecipientCount int, isEarly func(candidate) bool) {
	for range maxRecipientCount {
		for _, c := range candidates {
			if !slices.ContainsFunc(f.links, func(l link) bool { return l.budgetLength > 0 }) {
				return
			}
			if bits.OnesCount64(c.forwarding.recipients) < maxRecipientCount && !isEarly(c) {
				f.assignCopy(c.write)
			}
		}
	}
}

// assignCopy adds w to the message of one more coordinator, if one has the budget.
func (f *forwarder) assignCopy(w *write) {
	if w.forwarding.linkOrder == nil {
		w.forwarding.linkOrder = rand.New(rand.NewPCG(w.tiebreak, 0)).Perm(len(f.links))
	}
	for offset := range f.links {
		index := w.forwarding.linkOrder[(w.forwarding.copyCount+offset)%len(f.links)]
		if l := &f.links[index]; w.forwarding.recipients&(1<<index) == 0 && l.budgetLength > 0 {
			l.addWrite(w)
			w.forwarding.recipients |= 1 << index
			w.forwarding.copyCount++
			w.forwarding.sentAt = f.forwardedAt
			return
		}
	}
}
