package registration

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// uplinkBurstLength lets a typical record reach 160 members at once.
	uplinkBurstLength = 100_000
	// callOverhead is the bytes of a datagram besides its record and ticket.
	callOverhead = 100
	// Each topic can be escalated to its owner and to a successor, and with both a renewal and a change.
	concurrentOwnerCount, concurrentWriteCount = 2, 2
	// maxSendDuration is the part of mempool.MaxPassDuration, in ms, in which one write of each topic must leave the provider.
	maxSendDuration = 2_000
	// A new record with a lease of at least minDeferrableLease ms has the time to wait for other calls, or for the next probe.
	minDeferrableLease = 60_000
	// sendAllowance is the time, in ms, that mempool.Schedule leaves for sending an escalation.
	sendAllowance = 250
)

// Uplink paces the escalations of all topics of one provider. It is safe for concurrent use.
type Uplink struct {
	limiter    *rate.Limiter
	passLength atomic.Int64
	// reservedUntil is later than the next attempt of any urgent call that limiter has refused.
	reservedUntil atomic.Int64
}

// NewUplink returns an Uplink that sends at most bitsPerSecond.
func NewUplink(bitsPerSecond int) *Uplink {
	return &Uplink{limiter: rate.NewLimiter(rate.Limit(bitsPerSecond)/8, uplinkBurstLength)}
}

// ComputePassLength returns the bytes that it takes to send a record and a ticket of entryLength bytes to seatCount members.
func ComputePassLength(entryLength, seatCount int) int {
	return (entryLength + callOverhead) * seatCount
}

// ComputeMinBitRate returns the bit/s that an Uplink needs for a topic with this result of ComputePassLength and this lease.
// With less than the sum over its topics, members learn of a write too late, and a complete snapshot can lack the provider.
func ComputeMinBitRate(passLength int, lease int64) int {
	if lease < minDeferrableLease {
		passLength *= concurrentWriteCount
	}
	return concurrentOwnerCount * passLength * (8 * 1_000 / maxSendDuration)
}

// SetBitRate replaces the argument of NewUplink.
func (u *Uplink) SetBitRate(now int64, bitsPerSecond int) {
	u.limiter.SetLimitAt(time.UnixMilli(now), rate.Limit(bitsPerSecond)/8)
}

// SetPassLength takes the sum of ComputePassLength over the provider's topics.
func (u *Uplink) SetPassLength(passLength int) { u.passLength.Store(int64(passLength)) }

// getLead returns how much earlier than scheduled, in ms, an escalation starts if writeCount writes of each topic can be ahead of it.
func (u *Uplink) getLead(writeCount int64) int64 {
	queuedLength := concurrentOwnerCount*writeCount*u.passLength.Load() - uplinkBurstLength
	duration := min(queuedLength*1_000/int64(u.limiter.Limit()), writeCount*maxSendDuration)
	return max(duration-sendAllowance, 0)
}

// allowCall reports whether a call with entryLength bytes may leave at now. One that is not urgent waits for all that are.
func (u *Uplink) allowCall(now int64, entryLength int, isUrgent bool) bool {
	if !isUrgent && now < u.reservedUntil.Load() {
		return false
	}
	isAllowed := u.limiter.AllowN(time.UnixMilli(now), entryLength+callOverhead)
	if isUrgent && !isAllowed {
		u.reservedUntil.Store(now + 2*pacingInterval)
	}
	return isAllowed
}
