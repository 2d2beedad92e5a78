package registration

import (
	"cmp"
	"maps"
	"slices"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/mempool"
)

// maxTraceLead is the time, in ms, to fetch the predecessors' headers and descriptors before an escalation.
const maxTraceLead = 5_000

// predecessor is a replaced owner. Members that missed the header still certify snapshots,
// and flag them only if the provider escalates to them too.
type predecessor struct {
	*owner
	// informedSeats have replied that they know a later header.
	informedSeats certificate.Bitmap
}

// ownerHistory holds the owners of a registration that may not have stopped.
type ownerHistory struct {
	active       *owner
	predecessors []predecessor
	// The owners before firstGeneration have stopped.
	firstGeneration uint64
	// isTraced has the generation of each later owner that is known. Its value is set once that owner's direct predecessor is too.
	isTraced map[uint64]bool
	// unresolvedSince is the time from which the active owner's descriptor has been missing, or 0.
	unresolvedSince int64
}

// setActive records the current owner, and forgets the predecessors that have expired by now.
func (h *ownerHistory) setActive(now int64, active *owner) {
	h.predecessors = slices.DeleteFunc(h.predecessors, func(p predecessor) bool { return now >= p.header.FindCohortInfo(p.id).ExpiresAt })
	if h.active != nil && (active == nil || active.id != h.active.id) {
		h.addPredecessor(h.active)
	}
	h.predecessors = slices.DeleteFunc(h.predecessors, func(p predecessor) bool { return active != nil && p.id == active.id })
	h.active = active
	if active == nil {
		return
	}
	h.unresolvedSince = 0
	if !h.isKnown(active.id) {
		h.isTraced[active.id.Generation] = false
	}
}

func (h *ownerHistory) isKnown(id epoch.CohortID) bool {
	_, found := h.isTraced[id.Generation]
	return found
}

func (h *ownerHistory) isPredecessor(o *owner) bool {
	return slices.ContainsFunc(h.predecessors, func(p predecessor) bool { return p.id == o.id })
}

// listUninformedSeats returns those of seatIndexes that can still sign for o, if they are honest.
func (h *ownerHistory) listUninformedSeats(o *owner, seatIndexes []int) []int {
	index := slices.IndexFunc(h.predecessors, func(p predecessor) bool { return p.id == o.id })
	if index < 0 {
		return seatIndexes
	}
	return slices.DeleteFunc(seatIndexes, h.predecessors[index].informedSeats.Contains)
}

func (h *ownerHistory) addPredecessor(replaced *owner) {
	h.predecessors = append(h.predecessors, predecessor{replaced, certificate.NewBitmap(len(replaced.cohort.Members))})
}

// tracePredecessors adds every earlier owner that has not provably stopped, even if the registration never used it.
func (r *Registration) tracePredecessors(now int64) {
	h := &r.owners
	for _, generation := range slices.Sorted(maps.Keys(h.isTraced)) {
		if !h.isTraced[generation] {
			h.isTraced[generation] = r.traceOwnersBefore(now, generation)
		}
	}
}

// traceUnresolvedOwner adds the predecessors of the active owner id once its descriptor has been missing for maxTraceLead.
// No server may have received that owner's header, and the replaced cohort then keeps running.
func (r *Registration) traceUnresolvedOwner(now int64, id epoch.CohortID) {
	h := &r.owners
	if h.unresolvedSince = cmp.Or(h.unresolvedSince, now); now >= h.unresolvedSince+maxTraceLead {
		r.traceOwnersBefore(now, id.Generation)
	}
}

// traceOwnersBefore adds the predecessors of the owner of generation, and reports whether no direct one is missing.
func (r *Registration) traceOwnersBefore(now int64, generation uint64) bool {
	h, directory := &r.owners, r.config.Directory
	if generation <= max(h.firstGeneration, 1) {
		return true
	}
	header := directory.FindHeader(generation - 1)
	if header == nil {
		return false
	}
	id := r.findOwnerID(header)
	if h.isKnown(id) || now >= header.FindCohortInfo(id).ExpiresAt {
		return true
	}
	found := findOwner(directory, id, header)
	if found == nil {
		return false
	}
	h.addPredecessor(found)
	h.isTraced[id.Generation] = r.traceOwnersBefore(now, id.Generation)
	return true
}

