package seat_test

import (
	"bytes"
	"errors"
	"runtime"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/lane"
)

// liar sends hand-built requests from seat 0, and records the replies.
type liar struct {
	*node
	attemptCount uint8
	voteCount    int
	refusals     []*message.Refusal
}

func newLiar(nodes []*node) *liar {
	l := &liar{node: nodes[0]}
	stopNodes(l.node)
	l.hasLiars = true
	l.isDelivered = func(_, to *node, body *message.SeatMessage) bool {
		if to == l.node && body.Vote != nil {
			l.voteCount++
		}
		if to == l.node && body.Refusal != nil {
			l.refusals = append(l.refusals, body.Refusal)
		}
		return true
	}
	return l
}

func (l *liar) buildRequest(entries ...snapshot.Entry) message.VoteRequest {
	request := message.VoteRequest{Timestamp: l.now - l.now%slotDuration}
	if len(entries) > 0 {
		l.attachBatch(&request, entries, message.Handover{})
	}
	return request
}

func (l *liar) attachBatch(request *message.VoteRequest, entries []snapshot.Entry, handover message.Handover) {
	request.Batch = new(lane.SignBatchID(l.Network, l.id, lane.NewBatch(0, 1, entries, handover).ID, l.IdentityKey))
	request.Content = &message.ProposedContent{Entries: snapshot.State{}.Compress(&l.config.Header.Layout, entries), Handover: handover}
}

func (l *liar) signEnvelope(body *message.SeatMessage) *message.Envelope {
	return message.SignEnvelope(l.Network, l.id, 0, l.IdentityKey, body)
}

// countVotes sends request and returns the number of members that sign it at once.
func (l *liar) countVotes(request message.VoteRequest, members ...*node) int {
	l.attemptCount++
	l.voteCount = 0
	request.Attempt = l.attemptCount % 32
	for _, member := range members {
		member.receiveEnvelope(l.node, l.signEnvelope(&message.SeatMessage{Request: &request}))
	}
	l.runFor(syncDelay + linkDelay)
	return l.voteCount
}

func TestMemberSignsOnlyWithinVotingWindow(t *testing.T) {
	t.Parallel()
	c, nodes := newRunningCluster(t, 4)
	c.runUntil(startTime + 10*slotDuration)
	l := newLiar(nodes)
	for _, test := range []struct {
		age      int64
		expected int
	}{{2 * slotDuration, 0}, {slotDuration, 1}, {-slotDuration, 0}} {
		request := l.buildRequest()
		request.Timestamp -= test.age
		if actual := l.countVotes(request, nodes[1]); actual != test.expected {
			t.Errorf("age=%d ms: voteCount=%d, expected %d", test.age, actual, test.expected)
		}
	}
	c.waitUntil(slotDuration, "the vote for the early request", func() bool { return l.voteCount == 1 })
}

func TestLockRefusesVectorWithoutSavedWrite(t *testing.T) {
	t.Parallel()
	for _, isRolledBack := range []bool{false, true} {
		c, nodes := newRunningCluster(t, 4)
		l := newLiar(nodes)
		nodes[1].saveEntry(c.newEntry(0), 3_000)
		if isRolledBack {
			nodes[1].log = nil
			nodes[1].start()
		}
		c.runFor(6_000)
		if count := l.countVotes(l.buildRequest(), nodes[1]); count != 0 || len(l.refusals) != 1 || len(l.refusals[0].Certificates) != 1 {
			t.Errorf("isRolledBack=%t: voteCount=%d, refusals=%v, expected one refusal with one certificate", isRolledBack, count, l.refusals)
		}
	}
}

