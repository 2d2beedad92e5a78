package server

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

// Values of Config.BandwidthBudget, in bit/s.
const (
	DefaultBandwidthBudget = 5_000_000
	MinBandwidthBudget     = 64_000
)

const (
	// budgetWindow is the interval over which the budget holds. All of it may be spent at once,
	// which covers the time until more replicas have started.
	budgetWindow = 10 * time.Second
	slotCount    = 40
	// recentSlotCount slots give the current rate.
	recentSlotCount = 6
	// minAllowance exceeds the largest response, in bytes. A small budget gets a longer window.
	minAllowance = 256 << 10
	// overheadShare of the budget is left for retransmissions and the peer's own requests. A peer
	// with a seat leaves another proposerShare or voterShare for its cohorts.
	overheadShare = 0.05
	proposerShare = 0.3
	voterShare    = 0.1
	// framingLength approximates the encoding around a payload, in bytes.
	framingLength = 100
	// maxHostShare of the allowance is what one host may use per window, unless the current rate
	// is below lowRateShare of the allowed one.
	maxHostShare = 0.2
	lowRateShare = 0.5
	// maxDownloadShare replaces maxHostShare for finishing a download.
	maxDownloadShare = 0.6
	// maxHostCount bounds the hosts whose use is tracked per window.
	maxHostCount = 4096
)

// A priority is the share of the allowance that must remain after a response. Members put replicas
// before seekers: a replica that misses its deltas sends all of its seekers to the members.
type priority struct{ withSeat, withoutSeat float64 }

var (
	// priorityUpdate keeps replicas current.
	priorityUpdate = priority{0, 0}
	// priorityNextPage finishes the downloads that priorityFirstPage has admitted, and lets the next epoch's seats start.
	priorityNextPage  = priority{0.06, 0.05}
	priorityFirstPage = priority{0.18, 0.15}
	// prioritySnapshot serves snapshots, which redirect seekers.
	prioritySnapshot   = priority{0.14, 0.08}
	priorityDescriptor = priority{0.2, 0.35}
	priorityRecords    = priority{0.26, 0.15}
	priorityHeavyHost  = priority{0.35, 0.21}
	// prioritySpare is the level below which the server asks seekers to fetch elsewhere.
	prioritySpare = priority{0.45, 0.38}
	// priorityIdle offers what seekers do not need yet.
	priorityIdle = priority{0.7, 0.5}
)

// budget limits the bytes of read responses in every window. A host that has had its share is served
// only while the current rate is low, so it cannot lock the others out.
type budget struct {
	bitsPerSecond int
	window        time.Duration
	getSeatRole   func() epoch.SeatRole

	mutex sync.Mutex
	// slots holds the bytes sent in the current slot, which ends at slotEndsAt, and in those of the window before it.
	slots                [slotCount + 1]int
	slotEndsAt           time.Time
	usedBytes, allowance int
	role                 epoch.SeatRole
	hostBytes            map[netip.AddrPort]int // since resetAt
	resetAt              time.Time
	stats                Stats
}

func newBudget(bitsPerSecond int, getSeatRole func() epoch.SeatRole) *budget {
	return &budget{bitsPerSecond: bitsPerSecond, window: max(budgetWindow, 8*minAllowance*time.Second/time.Duration(bitsPerSecond)), getSeatRole: getSeatRole}
}

// advanceWindow requires b.mutex.
func (b *budget) advanceWindow() {
	now, slotDuration := time.Now(), b.window/slotCount
	if now.Before(b.slotEndsAt) {
		return
	}
	for ; b.usedBytes > 0 && !now.Before(b.slotEndsAt); b.slotEndsAt = b.slotEndsAt.Add(slotDuration) {
		b.usedBytes -= b.slots[slotCount]
		copy(b.slots[1:], b.slots[:])
		b.slots[0] = 0
	}
	if b.usedBytes == 0 {
		b.slotEndsAt = now.Add(slotDuration)
	}
	if now.Sub(b.resetAt) > b.window {
		b.hostBytes, b.resetAt = map[netip.AddrPort]int{}, now
	}
	share := 1 - overheadShare
	switch b.role = b.getSeatRole(); b.role {
	case epoch.RoleNone:
	case epoch.RoleVoter:
		share -= voterShare
	case epoch.RoleProposer:
		share -= proposerShare
	}
	b.allowance = int(share * float64(b.bitsPerSecond) / 8 * b.window.Seconds())
}

// getHost returns the IPv4 address or IPv6 /64 of client. Each loopback socket counts as a host.
func getHost(client netip.AddrPort) netip.AddrPort {
	address := client.Addr().Unmap()
	if address.IsLoopback() {
		return client
	}
	subnet, _ := address.Prefix(min(address.BitLen(), 64)) // The length is always in range.
	return netip.AddrPortFrom(subnet.Addr(), 0)
}

