package fetch

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/limit"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

// See spec/server-choice.md and journal/lookup-tail.md.
const (
	// A client keeps neighbors for neighborLifetime after its last lookup at members.
	neighborLifetime = 90 * time.Second
	// A refresh starts between refreshDelay and three times that after a rotation. Reads move 4 s after it.
	refreshDelay = time.Second
	// refreshInterval separates two refreshes. It also precedes the first, so a client that exits after one lookup causes none.
	refreshInterval = 10 * time.Second
	// Of the last maxReferrerCount servers, up to askedReferrerCount are asked in one refresh.
	maxReferrerCount   = 4
	askedReferrerCount = 2
	// maxNeighborRoundTrip leaves room for the jitter of a single measurement.
	maxNeighborRoundTrip = nearRoundTrip + nearRoundTrip/4
)

// neighborList holds the members of one cohort that near servers have found near. Its slice is immutable.
type neighborList struct {
	// cohort is unverified, and can be newer than any cached header.
	cohort     epoch.CohortID
	members    []netip.AddrPort
	receivedAt int64
}

// neighborTable lets a lookup of an unsplit topic start with near members, although every epoch replaces them.
// The zero value is ready for concurrent use.
type neighborTable struct {
	mutex sync.Mutex
	// lists holds up to two lists per cohort index, oldest first.
	lists []neighborList
	// referrers have supplied the latest snapshots, oldest first.
	referrers []netip.AddrPort
	// topic is that of the last lookup, at usedAt. isSpecialized is set while all of several lookups had that topic.
	topic                           record.TopicID
	usedAt                          time.Time
	isSpecialized, hasSeveralTopics bool
	// timer is set from the scheduling of a refresh until its end, at refreshedAt.
	timer       *time.Timer
	refreshedAt time.Time
	isClosed    bool
}

// stopRefreshes releases the timer, which would keep the client in memory, and prevents further ones.
func (t *neighborTable) stopRefreshes() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed = true; t.timer != nil {
		t.timer.Stop()
		t.timer = nil
	}
}

// listNeighbors returns the measured, near members of the lists for whose cohort matches holds.
func (c *Client) listNeighbors(matches func(epoch.CohortID) bool) (members []netip.AddrPort) {
	t := &c.neighbors
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, list := range t.lists {
		if matches(list.cohort) {
			members = append(members, list.members...)
		}
	}
	return c.selectNear(members)
}

// selectNear deletes from peers those that are unmeasured, distant or avoided.
func (c *Client) selectNear(peers []netip.AddrPort) []netip.AddrPort {
	return slices.DeleteFunc(peers, func(peer netip.AddrPort) bool {
		state := c.engine.GetPeer(peer)
		return state.RoundTrip == 0 || state.RoundTrip > maxNeighborRoundTrip || state.IsAvoided()
	})
}

// addList merges added into the list of its cohort.
func (t *neighborTable) addList(added neighborList) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if index := slices.IndexFunc(t.lists, func(list neighborList) bool { return list.cohort == added.cohort }); index >= 0 {
		merged := appendDistinct(added.members, t.lists[index].members)
		added.members, t.lists = merged[:min(len(merged), askedReferrerCount*message.MaxNeighborCount)], slices.Delete(t.lists, index, index+1)
	}
	hasIndex := func(list neighborList) bool { return list.cohort.Index == added.cohort.Index }
	if first := slices.IndexFunc(t.lists, hasIndex); first >= 0 && slices.ContainsFunc(t.lists[first+1:], hasIndex) {
		t.lists = slices.Delete(t.lists, first, first+1)
	}
	t.lists = append(t.lists, added)
}

