package introduction

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

const (
	// While a topic is requested, its replicas are surveyed every surveyInterval: surveyedCount random ones of each region.
	surveyInterval = 3 * time.Second
	surveyedCount  = 24
	// The results of a survey count for surveyLifetime.
	surveyLifetime = 10 * time.Second
	// maxSurveyCount topics are surveyed, which takes up to measurementsPerSecond calls.
	maxSurveyCount = 64
	// A region gets foreignQuota servers of an introduction if another authority is nearer to it by more than firstReplyMargin.
	foreignQuota     = 2
	firstReplyMargin = 16 * time.Millisecond / message.RoundTripUnit
)

// regionSurvey is what an authority has found of the replicas of one region. It is immutable.
type regionSurvey struct {
	// running holds replicas that had bandwidth to spare, oldest first.
	running []surveyedReplica
	// replicaCount is the median of the candidates' counts, and roundTrip that of their round trips.
	replicaCount int
	roundTrip    uint8
}

type surveyedReplica struct {
	address    netip.AddrPort
	surveyedAt time.Time
}

// topicSurvey holds the latest survey of each region of one topic. It is immutable.
type topicSurvey struct {
	regions  []regionSurvey
	renewsAt time.Time
}

func (t *topicSurvey) getRegion(region int) regionSurvey {
	if region >= len(t.regions) {
		return regionSurvey{}
	}
	return t.regions[region]
}

// requestSurvey returns the latest survey of topic, which can be empty, and queues another if that is due. It requires s.mutex.
func (s *Server) requestSurvey(topic record.TopicID) topicSurvey {
	survey, _ := s.surveys.Get(topic)
	if now := time.Now(); now.After(survey.renewsAt) {
		select {
		case s.surveyQueue <- topic:
			s.surveys.Add(topic, topicSurvey{survey.regions, now.Add(surveyLifetime)})
		default: // The next request queues it.
		}
	}
	return survey
}

// runSurveys returns after ctx has ended.
func (s *Server) runSurveys(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case topic := <-s.surveyQueue:
			s.surveyTopic(ctx, topic)
		}
	}
}

func (s *Server) surveyTopic(ctx context.Context, topic record.TopicID) {
	header := s.config.Resolver.FindReadHeader(epoch.GetRootShard(topic), s.config.Now().UnixMilli())
	if header == nil {
		return
	}
	set := resolver.FindReplicaSet(header, topic)
	if set == nil {
		return
	}
	previous, _ := s.surveys.Peek(topic)
	regions := make([]regionSurvey, len(set.Lists))
	var surveys sync.WaitGroup
	for _, region := range set.ListRegions(-1) {
		candidates := set.GetCandidates(s.config.Resolver.Lists(), region, 0, max(previous.getRegion(region).replicaCount, set.ReserveCount))
		if candidates = resolver.SampleAddresses(candidates, surveyedCount); s.roundTrips.limiter.WaitN(ctx, len(candidates)) == nil {
			surveys.Go(func() {
				survey := s.surveyRegion(ctx, topic, candidates, previous.getRegion(region))
				// Beyond the prefix, mostly liars claim to run.
				prefix := set.GetCandidates(s.config.Resolver.Lists(), region, 0, max(survey.replicaCount, set.ReserveCount))
				survey.running = slices.DeleteFunc(survey.running, func(replica surveyedReplica) bool { return !slices.Contains(prefix, replica.address) })
				regions[region] = survey
			})
		}
	}
	surveys.Wait()
	s.surveys.Add(topic, topicSurvey{regions, time.Now().Add(surveyInterval)})
}

// surveyRegion returns the successor of previous. Each of candidates has one vote, so liars gain only the share of the honest ones that are busy.
func (s *Server) surveyRegion(ctx context.Context, topic record.TopicID, candidates []netip.AddrPort, previous regionSurvey) regionSurvey {
	ctx, cancel := context.WithTimeout(transport.WithCallOptions(ctx, transport.CallOptions{SmallResponse: true, MinTimeout: measurementTimeout}), measurementTimeout)
	defer cancel()
	sentAt := time.Now()
	survey := regionSurvey{running: slices.DeleteFunc(slices.Clone(previous.running), func(replica surveyedReplica) bool {
		return sentAt.Sub(replica.surveyedAt) > surveyLifetime || slices.Contains(candidates, replica.address)
	})}
	var counts []int
	var roundTrips []uint8 // ascending
	rpc.DescribeReplica.CallEach(ctx, s.config.Client, candidates, &message.ServerProbe{Topic: topic}, func(index int, status *message.ReplicaStatus, err error) {
		if err != nil {
			return
		}
		// An idle candidate votes 0. If it abstained, liars would be the majority of a prefix that they have inflated.
		roundTrips, counts = append(roundTrips, epoch.QuantizeRoundTrip(time.Since(sentAt))), append(counts, int(status.ReplicaCount))
		if status.ServesRecords && status.BitsPerSecond == 0 {
			survey.running = append(survey.running, surveyedReplica{candidates[index], sentAt})
		}
	})
	if slices.Sort(counts); len(counts) > 0 {
		survey.replicaCount = counts[len(counts)/2]
	}
	if len(roundTrips) > 0 {
		survey.roundTrip = roundTrips[len(roundTrips)/2]
	}
	if 2*len(survey.running) < len(candidates) {
		survey.running = nil // Those that claim spare bandwidth in an overload or an outage are mostly liars.
	}
	return survey
}