func TestMemberVotesForOneBatchPerSequence(t *testing.T) {
	t.Parallel()
	for name, disrupt := range map[string]func(nodes []*node){
		"running":    func([]*node) {},
		"power loss": func(nodes []*node) { startNodes(nodes[1:]...) },
		"empty disk": func(nodes []*node) {
			nodes[1].log = nil
			nodes[1].start()
		},
	} {
		c, nodes := newRunningCluster(t, 4)
		l := newLiar(nodes)
		first, second := c.newEntry(0), c.newEntry(1)
		l.countVotes(l.buildRequest(first), nodes[1], nodes[2])
		disrupt(nodes)
		c.runFor(6_000)
		if firstCount, secondCount := l.countVotes(l.buildRequest(first), nodes[1]), l.countVotes(l.buildRequest(second), nodes[1]); firstCount != 1 || secondCount != 0 {
			t.Errorf("%s: first batch has voteCount=%d, second has %d", name, firstCount, secondCount)
		}
	}
}

func TestMemberRefusesInvalidBatches(t *testing.T) {
	t.Parallel()
	c, nodes := newRunningCluster(t, 4)
	l := newLiar(nodes)
	forged, foreignTicket, falseGrant := c.newEntry(0), c.newEntry(0), c.newEntry(0)
	forged.Record.Signature()[0]++
	foreignTicket.Ticket = c.newEntry(1).Ticket
	falseGrant.Grant.ExpiresAt++
	for name, entries := range map[string][]snapshot.Entry{
		"forged":         {forged},
		"foreign ticket": {foreignTicket},
		"false grant":    {falseGrant},
		"postdated":      {c.newProvider(0).signEntry(c.now+10_000, lease)},
		"long lease":     {c.newProvider(0).signEntry(c.now, c.Parameters.MaxLease+1)},
	} {
		if l.countVotes(l.buildRequest(entries...), nodes[1]) != 0 {
			t.Errorf("%s: member signed", name)
		}
	}
	if l.countVotes(l.buildRequest(c.newEntry(0)), nodes[1]) != 1 {
		t.Error("member refused the valid batch")
	}
}

func TestMemberRefusesImportThatHidesAncestors(t *testing.T) {
	t.Parallel()
	c, first := newRunningCluster(t, 4)
	second := c.addCohort(c.now+3_000, 4)
	stopNodes(slices.Concat(first, second)...)
	nodes := c.addCohort(c.now+6_000, 4)
	c.runFor(9_000)
	l := newLiar(nodes)
	gap := message.Gap{Source: first[0].id, Term: c.FindHeader(1).Cohorts[0].Term, FencedAt: startTime + headerLifetime + 5_000}
	for expected, gaps := range [][]message.Gap{nil, {gap}} {
		request := l.buildRequest()
		l.attachBatch(&request, nil, message.Handover{Imports: []message.Import{{Source: second[0].id, Gaps: gaps}}})
		if actual := l.countVotes(request, nodes[1]); actual != expected {
			t.Errorf("gaps=%v: voteCount=%d, expected %d", gaps, actual, expected)
		}
	}
}

func TestSealedMemberSignsNoCheckpointAfterRestart(t *testing.T) {
	t.Parallel()
	for _, keepsLog := range []bool{true, false} {
		c, nodes := newRunningCluster(t, 4)
		l := newLiar(nodes)
		c.addCohort(c.now+3_000, 4)
		c.runFor(5_000)
		nodes[1].isUnaware = true
		if !keepsLog {
			nodes[1].log = nil
		}
		nodes[1].start()
		c.runFor(7_000)
		if l.countVotes(l.buildRequest(), nodes[1]) != 0 {
			t.Errorf("keepsLog=%t: member signed an unsealed checkpoint", keepsLog)
		}
	}
}

// A vote for a batch is no obligation, so a coordinator that gives each member other records, some of
// them postdated, can stall neither the rounds nor the seal.
func TestDisjointBatchesStallNeitherRoundsNorSeal(t *testing.T) {
	t.Parallel()
	c, nodes := newRunningCluster(t, 10)
	l := newLiar(nodes)
	for index, member := range nodes[1:] {
		request := l.buildRequest()
		entry := c.newProvider(100+index).signEntry(request.Timestamp+snapshot.MaxIssueLead, lease)
		if l.countVotes(l.buildRequest(entry), member) != 1 {
			t.Fatalf("seat=%d refused its batch", index+1)
		}
	}
	nodes[1].saveEntry(c.newEntry(0), 3_000)
	successors := c.addCohort(c.now+3_000, 4)
	c.requireCompleteFor(20_000, 1, nodes[1], successors[0])
}