// appendDistinct returns a copy of addresses, followed by the other elements of added.
func appendDistinct(addresses, added []netip.AddrPort) []netip.AddrPort {
	addresses = slices.Clip(addresses)
	for _, address := range added {
		if !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// listOutdated returns the indexes of header's cohorts that have rotated since their last list, starting with that of the last topic.
func (t *neighborTable) listOutdated(header *epoch.HeaderView, now int64) (indexes []uint16) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	first := header.FindRootCohort(t.topic).Index
	for offset := range header.CountCohorts() {
		index := (first + offset) % header.CountCohorts()
		rotatesAt := resolver.GetRotationTime(header.GetSchedule(index).Term)
		isCurrent := func(list neighborList) bool {
			return list.cohort.Index == index && list.cohort.Generation >= header.GetSchedule(index).Generation && (now < rotatesAt || list.receivedAt >= rotatesAt)
		}
		if (offset == 0 || !t.isSpecialized) && !slices.ContainsFunc(t.lists, isCurrent) && len(indexes) < message.MaxReferralCohortCount {
			indexes = append(indexes, uint16(index))
		}
	}
	return indexes
}

// keepNeighbors follows a lookup that members have served under r, with the snapshot of server.
func (c *Client) keepNeighbors(r *route, server netip.AddrPort) {
	if r.isSplit || r.prefersReplicas() || !r.header.HasVersion4() {
		return
	}
	t := &c.neighbors
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.hasSeveralTopics = t.hasSeveralTopics || !t.usedAt.IsZero() && t.topic != r.topic
	t.isSpecialized = !t.usedAt.IsZero() && !t.hasSeveralTopics
	t.referrers = append(slices.DeleteFunc(t.referrers, func(known netip.AddrPort) bool { return known == server }), server)
	t.referrers = slices.Delete(t.referrers, 0, max(len(t.referrers)-maxReferrerCount, 0))
	if t.topic, t.usedAt = r.topic, time.Now(); t.timer == nil {
		c.scheduleRefresh(true)
	}
}

// scheduleRefresh waits for the next rotation, or for refreshInterval if isOutdated is set and no rotation follows soon.
// It requires c.neighbors.mutex. c.neighbors.timer is nil afterwards if the lists will not be needed by then.
func (c *Client) scheduleRefresh(isOutdated bool) {
	t, now, delay := &c.neighbors, c.Now(), neighborLifetime
	for schedule := range c.config.Resolver.GetLatestView().IterateSchedules() {
		if untilRotation := time.Duration(resolver.GetRotationTime(schedule.Term)-now) * time.Millisecond; untilRotation > 0 {
			delay = min(delay, untilRotation)
		}
	}
	if isOutdated && delay > 2*refreshInterval {
		delay = refreshInterval
	}
	delay = max(delay, refreshInterval-time.Since(t.refreshedAt))
	if t.timer = nil; t.isClosed || time.Since(t.usedAt)+delay >= neighborLifetime {
		return
	}
	t.timer = time.AfterFunc(delay+refreshDelay+rand.N(2*refreshDelay), func() {
		c.tasks.startTask(DefaultTimeout, func(ctx context.Context) {
			c.refreshNeighbors(ctx)
			isOutdated := c.prober.isUseful() && len(t.listOutdated(c.config.Resolver.GetLatestView(), c.Now())) > 0
			t.mutex.Lock()
			defer t.mutex.Unlock()
			t.refreshedAt = time.Now()
			c.scheduleRefresh(isOutdated)
		})
	})
}

// refreshNeighbors asks a near server for the outdated lists and probes their members, so a false list costs no lookup any time.
// It asks another server about the cohorts that still lack near members.
func (c *Client) refreshNeighbors(ctx context.Context) {
	t := &c.neighbors
	t.mutex.Lock()
	referrers, topic := slices.Clone(t.referrers), t.topic
	t.mutex.Unlock()
	// The neighbors of a distant server are distant too, and would supply the next referrers.
	candidates := newRankedTier(c.selectNear(appendDistinct(referrers, c.config.Resolver.ListServers())), 0)
	indexes := t.listOutdated(c.config.Resolver.GetLatestView(), c.Now())
	var asked []netip.AddrPort
	for len(indexes) > 0 && len(asked) < askedReferrerCount && c.prober.isUseful() {
		referrer, found := c.engine.SelectPeer(candidates, func(server netip.AddrPort) bool { return slices.Contains(asked, server) })
		if !found {
			return
		}
		asked = append(asked, referrer)
		var wave []netip.AddrPort
		lists := c.fetchNeighbors(ctx, referrer, indexes)
		for _, list := range lists {
			t.addList(list)
			wave = appendDistinct(wave, list.members)
		}
		for _, member := range wave {
			c.engine.RecordPreselected(member)
		}
		c.prober.measureServers(ctx, topic, wave)
		for _, list := range lists {
			if nearCount, _ := c.prober.classifyServers(&route{members: list.members}); nearCount >= minNearCount {
				indexes = slices.DeleteFunc(indexes, func(index uint16) bool { return int(index) == list.cohort.Index })
			}
		}
	}
}

// fetchNeighbors returns the lists of referrer for indexes, or none if it fails.
func (c *Client) fetchNeighbors(ctx context.Context, referrer netip.AddrPort, indexes []uint16) (lists []neighborList) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	referrals, err := rpc.ListNeighbors.Call(ctx, c.config.Client, referrer, &message.NeighborRequest{Indexes: indexes})
	if err != nil {
		return nil
	}
	return parseNeighbors(referrer, referrals, indexes, c.Now())
}

