package seat

import (
	"math/rand/v2"
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/format/certificate"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
)

// Timeouts of calls, in milliseconds.
const (
	fetchTimeout    = 2_000
	transferTimeout = 4_000
)

// outbox collects the output of a seat, and tracks its calls and the senders that it ignores.
type outbox struct {
	seat   *membership
	timers *clock
	random *rand.Rand
	output Output
	// needsFlush requests a log write that no message waits for.
	needsFlush bool
	calls      []pendingCall
	lastCallID uint64
	banned     certificate.Bitmap
}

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

func (m *membership) signEnvelope(body *message.SeatMessage) *message.Envelope {
	return message.SignEnvelope(m.Header.Network, m.id, m.SeatIndex, m.IdentityKey, body)
}

func (m *membership) appendMessage(messages []Message, outgoing Message, seats []int) []Message {
	if len(seats) == 0 {
		return messages
	}
	for _, seat := range seats {
		if seat == m.SeatIndex {
			outgoing.IsLocal = true
		} else {
			outgoing.Recipients = append(outgoing.Recipients, m.Cohort.Members[seat].Address)
		}
	}
	return append(messages, outgoing)
}

func (o *outbox) send(envelope *message.Envelope, seats ...int) {
	o.output.Messages = o.seat.appendMessage(o.output.Messages, Message{Envelope: envelope}, seats)
}

func (o *outbox) sendDeferrable(envelope *message.Envelope, seats ...int) {
	o.output.Messages = o.seat.appendMessage(o.output.Messages, Message{Envelope: envelope, IsDeferrable: true}, seats)
}

// sendAfterSync sends envelope once all that the seat has stored so far is durable.
func (o *outbox) sendAfterSync(envelope *message.Envelope, seats ...int) {
	o.output.AfterSync = o.seat.appendMessage(o.output.AfterSync, Message{Envelope: envelope}, seats)
}

// startCall sends request. onFinish runs exactly once, with nil if the call failed or timed out.
func (o *outbox) startCall(recipient netip.AddrPort, request *message.FetchRequest, onFinish func(*message.FetchResponse)) {
	timeout := int64(fetchTimeout)
	if request.IsBulk() {
		timeout = transferTimeout
	}
	o.lastCallID++
	o.calls = append(o.calls, pendingCall{o.lastCallID, timer{o.timers.now, o.timers.now + timeout}, onFinish})
	o.output.Calls = append(o.output.Calls, Call{ID: o.lastCallID, Recipient: recipient, Request: request, Timeout: timeout})
}

func (o *outbox) finishCall(id uint64, response *message.FetchResponse) {
	if index := slices.IndexFunc(o.calls, func(call pendingCall) bool { return call.id == id }); index >= 0 {
		onFinish := o.calls[index].onFinish
		o.calls = slices.Delete(o.calls, index, index+1)
		onFinish(response)
	}
}

func (o *outbox) expireCalls() {
	for _, call := range slices.Clone(o.calls) {
		if o.timers.awaitTimer(&call.timer) {
			o.finishCall(call.id, nil)
		}
	}
}

func (o *outbox) scheduleCallExpiry() {
	for _, call := range o.calls {
		o.timers.wakeAt(call.timer.expiresAt)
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
func (o *outbox) startPoll(poll certificatePoll) bool {
	header, cohort := o.seat.Directory.FindHeader(poll.cohort.Generation), o.seat.Directory.FindCohort(poll.cohort)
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
	for _, seat := range o.random.Perm(len(cohort.Members))[:min(poll.memberCount, len(cohort.Members))] {
		o.startCall(cohort.Members[seat].Address, &message.FetchRequest{Cohort: poll.cohort, GetCertificate: true}, onFinish)
	}
	return true
}

// isStateOf reports whether checkpoint describes records of cohort that can be transferred.
func isStateOf(checkpoint *snapshot.Checkpoint, cohort epoch.CohortID) bool {
	return checkpoint.Cohort == cohort && checkpoint.Kind != snapshot.KindManifest && checkpoint.Kind != snapshot.KindWaiver && checkpoint.Version1 == nil
}
