package seat

import (
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/protocol/cohort/lane"
)

// Lengths are in bytes, rates in bytes per millisecond, and durations in milliseconds.
const (
	// memberUplinkRate is what a member's default bandwidth budget allows. A relay is assumed to have it,
	// and a coordinator uses no more.
	memberUplinkRate = 600
	// datagramOverhead covers an envelope's signature and all headers below it.
	datagramOverhead = 160
	// A request goes through relays if direct copies would occupy the uplink for longer than maxDirectDuration.
	// A repeated one uses the longer limit, because the relays may be why the first one failed.
	maxDirectDuration       = 200
	maxDirectRepeatDuration = 800
	// maxProposalDuration bounds the time for which the first copies of a new batch occupy the uplink.
	maxProposalDuration = 500
)

// fanOut delivers one seat's requests to the members.
type fanOut struct {
	*environment
	// attemptCount counts the requests that were sent with timestamp.
	timestamp    int64
	attemptCount int
}

func (e *environment) getUplinkRate() int {
	if e.GetUplinkRate == nil {
		return memberUplinkRate
	}
	return int(min(max(e.GetUplinkRate()/1_000, 1), memberUplinkRate))
}

// countFirstCopies returns the number of copies of a large request that a coordinator sends itself.
func (e *environment) countFirstCopies() int {
	if !e.mayUseRelays(e.SeatIndex) {
		return e.seatCount()
	}
	return countRelays(e.seatCount())
}

// sendRequest sends request to seats, or through relays to all members if direct copies would take longer
// than maxDuration. It returns the time that the bytes take on the uplinks.
func (f *fanOut) sendRequest(request message.VoteRequest, seats []int, maxDuration int, isResponsive func(seat int) bool) (duration int64) {
	length, rate := len(codec.Encode(&request))+datagramOverhead, f.getUplinkRate()
	if len(seats) <= f.countFirstCopies()+epoch.CoordinatorCount || len(seats)*length <= maxDuration*rate {
		f.sendAttempt(request, seats)
		return int64(len(seats) * length / rate)
	}
	// The other coordinators start rounds of their own unless they learn of this one soon.
	coordinators := selectSeats(f.laneCount(), func(seat int) bool { return seat != f.SeatIndex && request.Batch == nil })
	request.Relays = f.drawRelays(isResponsive)
	f.sendAttempt(request, append(coordinators, f.SeatIndex))
	groupSize := f.seatCount() / countRelayGroups(f.seatCount())
	return int64((len(coordinators)+f.countFirstCopies())*length/rate + groupSize*length/memberUplinkRate)
}

// sendNotice tells the other coordinators of request, which proposes batch.
func (f *fanOut) sendNotice(request *message.VoteRequest, batch *lane.Batch) {
	notice := message.VoteRequest{
		Timestamp: request.Timestamp, Vector: request.Vector, Batch: &message.SignedBatchID{ID: batch.ID},
		IsNotice: true, Claims: listClaims(batch),
	}
	f.sendAttempt(notice, selectSeats(f.laneCount(), func(seat int) bool { return seat != f.SeatIndex }))
}

// sendAttempt numbers request, and sends it to seats and to its relays, if it has any.
func (f *fanOut) sendAttempt(request message.VoteRequest, seats []int) {
	if request.Timestamp != f.timestamp {
		f.timestamp = request.Timestamp
		f.attemptCount = 0
	}
	if len(seats) == 0 || f.attemptCount == maxAttemptCount {
		return
	}
	request.Attempt = uint8(f.attemptCount)
	f.attemptCount++
	seats = append(seats, request.Relays...)
	envelope := f.signEnvelope(&message.SeatMessage{Request: &request})
	if request.Batch == nil || request.IsNotice {
		f.send(envelope, seats...)
	} else {
		f.sendAfterSync(envelope, seats...) // after a crash, the coordinator must send the same batch
	}
}
