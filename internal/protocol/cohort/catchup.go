package cohort

import (
	"fmt"
	"math/rand/v2"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
)

const (
	// statusQueryInterval is the shortest time between two queries to one seat.
	statusQueryInterval = 1_500
	// Periodic batches replace the queries that get no reply.
	statusBatchInterval = 750
	statusBatchLength   = 16
)

// catchUp restores the obligations of a restarted seat, which cannot tell a current disk from an
// old one. Every certificate has an honest signer in any quorum, so the seat merges the durable
// records of a quorum before it signs or serves.
type catchUp struct {
	nonce message.Nonce
	// startsAt follows the last honest vote on any checkpoint that the seat signed before it restarted.
	startsAt    int64
	queriedAt   []int64 // by seat
	batchSentAt int64
	cursor      int
	pulledAt    int64
	// pullInterval grows with each download, so that slow ones are not duplicated many times.
	pullInterval int64
	pullLimiter  bulkLimiter
	// statuses holds, by seat, the verified statuses whose state is not merged yet.
	statuses []*message.SeatStatus
	merged   certificate.Bitmap
}

func newCatchUp(processStartedAt int64, seatCount int, random *rand.ChaCha8) *catchUp {
	c := &catchUp{
		startsAt:     processStartedAt + votingWindow,
		pullInterval: pullInterval / 3,
		queriedAt:    make([]int64, seatCount),
		statuses:     make([]*message.SeatStatus, seatCount),
		merged:       certificate.NewBitmap(seatCount),
	}
	_, _ = random.Read(c.nonce[:]) // never fails
	return c
}

// signStatus answers even while this seat is catching up. Otherwise a mass restart would deadlock.
func (s *Seat) signStatus(nonce message.Nonce) *message.SeatStatus {
	s.history.addVersion(s.now, s.durable.Records)
	status := &message.SeatStatus{Root: s.durable.Records.Root(), Sealed: s.durable.Sealed}
	status.Signature = s.signDigest(status.ComputeDigest(s.config.Header.Network, s.id, nonce))
	return status
}

func (s *Seat) tickCatchUp() {
	c := s.catchUp
	c.startsAt = min(c.startsAt, s.now+votingWindow) // the clock can be corrected after the start
	if !s.isDue(c.startsAt) {
		return
	}
	unmergedSeats := s.mergeStatuses()
	if c.merged.Count() >= s.config.Cohort.Keys.QuorumSize() {
		s.catchUp = nil
		return
	}
	if len(unmergedSeats) > 0 && s.fireTimer(&c.pulledAt, c.pullInterval) {
		c.pullInterval = min(c.pullInterval+pullInterval, statusQueryInterval)
		// A random seat's root is probably one that many seats share.
		seat := unmergedSeats[s.random.IntN(len(unmergedSeats))]
		s.fetchVersion(seat, c.statuses[seat].Root, &c.pullLimiter)
	}
	if s.fireTimer(&c.batchSentAt, statusBatchInterval) {
		s.queryStatuses(c, statusBatchLength)
	}
}

// mergeStatuses merges each reported state that the seat holds, and returns the seats of the others.
func (s *Seat) mergeStatuses() (unmergedSeats []int) {
	c, versions := s.catchUp, s.listVersions()
	for seat, status := range c.statuses {
		// This seat may have sealed too, so a sealed member counts only once this seat is sealed again.
		if status == nil || status.Sealed && !s.durable.Sealed {
			continue
		}
		if state, isHeld := versions.find(status.Root); isHeld {
			s.mergeRecords(state, s.now)
			c.merged.Add(seat)
			c.statuses[seat] = nil
		} else {
			unmergedSeats = append(unmergedSeats, seat)
		}
	}
	return unmergedSeats
}

// queryStatuses asks up to count seats whose status is missing, in round-robin order. Each first
// reply triggers one more query, so the query rate follows the rate at which the cohort can answer.
func (s *Seat) queryStatuses(c *catchUp, count int) {
	// A status that waits for its download is usually kept: a newer one would need another download.
	const refreshOdds = 4
	var seats []int
	for step := 0; step < s.seatCount() && len(seats) < count; step++ {
		c.cursor = (c.cursor + 1) % s.seatCount()
		seat := (c.cursor + s.config.SeatIndex) % s.seatCount()
		if !c.merged.Contains(seat) && s.fireTimer(&c.queriedAt[seat], statusQueryInterval) &&
			(c.statuses[seat] == nil || s.random.IntN(refreshOdds) == 0) {
			seats = append(seats, seat)
		}
	}
	request := &message.SeatRequest{Cohort: s.id, StatusNonce: &c.nonce}
	s.call(s.config.Cohort, seats, request, transferTimeout, func(seat int, response *message.SeatResponse) error {
		status := response.Status
		if status == nil || s.catchUp == nil || c.merged.Contains(seat) {
			return nil
		}
		if !s.isSignedBy(seat, status.ComputeDigest(s.config.Header.Network, s.id, c.nonce), status.Signature) {
			return fmt.Errorf("%w: status of seat=%d", record.ErrInvalidSignature, seat)
		}
		if status.Sealed && !s.durable.Sealed {
			s.requestSuccessorHeader()
		}
		isFirst := c.statuses[seat] == nil
		if c.statuses[seat] = status; isFirst {
			s.queryStatuses(c, 1)
		}
		return nil
	})
}
