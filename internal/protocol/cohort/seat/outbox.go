package seat

import (
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
)

// Timeouts of calls, in milliseconds.
const (
	fetchTimeout    = 2_000
	transferTimeout = 4_000
	// ExtendedCallTimeout replaces them once a response has begun to arrive. Hedged calls share the downlink, so
	// each can take longer than its first timeout, and a repetition would start from the first byte.
	ExtendedCallTimeout = 15_000
)

// maxExtendedCallCount lets the other hedges time out, which leaves the downlink to the extended calls.
const maxExtendedCallCount = 2

type pendingCall struct {
	id       uint64
	timer    timer
	onFinish func(*message.FetchResponse)
}

// selectSeats returns the seats below seatCount for which isSelected is true.
func selectSeats(seatCount int, isSelected func(seat int) bool) (seats []int) {
	for seat := range seatCount {
		if isSelected(seat) {
			seats = append(seats, seat)
		}
	}
	return seats
}

// listSigners returns the addresses of the members of cohort that signed certificate.
func listSigners(cohort *epoch.Cohort, certificate *snapshot.Certificate) (addresses []netip.AddrPort) {
	for _, seat := range selectSeats(len(cohort.Members), certificate.HasSigner) {
		addresses = append(addresses, cohort.Members[seat].Address)
	}
	return addresses
}

func (e *environment) signEnvelope(body *message.SeatMessage) *message.Envelope {
	return message.SignEnvelope(e.Header.Network, e.id, e.SeatIndex, e.IdentityKey, body)
}

func (e *environment) appendMessage(messages []Message, outgoing Message, seats []int) []Message {
	if len(seats) == 0 {
		return messages
	}
	for _, seat := range seats {
		if seat == e.SeatIndex {
			outgoing.IsLocal = true
		} else {
			outgoing.Recipients = append(outgoing.Recipients, e.Cohort.Members[seat].Address)
		}
	}
	return append(messages, outgoing)
}

func (e *environment) send(envelope *message.Envelope, seats ...int) {
	e.output.Messages = e.appendMessage(e.output.Messages, Message{Envelope: envelope}, seats)
}

func (e *environment) sendDeferrable(envelope *message.Envelope, seats ...int) {
	e.output.Messages = e.appendMessage(e.output.Messages, Message{Envelope: envelope, IsDeferrable: true}, seats)
}

// sendAfterSync sends envelope once all that the seat has stored so far is durable.
func (e *environment) sendAfterSync(envelope *message.Envelope, seats ...int) {
	e.output.AfterSync = e.appendMessage(e.output.AfterSync, Message{Envelope: envelope}, seats)
}

// startCall sends request. onFinish runs exactly once, with nil if the call failed or timed out.
func (e *environment) startCall(recipient netip.AddrPort, request *message.FetchRequest, onFinish func(*message.FetchResponse)) {
	timeout := int64(fetchTimeout)
	if request.IsBulk() {
		timeout = transferTimeout
	}
	e.lastCallID++
	e.calls = append(e.calls, pendingCall{e.lastCallID, timer{e.now, e.now + timeout}, onFinish})
	e.output.Calls = append(e.output.Calls, Call{ID: e.lastCallID, Recipient: recipient, Request: request, Timeout: timeout})
}

func (e *environment) finishCall(id uint64, response *message.FetchResponse) {
	if index := slices.IndexFunc(e.calls, func(call pendingCall) bool { return call.id == id }); index >= 0 {
		onFinish := e.calls[index].onFinish
		e.calls = slices.Delete(e.calls, index, index+1)
		onFinish(response)
	}
}

// ExtendCall tells the seat that part of the response to the Call with callID has arrived. It reports whether
// ExtendedCallTimeout now replaces the Call's Timeout.
func (s *Seat) ExtendCall(callID uint64) bool {
	extendedCount := 0
	for _, call := range s.calls {
		if call.timer.expiresAt == call.timer.startedAt+ExtendedCallTimeout {
			extendedCount++
		}
	}
	index := slices.IndexFunc(s.calls, func(call pendingCall) bool { return call.id == callID })
	if index < 0 || extendedCount >= maxExtendedCallCount {
		return false
	}
	s.calls[index].timer.expiresAt = s.calls[index].timer.startedAt + ExtendedCallTimeout
	return true
}

func (e *environment) expireCalls() {
	for _, call := range slices.Clone(e.calls) {
		if e.awaitTimer(&call.timer) {
			e.finishCall(call.id, nil)
		}
	}
}

func (e *environment) scheduleCallExpiry() {
	for _, call := range e.calls {
		e.wakeAt(call.timer.expiresAt)
	}
}

// certificatePoll asks random members of another cohort for its best certificate.
type certificatePoll struct {
	cohort      epoch.CohortID
	memberCount int
	// isUseful sees an unverified certificate, and spares the verification of one that changes nothing.
	isUseful func(*snapshot.Certificate) bool
	// onVerified runs for each useful, valid response.
	onVerified func(*snapshot.Certificate)
}

// startPoll reports whether it could start poll: it needs the cohort's header and descriptor.
func (e *environment) startPoll(poll certificatePoll) bool {
	header, cohort := e.Directory.FindHeader(poll.cohort.Generation), e.Directory.FindCohort(poll.cohort)
	if header == nil || cohort == nil {
		return false
	}
	onFinish := func(response *message.FetchResponse) {
		if response == nil || response.Certificate == nil {
			return
		}
		offered := response.Certificate
		if isStateOf(&offered.Checkpoint, poll.cohort) && poll.isUseful(offered) && offered.Verify(header, cohort) == nil {
			poll.onVerified(offered)
		}
	}
	for _, seat := range e.random.Perm(len(cohort.Members))[:min(poll.memberCount, len(cohort.Members))] {
		e.startCall(cohort.Members[seat].Address, &message.FetchRequest{Cohort: poll.cohort, GetCertificate: true}, onFinish)
	}
	return true
}

// isStateOf reports whether checkpoint describes records of cohort that can be transferred.
func isStateOf(checkpoint *snapshot.Checkpoint, cohort epoch.CohortID) bool {
	return checkpoint.Cohort == cohort && checkpoint.Kind != snapshot.KindManifest && checkpoint.Version1 == nil && !checkpoint.IsRestOmitted()
}
