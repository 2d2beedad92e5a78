package registration

import (
	"slices"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
)

const (
	// maxPredecessorCount bounds the cohorts that one write is escalated to.
	maxPredecessorCount = 2
	// traceLead is the time, in ms, to fetch a predecessor's header and descriptor before an escalation.
	traceLead = 2_000
)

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
	// previousID is the owner that the registration used before active.
	previousID epoch.CohortID
	// tracedGeneration is that of the latest owner whose direct predecessor is listed or has stopped.
	tracedGeneration uint64
}

// setActive records the current owner, and forgets the predecessors that have expired by now.
func (h *ownerHistory) setActive(now int64, active *owner) {
	h.predecessors = slices.DeleteFunc(h.predecessors, func(p predecessor) bool { return now >= p.header.FindCohortInfo(p.id).ExpiresAt })
	if h.active != nil && (active == nil || active.id != h.active.id) && len(h.predecessors) < maxPredecessorCount {
		h.addPredecessor(h.active)
		h.previousID = h.active.id
	}
	h.predecessors = slices.DeleteFunc(h.predecessors, func(p predecessor) bool { return active != nil && p.id == active.id })
	h.active = active
}

func (h *ownerHistory) addPredecessor(replaced *owner) {
	h.predecessors = append(h.predecessors, predecessor{replaced, certificate.NewBitmap(len(replaced.cohort.Members))})
}

// tracePredecessor adds the cohort that the active owner replaced, even if the registration never used it.
func (r *Registration) tracePredecessor(now int64) {
	h, directory := &r.owners, r.config.Directory
	if h.active == nil || h.active.id.Generation <= max(h.tracedGeneration, 1) || len(h.predecessors) == maxPredecessorCount {
		return
	}
	header := directory.FindHeader(h.active.id.Generation - 1)
	if header == nil {
		return
	}
	if id := r.findOwnerID(header); id != h.previousID && now < header.FindCohortInfo(id).ExpiresAt {
		cohort := directory.FindCohort(id)
		if cohort == nil {
			return
		}
		h.addPredecessor(&owner{id, header, cohort})
	}
	h.tracedGeneration = h.active.id.Generation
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
	h.tracedGeneration = max(h.tracedGeneration, signer.id.Generation)
	h.predecessors = slices.DeleteFunc(h.predecessors, func(p predecessor) bool { return p.id.Generation < signer.id.Generation })
}

func (h *ownerHistory) listPredecessors() (owners []*owner) {
	for _, p := range h.predecessors {
		owners = append(owners, p.owner)
	}
	return owners
}
