package server

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/limit"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/read/follower"
	"example.com/cohortnet/internal/node/read/sharedstripe"
)

// See spec/shared-stripes.md and journal/shared-stripes.md.
const (
	// A region has at least minSharedCount servers while its lookups of a stripe exceed minSharedRate per second. Below that it is quiet.
	minSharedRate  = 4.0
	minSharedCount = 16
	// typicalSharedSampleSize records and a pin are the 12 kB of an average lookup of a small topic.
	typicalSharedSampleSize = 25
	// A stripe with minSlowPopulation records has sharedReserveFactor times the servers, and at least minReservedCount. A quarter
	// of them only pass updates on, and the load can double before seekers have moved to further ones.
	sharedReserveFactor, minReservedCount = 3, 24
	// From minCrowdedUtilization, a server tells a growing share of its seekers to draw other servers, and from busyUtilization all.
	minCrowdedUtilization = idleUtilization + 0.05
	// A host's reports count for at most maxHostRate lookups per second, which is less than the load of one server.
	maxHostRate, maxReporterCount = 8, 4096
	// A host asks the estimators at most every minEstimateInterval, and a server every estimateInterval.
	minEstimateInterval, estimateInterval = 4 * time.Second, 25 * time.Second
	estimateTimeout                       = 700 * time.Millisecond
	// A server that is no longer needed sends its seekers elsewhere for sharedLingerDuration before it stops.
	sharedLingerDuration = time.Minute
	// maxSharedSlotCount covers a slot in every stripe before and after a change of their depth.
	maxSharedSlotCount = 2 << epoch.MaxStripeDepth
)

var errNoSlot = fmt.Errorf("%w: the peer has no slot in the list", rpc.ErrUnavailable)

// sharedSlot is the peer's role in one list of a shared stripe.
type sharedSlot struct {
	list epoch.ListID
	// replica is nil unless the peer serves. isNeeded is unset while it lingers.
	replica  atomic.Pointer[sharedstripe.Replica]
	isNeeded atomic.Bool
	// placement is that of replica.
	placement atomic.Pointer[follower.Placement]
	// isSupervised is set while runSharedSlot runs.
	isSupervised atomic.Bool
	// serverCount is the median of the estimators' last answers.
	serverCount atomic.Int32
	estimate    *sharedEstimate
	// estimateRose wakes runSharedSlot when the peer's own estimate is far above serverCount. It has capacity 1.
	estimateRose chan struct{}
}

// sharedEstimate derives the number of servers from the seekers' reports. It is safe for concurrent use.
type sharedEstimate struct {
	// reporters holds the time from which each host's next report counts.
	reporters *lru.Cache[limit.Host, time.Time]
	startedAt time.Time
	// needsReserve is set if servers are slow to start.
	needsReserve atomic.Bool

	mutex sync.Mutex
	// stalledShare of the lookups is refused by the cohorts, and calls for no further server.
	stalledShare float64
	load         loadEstimate
	serverCount  int
	reportedAt   time.Time
}

func newSharedEstimate() *sharedEstimate {
	reporters, _ := lru.New[limit.Host, time.Time](maxReporterCount) // The size is positive.
	return &sharedEstimate{reporters: reporters, startedAt: time.Now()}
}

// addReport takes a report of reporter that stands for weight lookups, and returns the number of servers. That changes
// only when it leaves the confidence bounds of the rate. agreedCount is the last median of all estimators.
func (e *sharedEstimate) addReport(reporter netip.AddrPort, weight, agreedCount int, egress transport.Egress) int {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	now, host := time.Now(), limit.GetHost(reporter)
	// An honest weight is about the number of servers that its seeker knows of.
	weight = min(weight, max(e.serverCount, agreedCount, minSharedCount)*5/4)
	if countsFrom, _ := e.reporters.Peek(host); now.Before(countsFrom) {
		weight = 0
	} else if weight > 0 {
		e.reporters.Add(host, now.Add(time.Duration(weight)*time.Second/maxHostRate))
		e.reportedAt = now
	}
	e.load.addReport(weight, now)
	// Servers take many seconds to start, so the shortest window would only serve hosts that report all at once.
	minRate, maxRate := e.load.computeBoundsFrom(1)
	countServers := func(rate float64) int {
		if rate < minSharedRate && now.Sub(e.reportedAt) < message.QuietLifetime {
			return message.QuietServerCount
		} else if rate < minSharedRate {
			return 0
		}
		observed := observation{population: typicalSharedSampleSize, bitsPerSecond: egress.BitsPerSecond, isLinkLimited: egress.IsLinkLimited}
		if e.needsReserve.Load() {
			return max(roundUpToGroup(observed.countReplicas(sharedReserveFactor*rate)), minReservedCount)
		}
		return max(roundUpToGroup(observed.countReplicas(rate)), minSharedCount)
	}
	minRate = max(minRate*(1-e.stalledShare), min(minRate, minSharedRate))
	if now.Sub(e.startedAt) < estimateDelay {
		e.serverCount = max(e.serverCount, agreedCount, countServers(minRate))
	} else {
		e.serverCount = min(max(e.serverCount, countServers(minRate)), countServers(maxRate))
	}
	return e.serverCount
}

