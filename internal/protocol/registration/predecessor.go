package registration

import (
	"slices"

	"example.com/cohortnet/internal/format/certificate"
)

// maxPredecessorCount bounds the cohorts that one write is escalated to.
const maxPredecessorCount = 2

// predecessor is a replaced owner. Members that missed the header still certify snapshots,
// and flag them only if the provider escalates to them too.
type predecessor struct {
	*owner
	// informedSeats have replied that they know a later header.
	informedSeats certificate.Bitmap
}

// ownerHistory holds the owners that a registration has used and that may not have stopped.
type ownerHistory struct {
	active       *owner
	predecessors []predecessor
}

// setActive records the current owner, and forgets the predecessors that have expired by now.
func (h *ownerHistory) setActive(now int64, active *owner) {
	h.predecessors = slices.DeleteFunc(h.predecessors, func(p predecessor) bool { return now >= p.header.FindCohortInfo(p.id).ExpiresAt })
	if h.active != nil && (active == nil || active.id != h.active.id) && len(h.predecessors) < maxPredecessorCount {
		h.predecessors = append(h.predecessors, predecessor{h.active, certificate.NewBitmap(len(h.active.cohort.Members))})
	}
	h.predecessors = slices.DeleteFunc(h.predecessors, func(p predecessor) bool { return active != nil && p.id == active.id })
	h.active = active
}

// recordInformedSeat forgets the recipient's cohort once a quorum of it knows that it was replaced.
func (h *ownerHistory) recordInformedSeat(call Call) {
	index := slices.IndexFunc(h.predecessors, func(p predecessor) bool { return p.id == call.owner.id })
	if index < 0 {
		return
	}
	p := h.predecessors[index]
	p.informedSeats.Add(call.seatIndex)
	if p.informedSeats.Count() >= p.cohort.Keys.QuorumSize() {
		h.predecessors = slices.Delete(h.predecessors, index, index+1)
	}
}

// recordReceipt forgets the cohorts before signer, which issues receipts only after they have stopped.
func (h *ownerHistory) recordReceipt(signer *owner) {
	h.predecessors = slices.DeleteFunc(h.predecessors, func(p predecessor) bool { return p.id.Generation < signer.id.Generation })
}

func (h *ownerHistory) listPredecessors() (owners []*owner) {
	for _, p := range h.predecessors {
		owners = append(owners, p.owner)
	}
	return owners
}
