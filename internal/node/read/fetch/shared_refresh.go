package fetch

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

// See spec/shared-stripes.md and journal/shared-servers-under-load.md.
const (
	// maxSharedProbeCount bounds the probes of one page.
	maxSharedProbeCount = 18
	// A refresh follows its lookup after refreshDelay to twice that, so a client that exits after one lookup causes none.
	refreshDelay = time.Second
	// While a region's servers start, a refresh is repeated up to maxRefreshRetryCount times, each after about refreshRetryDelay.
	// A client without servers makes twice as many retries if the region is not quiet, because a large stripe takes longer.
	maxRefreshRetryCount = 3
	refreshRetryDelay    = 12 * time.Second
	// loadCheckInterval separates two questions to loaded servers, and failedMoveDelay follows a draw of servers that were all crowded.
	loadCheckInterval, failedMoveDelay = 10 * time.Second, 15 * time.Second
)

// findSharedSet returns the lists of the shared stripe that contains topic under the latest header, or nil.
func (c *Client) findSharedSet(topic record.TopicID) *resolver.ReplicaSet {
	header := c.config.Resolver.GetLatestView()
	if stripe, found := header.FindSharedStripe(topic); found {
		return resolver.NewReplicaSet(header, stripe)
	}
	return nil
}

// hasDistantServers reports whether some servers are nearer than others. A client's own few round trips can be alike by chance.
func (c *Client) hasDistantServers(set *resolver.ReplicaSet) bool {
	return set.CountRegions() > 1 || c.prober.isUseful()
}

// keepSharedServers follows a lookup of pin under r. It schedules a refresh if the client lacks servers, their list has been redrawn, the server
// of pin is loaded, or it is the client's turn to report. Where all round trips are alike, the members suffice.
func (c *Client) keepSharedServers(r *route, pin *Pin) {
	// A split topic with few records is about to merge.
	isShared := !r.isSplit || r.isSharedSplit() && 2*pin.CountRecords() > r.header.Parameters.SplitThreshold
	if !isShared && len(r.sharedHolders) == 0 || r.prefersReplicas() || c.config.Options.Route != RouteReplica {
		return
	}
	set := c.findSharedSet(r.topic)
	if set == nil || len(r.sharedServers)+len(r.sharedHolders) == 0 && !c.hasDistantServers(set) {
		return
	}
	t := &c.shared
	t.mutex.Lock()
	defer t.mutex.Unlock()
	known := t.stripes[set.Stripe]
	if known == nil {
		if t.stripes == nil {
			t.stripes = map[epoch.StripeID]*stripeServers{}
		}
		known = &stripeServers{}
		t.stripes[set.Stripe] = known // There are fewer than 2 << epoch.MaxStripeDepth.
	}
	switch reportInterval := max(known.serverCount/message.EstimatorCount, 1); {
	case r.isSplit && len(r.sharedHolders) == 0: // The topic has its own replicas, so its client starts no shared server.
		if time.Since(known.refreshedAt) < message.QuietLifetime {
			return
		}
	case rand.N(reportInterval) == 0:
		known.lookupCount += reportInterval
	}
	if r.isSharedServer(pin.server) && !r.hints.isIdle && time.Now().After(known.checksLoadAt) {
		known.loadedServer = pin.server
	}
	region := c.getRegion(set)
	if known.lookupCount > 0 || known.loadedServer.IsValid() || region < 0 || known.listRoot != set.Lists[region].Root || len(c.selectWorking(known.addresses)) < minSharedServerCount {
		c.scheduleRefresh(r.topic, known, refreshDelay+rand.N(refreshDelay), 0)
	}
}