func (e *sharedEstimate) setStalledShare(share float64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.stalledShare = share
}

func roundUpToGroup(slotCount int) int {
	return (slotCount + message.ServerGroupSize - 1) / message.ServerGroupSize * message.ServerGroupSize
}

// isReservedForChildren reports whether the slot at index leaves the seekers to the others of serverCount servers. The
// updates of recordCount records take as much of a parent's bandwidth as its share of the lookups would.
func isReservedForChildren(index, serverCount, recordCount int) bool {
	return recordCount >= minSlowPopulation && serverCount > minSharedCount && index < roundUpToGroup((serverCount-message.ServerGroupSize)/follower.TreeDegree)
}

// findSharedSlot returns the peer's role in list, its index and the list under the latest header. The index is -1 if it has no slot.
// The role is nil if it has never had one.
func (s *Service) findSharedSlot(list epoch.ListID) (slot *sharedSlot, index int, info epoch.ListInfo) {
	index = -1
	if header := s.config.Resolver.GetLatestHeader(); header != nil && list.Stripe.IsShared && s.isReplicationEnabled() {
		for _, own := range s.config.Resolver.Lists().ListSlots(header, s.config.Address()) {
			if own.List == list {
				index, info = own.Index, header.GetListInfo(list)
			}
		}
	}
	hasList := func(slot *sharedSlot) bool { return slot.list == list }
	if position := slices.IndexFunc(s.listSharedSlots(), hasList); position < 0 && index < 0 {
		return nil, index, info
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	slots := s.listSharedSlots()
	if position := slices.IndexFunc(slots, hasList); position >= 0 {
		return slots[position], index, info
	}
	if len(slots) >= maxSharedSlotCount {
		slots = slices.DeleteFunc(slices.Clone(slots), func(slot *sharedSlot) bool { return !slot.isSupervised.Load() })
	}
	slot = &sharedSlot{list: list, estimate: newSharedEstimate(), estimateRose: make(chan struct{}, 1)}
	s.sharedSlots.Store(new(append(slices.Clip(slots), slot)))
	return slot, index, info
}

func (s *Service) listSharedSlots() []*sharedSlot {
	if slots := s.sharedSlots.Load(); slots != nil {
		return *slots
	}
	return nil
}

func (s *Service) handleProbeStripe(_ context.Context, client netip.AddrPort, probe *message.StripeProbe) (*message.StripeStatus, error) {
	slot, index, info := s.findSharedSlot(probe.List)
	if index < 0 {
		return nil, errNoSlot
	}
	egress := s.fetcher.Config().Client.GetEgress()
	serverCount, expectsServer := int(slot.serverCount.Load()), probe.ExpectsServer
	replica := slot.replica.Load()
	if index < message.EstimatorCount {
		if replica != nil {
			slot.estimate.needsReserve.Store(replica.CountRecords() >= minSlowPopulation)
			slot.estimate.setStalledShare(replica.GetStalledShare())
		}
		serverCount = slot.estimate.addReport(client, int(probe.Weight), serverCount, egress)
		expectsServer = expectsServer || serverCount > 0
		if serverCount >= 2*max(int(slot.serverCount.Load()), 1) {
			select {
			case slot.estimateRose <- struct{}{}:
			default:
			}
		}
	}
	if expectsServer {
		s.superviseSharedSlot(slot)
	}
	status := &message.StripeStatus{ServerCount: uint16(min(serverCount, info.Length))}
	status.ServesRecords = replica != nil && replica.IsReady() && slot.isNeeded.Load()
	status.IsIdle = status.ServesRecords && !isReservedForChildren(index, serverCount, replica.CountRecords()) &&
		rand.Float64() >= (egress.Utilization-minCrowdedUtilization)/(busyUtilization-minCrowdedUtilization)
	if egress.IsLinkLimited {
		status.BitsPerSecond = uint32(egress.BitsPerSecond)
	}
	return status, nil
}

func (s *Service) superviseSharedSlot(slot *sharedSlot) {
	if slot.isSupervised.CompareAndSwap(false, true) {
		s.startTask(func(ctx context.Context) {
			defer slot.isSupervised.Store(false)
			s.runSharedSlot(ctx, slot)
		})
	}
}

// runSharedSlot runs the replica of slot for as long as the estimators count its index among the servers, or until ctx ends.
// A request that expects a server in vain thus causes one round of probes per minEstimateInterval.
func (s *Service) runSharedSlot(ctx context.Context, slot *sharedSlot) {
	defer func() {
		slot.serverCount.Store(0)
		if replica := slot.replica.Swap(nil); replica != nil {
			replica.Close()
		}
	}()
	var neededAt, estimatedAt time.Time
	for ctx.Err() == nil {
		headerChanged := s.config.Resolver.Changed()
		_, index, info := s.findSharedSlot(slot.list)
		if index >= 0 && time.Since(estimatedAt) >= estimateInterval/2 {
			s.queryEstimators(ctx, slot, info)
			estimatedAt = time.Now()
		}
		slot.isNeeded.Store(index >= 0 && index < int(slot.serverCount.Load()))
		if slot.isNeeded.Load() && s.placeSharedReplica(ctx, slot, index, info) {
			neededAt = time.Now()
		}
		if time.Since(neededAt) > sharedLingerDuration {
			_ = request.Sleep(ctx, minEstimateInterval) // It returns either way.
			return
		}
		select {
		case <-ctx.Done():
		case <-slot.estimateRose:
			_ = request.Sleep(ctx, minEstimateInterval-time.Since(estimatedAt)) // The loop condition handles cancellation.
			estimatedAt = time.Time{}
		case <-headerChanged:
			_ = request.Sleep(ctx, request.AddJitter(estimateInterval/4)) // The list's pages arrive after its header.
		case <-time.After(estimateInterval/2 + request.AddJitter(estimateInterval/2)):
		}
	}
}

// queryEstimators sets slot.serverCount to the median of the estimators' answers, unless none answers. The reports
// of a quiet region miss most estimators, so one answer suffices for message.QuietServerCount.
func (s *Service) queryEstimators(ctx context.Context, slot *sharedSlot, info epoch.ListInfo) {
	estimators := s.fetchListPrefix(ctx, slot.list, info, message.EstimatorCount)
	ctx, cancel := context.WithTimeout(transport.WithCallOptions(ctx, transport.CallOptions{SmallResponse: true, IsRedundant: true}), estimateTimeout)
	defer cancel()
	var counts []int32
	rpc.ProbeStripe.CallEach(ctx, s.fetcher.Config().Client, estimators, &message.StripeProbe{List: slot.list}, func(_ int, status *message.StripeStatus, err error) {
		if err != nil {
			return
		}
		if counts = append(counts, int32(status.ServerCount)); len(counts) >= len(estimators)-1 && slices.Max(counts) > 0 {
			cancel()
		}
	})
	if slices.Sort(counts); len(counts) > 0 {
		slot.serverCount.Store(max(counts[len(counts)/2], min(counts[len(counts)-1], message.QuietServerCount)))
	}
}

// fetchListPrefix returns the first slotCount addresses of list, or as many as it can obtain.
func (s *Service) fetchListPrefix(ctx context.Context, list epoch.ListID, info epoch.ListInfo, slotCount int) []netip.AddrPort {
	ctx, cancel := context.WithTimeout(ctx, minEstimateInterval)
	defer cancel()
	addresses, _ := s.config.Resolver.Lists().FetchPrefix(ctx, list, info, slotCount) // The caller tries again.
	return addresses
}

// placeSharedReplica starts the replica of slot, or updates its position in the tree. It reports whether one runs.
func (s *Service) placeSharedReplica(ctx context.Context, slot *sharedSlot, index int, info epoch.ListInfo) bool {
	placement := &follower.Placement{Index: index}
	placement.Candidates = s.fetchListPrefix(ctx, slot.list, info, max(index+1, min(placement.CountCandidates(), 2*int(slot.serverCount.Load()))))
	placement.Replicas = placement.Candidates
	isQuiet := slot.serverCount.Load() <= message.QuietServerCount
	switch replica := slot.replica.Load(); {
	case len(placement.Candidates) <= index:
		return replica != nil
	case replica != nil:
		replica.SetPlacement(placement, isQuiet)
	default:
		s.config.Logger.Debug("starting a shared replica", "list", slot.list, "index", index)
		slot.replica.Store(sharedstripe.Start(s.fetcher, slot.list, placement, isQuiet))
	}
	slot.placement.Store(placement)
	s.wakeProvisioning()
	return true
}