// The liars certify batches without the other coordinators, and reveal each certificate only to
// enough members to lock them.
func TestHiddenCertificatesDoNotStallHonestCoordinators(t *testing.T) {
	t.Parallel()
	const liarCount = 11
	c, nodes := newRunningCluster(t, 34)
	honest := nodes[liarCount]
	c.isDelivered = func(from, to *node, body *message.SeatMessage) bool {
		isFromLiar, isToLiar := from.config.SeatIndex < liarCount, to.config.SeatIndex < liarCount
		return isFromLiar == isToLiar || from != honest && to != honest && body.Certificate == nil
	}
	for index := range 24 {
		c.schedule(c.now+500*int64(index), func() { nodes[index%liarCount].submitEntry(c.newEntry(100+index), false) })
	}
	for index := range 3 {
		honest.saveEntry(c.newEntry(index), 6_000)
	}
	honest.waitForTopic(15_000, 27, true)
}

func TestCensoredRenewalMakesSnapshotsIncomplete(t *testing.T) {
	t.Parallel()
	const shortLease = 30_000
	c, nodes := newRunningCluster(t, 37)
	p := c.newProvider(0)
	nodes[0].saveEntry(p.signEntry(c.now, shortLease), 3_000)
	c.isDelivered = func(_, _ *node, body *message.SeatMessage) bool { return body.Writes == nil }
	c.runFor(12_000)
	renewal := p.signEntry(c.now, shortLease)
	for _, member := range nodes[12:] {
		member.submitEntry(renewal, true)
	}
	c.runUntil(startTime + 1_000 + shortLease)
	if count, isComplete := nodes[0].readTopic(); isComplete {
		t.Fatalf("snapshot is complete with count=%d after the lease ended", count)
	}
	c.isDelivered = nil
	nodes[0].waitForTopic(8_000, 1, true)
}

func TestForgedCertificateBansOnlyItsSigner(t *testing.T) {
	t.Parallel()
	c, nodes := newRunningCluster(t, 4)
	l := newLiar(nodes)
	genuine, _ := nodes[1].seat.View().GetLatest()
	forged := *genuine
	forged.Checkpoint.Vector[2]++
	envelope := l.signEnvelope(&message.SeatMessage{Certificate: &forged})

	spoofed := *envelope
	spoofed.Signature[0]++
	if err := nodes[1].seat.HandleEnvelope(c.now, &spoofed); !errors.Is(err, record.ErrInvalidSignature) || l.countVotes(l.buildRequest(), nodes[1]) != 1 {
		t.Errorf("spoofed envelope: err=%v, voteCount=%d", err, l.voteCount)
	}
	if err := nodes[1].seat.HandleEnvelope(c.now, envelope); !errors.Is(err, certificate.ErrInvalidSignature) || l.countVotes(l.buildRequest(), nodes[1]) != 0 {
		t.Errorf("forged certificate: err=%v, voteCount=%d", err, l.voteCount)
	}
}

func TestInvalidAndFalselyFlaggedVotesDoNotSpoilCertificates(t *testing.T) {
	t.Parallel()
	c, nodes := newRunningCluster(t, 7)
	nodes[5].submitEntry(c.newEntry(0), false)
	c.isDelivered = func(from, to *node, body *message.SeatMessage) bool {
		if body.Vote == nil || from.config.SeatIndex > 1 {
			return true
		}
		digest := codec.ComputeDigest("cohortnet/incomplete/2", body.Vote.Checkpoint[:])
		body.Vote.Signature = from.SeatKey.Sign(digest[:])
		body.Vote.IsIncomplete = from == nodes[0]
		to.receiveEnvelope(nodes[2], message.SignEnvelope(c.Network, from.id, from.config.SeatIndex, from.IdentityKey, body))
		return false
	}
	for range 14 {
		c.runFor(slotDuration)
		if latest, _ := nodes[6].seat.View().GetLatest(); !latest.IsComplete() || c.now-latest.Checkpoint.Timestamp > 2*slotDuration {
			t.Fatalf("latest certificate has age=%d ms, isComplete=%t", c.now-latest.Checkpoint.Timestamp, latest.IsComplete())
		}
	}
	nodes[6].waitForTopic(0, 1, true)
}

