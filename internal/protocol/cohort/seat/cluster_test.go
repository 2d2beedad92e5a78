package seat_test

import (
	"cmp"
	"container/heap"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/protocol/cohort/seat"
	"example.com/cohortnet/internal/testing/fixture"
)

// Times and durations in milliseconds.
const (
	slotDuration   = 1_500
	startTime      = 1_800_000_000_000
	headerLifetime = 3_600_000
	lease          = 300_000
	linkDelay      = 40
	syncDelay      = 5
)

type event struct {
	at       int64
	sequence int
	run      func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(event)) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].sequence < q[j].sequence
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = slices.Delete(*q, len(*q)-1, len(*q))
	return last
}

// cluster runs seats in virtual time. It is also their seat.Witnesses.
type cluster struct {
	testing.TB
	*fixture.Directory
	now        int64
	events     eventQueue
	eventCount int
	random     *rand.Rand
	peerCount  int
	nodes      map[netip.AddrPort]*node

	lossRate float64
	// extraDelay is added to linkDelay.
	extraDelay int64
	// isDelivered filters envelopes, if set.
	isDelivered func(from, to *node, body *message.SeatMessage) bool
	// processor, if set, is shared by all nodes.
	processor *processor
	// meanSchedulingDelay, without a processor, is the mean of an exponential wait before each message and timer.
	meanSchedulingDelay float64
	// hasLiars tolerates invalid envelopes.
	hasLiars bool
	// fencedAt, if set, ends the extensions of the first term and is the time of its fence.
	fencedAt int64
}

func newCluster(tb testing.TB) *cluster {
	directory := fixture.NewDirectory()
	directory.Parameters = epoch.DefaultParameters()
	return &cluster{TB: tb, Directory: directory, now: startTime - 3*slotDuration, random: rand.New(rand.NewPCG(1, 1)), nodes: map[netip.AddrPort]*node{}}
}

// newRunningCluster returns a cluster with one cohort that has certified its first slot.
func newRunningCluster(tb testing.TB, seatCount int) (*cluster, []*node) {
	c := newCluster(tb)
	nodes := c.addCohort(startTime, seatCount)
	c.runUntil(startTime + 1_000)
	return c, nodes
}

func (c *cluster) IsExtended(info *epoch.CohortInfo, timestamp int64) bool {
	return c.fencedAt == 0 || info.Term.Generation > 1 || timestamp < c.fencedAt-5_000
}

func (c *cluster) RequestFence(term epoch.Term) []byte {
	if c.fencedAt == 0 || term.Generation > 1 {
		return nil
	}
	return codec.Encode(c.fencedAt)
}

func (c *cluster) VerifyFence(_ epoch.Term, fence []byte) (fencedAt int64, err error) {
	err = codec.Decode(fence, &fencedAt)
	return fencedAt, err
}

func (c *cluster) addCohort(activatesAt int64, seatCount int) []*node {
	return c.addCohorts(activatesAt, nil, 1, seatCount)[0]
}

// addCohorts issues a header whose cohorts all consist of new peers, and starts their seats.
func (c *cluster) addCohorts(activatesAt int64, splits []epoch.ShardID, cohortCount, seatCount int) [][]*node {
	peers := fixture.NewPeers(c.peerCount + cohortCount*seatCount)[c.peerCount:]
	c.peerCount += len(peers)
	header := c.AddGeneration(activatesAt, activatesAt+headerLifetime, splits, slices.Collect(slices.Chunk(peers, seatCount))...)
	for _, peer := range fixture.NewPeers(c.peerCount - len(peers)) {
		c.nodes[peer.Address].apply(func(s *seat.Seat) { s.ObserveHeaders(c.now) })
	}
	var nodes []*node
	for index, peer := range peers {
		id := header.GetCohortID(index / seatCount)
		n := &node{cluster: c, Peer: peer, id: id, config: seat.Config{
			Header: header, Previous: c.FindHeader(header.Generation - 1), Cohort: c.FindCohort(id), SeatIndex: index % seatCount,
			IdentityKey: peer.IdentityKey, SeatKey: peer.SeatKey, Witnesses: c,
		}}
		n.config.Directory = n
		c.nodes[peer.Address] = n
		n.start()
		nodes = append(nodes, n)
	}
	return slices.Collect(slices.Chunk(nodes, seatCount))
}

