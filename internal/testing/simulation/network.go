package simulation

import (
	"fmt"
	"maps"
	"reflect"
	"slices"

	"example.com/cohortnet/internal/format/codec"
)

const (
	retransmissionDelay = 250
	duplicationRate     = 0.01
	// datagramOverhead is the bytes of a message besides its body.
	datagramOverhead = 150
	// maxQueueDelay is the longest that a message waits for its uplink.
	maxQueueDelay = 4_000
)

// endpoint is the network interface of a node or a provider. A nil endpoint is the directory's.
type endpoint struct {
	index int
	// isLiar exempts the endpoint from delay, loss, partitions and bandwidth limits.
	isLiar bool
	// The uplink has sent its queued rounds at roundsSentAt, and everything at allSentAt, in microseconds.
	roundsSentAt, allSentAt int64
}

// packet describes one message.
type packet struct {
	// kind labels the message in a trace.
	kind   string
	length int
	// isReliable is set for the two messages of a call, which the transport retransmits.
	isReliable bool
	// isBulk makes the message yield the uplink to all others.
	isBulk bool
}

// network carries messages under the faults in progress.
type network struct {
	*simulation
	partitions []*partition
	// congestionCount is positive while messages are lost outright or delayed by seconds.
	congestionCount int
	// censorshipCount is positive while every honest request with records is lost.
	censorshipCount int
	// tracedLengths sums, by kind, the bytes that honest peers sent since the last line of the trace about them.
	tracedLengths map[string]int
	// tracedTaskCounts and tracedCPUTimes are the totals at that line.
	tracedTaskCounts, tracedCPUTimes map[string]int64
}

// partition separates the endpoints in isIsolated from the others and from the directory.
type partition struct {
	isIsolated                    map[*endpoint]bool
	blocksInbound, blocksOutbound bool
}

func (n *network) canReach(from, to *endpoint) bool {
	return !slices.ContainsFunc(n.partitions, func(p *partition) bool {
		return p.isIsolated[from] != p.isIsolated[to] && (p.isIsolated[from] && p.blocksOutbound || p.isIsolated[to] && p.blocksInbound)
	})
}

func (n *network) drawLinkDelay() int64 {
	return drawBetween(n.random, n.plan.MaxLinkDelay/2, n.plan.MaxLinkDelay)
}

func (n *network) drawRoundTrip() int64 { return n.drawLinkDelay() + n.drawLinkDelay() }

// enqueuePacket returns how long p takes to leave from, or false if the queue is full.
func (n *network) enqueuePacket(from *endpoint, p packet) (delay int64, isQueued bool) {
	now, duration := n.now*1_000, int64(p.length+datagramOverhead)*1_000/n.plan.UplinkRate
	allSentAt := max(from.allSentAt, now) + duration
	sentAt := allSentAt
	if !p.isBulk {
		sentAt = max(from.roundsSentAt, now) + duration
	}
	if sentAt-now > maxQueueDelay*1_000 {
		return 0, false
	}
	from.allSentAt = allSentAt
	if !p.isBulk {
		from.roundsSentAt = sentAt
	}
	return (sentAt - now) / 1_000, true
}

// transmit carries one message, and calls deliver for each copy that arrives.
func (n *network) transmit(from, to *endpoint, p packet, deliver func()) {
	const fnvPrime = 1099511628211
	n.result.Checksum = (n.result.Checksum ^ uint64(n.now) ^ uint64(p.length<<44|from.index<<32|to.index<<20)) * fnvPrime
	if from.isLiar || from == to {
		n.schedule(1, deliver)
		return
	}
	n.result.Damage.HonestByteCount += int64(p.length + datagramOverhead)
	if n.trace != nil {
		n.tracedLengths[p.kind] += p.length + datagramOverhead
	}
	delay, isQueued := n.enqueuePacket(from, p)
	if to.isLiar {
		deliver()
		return
	}
	delay += n.drawLinkDelay()
	isLost, isCongested := n.random.Float64() < n.plan.LossRate, n.congestionCount > 0
	if !isQueued || !n.canReach(from, to) || isLost && !p.isReliable || isCongested && n.random.IntN(5) == 0 {
		return
	}
	if isLost {
		delay += retransmissionDelay
	}
	if isCongested {
		delay += int64(n.random.ExpFloat64() * 700)
	}
	n.schedule(delay, deliver)
	if !p.isReliable && n.random.Float64() < duplicationRate {
		n.schedule(delay+drawBetween(n.random, 0, 5_000), deliver)
	}
}

// traceTraffic periodically writes the bytes that were sent, and the CPU time that was used, to the trace.
func (n *network) traceTraffic() {
	const interval = 10_000
	_, _ = fmt.Fprintf(n.trace, "%6d sent bytes: %v\n", n.now-startTime, n.tracedLengths) // diagnostic only
	for _, kind := range slices.Sorted(maps.Keys(n.result.TaskCounts)) {
		count, cpuTime := n.result.TaskCounts[kind]-n.tracedTaskCounts[kind], n.result.CPUTimes[kind]-n.tracedCPUTimes[kind]
		_, _ = fmt.Fprintf(n.trace, "%6d load: kind=%q perSecond=%d cores=%.2f\n", n.now-startTime, kind, count*1_000/interval, float64(cpuTime)/interval/1_000)
	}
	n.tracedTaskCounts, n.tracedCPUTimes = maps.Clone(n.result.TaskCounts), maps.Clone(n.result.CPUTimes)
	n.tracedLengths = map[string]int{}
	n.schedule(interval, n.traceTraffic)
}

// encodeMessage returns value as its recipients decode it, and its length.
func encodeMessage[Message any](value *Message) (decoded *Message, length int) {
	encoded, decoded := codec.Encode(value), new(Message)
	requireSuccess(codec.Decode(encoded, decoded))
	return decoded, len(encoded)
}

// sendResponse carries the response of a call to onResponse.
func sendResponse[Response any](n *network, from, to *endpoint, response *Response, isBulk bool, onResponse func(*Response)) {
	p := packet{kind: reflect.TypeFor[Response]().Name(), isReliable: true, isBulk: isBulk}
	if response != nil {
		response, p.length = encodeMessage(response)
	}
	n.transmit(from, to, p, func() { onResponse(response) })
}
