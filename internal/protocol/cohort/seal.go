package cohort

import (
	"math"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
)

// retirementPollInterval spaces a sealed seat's checks on its successors.
const retirementPollInterval = 8_000

// successor is the sending side of a handover.
type successor struct {
	// header is the latest known header of a later generation, or nil.
	header *epoch.Header
	// sealAt is when the generation ends, or math.MaxInt64 while that is unknown.
	sealAt int64
	seal   *certifiedState
	fence  *snapshot.Certificate

	// activeHeader is the latest active header, and unconfirmedIndexes lists those of its cohorts that have not
	// yet shown that they no longer need this seat.
	activeHeader       *epoch.Header
	unconfirmedIndexes []int
	polledAt           int64
}

// addFence keeps the earliest fence, on which the successors then converge.
func (n *successor) addFence(fence *snapshot.Certificate) {
	if n.fence == nil || fence.Checkpoint.Timestamp < n.fence.Checkpoint.Timestamp {
		n.fence = fence
	}
}

// ObserveHeader tells the seat about a verified header. A later generation orders it to seal.
func (s *Seat) ObserveHeader(now int64, header *epoch.Header) {
	next := &s.successor
	if header.Generation <= s.id.Generation || next.header != nil && header.Generation <= next.header.Generation {
		return
	}
	next.header = header
	if header.Generation == s.id.Generation+1 {
		next.sealAt = header.ActivatesAt
	} else {
		next.sealAt = min(next.sealAt, now) // the directory issues a header only after the previous one is active
	}
	s.setTime(now)
}

// requestSuccessorHeader follows another member's unverified claim that the generation has ended.
func (s *Seat) requestSuccessorHeader() {
	if header := s.config.Directory.FindHeader(s.id.Generation + 1); header != nil {
		s.ObserveHeader(s.now, header)
	}
}

func (s *Seat) beginSealing() {
	s.durable.Sealed = true
	s.turn, s.round.startsAt = nil, 0
	clear(s.pending.entries) // providers resubmit to the successor
	s.view = s.view.markSealed()
}

// getSealDelay returns how long the cohort has been trying to seal at timestamp. A seat that
// restarted sealed and has not relearned the successor's header assumes the longest delay.
func (s *Seat) getSealDelay(timestamp int64) int64 {
	if s.successor.sealAt == math.MaxInt64 {
		return timestamp - s.config.Header.ActivatesAt
	}
	return timestamp - s.successor.sealAt
}

func (s *Seat) serveHandover(request *message.HandoverRequest) *message.Transfer {
	if request.Successor.Generation < s.id.Generation {
		return nil
	}
	header := s.config.Directory.FindHeader(request.Successor.Generation)
	if header == nil || s.catchUp != nil {
		return nil
	}
	s.ObserveHeader(s.now, header)
	isInherited := selectInheritedShards(&header.Layout, request.Successor.Index)
	certified := s.successor.seal
	if certified == nil && request.Successor == s.id {
		certified = s.view.getLatest()
	}
	state, fence := s.durable.Records, s.successor.fence
	var proof *snapshot.Certificate
	switch landmark := s.view.findLandmark(s.now); {
	case certified != nil:
		state, proof, fence = certified.indexed, certified.certificate, nil
	case landmark != nil && len(request.Offer.BaseRoots) == 0 && header.ActivatesAt-s.now > sealTimeout:
		state = landmark.records // remains a base on every member, however late the next poll is
	default:
		s.history.addVersion(s.now, state) // the requester's next base
	}
	transfer := s.buildTransfer(state, request.Offer, isInherited)
	if transfer != nil {
		transfer.Certificate, transfer.Fence = proof, fence
		transfer.Delta.RestrictTo(snapshot.Scope{Header: header, Index: request.Successor.Index})
	}
	return transfer
}

// IsRetired reports whether nobody needs the seat any more, so that the driver can delete it:
// every successor has certified a state that includes the seal, or all its leases have expired.
func (s *Seat) IsRetired() bool {
	isInherited := s.successor.activeHeader != nil && len(s.successor.unconfirmedIndexes) == 0
	// A later header must confirm the expiry, so that a wrong local clock deletes nothing.
	expiresAt := s.computeGapEnd(s.config.Header.ExpiresAt+votingWindow) + votingWindow
	return isInherited || s.successor.header != nil && min(s.now, s.successor.header.ActivatesAt) > expiresAt
}

func (s *Seat) tickRetirement() {
	next := &s.successor
	if next.header == nil || !s.isDue(next.sealAt+versionRetention) || !s.fireTimer(&next.polledAt, retirementPollInterval) {
		return
	}
	if next.activeHeader != next.header && next.header.ActivatesAt <= s.now {
		next.activeHeader = next.header
		next.unconfirmedIndexes = s.layout().ListOverlappingCohorts(s.id.Index, &next.header.Layout)
	}
	for _, index := range next.unconfirmedIndexes {
		s.pollSuccessor(next.activeHeader, index)
	}
}

func (s *Seat) pollSuccessor(header *epoch.Header, index int) {
	id := epoch.CohortID{Generation: header.Generation, Index: index}
	cohort := s.config.Directory.FindCohort(id)
	if cohort == nil {
		return
	}
	mayNeedSeal := func(gap snapshot.Gap) bool { return gap.Source == s.id || gap.Source.Generation > s.id.Generation }
	request := &message.SeatRequest{Cohort: id, GetCertificate: true}
	s.call(cohort, s.drawSeats(cohort, 3), request, queryTimeout, func(_ int, response *message.SeatResponse) error {
		isOpen := s.successor.activeHeader == header && slices.Contains(s.successor.unconfirmedIndexes, index)
		if !isOpen || response.Certificate == nil || slices.ContainsFunc(response.Certificate.Checkpoint.Gaps, mayNeedSeal) {
			return nil
		}
		if err := response.Certificate.Verify(header, cohort); err != nil {
			return err
		}
		s.successor.unconfirmedIndexes = slices.DeleteFunc(s.successor.unconfirmedIndexes, func(open int) bool { return open == index })
		return nil
	})
}
