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
	// A replica serves firstLookupsPerReplica first lookups per second within the load for which it is provisioned.
	firstLookupsPerReplica = 1.0
	// The first 1/parentDivisor of a region's replicas send the updates of all others.
	parentDivisor = 4
	// A region gets foreignQuota servers of an introduction if another authority is nearer to it by more than firstReplyMargin.
	foreignQuota     = 2
	firstReplyMargin = 16 * time.Millisecond / message.RoundTripUnit
)

// regionSurvey is what an authority has found of the replicas of one region. It is immutable.
type regionSurvey struct {
	// running holds replicas that had bandwidth to spare, oldest first.
	running []surveyedReplica
	// unfit holds the other candidates of the latest survey.
	unfit []netip.AddrPort
	// replicaCount is the median of the candidates' counts, and roundTrip that of their round trips.
	replicaCount int
	roundTrip    uint8
}

type surveyedReplica struct {
	address    netip.AddrPort
	surveyedAt time.Time
}

// topicSurvey holds the latest survey of each region of one topic. Server.mutex guards it, but the elements of regions are immutable.
type topicSurvey struct {
	regions []regionSurvey
	// From renewsAt, a request sets isDue. It stays set until the next survey starts.
	renewsAt time.Time
	isDue    bool
	// requestCount introductions have been requested since countedSince, the start of the latest survey.
	requestCount int
	countedSince time.Time
	// previousRate is that of the requests between the latest two surveys.
	previousRate float64
}

// estimateRequestRate returns the introductions per second.
func (t *topicSurvey) estimateRequestRate() float64 {
	return max(t.previousRate, float64(t.requestCount)/max(time.Since(t.countedSince), listingLifetime).Seconds())
}

func getRegionSurvey(regions []regionSurvey, region int) regionSurvey {
	if region >= len(regions) {
		return regionSurvey{}
	}
	return regions[region]
}

// recordRequest counts one introduction to topic, and makes its next survey due. It requires s.mutex.
func (s *Server) recordRequest(topic record.TopicID) {
	survey, isKnown := s.surveys.Get(topic)
	if !isKnown {
		survey = &topicSurvey{countedSince: time.Now()}
		s.surveys.Add(topic, survey)
	}
	if survey.requestCount++; !survey.isDue && !time.Now().Before(survey.renewsAt) {
		survey.isDue = true
		select {
		case s.surveyDue <- struct{}{}:
		default:
		}
	}
}

// takeDueSurvey returns the due topic with the most requests since its last survey, or a nil survey. In the order
// of arrival, a hot topic would wait for all other split topics, each of which takes a second or more.
func (s *Server) takeDueSurvey() (topic record.TopicID, survey *topicSurvey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, key := range s.surveys.Keys() {
		if candidate, _ := s.surveys.Peek(key); candidate.isDue && (survey == nil || candidate.requestCount > survey.requestCount) {
			topic, survey = key, candidate
		}
	}
	if survey != nil {
		survey.previousRate = 0
		*survey = topicSurvey{regions: survey.regions, previousRate: survey.estimateRequestRate(), renewsAt: time.Now().Add(surveyLifetime), countedSince: time.Now()}
	}
	return topic, survey
}

// runSurveys returns after ctx has ended.
func (s *Server) runSurveys(ctx context.Context) {
	for ctx.Err() == nil {
		topic, survey := s.takeDueSurvey()
		if survey == nil {
			select {
			case <-ctx.Done():
			case <-s.surveyDue:
			}
		} else if regions := s.surveyTopic(ctx, topic, survey.regions); regions != nil { // Only this goroutine modifies survey.regions.
			s.mutex.Lock()
			survey.regions, survey.renewsAt, survey.isDue = regions, time.Now().Add(surveyInterval), false
			s.mutex.Unlock()
		}
	}
}

