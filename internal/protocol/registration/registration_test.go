package registration

import (
	"errors"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/mempool"
	"example.com/cohortnet/internal/testing/fixture"
)

const (
	startTime = 1_000_000
	endTime   = 100 * startTime
	roundTrip = 100
	// uplinkBytesPerSecond protects one topic with a small record.
	uplinkBytesPerSecond = 125_000
)

type testDirectory struct {
	*fixture.Directory
	latest *epoch.Header
}

func (d *testDirectory) GetLatestHeader() *epoch.Header { return d.latest }

type sentCall struct {
	Call
	sentAt int64
}

// harness runs a Registration in virtual time. Coordinators answer only when the test says so.
type harness struct {
	*Registration
	t         *testing.T
	directory *testDirectory
	peers     []fixture.Peer
	now       int64
	calls     []sentCall
	signed    []record.Record
	// The seats from silentCount on acknowledge escalations. answeredCount calls have been considered.
	silentCount, answeredCount int
	needsTicket                bool
}

func newHarness(t *testing.T, seatCount int) *harness {
	h := &harness{t: t, directory: &testDirectory{Directory: fixture.NewDirectory()}, peers: fixture.NewPeers(seatCount), now: startTime}
	h.directory.Network = record.NetworkID{}
	h.directory.latest = h.directory.AddGeneration(0, endTime, nil, h.peers)
	h.Registration = New(Config{
		Genesis: &epoch.Genesis{Parameters: epoch.DefaultParameters()}, Key: fixture.DeriveKey("provider", 0), Directory: h.directory, Uplink: NewUplink(8 * uplinkBytesPerSecond),
	})
	h.SetTicket(h.issueTicket(endTime, 30))
	return h
}

func (h *harness) issueTicket(expiresAt int64, unitCount uint8) *epoch.Ticket {
	ticket := &epoch.Ticket{ExpiresAt: expiresAt, UnitCount: unitCount}
	digest := ticket.ComputeDigest(h.directory.Network, record.GetPublicKey(h.config.Key), h.config.Topic)
	ticket.Signatures = []epoch.AuthoritySignature{epoch.SignAsAuthority(0, h.directory.Key, digest)}
	return ticket
}

func (h *harness) requestContent(content record.Content) {
	if err := h.SetContent(content); err != nil {
		h.t.Fatal(err)
	}
	h.runUntil(h.now)
}

// runUntil calls Advance only at its deadlines and after acknowledgements.
func (h *harness) runUntil(until int64) {
	for {
		for ; h.answeredCount < len(h.calls) && h.calls[h.answeredCount].sentAt+roundTrip <= h.now; h.answeredCount++ {
			if call := h.calls[h.answeredCount]; call.Request.IsEscalated && call.seatIndex >= h.silentCount {
				_ = h.HandleResponse(call.Call, &message.SubmitResponse{}, nil)
			}
		}
		out := h.Advance(h.now)
		if out.Deadline <= h.now {
			h.t.Fatalf("deadline=%d at now=%d", out.Deadline, h.now)
		}
		h.signed = append(h.signed, out.Signed...)
		h.needsTicket = out.NeedsTicket
		for _, call := range out.Calls {
			h.calls = append(h.calls, sentCall{call, h.now})
		}
		if h.answeredCount < len(h.calls) {
			out.addDeadline(h.calls[h.answeredCount].sentAt + roundTrip)
		}
		if out.Deadline > until {
			h.now = until
			return
		}
		h.now = out.Deadline
	}
}

func (h *harness) getLatestRecord() record.Record { return h.signed[len(h.signed)-1] }

func (h *harness) listEscalations() []sentCall {
	return slices.DeleteFunc(slices.Clone(h.calls), func(call sentCall) bool { return !call.Request.IsEscalated })
}

