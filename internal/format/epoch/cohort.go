package epoch

import (
	"slices"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/merkle"
)

// MaxWitnessCohortCount is the number of leading cohorts of a header whose seats are witnesses.
const MaxWitnessCohortCount = 16

// Term is the planned lifetime of the cohorts that rotate together. After EndsAt they continue only
// with extensions from the term's witnesses, which lets successors fence a cohort that never seals.
type Term struct {
	_ struct{} `cbor:",toarray"`
	// Generation is that of the header that started the term. Its ListWitnesses returns the witnesses.
	Generation uint64
	EndsAt     int64
}

// CohortInfo is a header's entry for one cohort. It is the same in every header that lists the cohort.
type CohortInfo struct {
	_ struct{} `cbor:",toarray"`
	// Generation, ActivatesAt and ExpiresAt are those of the header that created the cohort.
	Generation  uint64
	ActivatesAt int64
	ExpiresAt   int64
	Term        Term
	// Descriptor is the digest of the cohort's descriptor.
	Descriptor merkle.Hash
	// Size, AggregateKey and SeatKeyRoot verify a certificate without the descriptor. See SeatKeyProof.
	Size         int
	AggregateKey certificate.PublicKey
	SeatKeyRoot  merkle.Hash
}

// NewCohortInfo returns the entry of a cohort that creator creates from descriptor.
func NewCohortInfo(creator *Header, term Term, descriptor *Descriptor) CohortInfo {
	return CohortInfo{
		Generation:   creator.Generation,
		ActivatesAt:  creator.ActivatesAt,
		ExpiresAt:    creator.ExpiresAt,
		Term:         term,
		Descriptor:   HashDescriptor(codec.Encode(descriptor)),
		Size:         len(descriptor.Members),
		AggregateKey: descriptor.AggregateKey,
		SeatKeyRoot:  descriptor.buildSeatKeyTree().Root(),
	}
}

// AddCohort appends a cohort that h creates, in a term that starts with h and lasts until h expires.
func (h *Header) AddCohort(descriptor *Descriptor) {
	h.Cohorts = append(h.Cohorts, NewCohortInfo(h, Term{Generation: h.Generation, EndsAt: h.ExpiresAt}, descriptor))
}

// GetCohortID returns the ID of the cohort at index, which must be in range.
func (h *Header) GetCohortID(index int) CohortID {
	return CohortID{Generation: h.Cohorts[index].Generation, Index: index}
}

// FindOwner returns the cohort that owns shard.
func (h *Header) FindOwner(shard ShardID) CohortID { return h.GetCohortID(h.Layout.FindCohort(shard)) }

// HasCohort reports whether h lists id.
func (h *Header) HasCohort(id CohortID) bool {
	return id.Index >= 0 && id.Index < len(h.Cohorts) && h.Cohorts[id.Index].Generation == id.Generation
}

// FindCohortInfo returns the entry of id, or nil if h does not list id.
func (h *Header) FindCohortInfo(id CohortID) *CohortInfo {
	if !h.HasCohort(id) {
		return nil
	}
	return &h.Cohorts[id.Index]
}

// FindDescriptor returns the index of the cohort whose descriptor has digest, or -1.
func (h *Header) FindDescriptor(digest merkle.Hash) int {
	return slices.IndexFunc(h.Cohorts, func(info CohortInfo) bool { return info.Descriptor == digest })
}

// IsCreatorOf reports whether the cohort at index starts with h.
func (h *Header) IsCreatorOf(index int) bool {
	return h.HasCohort(CohortID{Generation: h.Generation, Index: index})
}

// GetMinCohortSize returns the seat count of the smallest cohort. It is below Parameters.CohortSize if
// the roster had too few hosts, which lowers the number of liars that a cohort tolerates.
func (h *Header) GetMinCohortSize() int {
	size := MaxCohortSize
	for index := range h.Cohorts {
		size = min(size, h.Cohorts[index].Size)
	}
	return size
}

// ListWitnesses returns the cohorts whose seats are the witnesses of the term that starts with h.
func (h *Header) ListWitnesses() []CohortID {
	ids := make([]CohortID, min(len(h.Cohorts), MaxWitnessCohortCount))
	for index := range ids {
		ids[index] = h.GetCohortID(index)
	}
	return ids
}

// HasTerm reports whether h lists a cohort of term.
func (h *Header) HasTerm(term Term) bool {
	return slices.ContainsFunc(h.Cohorts, func(info CohortInfo) bool { return info.Term == term })
}

// EndsTerm reports whether h or an earlier header has ordered every cohort of term to seal.
func (h *Header) EndsTerm(term Term) bool { return h.Generation > term.Generation && !h.HasTerm(term) }

// ListPredecessors returns the cohorts whose records the cohort that h creates at index inherits.
// previous is the header before h, or nil if there is none.
func (h *Header) ListPredecessors(index int, previous *Header) []CohortID {
	if previous == nil {
		return nil
	}
	return previous.listOverlappingCohorts(index, h)
}

// ListSuccessors returns the cohorts that inherit the records of the cohort that earlier lists at
// index. h must be that cohort's sealing header.
func (h *Header) ListSuccessors(index int, earlier *Header) []CohortID {
	return h.listOverlappingCohorts(index, earlier)
}

func (h *Header) listOverlappingCohorts(otherIndex int, other *Header) (ids []CohortID) {
	for _, index := range other.Layout.ListOverlappingCohorts(otherIndex, &h.Layout) {
		ids = append(ids, h.GetCohortID(index))
	}
	return ids
}

// FindSealingHeader returns the first header after id's creation that omits id. The cohort seals, and
// its successors start, at that header's ActivatesAt. findHeader returns nil for an unknown
// generation, which ends the search with nil.
func FindSealingHeader(id CohortID, findHeader func(generation uint64) *Header) *Header {
	for generation := id.Generation + 1; ; generation++ {
		if header := findHeader(generation); header == nil || !header.HasCohort(id) {
			return header
		}
	}
}
