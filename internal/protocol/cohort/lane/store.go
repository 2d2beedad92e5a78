package lane

import (
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/handover"
	"example.com/cohortnet/internal/protocol/cohort/transfer"
)

type certifiedBatch struct {
	*Batch
	certificate *snapshot.Certificate
}

// laneState is a member's knowledge of one lane.
type laneState struct {
	// batches holds the sequences above the base, up to the held one.
	batches []certifiedBatch
	// proof shows that the known sequence is certified. If possible, it is the certificate of that batch.
	proof *snapshot.Certificate
	vote  lastVote
}

// Store holds a certified base state, the certified batches above it, and the last vote of each lane.
// Every certificate passed to it must be verified. It is not safe for concurrent use.
type Store struct {
	scope    snapshot.Scope
	ancestry *handover.Ancestry

	base            *Version
	baseCertificate *snapshot.Certificate // nil while the base is empty
	lanes           [epoch.CoordinatorCount]laneState
	held, known     snapshot.Vector
	versions        []*Version
	listing         transfer.Listing
}

// NewStore returns the empty store of the cohort with scope and ancestry.
func NewStore(scope snapshot.Scope, ancestry *handover.Ancestry) *Store {
	return &Store{scope: scope, ancestry: ancestry, base: &Version{}}
}

// Base returns the oldest version that the store can build on.
func (s *Store) Base() *Version { return s.base }

// Held returns the largest vector whose state the store can compute.
func (s *Store) Held() snapshot.Vector { return s.held }

// Known returns the largest vector that is known to be certified. It covers Held.
func (s *Store) Known() snapshot.Vector { return s.known }

// Needs reports whether Observe would learn anything from a certificate of checkpoint.
func (s *Store) Needs(checkpoint *snapshot.Checkpoint) bool {
	return !s.known.Covers(checkpoint.GetFrontier()) || s.findVotedBatch(checkpoint.Batch) != nil || s.improvesProof(checkpoint.Batch)
}

// improvesProof reports whether id is a lane's last known batch, which the store neither holds nor can name.
func (s *Store) improvesProof(id snapshot.BatchID) bool {
	return int(id.Lane) < len(s.lanes) && id.Sequence > s.held[id.Lane] && id.Sequence == s.known[id.Lane] && !s.IsCertified(id)
}

// Observe learns the sequences that certificate proves. If it names a batch that the member voted for,
// that batch becomes held.
func (s *Store) Observe(certificate *snapshot.Certificate) {
	checkpoint := &certificate.Checkpoint
	for lane, sequence := range checkpoint.GetFrontier() {
		if sequence > s.known[lane] {
			s.known[lane] = sequence
			s.lanes[lane].proof = certificate
		}
	}
	if s.improvesProof(checkpoint.Batch) {
		s.lanes[checkpoint.Batch.Lane].proof = certificate
	}
	if batch := s.findVotedBatch(checkpoint.Batch); batch != nil {
		s.appendBatch(batch, certificate)
	}
}

// Add stores batch, which certificate must name, if it is the next one of its lane.
func (s *Store) Add(batch *Batch, certificate *snapshot.Certificate) {
	s.Observe(certificate)
	s.appendBatch(batch, certificate)
}

// IsNext reports whether id directly follows the held sequence of its lane.
func (s *Store) IsNext(id snapshot.BatchID) bool {
	return int(id.Lane) < len(s.lanes) && id.Sequence == s.held[id.Lane]+1
}

func (s *Store) appendBatch(batch *Batch, certificate *snapshot.Certificate) {
	if !s.IsNext(batch.ID) {
		return
	}
	state := &s.lanes[batch.ID.Lane]
	state.batches = append(state.batches, certifiedBatch{batch, certificate})
	state.vote.discardUpTo(batch.ID.Sequence)
	s.held[batch.ID.Lane]++
}

// IsCertified reports whether the store has a certificate that names id.
func (s *Store) IsCertified(id snapshot.BatchID) bool { return s.FindCertificate(id) != nil }

// FindCertificate returns a certificate that names id, or nil. id.Lane must be in range.
func (s *Store) FindCertificate(id snapshot.BatchID) *snapshot.Certificate {
	state := &s.lanes[id.Lane]
	if state.proof != nil && state.proof.Checkpoint.Batch == id {
		return state.proof
	}
	for _, batch := range state.batches {
		if batch.ID == id {
			return batch.certificate
		}
	}
	return nil
}