// recordInformedSeat forgets the recipient's cohort once a quorum of it knows that it was replaced.
// Its seal, which can be nil, proves that in one reply.
func (h *ownerHistory) recordInformedSeat(call Call, seal *snapshot.Certificate) {
	index := slices.IndexFunc(h.predecessors, func(p predecessor) bool { return p.id == call.owner.id })
	if index < 0 {
		return
	}
	p := h.predecessors[index]
	p.informedSeats.Add(call.seatIndex)
	if p.informedSeats.Count() >= p.cohort.Keys.QuorumSize() || p.isSealedBy(seal) {
		h.predecessors = slices.Delete(h.predecessors, index, index+1)
	}
}

// isSealedBy reports whether signed, which can be nil, is a valid seal of o.
func (o *owner) isSealedBy(signed *snapshot.Certificate) bool {
	return signed != nil && signed.Checkpoint.IsSealed() && signed.Checkpoint.Cohort == o.id && signed.Verify(o.header, o.cohort) == nil
}

// recordReceipt forgets the cohorts before signer, which issues receipts only after they have stopped.
func (h *ownerHistory) recordReceipt(signer *owner) {
	h.firstGeneration = max(h.firstGeneration, signer.id.Generation)
	maps.DeleteFunc(h.isTraced, func(generation uint64, _ bool) bool { return generation < h.firstGeneration })
	h.predecessors = slices.DeleteFunc(h.predecessors, func(p predecessor) bool { return p.id.Generation < signer.id.Generation })
}

// applyCertificate acts like recordReceipt if signed, which can be nil, proves that signer issues receipts.
func (h *ownerHistory) applyCertificate(signer *owner, signed *snapshot.Certificate) {
	if signed != nil && signer.id.Generation > max(h.firstGeneration, 1) && signed.Checkpoint.Kind == snapshot.KindState &&
		signed.Checkpoint.Cohort == signer.id && signed.Verify(signer.header, signer.cohort) == nil {
		h.recordReceipt(signer)
	}
}

func (h *ownerHistory) listPredecessors() (owners []*owner) {
	for _, p := range h.predecessors {
		owners = append(owners, p.owner)
	}
	return owners
}

// isCertifiedAfterReplacement reports whether a later owner can have been active when signer certified checkpoint.
// signer has then missed that header, so no seal need pass its records on.
func (r *Registration) isCertifiedAfterReplacement(signer *owner, checkpoint *snapshot.Checkpoint) bool {
	if checkpoint.Kind != snapshot.KindState && !checkpoint.IsProvisional() {
		return false
	}
	directory := r.config.Directory
	for header := directory.GetLatestHeader(); header != nil; {
		id := r.findOwnerID(header)
		switch {
		case id.Generation <= signer.id.Generation:
			return false
		case checkpoint.Timestamp >= header.FindCohortInfo(id).ActivatesAt:
			return true
		case id.Generation-1 <= signer.header.Generation:
			return false
		}
		header = directory.FindHeader(id.Generation - 1)
	}
	return true
}

// mustRenewListed reports whether saved replaces a lease that can lapse in the active owner before its members flag the
// absence of saved. A receipt of a replaced cohort must then confirm nothing, because that would end the renewals.
func (r *Registration) mustRenewListed(saved record.Record) bool {
	return r.isReplacingListed() && !saved.HasSameContent(*r.listed) && r.listed.Lease() < mempool.ChangeDueLead
}

// requireOwnerReceipt keeps the requested write and its escalation time, although a replaced cohort has saved the record.
// A settled gap relies on each provider to reach the active owner's state or flag. Call it before SetListed.
func (r *Registration) requireOwnerReceipt(saved record.Record) {
	switch {
	case r.content.sample.IsWithdrawal() || r.provisional != nil && !saved.Supersedes(r.provisional.record):
	case r.requested.isSigned():
		r.ownerEscalatesAt = min(r.ownerEscalatesAt, r.getEscalationTime(r.requested))
	default:
		r.ownerEscalatesAt = 0
	}
}

func (r *Registration) needsOwnerReceipt() bool { return r.ownerEscalatesAt != Never }
