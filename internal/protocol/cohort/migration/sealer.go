// Package migration ends the cohorts of protocol version 1 after a network has restarted with
// version 2. Their logs no longer change, so a coordinator merges those of a quorum, and each member
// signs a version 2 seal of any valid superset of its own log. The seal and every version 1 receipt
// share an honest signer. Successors import it like any other seal.
//
// The package stores nothing: after another restart the members seal again from the same logs.
// Times are Unix milliseconds, and durations milliseconds.
package migration

import (
	"fmt"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/local"
)

const (
	pollInterval = 1_000
	// coordinatorStep separates the starts of consecutive coordinators.
	coordinatorStep = 3_000
	// expiryMargin covers the voting window, the issue lead and the clock errors of version 1.
	expiryMargin = 10_000
)

// Sealer is one seat of a version 1 cohort. It is not safe for concurrent use.
type Sealer struct {
	seat local.Seat
	// entries holds the log's records, and the imported ones, until stored is built from them.
	entries []snapshot.Entry
	imports []*gapImport
	// stored is nil until the gaps are closed and the header that ends the cohort is known.
	stored *recordSet
	// signed holds the last set that the seat signed for each coordinator.
	signed      [epoch.CoordinatorCount]*recordSet
	seal        *snapshot.Certificate
	sealed      *recordSet
	coordinator *coordinator
	pollAt      int64
}

// NewSealer returns the sealer of seat, whose log has frames. previous is the header before
// seat.Header, or nil in the first generation.
func NewSealer(seat local.Seat, previous *epoch.Header, frames [][]byte) (*Sealer, error) {
	entries, gaps, err := replayLog(frames)
	if err != nil {
		return nil, err
	}
	if len(frames) == 0 { // the seat never voted
		for _, id := range seat.Header.ListPredecessors(seat.ID.Index, previous) {
			gaps = append(gaps, snapshot.Gap{Source: id, FencedAt: previous.ExpiresAt})
		}
	}
	s := &Sealer{seat: seat, entries: entries}
	for _, gap := range gaps {
		s.imports = append(s.imports, &gapImport{seat: seat, gap: gap})
	}
	return s, nil
}

// Seat returns the seat that the sealer serves.
func (s *Sealer) Seat() local.Seat { return s.seat }

// IsRetired reports whether a header shows that no successor can still have a gap for the cohort.
func (s *Sealer) IsRetired() bool {
	latest := s.seat.Peer.Directory.GetLatestHeader()
	return latest != nil && s.stored != nil &&
		latest.ActivatesAt > max(s.seat.Header.ExpiresAt, s.stored.timestamp)+2*s.seat.Parameters.MaxLease+expiryMargin
}

// Advance performs the work that is due. The caller runs it after every input and at deadline.
func (s *Sealer) Advance() (deadline int64) {
	now := s.seat.Peer.Now
	if s.seal != nil || s.stored != nil && s.coordinator == nil {
		return local.NoDeadline
	}
	if now >= s.pollAt {
		s.pollAt = now + pollInterval
		if s.stored == nil {
			s.prepareRecords()
		} else {
			s.coordinator.pollMembers()
		}
	}
	return s.pollAt
}

func (s *Sealer) prepareRecords() {
	isReady := true
	for _, pending := range s.imports {
		if !pending.isClosed() {
			isReady = false
			pending.pollSource()
		}
	}
	sealing := s.seat.Peer.Directory.FindHeader(s.seat.ID.Generation + 1)
	if !isReady || sealing == nil {
		return
	}
	for _, closed := range s.imports {
		s.entries = append(s.entries, closed.entries...)
	}
	interval := s.seat.Parameters.RoundInterval
	empty := recordSet{
		scope:     snapshot.Scope{Parameters: s.seat.Parameters, Header: s.seat.Header, Index: s.seat.ID.Index},
		timestamp: (sealing.ActivatesAt + interval - 1) / interval * interval,
	}
	s.stored = empty.add(s.entries)
	s.entries = nil
	s.imports = nil
	if local.IsCoordinator(s.seat.Cohort, s.seat.SeatIndex) {
		s.coordinator = newCoordinator(s.seat, s.stored)
		s.pollAt = s.seat.Peer.Now + coordinatorStep*int64(s.seat.SeatIndex)
	}
}

func (s *Sealer) findRecords(inventory merkle.Hash) *recordSet {
	for _, records := range append([]*recordSet{s.sealed, s.stored}, s.signed[:]...) {
		if records != nil && records.image.Digest() == inventory {
			return records
		}
	}
	return nil
}

// HandleFetch serves the seal and its pages to a successor of protocol version 2.
func (s *Sealer) HandleFetch(request *message.FetchRequest) *message.FetchResponse {
	if request.Pages == nil {
		return &message.FetchResponse{Certificate: s.seal}
	}
	if records := s.findRecords(request.Pages.Inventory); records != nil {
		return records.image.Serve(request.Pages)
	}
	return &message.FetchResponse{}
}

// HandleRequest answers another sealer. An error means that request is invalid.
func (s *Sealer) HandleRequest(request *message.MigrationRequest) (_ *message.MigrationResponse, err error) {
	response := &message.MigrationResponse{}
	switch {
	case s.stored == nil:
	case request.Page != nil:
		if records := s.findRecords(request.Page.Inventory); records != nil {
			response.Registrations = records.getPage(request.Page.Offset)
		}
	case request.Proposal != nil:
		response.Vote, err = s.signProposal(request.Proposal)
	case request.Seal != nil:
		err = s.acceptSeal(request.Seal)
	default:
		response.Stored = new(s.stored.image.Digest())
		response.Seal = s.seal
	}
	return response, err
}

func (s *Sealer) signProposal(proposal *message.MigrationProposal) (*certificate.Signature, error) {
	peer, cohort, coordinator := s.seat.Peer, s.seat.Cohort, proposal.Coordinator
	digest := proposal.ComputeDigest(peer.Network, s.seat.ID)
	if !local.IsCoordinator(cohort, coordinator) || !cohort.Members[coordinator].IdentityKey.VerifySignature(digest[:], proposal.Signature) {
		return nil, fmt.Errorf("%w: migration proposal of seat=%d", record.ErrInvalidSignature, coordinator)
	}
	records := s.findRecords(proposal.Inventory)
	if records == nil {
		var err error
		if records, err = s.stored.addUnverified(proposal.Additions, s.stored.state, peer.Now); err != nil {
			return nil, err
		}
	}
	s.signed[coordinator] = records
	digest = records.computeVoteDigest()
	return new(peer.SeatKey.Sign(digest[:])), nil
}

func (s *Sealer) acceptSeal(seal *snapshot.Certificate) error {
	records := s.findRecords(seal.Checkpoint.Inventory)
	if s.seal != nil || records == nil {
		return nil
	}
	if err := seal.Verify(s.seat.Header, s.seat.Cohort); err != nil {
		return err
	}
	s.seal = seal
	s.sealed = records
	s.coordinator = nil
	return nil
}