// ListProofs returns the certificates that prove the known sequences which exceed vector.
func (s *Store) ListProofs(vector snapshot.Vector) (proofs []snapshot.Certificate) {
	for _, proof := range s.findProofs(vector) {
		proofs = append(proofs, *proof)
	}
	return proofs
}

func (s *Store) findProofs(vector snapshot.Vector) (proofs []*snapshot.Certificate) {
	for lane := range s.lanes {
		if proof := s.lanes[lane].proof; s.known[lane] > vector[lane] && !slices.Contains(proofs, proof) {
			proofs = append(proofs, proof)
		}
	}
	return proofs
}

// getBatches returns the batches of lane above the sequence after, which must be at least that of the
// base, up to the sequence last.
func (s *Store) getBatches(lane int, after, last uint32) []certifiedBatch {
	last = min(last, s.held[lane])
	if after >= last {
		return nil
	}
	return s.lanes[lane].batches[after-s.base.Vector[lane] : last-s.base.Vector[lane]]
}

// FindBatch returns the certified batch at sequence in lane, or nil if it is compacted or not held.
func (s *Store) FindBatch(lane int, sequence uint32) *Batch {
	if sequence <= s.base.Vector[lane] || sequence > s.held[lane] {
		return nil
	}
	return s.getBatches(lane, sequence-1, sequence)[0].Batch
}

// ServeBatches returns the requested batches that fit one message, oldest first in each lane.
// isCompacted is set if the base has replaced one of the requested batches.
func (s *Store) ServeBatches(request *message.LaneRequest) (batches []message.CertifiedBatch, isCompacted bool) {
	const certificateLength = 400
	length := 0
	for lane, after := range request.Held {
		if after < s.base.Vector[lane] {
			isCompacted = true
			continue
		}
		for _, batch := range s.getBatches(lane, after, request.Target[lane]) {
			length += batch.ComputeLength()
			if length > MaxBatchLength {
				return batches, isCompacted
			}
			length += certificateLength
			batches = append(batches, message.CertifiedBatch{Certificate: *batch.certificate, Content: batch.Content})
		}
	}
	return batches, isCompacted
}

// FindImportedImage returns the image with the digest inventory from a held batch or a vote, or nil.
func (s *Store) FindImportedImage(inventory merkle.Hash) *transfer.Image {
	var images []*transfer.Image
	for lane := range s.lanes {
		for _, batch := range s.lanes[lane].batches {
			images = append(images, batch.Images...)
		}
		if batch := s.lanes[lane].vote.batch; batch != nil {
			images = append(images, batch.Images...)
		}
	}
	if index := slices.IndexFunc(images, func(image *transfer.Image) bool { return image.Digest() == inventory }); index >= 0 {
		return images[index]
	}
	return nil
}

// IsSettled reports whether the base needs no import of source. Members then refuse one, because they
// no longer cache its records and a late download would stall their rounds.
func (s *Store) IsSettled(source epoch.CohortID) bool {
	return s.baseCertificate != nil && len(s.base.Gaps) == 0 || s.base.Inheritance.HasImportSince(source, handover.KindSeal, 0)
}

// HasLateImport reports whether batch imports a settled source.
func (s *Store) HasLateImport(batch *Batch) bool {
	return slices.ContainsFunc(batch.Content.Handover.Imports, func(imported message.Import) bool { return s.IsSettled(imported.Source) })
}

// Compact makes version, the state that certificate certifies, the base, and drops the batches in it.
// It does nothing unless version extends the current base.
func (s *Store) Compact(version *Version, certificate *snapshot.Certificate) {
	if !s.base.IsAncestorOf(version.Vector, version.Timestamp) {
		return
	}
	s.Observe(certificate)
	for lane, sequence := range version.Vector {
		s.lanes[lane].batches = slices.Clone(s.getBatches(lane, sequence, s.held[lane]))
		s.lanes[lane].vote.discardUpTo(sequence)
	}
	s.held = s.held.Join(version.Vector)
	s.base = version
	s.baseCertificate = certificate
}

// Restore is Compact for a member that lacks the batches, and has the image that certificate names instead.
func (s *Store) Restore(image *transfer.Image, certificate *snapshot.Certificate) {
	checkpoint := &certificate.Checkpoint
	state := snapshot.State{}.Merge(s.scope, image.ListEntries(), checkpoint.Timestamp)
	s.Compact(&Version{Vector: checkpoint.Vector, Timestamp: checkpoint.Timestamp, State: state, Metadata: image.Metadata()}, certificate)
}