func (c *cluster) schedule(at int64, run func()) {
	c.eventCount++
	heap.Push(&c.events, event{max(at, c.now), c.eventCount, run})
}

func (c *cluster) runUntil(until int64) {
	for len(c.events) > 0 && c.events[0].at <= until {
		next := heap.Pop(&c.events).(event)
		c.now = next.at
		next.run()
	}
	c.now = until
}

func (c *cluster) runFor(duration int64) { c.runUntil(c.now + duration) }

// waitUntil runs until isDone holds, and returns the time that it took.
func (c *cluster) waitUntil(timeout int64, description string, isDone func() bool) int64 {
	c.Helper()
	startedAt := c.now
	for !isDone() {
		if c.now-startedAt >= timeout {
			c.Fatalf("waiting for %s: timeout=%d ms, %d ms after the start", description, timeout, c.now-startTime)
		}
		c.runFor(50)
	}
	return c.now - startedAt
}

// node is a peer with one seat, its disk and its uplink. It is also the seat's Directory.
type node struct {
	*cluster
	fixture.Peer
	id     epoch.CohortID
	config seat.Config
	seat   *seat.Seat // nil while the node is down
	log    [][]byte

	deadline    int64
	clockOffset int64
	// isUnaware hides all later headers from the seat, and cuts it off from the nodes that know them.
	isUnaware bool
	// pollHeaders, if set, handles each of seat.Output.HeaderHolders.
	pollHeaders func(holder *node)
	// uplinkRate is in bytes per millisecond. 0 is unlimited.
	uplinkRate   float64
	uplinkFreeAt float64
	sentLength   int
}

func (n *node) GetLatestHeader() *epoch.Header {
	if n.isUnaware {
		return n.config.Header
	}
	return n.Directory.GetLatestHeader()
}

func (n *node) getLocalTime() int64 { return n.now + n.clockOffset }

func (n *node) start() {
	const enrollmentAge = 60_000
	n.config.ProcessStartedAt = n.getLocalTime()
	if n.config.GetUplinkRate == nil && n.getLocalTime() < n.config.Header.ActivatesAt-2*epoch.ClockAllowance {
		n.config.ProcessStartedAt -= enrollmentAge // The first process was running before its seat was drawn.
	}
	n.config.Log = n.log
	n.config.RandomSeed = codec.ComputeDigest("seed", n.random.Uint64())
	n.config.GetUplinkRate = func() int64 { return int64(1_000 * cmp.Or(n.uplinkRate, 1e6)) }
	var err error
	if n.seat, err = seat.New(n.getLocalTime(), n.config); err != nil {
		n.Fatal(err)
	}
	n.deadline = 0
	n.apply(func(*seat.Seat) {})
}

func stopNodes(nodes ...*node) {
	for _, n := range nodes {
		n.seat = nil
	}
}

func startNodes(nodes ...*node) {
	for _, n := range nodes {
		n.start()
	}
}