// parseNeighbors accepts one list per element of indexes, and one address per host, so that referrer cannot aim many probes at one.
func parseNeighbors(referrer netip.AddrPort, referrals *message.Referrals, indexes []uint16, now int64) (lists []neighborList) {
	addresses := map[limit.Host]netip.AddrPort{}
	repeatsHost := func(member netip.AddrPort) bool {
		host := limit.GetHost(member)
		addresses[host] = cmp.Or(addresses[host], member)
		return addresses[host] != member
	}
	for _, index := range indexes {
		i := slices.IndexFunc(referrals.Cohorts, func(id epoch.CohortID) bool { return id.Index == int(index) })
		if i >= 0 && i < len(referrals.Members) {
			members := resolver.FilterHints(referrer, referrals.Members[i], message.MaxNeighborCount)
			lists = append(lists, neighborList{referrals.Cohorts[i], slices.DeleteFunc(members, repeatsHost), now})
		}
	}
	return lists
}

// measureServers probes those of servers that have no round trip, and returns once the near ones have had time to answer.
func (p *prober) measureServers(ctx context.Context, topic record.TopicID, servers []netip.AddrPort) {
	r := &route{topic: topic, members: servers}
	_, unmeasured := p.classifyServers(r)
	if len(unmeasured) == 0 {
		return
	}
	if wave := p.claimServers(r, unmeasured, len(unmeasured)); len(wave) > 0 {
		p.tasks.startTask(probeTimeout, func(ctx context.Context) { p.sendWave(ctx, r, wave, func() {}) })
	}
	_ = request.Sleep(ctx, maxNeighborRoundTrip) // The caller uses what has been measured.
}

// SelectNearest returns up to count near members of each cohort of candidates, nearest first. It measures the unknown members
// of a cohort if allowProbes accepts their number. Otherwise it omits the cohort, unless it knows count near ones.
func (c *Client) SelectNearest(ctx context.Context, candidates *message.Referrals, count int, allowProbes func(probeCount int) bool) *message.Referrals {
	var wave []netip.AddrPort
	isMeasured := make([]bool, len(candidates.Members))
	for i, members := range candidates.Members {
		_, unmeasured := c.prober.classifyServers(&route{members: members})
		unclaimed := slices.DeleteFunc(unmeasured, func(member netip.AddrPort) bool {
			_, isProbing := c.prober.isProbing.Load(member)
			return isProbing || slices.Contains(wave, member)
		})
		if isMeasured[i] = len(unclaimed) == 0 || allowProbes(len(unclaimed)); isMeasured[i] {
			wave = appendDistinct(wave, members)
		}
	}
	c.prober.measureServers(ctx, record.TopicID{}, wave)
	nearest := &message.Referrals{}
	for i, members := range candidates.Members {
		near := c.selectNear(slices.Clone(members))
		slices.SortFunc(near, func(a, b netip.AddrPort) int {
			return cmp.Compare(c.engine.GetPeer(a).RoundTrip, c.engine.GetPeer(b).RoundTrip)
		})
		if isMeasured[i] || len(near) >= count {
			nearest.Cohorts, nearest.Members = append(nearest.Cohorts, candidates.Cohorts[i]), append(nearest.Members, near[:min(len(near), count)])
		}
	}
	return nearest
}
