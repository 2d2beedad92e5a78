package transport

import (
	"hash/maphash"
	"math"
	"math/bits"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/network/limit"
)

const (
	// lossInterval exceeds a round trip, so that most loss reports fall into the interval of their response.
	lossInterval = time.Second
	// minLossyHostCount hosts must report loss, because each client slows down by itself for its own path.
	minLossyHostCount  = 3
	lossDecreaseFactor = 0.7
	// The rate grows by lossIncreaseFactor per interval, and ever faster while no client reports loss.
	lossIncreaseFactor = 1.15
	// minLossRate, 500 kbit/s, is below any uplink that can serve. Loss at a lower rate has another cause.
	minLossRate = 62_500
	// The limit ends when it exceeds the traffic by unusedLimitFactor.
	unusedLimitFactor = 4
)

// hostSet approximates a set of up to some dozens of hosts, with one bit for each.
type hostSet uint64

// hostSetSeed is immutable.
var hostSetSeed = maphash.MakeSeed()

func (s *hostSet) addAddress(address netip.AddrPort) {
	*s |= 1 << (maphash.Comparable(hostSetSeed, limit.GetHost(address)) % 64)
}

func (s *hostSet) countHosts() int { return bits.OnesCount64(uint64(*s)) }

// lossController sets the rate of reads. It lowers it while most clients miss parts of their responses,
// as behind a policer or a queue too short for the delayController. Clients can feign loss, so it
// never slows writes or rounds. It is not safe for concurrent use.
type lossController struct {
	rate float64
	// losslessCount is the number of consecutive intervals without a loss report.
	losslessCount int

	startedAt               time.Time
	sentSize                int
	servedHosts, lossyHosts hostSet
}

func (c *lossController) recordSent(entry *outgoing, size int) {
	if entry.class >= ClassControl {
		return
	}
	c.sentSize += size
	if entry.kind == kindResponse && len(entry.message) > maxFragmentSize {
		c.servedHosts.addAddress(entry.to.Remote)
	}
}

func (c *lossController) recordLoss(address netip.AddrPort) { c.lossyHosts.addAddress(address) }

// finishInterval does nothing before lossInterval has passed. It reports whether it changed the rate. It ignores
// the loss around delayDecreasedAt, to which the delayController has responded.
func (c *lossController) finishInterval(delayDecreasedAt, now time.Time) bool {
	if now.Sub(c.startedAt) < lossInterval {
		return false
	}
	sentRate, lossyCount := float64(c.sentSize)/now.Sub(c.startedAt).Seconds(), c.lossyHosts.countHosts()
	losslessCount := 0
	if lossyCount == 0 {
		losslessCount = c.losslessCount + 1
	}
	rate := c.rate * math.Pow(lossIncreaseFactor, float64(1+2*losslessCount))
	if lossyCount >= minLossyHostCount && 2*lossyCount > c.servedHosts.countHosts() && now.Sub(delayDecreasedAt) > 2*lossInterval {
		rate = max(lossDecreaseFactor*min(sentRate, c.rate), minLossRate)
	} else if c.rate > unusedLimitFactor*sentRate || rate > maxLinkRate {
		rate = maxLinkRate
	}
	isChanged := rate != c.rate
	*c = lossController{rate: rate, losslessCount: losslessCount, startedAt: now}
	return isChanged
}