// scheduleRefresh follows retryCount retries. It requires c.shared.mutex.
func (c *Client) scheduleRefresh(topic record.TopicID, known *stripeServers, delay time.Duration, retryCount int) {
	if known.timer != nil || c.shared.isClosed {
		return
	}
	known.timer = time.AfterFunc(delay, func() {
		c.tasks.startTask(DefaultTimeout, func(ctx context.Context) {
			c.shared.mutex.Lock()
			next := *known
			known.lookupCount, known.loadedServer = 0, netip.AddrPort{}
			c.shared.mutex.Unlock()
			set := c.findSharedSet(topic)
			isStarting := set != nil && (len(next.addresses) > 0 || c.hasDistantServers(set)) && c.refreshServers(ctx, set, &next)
			c.shared.mutex.Lock()
			defer c.shared.mutex.Unlock()
			if known.serverChoice, known.timer = next.serverChoice, nil; known.mayHaveStopped() {
				known.refreshCount = 0
			}
			known.refreshedAt = time.Now()
			maxRetryCount := maxRefreshRetryCount
			if known.serverCount > message.QuietServerCount && len(known.addresses) < minSharedServerCount {
				maxRetryCount *= 2
			}
			if known.refreshCount++; isStarting && retryCount < maxRetryCount {
				c.scheduleRefresh(topic, known, refreshRetryDelay/2+request.AddJitter(refreshRetryDelay/2), retryCount+1)
			} else {
				known.isMoving = false
			}
		})
	})
}

// refreshServers reports known.lookupCount to an estimator of the client's region, and updates known.serverChoice.
// It reports whether the client waits for servers that may be about to start.
func (c *Client) refreshServers(ctx context.Context, set *resolver.ReplicaSet, known *stripeServers) (isStarting bool) {
	working := c.selectWorking(known.addresses)
	estimators := c.DrawNearReplicas(ctx, set, message.EstimatorCount, working)
	region := c.getRegion(set)
	if len(estimators) == 0 || region < 0 {
		return true
	}
	list := epoch.ListID{Stripe: set.Stripe, Region: uint8(region)}
	if known.listRoot != set.Lists[region].Root || known.mayHaveStopped() {
		working, known.listRoot = slices.Concat(c.probeSharedServers(ctx, list, working)), set.Lists[region].Root
	}
	isCrowded := false
	if known.loadedServer.IsValid() {
		idle, _ := c.probeSharedServers(ctx, list, []netip.AddrPort{known.loadedServer})
		isCrowded, known.checksLoadAt = len(idle) == 0, time.Now().Add(loadCheckInterval)
	}
	known.addresses = working
	lacksServers := len(working) < minSharedServerCount
	if !lacksServers && !isCrowded && !known.isMoving && known.lookupCount == 0 {
		return false
	}
	serverCount := c.queryEstimators(ctx, list, estimators, known.lookupCount, lacksServers || known.isMoving)
	if !lacksServers && !known.isMoving && known.hasGrown(serverCount) { // One liar would move the client to slots that do not serve.
		serverCount = c.queryEstimators(ctx, list, estimators, 0, true)
	}
	if serverCount == 0 { // The first reports of a region precede its servers.
		return lacksServers && known.refreshCount < maxRefreshRetryCount-1 && (known.lookupCount > 0 || known.refreshCount > 0)
	}
	if known.updateSlot(serverCount); isCrowded && !known.isMoving {
		known.slot, known.isMoving = known.drawLeafSlot(), true
	}
	if known.isMoving {
		c.moveToGroup(ctx, set, list, &known.serverChoice)
	}
	// While its group starts, a client takes earlier servers. It still moves later, because all clients would otherwise keep those that started first.
	if len(known.addresses) < minSharedServerCount {
		slot, endSlot := known.slot, known.serverCount
		if known.isMoving { // The slots of the starting group could otherwise fill the first wave.
			slot, endSlot = rand.N(slot/2+1), cmp.Or(slot/message.ServerGroupSize*message.ServerGroupSize, endSlot)
		}
		c.addSharedServers(ctx, set, list, &known.serverChoice, slot, endSlot)
	}
	known.addresses = known.addresses[:min(len(known.addresses), sharedServerCount)]
	return known.isMoving || len(known.addresses) < minSharedServerCount
}

