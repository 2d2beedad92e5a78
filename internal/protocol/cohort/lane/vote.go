package lane

import (
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
)

// lastVote is the highest sequence of a lane at which the member may have voted, unless it holds that sequence.
type lastVote struct {
	// ids has one element or, if the member cannot tell which of two batches it voted for, both.
	ids []message.SignedBatchID
	// batch is nil if the vote was only adopted from another member.
	batch *Batch
}

func (v *lastVote) getSequence() uint32 {
	if len(v.ids) == 0 {
		return 0
	}
	return v.ids[0].ID.Sequence
}

func (v *lastVote) discardUpTo(sequence uint32) {
	if v.getSequence() <= sequence {
		*v = lastVote{}
	}
}

// MayVote reports whether a vote for id cannot give a second batch at its sequence a certificate.
// id.Lane must be in range.
func (s *Store) MayVote(id snapshot.BatchID) bool {
	if id.Sequence <= s.known[id.Lane] {
		return s.IsCertified(id)
	}
	vote := &s.lanes[id.Lane].vote
	return id.Sequence > vote.getSequence() || len(vote.ids) == 1 && vote.ids[0].ID == id
}

// RecordVote stores batch, for which IsNext and MayVote must hold, with its coordinator's signature.
func (s *Store) RecordVote(signed message.SignedBatchID, batch *Batch) {
	if certificate := s.FindCertificate(batch.ID); certificate != nil {
		s.appendBatch(batch, certificate)
		return
	}
	s.lanes[batch.ID.Lane].vote = lastVote{ids: []message.SignedBatchID{signed}, batch: batch}
}

// AdoptVote records that the member may have voted for signed before it lost its disk. The caller has
// checked the signature and the lane.
func (s *Store) AdoptVote(signed message.SignedBatchID) {
	id := signed.ID
	switch vote := &s.lanes[id.Lane].vote; {
	case id.Sequence <= s.known[id.Lane]:
	case id.Sequence > vote.getSequence():
		*vote = lastVote{ids: []message.SignedBatchID{signed}}
	case id.Sequence == vote.getSequence() && len(vote.ids) == 1 && vote.ids[0].ID != id:
		vote.ids = []message.SignedBatchID{vote.ids[0], signed}
	}
}

// ListVotes returns the last votes that are above the known sequences.
func (s *Store) ListVotes() (votes []message.SignedBatchID) {
	for lane := range s.lanes {
		if vote := &s.lanes[lane].vote; vote.getSequence() > s.known[lane] {
			votes = append(votes, vote.ids...)
		}
	}
	return votes
}

// GetPendingBatch returns the stored batch of lane that has no certificate yet, or nil.
func (s *Store) GetPendingBatch(lane int) *Batch { return s.lanes[lane].vote.batch }

// FindLostBatch returns the next batch of lane if the store knows only its ID, or nil. The result has IsLost set.
func (s *Store) FindLostBatch(lane int) *Batch {
	if vote := &s.lanes[lane].vote; vote.batch == nil && len(vote.ids) == 1 && s.held[lane] == s.known[lane] && s.IsNext(vote.ids[0].ID) {
		return &Batch{ID: vote.ids[0].ID, IsLost: true}
	}
	return nil
}

func (s *Store) findVotedBatch(id snapshot.BatchID) *Batch {
	if !s.IsNext(id) {
		return nil
	}
	if batch := s.GetPendingBatch(int(id.Lane)); batch != nil && batch.ID == id {
		return batch
	}
	return nil
}

// HasContent reports whether the store has the batch with id, for which MayVote must hold.
func (s *Store) HasContent(id snapshot.BatchID) bool {
	return id.Sequence <= s.held[id.Lane] || s.findVotedBatch(id) != nil
}

// IsOpen reports whether a new batch can follow the held sequence of lane.
func (s *Store) IsOpen(lane int) bool {
	return s.held[lane] == s.known[lane] && len(s.lanes[lane].vote.ids) == 0
}

// IsClosed reports whether the pending batch of lane can get no further vote.
func (s *Store) IsClosed(lane int) bool {
	pending := s.GetPendingBatch(lane)
	return pending != nil && s.HasLateImport(pending)
}
