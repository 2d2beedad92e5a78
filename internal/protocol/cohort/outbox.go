package cohort

import (
	"net/netip"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
)

// Timeouts of calls that return a short answer, and of calls that can return a whole state.
const (
	queryTimeout    = 2_000
	transferTimeout = 15_000
)

// responseHandler processes the response of the member at seat.
type responseHandler func(seat int, response *message.SeatResponse) error

// selectSeats returns the seats of cohort for which isSelected is true.
func selectSeats(cohort *epoch.Cohort, isSelected func(seat int) bool) (seats []int) {
	for seat := range cohort.Members {
		if isSelected(seat) {
			seats = append(seats, seat)
		}
	}
	return seats
}

// send queues a one-way request for seats of cohort.
func (s *Seat) send(cohort *epoch.Cohort, seats []int, request *message.SeatRequest) {
	s.call(cohort, seats, request, 0, nil)
}

// call queues request for seats of cohort. onResponse runs for each response that arrives in time.
func (s *Seat) call(cohort *epoch.Cohort, seats []int, request *message.SeatRequest, timeout int64, onResponse responseHandler) {
	if len(seats) == 0 {
		return
	}
	outgoing := &Message{Recipients: make([]netip.AddrPort, len(seats)), Request: request, Timeout: timeout}
	for i, seat := range seats {
		outgoing.Recipients[i] = cohort.Members[seat].Address
	}
	outgoing.onResponse = func(recipientIndex int, response *message.SeatResponse) error {
		return onResponse(seats[recipientIndex], response)
	}
	s.outbox = append(s.outbox, outgoing)
}

// drawSeats returns up to count distinct, uniformly random seats of cohort.
func (s *Seat) drawSeats(cohort *epoch.Cohort, count int) []int {
	return s.random.Perm(len(cohort.Members))[:min(count, len(cohort.Members))]
}