// surveyTopic returns the successors of previous, or nil if topic has no lists.
func (s *Server) surveyTopic(ctx context.Context, topic record.TopicID, previous []regionSurvey) []regionSurvey {
	header := s.config.Resolver.FindReadHeader(epoch.GetRootShard(topic), s.config.Now().UnixMilli())
	if header == nil {
		return nil
	}
	set := resolver.FindReplicaSet(header, topic)
	if set == nil {
		return nil
	}
	regions := make([]regionSurvey, len(set.Lists))
	var surveys sync.WaitGroup
	for _, region := range set.ListRegions(-1) {
		candidates := set.GetCandidates(s.config.Resolver.Lists(), region, 0, max(getRegionSurvey(previous, region).replicaCount, set.ReserveCount))
		if candidates = resolver.SampleAddresses(candidates, surveyedCount); s.roundTrips.limiter.WaitN(ctx, len(candidates)) == nil {
			surveys.Go(func() {
				survey := s.surveyRegion(ctx, topic, candidates, getRegionSurvey(previous, region))
				// Beyond the prefix, mostly liars claim to run.
				prefix := set.GetCandidates(s.config.Resolver.Lists(), region, 0, max(survey.replicaCount, set.ReserveCount))
				survey.running = slices.DeleteFunc(survey.running, func(replica surveyedReplica) bool { return !slices.Contains(prefix, replica.address) })
				regions[region] = survey
			})
		}
	}
	surveys.Wait()
	return regions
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
		if err != nil || !status.ServesRecords || status.BitsPerSecond > 0 {
			survey.unfit = append(survey.unfit, candidates[index])
		} else {
			survey.running = append(survey.running, surveyedReplica{candidates[index], sentAt})
		}
		if err != nil {
			return
		}
		// An idle candidate votes 0. If it abstained, liars would be the majority of a prefix that they have inflated.
		roundTrips, counts = append(roundTrips, epoch.QuantizeRoundTrip(time.Since(sentAt))), append(counts, int(status.ReplicaCount))
	})
	if slices.Sort(counts); len(counts) > 0 {
		survey.replicaCount = counts[len(counts)/2]
	}
	if len(roundTrips) > 0 {
		survey.roundTrip = roundTrips[len(roundTrips)/2]
	}
	if 2*len(survey.running) < len(candidates) {
		survey.running, survey.unfit = nil, nil // Those that claim spare bandwidth in an overload or an outage are mostly liars.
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
// The surveys cover only a few dozen replicas, so if those are fewer than minCount, it adds the prefix too, as far as possible without the tree's parents.
func (s *Server) listStripeServers(set *resolver.ReplicaSet, region int, surveyed regionSurvey, minCount int) (servers [][]netip.AddrPort) {
	isRunning := map[netip.AddrPort]bool{}
	for _, replica := range surveyed.running {
		isRunning[replica.address] = time.Since(replica.surveyedAt) < 2*surveyLifetime
	}
	candidates := set.GetCandidates(s.config.Resolver.Lists(), region, 0, max(surveyed.replicaCount, set.ReserveCount))
	prefix := candidates[:min(len(candidates), max(surveyed.replicaCount, set.BaseCount))]
	if len(surveyed.running) < minCount {
		for _, replica := range prefix[max(min(len(prefix)/parentDivisor, len(prefix)-minCount), 0):] {
			isRunning[replica] = !slices.Contains(surveyed.unfit, replica)
		}
	}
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
	survey, isKnown := s.surveys.Peek(topic)
	if !isKnown {
		survey = &topicSurvey{}
	}
	minCount := int(survey.estimateRequestRate() / firstLookupsPerReplica / float64(set.CountRegions()))
	ownIndex := slices.IndexFunc(s.config.Resolver.GetAuthorities(), func(authority epoch.Authority) bool { return authority.Key == record.GetPublicKey(s.config.Key) })
	var nearest []int
	for _, region := range set.ListRegions(-1) {
		surveyed := getRegionSurvey(survey.regions, region)
		if surveyed.roundTrip == 0 && ownIndex >= 0 && ownIndex < len(set.Regions[region]) {
			surveyed.roundTrip = set.Regions[region][ownIndex]
		}
		listing := regionListing{roundTrip: surveyed.roundTrip, quota: min(foreignQuota, message.MaxIntroducedCount/set.CountRegions())}
		listing.servers = s.listStripeServers(set, region, surveyed, minCount)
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
