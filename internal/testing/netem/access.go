package netem

import (
	"cmp"
	"math/rand/v2"
	"time"
)

const (
	// DefaultQueueDelay is the buffer of a capped link.
	DefaultQueueDelay = 250 * time.Millisecond
	// DefaultBurstDuration is the length of one burst of loss.
	DefaultBurstDuration = 20 * time.Millisecond
	// datagramOverhead is the size of the IPv4 and UDP headers, which count towards bandwidth caps.
	datagramOverhead = 28
)

// AccessLink connects one socket to its region. The zero value is a perfect link.
type AccessLink struct {
	// UplinkBitsPerSecond and DownlinkBitsPerSecond cap the two directions. Zero means no cap.
	UplinkBitsPerSecond, DownlinkBitsPerSecond int64
	// QueueDelay is the size of each direction's drop-tail queue. Zero selects DefaultQueueDelay.
	QueueDelay time.Duration
	// BurstLoss is the fraction of the time during which both directions drop every datagram.
	BurstLoss float64
	// BurstDuration is the length of one such interval. Zero selects DefaultBurstDuration.
	BurstDuration time.Duration
}

func (l *AccessLink) getQueueDelay() time.Duration { return cmp.Or(l.QueueDelay, DefaultQueueDelay) }

func (l *AccessLink) affectsEgress() bool  { return l.UplinkBitsPerSecond > 0 || l.BurstLoss > 0 }
func (l *AccessLink) affectsIngress() bool { return l.DownlinkBitsPerSecond > 0 || l.BurstLoss > 0 }

// isInBurst reports whether the link of the socket with seed drops datagrams at the given time.
func (l *AccessLink) isInBurst(seed uint64, at time.Time) bool {
	if l.BurstLoss == 0 {
		return false
	}
	intervalIndex := at.UnixNano() / int64(cmp.Or(l.BurstDuration, DefaultBurstDuration))
	return float64(rand.NewPCG(seed, uint64(intervalIndex)).Uint64())/(1<<64) < l.BurstLoss
}

// computeDeparture returns when the last bit of a datagram leaves a link that is busy until idleAt.
func computeDeparture(arrivedAt, idleAt time.Time, size int, bitsPerSecond int64) time.Time {
	if bitsPerSecond <= 0 {
		return arrivedAt
	}
	serialization := time.Duration(int64(size+datagramOverhead) * 8 * int64(time.Second) / bitsPerSecond)
	return arrivedAt.Add(max(0, idleAt.Sub(arrivedAt)) + serialization)
}