func (s *serverChoice) hasGrown(serverCount int) bool { return 4*serverCount > 5*s.serverCount }

// drawLeafSlot returns a random slot after the first third, which includes all parents of the tree.
func (s *serverChoice) drawLeafSlot() int {
	return s.serverCount/3 + rand.N(s.serverCount-s.serverCount/3)
}

// updateSlot keeps s.slot uniform among serverCount slots, and changes it for the fewest clients. It ignores small changes of the count.
func (s *serverChoice) updateSlot(serverCount int) {
	if !s.hasGrown(serverCount) && 2*serverCount >= s.serverCount && s.slot < serverCount {
		return
	}
	if drawn := rand.N(serverCount); drawn >= s.serverCount {
		s.slot, s.isMoving = drawn, true
	} else if s.slot >= serverCount {
		s.slot = drawn
	}
	s.serverCount = serverCount
}

// moveToGroup replaces choice.addresses with the servers of the group of choice.slot, or of another slot if those are crowded. choice.isMoving
// remains set while that group starts. Two waves of probes per failedMoveDelay add little to an overload of all servers.
func (c *Client) moveToGroup(ctx context.Context, set *resolver.ReplicaSet, list epoch.ListID, choice *serverChoice) {
	const drawCount = 2
	for range drawCount {
		candidates := c.listSharedCandidates(ctx, set, list, choice, choice.slot, message.ServerGroupSize, choice.serverCount)
		if len(candidates) <= message.ServerGroupSize-minSharedServerCount && len(choice.addresses) >= minSharedServerCount { // It is the client's own group.
			choice.slot = (choice.slot + message.ServerGroupSize) % choice.serverCount
			candidates = c.listSharedCandidates(ctx, set, list, choice, choice.slot, message.ServerGroupSize, choice.serverCount)
		}
		idle, crowded := c.probeSharedServers(ctx, list, candidates)
		switch servers := slices.Concat(idle, crowded); {
		case len(servers) < min(minSharedServerCount, len(candidates)) && len(choice.addresses) >= minSharedServerCount:
			return
		case len(servers) < minSharedServerCount:
			choice.addresses = appendDistinct(choice.addresses, servers)
			choice.isMoving = len(servers) < len(candidates)
			return
		case len(idle) >= minPreferredCount:
			choice.addresses, choice.isMoving = servers[:min(max(len(idle), minSharedServerCount+1), len(servers))], false
			return
		case len(choice.addresses) < minSharedServerCount:
			choice.addresses = servers
		}
		choice.slot = choice.drawLeafSlot()
	}
	choice.isMoving, choice.checksLoadAt = false, time.Now().Add(failedMoveDelay)
}

// addSharedServers completes choice.addresses from the page of slot up to endSlot, the idle servers of each wave first. A first wave without
// any server ends that if the page has several more candidates, because it is then probably starting.
func (c *Client) addSharedServers(ctx context.Context, set *resolver.ReplicaSet, list epoch.ListID, choice *serverChoice, slot, endSlot int) {
	candidates := c.listSharedCandidates(ctx, set, list, choice, slot, epoch.ListPageLength, endSlot)
	for candidates = candidates[:min(len(candidates), maxSharedProbeCount)]; len(candidates) > 0 && len(choice.addresses) <= minSharedServerCount; {
		waveLength := min(sharedServerCount+1-len(choice.addresses), len(candidates))
		idle, crowded := c.probeSharedServers(ctx, list, candidates[:waveLength])
		choice.addresses, candidates = slices.Concat(choice.addresses, idle, crowded), candidates[waveLength:]
		if len(choice.addresses) == 0 && len(candidates) > minSharedServerCount {
			return
		}
	}
}

