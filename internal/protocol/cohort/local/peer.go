// Package local holds what the state machines of one peer share: its keys, its time, its
// randomness, its knowledge of the directory and its queue of outgoing requests.
//
// All times are Unix milliseconds, and all durations are milliseconds.
package local

import (
	"crypto/ed25519"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
)

// NoDeadline is the deadline of a state machine that waits only for input.
const NoDeadline int64 = math.MaxInt64

// Directory provides verified headers and descriptors without blocking. A method returns nil if
// the value is not available yet; the driver then fetches it, and the caller asks again later.
type Directory interface {
	FindHeader(generation uint64) *epoch.Header
	FindCohort(id epoch.CohortID) *epoch.Cohort
	GetLatestHeader() *epoch.Header
}

// Call is a request that the driver sends to each recipient.
type Call struct {
	Recipients []netip.AddrPort
	// IsLocal is set if the only recipient is the peer itself, whose address a NAT may not loop back.
	IsLocal bool
	Request *message.HostRequest
	// Timeout is how long the driver waits for responses. It is 0 for a one-way message.
	Timeout int64
	// HandleResponse processes the response of Recipients[index]. Failed calls are not reported.
	HandleResponse ResponseHandler
}

// ResponseHandler processes the response of the recipient or seat at index.
type ResponseHandler func(index int, response *message.HostResponse)

// Peer is not safe for concurrent use.
type Peer struct {
	Network     record.NetworkID
	IdentityKey ed25519.PrivateKey
	SeatKey     *certificate.PrivateKey
	Directory   Directory
	Random      *rand.Rand
	// StartedAt is when the process last lost its memory.
	StartedAt int64
	// Now is the time of the input that is being processed.
	Now int64

	calls []Call
}

// Seat describes a peer's seat in one cohort.
type Seat struct {
	Peer *Peer
	ID   epoch.CohortID
	// Header created the cohort.
	Header    *epoch.Header
	Cohort    *epoch.Cohort
	SeatIndex int
	// Parameters are those of the genesis.
	Parameters *epoch.Parameters
}

// GetInfo returns the header's entry for the seat's cohort.
func (s Seat) GetInfo() *epoch.CohortInfo { return s.Header.FindCohortInfo(s.ID) }

// FindSeat returns the peer's seat in cohort, or -1.
func (p *Peer) FindSeat(cohort *epoch.Cohort) int {
	return cohort.FindSeat(record.GetPublicKey(p.IdentityKey), p.SeatKey.PublicKey())
}

// ListCurrentHeaders returns the announced headers, newest first, and then the active one if it is known.
func (p *Peer) ListCurrentHeaders() (headers []*epoch.Header) {
	for header := p.Directory.GetLatestHeader(); header != nil; header = p.Directory.FindHeader(header.Generation - 1) {
		headers = append(headers, header)
		if header.ActivatesAt <= p.Now {
			break
		}
	}
	return headers
}

// FindActiveHeader returns the newest known header that has activated, or nil.
func (p *Peer) FindActiveHeader() *epoch.Header {
	if headers := p.ListCurrentHeaders(); len(headers) > 0 && headers[len(headers)-1].ActivatesAt <= p.Now {
		return headers[len(headers)-1]
	}
	return nil
}

// Send queues a one-way request for seats of cohort.
func (p *Peer) Send(cohort *epoch.Cohort, seats []int, request *message.HostRequest) {
	p.Call(cohort, seats, request, 0, nil)
}

// Call queues request for seats of cohort. handleResponse receives each seat that answers within timeout.
func (p *Peer) Call(cohort *epoch.Cohort, seats []int, request *message.HostRequest, timeout int64, handleResponse ResponseHandler) {
	ownKey := record.GetPublicKey(p.IdentityKey)
	if index := slices.IndexFunc(seats, func(seat int) bool { return cohort.Members[seat].IdentityKey == ownKey }); index >= 0 {
		p.queueCall(Call{IsLocal: true, Request: request, Timeout: timeout}, cohort, seats[index:index+1], handleResponse)
		seats = slices.Concat(seats[:index], seats[index+1:])
	}
	if len(seats) > 0 {
		p.queueCall(Call{Request: request, Timeout: timeout}, cohort, seats, handleResponse)
	}
}

func (p *Peer) queueCall(call Call, cohort *epoch.Cohort, seats []int, handleResponse ResponseHandler) {
	call.Recipients = make([]netip.AddrPort, len(seats))
	for index, seat := range seats {
		call.Recipients[index] = cohort.Members[seat].Address
	}
	call.HandleResponse = func(index int, response *message.HostResponse) { handleResponse(seats[index], response) }
	p.calls = append(p.calls, call)
}

// TakeCalls returns and clears the queued requests.
func (p *Peer) TakeCalls() []Call {
	calls := p.calls
	p.calls = nil
	return calls
}

// CountCoordinators returns the number of leading seats of cohort that are coordinators.
func CountCoordinators(cohort *epoch.Cohort) int {
	return min(epoch.CoordinatorCount, len(cohort.Members))
}

// IsCoordinator reports whether seat is a coordinator of cohort.
func IsCoordinator(cohort *epoch.Cohort, seat int) bool {
	return seat >= 0 && seat < CountCoordinators(cohort)
}

// ListOtherSeats returns the seats of cohort that are not in excluded, in ascending order.
func ListOtherSeats(cohort *epoch.Cohort, excluded certificate.Bitmap) (seats []int) {
	for seat := range cohort.Members {
		if !excluded.Contains(seat) {
			seats = append(seats, seat)
		}
	}
	return seats
}