// hasCapacity reports whether client can currently be served at level.
func (b *budget) hasCapacity(client netip.AddrPort, level priority) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.allowsResponse(getHost(client), level, 0)
}

// allowsResponse requires b.mutex.
func (b *budget) allowsResponse(host netip.AddrPort, level priority, length int) bool {
	b.advanceWindow()
	hostShare := maxHostShare
	if level == priorityNextPage {
		hostShare = maxDownloadShare
	}
	if float64(b.hostBytes[host]) > hostShare*float64(b.allowance) && b.computeRateShare() > lowRateShare {
		return false
	}
	reserve := b.getReserve(level)
	// Clients choose their priority, so one that has had its share must leave the others theirs.
	if float64(b.hostBytes[host]) > maxHostShare*float64(b.allowance) {
		reserve = max(reserve, b.getReserve(priorityHeavyHost))
	}
	return float64(b.allowance-b.usedBytes-length) >= reserve*float64(b.allowance)
}

// getReserve requires b.mutex.
func (b *budget) getReserve(level priority) float64 {
	if b.role != epoch.RoleNone {
		return level.withSeat
	}
	return level.withoutSeat
}

// computeRateShare returns the current rate divided by the sustainable one. It requires b.mutex.
func (b *budget) computeRateShare() float64 {
	recentBytes := 0
	for _, slotBytes := range b.slots[:recentSlotCount] {
		recentBytes += slotBytes
	}
	return float64(recentBytes) * slotCount / recentSlotCount / float64(b.allowance)
}

// isAboveRate reports whether the current rate would use up the allowance before the window ends.
func (b *budget) isAboveRate() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.advanceWindow()
	return b.computeRateShare() > 1
}

// admitDescriptor charges a descriptor of length bytes that the resolver serves, unless it does not fit.
func (b *budget) admitDescriptor(client netip.AddrPort, length int, urgency resolver.Urgency) bool {
	levels := [...]priority{resolver.UrgencyPrefetch: priorityIdle, resolver.UrgencyLookup: priorityDescriptor, resolver.UrgencyHandover: priorityNextPage}
	return b.chargeResponse(client, levels[urgency], length) == nil
}

// serveRequest calls build, which returns the payload length of its response, and charges that
// length. It returns wire.ErrOverloaded, if possible without calling build, when the response must not be sent.
func (b *budget) serveRequest(client netip.AddrPort, level priority, build func() (int, error)) error {
	if !b.hasCapacity(client, level) {
		b.countShedRequest()
		return b.describeOverload()
	}
	payloadLength, err := build()
	return cmp.Or(b.chargeResponse(client, level, payloadLength), err)
}

func (b *budget) describeOverload() error {
	return fmt.Errorf("%w: bandwidth budget=%d bit/s is used up", rpc.ErrOverloaded, b.bitsPerSecond)
}

func (b *budget) chargeResponse(client netip.AddrPort, level priority, payloadLength int) error {
	host, length := getHost(client), transport.ComputeWireSize(framingLength+payloadLength)

	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.stats.Requests++
	if !b.allowsResponse(host, level, length) {
		b.stats.Overloads++
		return b.describeOverload()
	}
	b.slots[0] += length
	b.usedBytes += length
	b.stats.BytesServed += uint64(length)
	if len(b.hostBytes) < maxHostCount || b.hostBytes[host] > 0 {
		b.hostBytes[host] += length
	}
	return nil
}

func (b *budget) countShedRequest() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.stats.Requests++
	b.stats.Overloads++
}

func (b *budget) getStats() Stats {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.stats
}

// handler builds the response to request and returns it with its approximate length in bytes.
type handler[Request, Response any] func(ctx context.Context, client netip.AddrPort, request *Request) (*Response, int, error)

func selectRecordPriority[Request any](*Request) priority { return priorityRecords }

func selectPinPriority(request *message.PinRequest) priority {
	if request.PreferLatest {
		return priorityUpdate
	}
	return prioritySnapshot
}

// selectDeltaPriority tells a round's delta from a download of most of a shard.
func selectDeltaPriority(request *message.FetchShardDeltaRequest) priority {
	switch {
	case request.Start != merkle.Key{}:
		return priorityNextPage
	case request.BaseRoot == merkle.Hash{} || request.Fingerprints != nil:
		return priorityFirstPage
	}
	return priorityUpdate
}

// registerHandler serves method with handle, within b.
func registerHandler[Request, Response any](mux *rpc.Mux, b *budget, method rpc.Method[Request, Response], selectPriority func(*Request) priority, handle handler[Request, Response]) {
	method.Handle(mux, func(ctx context.Context, client netip.AddrPort, request *Request) (response *Response, _ error) {
		if err := rpc.CheckRequestAge(ctx); err != nil {
			b.countShedRequest()
			return nil, err
		}
		err := b.serveRequest(client, selectPriority(request), func() (length int, err error) {
			response, length, err = handle(ctx, client, request)
			return length, err
		})
		return response, err
	})
}