// answerCall answers the first call that carried submitted with a receipt for saved.
func (h *harness) answerCall(submitted, saved record.Record) error {
	call := h.calls[slices.IndexFunc(h.calls, func(call sentCall) bool { return call.record.IssuedAt() == submitted.IssuedAt() })]
	entry, layout := snapshot.Entry{Record: saved}, &call.owner.header.Layout
	state := snapshot.State{}.Merge(snapshot.Scope{Parameters: &h.config.Genesis.Parameters, Header: call.owner.header}, []snapshot.Entry{entry}, h.now)
	signed := h.signCheckpoint(snapshot.Checkpoint{Cohort: call.owner.id, Timestamp: h.now, Root: state.Root()})
	shard := layout.FindShard(saved.Topic(), entry.ComputePosition())
	receipt := &snapshot.Receipt{Index: *state.Prove(signed, shard), Key: state.GetShard(shard).ProveKey(entry.ComputePosition())}
	return h.HandleResponse(call.Call, &message.SubmitResponse{Receipt: receipt}, nil)
}

func (h *harness) signCheckpoint(checkpoint snapshot.Checkpoint) *snapshot.Certificate {
	checkpoint.IsVersion4 = h.directory.FindHeader(checkpoint.Cohort.Generation).HasVersion4()
	signed := &snapshot.Certificate{Checkpoint: checkpoint}
	digest := checkpoint.ComputeVoteDigest(h.directory.Network, false)
	collector := certificate.NewCollector(h.directory.FindCohort(checkpoint.Cohort).Keys, digest[:])
	for seatIndex, peer := range h.peers {
		collector.Add(seatIndex, peer.SeatKey.Sign(digest[:]))
	}
	signed.Multisignature, _ = collector.Aggregate()
	return signed
}

func (h *harness) saveLatestRecord() {
	h.t.Helper()
	if err := h.answerCall(h.getLatestRecord(), h.getLatestRecord()); err != nil || !h.Status().IsConfirmed {
		h.t.Fatalf("err=%v, status=%+v", err, h.Status())
	}
}

func TestCensoredRenewalReachesEveryMemberOnSchedule(t *testing.T) {
	t.Parallel()
	for _, lease := range []int64{4_000, 30_000, 45_000, 60_000, 300_000, 600_000} {
		h := newHarness(t, 160)
		h.requestContent(record.Content{ExpiresAt: lease})
		h.saveLatestRecord()
		schedule := h.getSchedule(h.signed[0])
		h.runUntil(startTime + schedule.GetEscalationAge() - 1)
		if count := len(h.listEscalations()); count != 0 {
			t.Errorf("lease=%d: %d early escalations", lease, count)
		}
		h.runUntil(h.now + 1)
		if schedule.HasProbeAllowance() {
			h.runUntil(h.now + roundTrip)
		}
		escalations := h.listEscalations()
		if len(escalations) != 160 || escalations[0].record.IssuedAt() < startTime+schedule.GetDueAge() {
			t.Errorf("lease=%d: %d escalations, expected 160 of a due renewal", lease, len(escalations))
		}
	}
}

func TestEscalationIncludesAnnouncedSuccessorWithinUplink(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 160)
	h.directory.latest = h.directory.AddGeneration(startTime+14_000, endTime, nil, h.peers)
	h.requestContent(record.Content{ExpiresAt: 300_000, Payload: make([]byte, record.MaxPayloadLength)})
	h.runUntil(startTime + 14_000)
	length, countByGeneration := 0, map[uint64]int{}
	for _, call := range h.listEscalations() {
		countByGeneration[call.Request.Cohort.Generation]++
		length += len(call.Request.Registration.Record) + len(call.Request.Registration.Ticket) + callOverhead
		if elapsed := call.sentAt - startTime - mempool.EscalationDelay; length > uplinkBurstLength+int(elapsed)*uplinkBytesPerSecond/1_000 {
			t.Fatalf("sent %d bytes in %d ms", length, elapsed)
		}
	}
	if countByGeneration[1] < 107 || countByGeneration[2] < 107 {
		t.Errorf("escalations by generation: %v", countByGeneration)
	}
	if last := h.calls[len(h.calls)-1]; last.Request.IsEscalated || last.Request.Cohort.Generation != 2 || last.sentAt != h.now {
		t.Error("the record was not submitted to the successor at its activation")
	}
}

