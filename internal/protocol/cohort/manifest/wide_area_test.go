package manifest

import (
	"math"
	"math/rand/v2"
)

const (
	// bucketCount exceeds every delay of an eventQueue, in milliseconds.
	bucketCount = 1 << 15
	// A message is lost if one of its datagrams is, or if it would wait maxQueueDelay ms for its uplink.
	datagramLength, datagramOverhead = 1_200, 80
	datagramLossRate                 = 0.002
	maxQueueDelay                    = 4_000
	maxJitter                        = 15
)

// eventQueue is a timing wheel with one bucket per millisecond.
type eventQueue struct {
	now     int64
	buckets [bucketCount][]func()
}

func (q *eventQueue) scheduleAt(at int64, run func()) {
	bucket := &q.buckets[max(at, q.now)%bucketCount]
	*bucket = append(*bucket, run)
}

func (q *eventQueue) runUntil(deadline int64) {
	for ; q.now < deadline; q.now++ {
		bucket := &q.buckets[q.now%bucketCount]
		for index := 0; index < len(*bucket); index++ { //nolint:intrange // an event can append to its own bucket
			(*bucket)[index]()
		}
		clear(*bucket)
		*bucket = (*bucket)[:0]
	}
}

// resource is a link or a processor that serves its tasks in order.
type resource struct{ idleAt float64 }

// enqueueTask returns when a task of duration ms that arrives at now ends.
func (r *resource) enqueueTask(now int64, duration float64) (endsAt int64) {
	r.idleAt = max(r.idleAt, float64(now)) + duration
	return int64(r.idleAt)
}

// endpoint is a host in one of five regions. Its rates are bytes per millisecond.
type endpoint struct {
	region                      int
	uplinkRate, downlinkRate    float64
	uplink, downlink, processor resource
}

// drawEndpoint returns an uplink of 2, 10 or 50 Mbit/s with the weights 1, 4 and 5.
func drawEndpoint(random *rand.Rand) endpoint {
	e := endpoint{region: random.IntN(5), uplinkRate: 6_250, downlinkRate: 31_250}
	switch weight := random.IntN(10); {
	case weight < 1:
		e.uplinkRate, e.downlinkRate = 250, 2_000
	case weight < 5:
		e.uplinkRate, e.downlinkRate = 1_250, 6_250
	}
	return e
}

func getRoundTrip(from, to int) int64 {
	return [5][5]int64{{25, 100, 200, 200, 280}, {100, 40, 160, 130, 170}, {200, 160, 50, 300, 130}, {200, 130, 300, 35, 290}, {280, 170, 130, 290, 25}}[from][to]
}

// wideAreaNetwork carries messages between endpoints.
type wideAreaNetwork struct {
	eventQueue
	random *rand.Rand
}

// transmit calls deliver once length bytes have arrived at to. If to is nil, they only occupy the uplink.
func (n *wideAreaNetwork) transmit(from, to *endpoint, length int, deliver func()) {
	if from == to {
		n.scheduleAt(n.now, deliver)
		return
	}
	if from.uplink.idleAt > float64(n.now+maxQueueDelay) {
		return
	}
	datagramCount := length/datagramLength + 1
	wireLength := float64(length + datagramCount*datagramOverhead)
	sentAt := from.uplink.enqueueTask(n.now, wireLength/from.uplinkRate)
	if to == nil || n.random.Float64() > math.Pow(1-datagramLossRate, float64(datagramCount)) {
		return
	}
	n.scheduleAt(sentAt+getRoundTrip(from.region, to.region)/2+n.random.Int64N(maxJitter), func() {
		n.scheduleAt(to.downlink.enqueueTask(n.now, wireLength/to.downlinkRate), deliver)
	})
}