// listSharedCandidates returns the hosts before endSlot in the aligned range of rangeLength slots that contains slot, in random order. It
// omits choice.addresses. Those that have failed this client come last.
func (c *Client) listSharedCandidates(ctx context.Context, set *resolver.ReplicaSet, list epoch.ListID, choice *serverChoice, slot, rangeLength, endSlot int) []netip.AddrPort {
	start := slot / rangeLength * rangeLength
	hosts, _ := set.FetchCandidates(ctx, c.config.Resolver.Lists(), int(list.Region), start, min(start+rangeLength, endSlot), choice.addresses...) // A retry follows.
	candidates := slices.DeleteFunc(resolver.SampleAddresses(hosts, len(hosts)), func(candidate netip.AddrPort) bool {
		return slices.Contains(choice.addresses, candidate) || c.engine.GetPeer(candidate).IsAvoided()
	})
	slices.SortStableFunc(candidates, func(a, b netip.AddrPort) int {
		return cmp.Compare(min(c.engine.GetPeer(a).FailedAt, 1), min(c.engine.GetPeer(b).FailedAt, 1))
	})
	return candidates
}

// queryEstimators reports lookupCount lookups to the first of estimators, and returns the number of servers, or 0. If isNeeded
// is set, it divides the report among three and returns their median, so that one liar costs the client no lookup.
func (c *Client) queryEstimators(ctx context.Context, list epoch.ListID, estimators []netip.AddrPort, lookupCount int, isNeeded bool) int {
	const medianCount = 3
	recipients := estimators[:1]
	if isNeeded {
		recipients = estimators[:min(len(estimators), medianCount)]
	}
	weight := (lookupCount*len(estimators) + len(recipients)/2) / len(recipients)
	probeCtx, cancel := context.WithTimeout(transport.WithCallOptions(ctx, transport.CallOptions{SmallResponse: true, IsRedundant: true}), probeTimeout)
	defer cancel()
	var counts []int
	var formerEstimator netip.AddrPort
	probe := &message.StripeProbe{List: list, Weight: uint16(min(weight, math.MaxUint16))}
	rpc.ProbeStripe.CallEach(probeCtx, c.config.Client, recipients, probe, func(index int, status *message.StripeStatus, err error) {
		if err == nil {
			counts = append(counts, int(status.ServerCount))
		} else if errors.Is(err, rpc.ErrUnavailable) {
			formerEstimator = recipients[index]
		}
	})
	if formerEstimator.IsValid() { // Lookups bring a header only for a new cohort of their topic, which can be an epoch away.
		c.config.Resolver.PollPeer(ctx, formerEstimator)
	}
	if len(counts) == 0 {
		return 0
	}
	slices.Sort(counts)
	return counts[len(counts)/2]
}

// probeSharedServers returns those of wave that are near and serve list, the nearest first. The others start if they should.
func (c *Client) probeSharedServers(ctx context.Context, list epoch.ListID, wave []netip.AddrPort) (idle, crowded []netip.AddrPort) {
	ctx, cancel := context.WithTimeout(transport.WithCallOptions(ctx, transport.CallOptions{SmallResponse: true, IsRedundant: true}), probeTimeout)
	defer cancel()
	for _, server := range wave {
		c.engine.RecordPreselected(server)
	}
	sentAt := time.Now()
	rpc.ProbeStripe.CallEach(ctx, c.config.Client, wave, &message.StripeProbe{List: list, ExpectsServer: true}, func(index int, status *message.StripeStatus, err error) {
		if err != nil || !status.ServesRecords {
			return
		}
		c.engine.RecordReplyTime(wave[index], time.Since(sentAt))
		if recordCapacity(c.engine, wave[index], &status.Capacity); status.IsIdle {
			idle = append(idle, wave[index])
		} else {
			crowded = append(crowded, wave[index])
		}
	})
	return c.selectNear(idle), c.selectNear(crowded)
}