func TestEscalationProbesDuringOutageAndResumesAfterIt(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 160)
	h.silentCount = 160
	h.requestContent(record.Content{ExpiresAt: 300_000})
	h.runUntil(startTime + 24_000)
	earlyCount := len(h.calls)
	h.runUntil(h.now + 60_000)
	if lateCount := len(h.calls) - earlyCount; earlyCount > 100 || lateCount > 120 {
		t.Errorf("%d calls in the first 24 s of an outage, and %d in the next minute", earlyCount, lateCount)
	}
	h.silentCount = 0
	until := h.now + mempool.MaxProbeInterval + 1_000
	for h.now < until && !h.requested.escalations[0].hasQuorum() {
		h.runUntil(h.now + roundTrip)
	}
	if h.now >= until {
		t.Error("no quorum holds the record one probe interval after the outage")
	}
}

func TestLiarsThatAcknowledgeDuringStallCauseOneFullPass(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 160)
	h.silentCount = 128
	h.requestContent(record.Content{ExpiresAt: 300_000})
	h.runUntil(startTime + 90_000)
	if count := len(h.calls); count > 550 {
		t.Errorf("%d calls in a stall of 90 s", count)
	}
}

func TestReceiptForEarlierRecordEndsWriteUnlessItsRenewalWouldBeLate(t *testing.T) {
	t.Parallel()
	for lease, expected := range map[int64]bool{300_000: true, 30_000: false} {
		h := newHarness(t, 4)
		h.requestContent(record.Content{ExpiresAt: lease})
		h.runUntil(startTime + 16_000)
		if err := h.answerCall(h.signed[1], h.signed[0]); h.Status().IsConfirmed != expected {
			t.Errorf("lease=%d: isConfirmed=%t, err=%v", lease, !expected, err)
		}
	}
}

func TestSavedContentIsRenewedWhileChangeIsUnsaved(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 4)
	h.requestContent(record.Content{ExpiresAt: 30_000, Capacity: 1})
	h.saveLatestRecord()
	h.requestContent(record.Content{ExpiresAt: 30_000, Capacity: 2})
	h.runUntil(startTime + 10_000)
	if len(h.signed) != 4 || h.signed[2].Capacity() != 1 || h.signed[3].Capacity() != 2 || !h.signed[3].Supersedes(h.signed[2]) {
		t.Fatalf("signed %d records, expected the change to follow a renewal", len(h.signed))
	}
	if err := h.answerCall(h.signed[1], h.signed[1]); err != nil || h.Status().IsConfirmed {
		t.Errorf("err=%v: a change that the renewal can still undo must not be confirmed", err)
	}
	h.saveLatestRecord()
}

func TestUnsavedRenewalOfReplacedContentOutlastsItsLease(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 4)
	h.requestContent(record.Content{ExpiresAt: 30_000, Capacity: 1})
	h.saveLatestRecord()
	h.requestContent(record.Content{ExpiresAt: 30_000, Capacity: 2})
	h.runUntil(startTime + 45_000)
	if renewal := h.signed[len(h.signed)-2]; renewal.Capacity() != 1 || renewal.IssuedAt() < startTime+40_000 {
		t.Errorf("the record before the last change has capacity=%d, age=%d ms", renewal.Capacity(), h.now-renewal.IssuedAt())
	}
}