// regionListing holds the servers of one region from which each introduction draws quota.
type regionListing struct {
	// servers holds those of each stripe, in the order of the stripes' first candidates.
	servers   [][]netip.AddrPort
	roundTrip uint8
	quota     int
}

// drawServers returns up to l.quota distinct servers for the indexes from start of an interleaved list.
func (l *regionListing) drawServers(start int) (drawn []netip.AddrPort) {
	stripeCount := len(l.servers)
	samples := make([][]netip.AddrPort, stripeCount)
	for index := start; index < start+l.quota; index++ {
		if index-start < stripeCount {
			samples[index%stripeCount] = resolver.SampleAddresses(l.servers[index%stripeCount], (l.quota+stripeCount-1)/stripeCount)
		}
		if (index-start)/stripeCount == len(samples[index%stripeCount]) {
			break
		}
		drawn = append(drawn, samples[index%stripeCount][(index-start)/stripeCount])
	}
	return drawn
}

// listStripeServers returns regionListing.servers: the running replicas of each stripe of region or, for lack of those, its active prefix.
func (s *Server) listStripeServers(set *resolver.ReplicaSet, region int, surveyed regionSurvey) (servers [][]netip.AddrPort) {
	isRunning := map[netip.AddrPort]bool{}
	for _, replica := range surveyed.running {
		isRunning[replica.address] = time.Since(replica.surveyedAt) < 2*surveyLifetime
	}
	candidates := set.GetCandidates(s.config.Resolver.Lists(), region, 0, max(surveyed.replicaCount, set.ReserveCount))
	prefix := candidates[:min(len(candidates), max(surveyed.replicaCount, set.BaseCount))]
	depth := s.config.Resolver.SelectReferralDepth(set)
	for index := range 1 << depth {
		stripe := epoch.GetCandidateStripe(index, depth)
		running := slices.DeleteFunc(slices.Clone(resolver.SelectStripe(candidates, stripe)), func(replica netip.AddrPort) bool { return !isRunning[replica] })
		if len(running) == 0 {
			running = resolver.SelectStripe(prefix, stripe)
		}
		servers = append(servers, running)
	}
	return servers
}

// listRegions returns the running replicas of each region of set or, for lack of those, its active prefix. A client starts with the
// first introduction that arrives, so the regions for which this is the nearest authority get most of the servers. It requires s.mutex.
func (s *Server) listRegions(topic record.TopicID, set *resolver.ReplicaSet) (listings []regionListing) {
	survey := s.requestSurvey(topic)
	ownIndex := slices.IndexFunc(s.config.Resolver.GetAuthorities(), func(authority epoch.Authority) bool { return authority.Key == record.GetPublicKey(s.config.Key) })
	var nearest []int
	for _, region := range set.ListRegions(-1) {
		surveyed := survey.getRegion(region)
		if surveyed.roundTrip == 0 && ownIndex >= 0 && ownIndex < len(set.Regions[region]) {
			surveyed.roundTrip = set.Regions[region][ownIndex]
		}
		listing := regionListing{roundTrip: surveyed.roundTrip, quota: min(foreignQuota, message.MaxIntroducedCount/set.CountRegions())}
		listing.servers = s.listStripeServers(set, region, surveyed)
		isNearer := func(other uint8) bool {
			return other != 0 && int(other)+int(firstReplyMargin) < int(surveyed.roundTrip)
		}
		if !slices.ContainsFunc(set.Regions[region], isNearer) {
			nearest = append(nearest, len(listings))
		}
		listings = append(listings, listing)
	}
	for index := range message.MaxIntroducedCount - len(listings)*listings[0].quota {
		if len(nearest) > 0 {
			listings[nearest[index%len(nearest)]].quota++
		} else {
			listings[index%len(listings)].quota++
		}
	}
	return listings
}