func TestDecodingAllocatesInProportionToInput(t *testing.T) {
	const elementCount, maxExpansion = 60_000, 32
	nulls := append([]byte{0x99, elementCount >> 8, elementCount & 0xff}, bytes.Repeat([]byte{0xf6}, elementCount)...)
	version1Checkpoint := slices.Concat([]byte{0x87, 0xf6, 0, 0xf6, 0, 0xf4, 0xf4}, nulls)
	for name, test := range map[string]struct {
		input  []byte
		target any
	}{
		"writes":         {slices.Concat([]byte{0xa1, 5}, nulls), &message.SeatMessage{}},
		"certificates":   {slices.Concat([]byte{0xa1, 3, 0x83, 0, 0xf4}, nulls), &message.SeatMessage{}},
		"version 1 gaps": {slices.Concat([]byte{0xa1, 4, 0x82}, version1Checkpoint, []byte{0xf6}), &message.SeatMessage{}},
		"page queries":   {slices.Concat([]byte{0xa1, 3, 0x83, 0xf6, 0}, nulls), &message.FetchRequest{}},
		"batches":        {slices.Concat([]byte{0xa1, 2}, nulls), &message.FetchResponse{}},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := codec.Decode(test.input, test.target)
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; err == nil || allocated > maxExpansion*elementCount {
			t.Errorf("%s: err=%v, allocated %d bytes for %d", name, err, allocated, len(test.input))
		}
	}
}

func TestLaterRankFollowsUpBatchOfLyingLeader(t *testing.T) {
	t.Parallel()
	c, nodes := newRunningCluster(t, 7)
	c.isDelivered = func(from, _ *node, body *message.SeatMessage) bool {
		return from != nodes[0] || body.Request == nil || body.Request.Batch != nil
	}
	for index := range nodes {
		c.runUntil(startTime + int64(index+1)*slotDuration + 1_000)
		nodes[1].saveEntry(c.newEntry(index), slotDuration)
	}
}

func TestCoordinatorSurvivesBatchFromAnotherProcessWithItsKey(t *testing.T) {
	t.Parallel()
	c, nodes := newRunningCluster(t, 4)
	duplicate := &liar{node: nodes[0], attemptCount: 20}
	duplicate.countVotes(duplicate.buildRequest(c.newEntry(0)), nodes[0])
	c.runFor(4 * slotDuration)
	nodes[0].saveEntry(c.newEntry(1), 3_000)
}

func TestAbandonedRoundBeforeEachSlotDelaysRankZeroByOneProbe(t *testing.T) {
	t.Parallel()
	c, nodes := newRunningCluster(t, 7)
	providers := c.registerProviders(nodes, len(nodes), 0)
	abandoner := nodes[0]
	c.isDelivered = func(from, _ *node, body *message.SeatMessage) bool {
		return from != abandoner || body.Request != nil && c.now%slotDuration > slotDuration-100
	}
	for _, p := range providers {
		slot := c.now - c.now%slotDuration + 2*slotDuration
		nodes[1].submitEntry(p.signEntry(c.now, lease), false)
		c.runUntil(slot - 50)
		request := &message.VoteRequest{Timestamp: slot - slotDuration, Attempt: 31}
		envelope := message.SignEnvelope(c.Network, abandoner.id, 0, abandoner.IdentityKey, &message.SeatMessage{Request: request})
		for _, n := range nodes[1:] {
			n.receiveEnvelope(abandoner, envelope)
		}
		c.runUntil(slot + 600)
		isLeader := slot/slotDuration%int64(len(nodes)) == 0
		if latest, _ := nodes[1].seat.View().GetLatest(); !isLeader && latest.Checkpoint.Timestamp != slot {
			t.Errorf("slot=%d has no certificate after 600 ms", (slot-startTime)/slotDuration)
		}
	}
}