func TestWithdrawalEndsRenewalsAndIsNeverEscalated(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 4)
	h.requestContent(record.Content{ExpiresAt: 30_000})
	h.saveLatestRecord()
	h.requestContent(record.Content{})
	h.runUntil(startTime + 60_000)
	if len(h.signed) != 2 || len(h.listEscalations()) != 0 {
		t.Errorf("signedCount=%d, escalationCount=%d", len(h.signed), len(h.listEscalations()))
	}
	if err := h.answerCall(h.signed[1], h.signed[0]); !errors.Is(err, ErrInvalidReceipt) || h.Status().IsConfirmed {
		t.Errorf("replayed receipt: err=%v", err)
	}
	h.saveLatestRecord()
	if out := h.Advance(h.now); out.Deadline != Never {
		t.Errorf("deadline=%d after the withdrawal", out.Deadline)
	}
}

func TestLaterRecordOfEarlierRunIsSuperseded(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 4)
	h.requestContent(record.Content{})
	later := h.directory.NewEntry(0, h.config.Topic, h.now+1_500, 30_000).Record
	if err := h.answerCall(h.signed[0], later); !errors.Is(err, errOutdated) {
		t.Fatalf("err=%v", err)
	}
	h.runUntil(h.now)
	if latest := h.getLatestRecord(); !latest.IsWithdrawal() || !latest.Supersedes(later) {
		t.Error("expected a withdrawal that supersedes the later record")
	}
}

func TestUnusableTicketIsReplacedBeforeAnySubmission(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 4)
	damaged := h.issueTicket(endTime, 4)
	damaged.Signatures[0].Signature[0] ^= 1
	for name, ticket := range map[string]*epoch.Ticket{"damaged": damaged, "expired": h.issueTicket(startTime, 4), "too small": h.issueTicket(endTime, 3)} {
		h.SetTicket(ticket)
		h.requestContent(record.Content{ExpiresAt: 30_000})
		if !h.needsTicket || len(h.calls) > 0 || h.GetUnitCount() != 4 {
			t.Errorf("%s: needsTicket=%t, callCount=%d, unitCount=%d", name, h.needsTicket, len(h.calls), h.GetUnitCount())
		}
	}
	h.SetTicket(h.issueTicket(endTime, 4))
	h.runUntil(h.now)
	h.saveLatestRecord()
}

func TestOneAnsweringCoordinatorIsAskedAgainPerRetry(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 16)
	h.requestContent(record.Content{ExpiresAt: 30_000})
	for _, call := range h.calls[:changeFanOut] {
		_ = h.HandleResponse(call.Call, &message.SubmitResponse{}, nil)
		h.runUntil(h.now)
	}
	if repeated := h.calls[changeFanOut:]; len(repeated) != 1 || repeated[0].Recipient != h.calls[0].Recipient {
		t.Errorf("%d repeated calls, expected one to the first coordinator that answered", len(repeated))
	}
}

func TestUnsavedWriteKeepsItsTicketUntilItExpires(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 4)
	h.SetTicket(h.issueTicket(startTime+20_000, 4))
	h.requestContent(record.Content{ExpiresAt: 300_000})
	h.SetTicket(h.issueTicket(endTime, 4))
	for _, expected := range []int64{startTime + 20_000, endTime} {
		h.runUntil(h.now + 16_000)
		if actual := snapshot.ReadGrant(h.calls[len(h.calls)-1].Request.Registration.Ticket).ExpiresAt; actual != expected {
			t.Errorf("after %d ms: ticket has expiresAt=%d, expected %d", h.now-startTime, actual, expected)
		}
	}
}

func TestLeaseWaitsForPreviousReceiptAndOnlyLatestIsSigned(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 4)
	for capacity := range uint64(3) {
		h.requestContent(record.Content{ExpiresAt: 30_000, Capacity: capacity})
	}
	if err := h.answerCall(h.signed[0], h.signed[0]); err != nil || h.Status().IsConfirmed {
		t.Fatalf("err=%v: the first receipt must not confirm the third request", err)
	}
	h.runUntil(h.now)
	if len(h.signed) != 2 || h.getLatestRecord().Capacity() != 2 {
		t.Errorf("signedCount=%d, capacity=%d, expected 2 and 2", len(h.signed), h.getLatestRecord().Capacity())
	}
	h.saveLatestRecord()
}