// apply passes one input to the seat, if it runs, and performs its output.
func (n *node) apply(input func(*seat.Seat)) {
	s := n.seat
	if s == nil || s.IsRetired() {
		return
	}
	input(s)
	output := s.Advance(n.getLocalTime())
	if output.Deadline <= n.getLocalTime() {
		n.Fatalf("seat=%d returned a past deadline", n.config.SeatIndex)
	}
	n.sendMessages(output.Messages)
	for _, call := range output.Calls {
		n.startCall(call)
	}
	for _, holder := range output.HeaderHolders {
		if n.pollHeaders != nil {
			n.pollHeaders(n.nodes[holder])
		}
	}
	if len(output.Log)+len(output.AfterSync) > 0 {
		n.schedule(n.now+syncDelay, func() { n.finishSync(s, output) })
	}
	if output.Deadline != n.deadline && output.Deadline != math.MaxInt64 {
		n.schedule(output.Deadline-n.clockOffset, func() {
			n.runTimer(func() {
				if n.deadline == output.Deadline {
					n.apply(func(*seat.Seat) {})
				}
			})
		})
	}
	n.deadline = output.Deadline
}

func (n *node) finishSync(s *seat.Seat, output seat.Output) {
	if n.seat != s {
		return
	}
	if output.IsRewrite {
		n.log = nil
	}
	n.log = append(n.log, output.Log...)
	n.sendMessages(output.AfterSync)
}

// transmit runs onArrival once length bytes have passed the uplink and the network, unless they are lost.
func (n *node) transmit(length int, onArrival func()) {
	const datagramMessageLimit = 64 << 10
	if length > datagramMessageLimit {
		n.Fatalf("message has %d bytes, limit is %d", length, datagramMessageLimit)
	}
	length += 60 + length/10 // headers and parity
	n.sentLength += length
	n.uplinkFreeAt = max(n.uplinkFreeAt, float64(n.now))
	if n.uplinkRate > 0 {
		n.uplinkFreeAt += float64(length) / n.uplinkRate
	}
	if n.random.Float64() >= n.lossRate {
		n.schedule(int64(n.uplinkFreeAt)+linkDelay+n.extraDelay, func() { n.runTask(onArrival) })
	}
}

func (n *node) sendMessages(messages []seat.Message) {
	for _, outgoing := range messages {
		if outgoing.IsLocal {
			n.schedule(n.now, func() { n.receiveEnvelope(n, outgoing.Envelope) })
		}
		length := len(codec.Encode(outgoing.Envelope))
		for _, recipient := range outgoing.Recipients {
			n.transmit(length, func() { n.nodes[recipient].receiveEnvelope(n, outgoing.Envelope) })
		}
	}
}

func (n *node) receiveEnvelope(from *node, envelope *message.Envelope) {
	if n.isDelivered != nil && !n.isDelivered(from, n, decodeValue[message.SeatMessage](n, envelope.Body)) {
		return
	}
	if n.processor != nil {
		n.processor.chargeMessage(n, decodeValue[message.SeatMessage](n, envelope.Body))
	}
	n.apply(func(s *seat.Seat) {
		if err := s.HandleEnvelope(n.getLocalTime(), envelope); err != nil && !n.hasLiars {
			n.Fatal(err)
		}
	})
}

func decodeValue[T any](tb testing.TB, encoded []byte) *T {
	var value T
	if err := codec.Decode(encoded, &value); err != nil {
		tb.Fatal(err)
	}
	return &value
}

func (n *node) startCall(call seat.Call) {
	caller, server, request := n.seat, n.nodes[call.Recipient], codec.Encode(call.Request)
	if len(request) > message.MaxFetchRequestLength || call.Request.Cohort != server.id {
		n.Fatalf("request has %d bytes and cohort=%s, recipient has cohort=%s", len(request), call.Request.Cohort, server.id)
	}
	n.transmit(len(request), func() {
		if server.seat == nil || server.seat.IsRetired() || server.isUnaware != n.isUnaware {
			return
		}
		response := codec.Encode(server.seat.HandleFetch(decodeValue[message.FetchRequest](n, request)))
		server.transmit(len(response), func() {
			if n.seat == caller {
				n.apply(func(s *seat.Seat) {
					s.HandleResponse(n.getLocalTime(), call.ID, decodeValue[message.FetchResponse](n, response))
				})
			}
		})
	})
}
