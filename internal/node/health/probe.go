package health

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/discovery/resolver"
	"example.com/cohortnet/internal/node/read/seeker"
)

const (
	probeTimeout = 5 * time.Second
	// maxLookupsPerSeat bounds the lookups that a seat answers per ProbeInterval if every host of the
	// roster is observed, and again those of the members. A larger roster gives each probe fewer topics, but at least one.
	maxLookupsPerSeat = 32
	// suspectSampleCount is a typical sample size, so that the probe fails where such samples do.
	suspectSampleCount = 50
)

// Prober looks up a few topics that stand for all.
type Prober struct {
	Client   *rpc.Client
	Resolver *resolver.Resolver
	HasSeat  func() bool
	// Seeker is separate from the user's, whose counters and caches it would otherwise change.
	Seeker *seeker.Seeker
	// TakeFailedTopic is that method of the user's seeker.
	TakeFailedTopic func() *record.TopicID

	// failedTopic made the previous probe fail.
	failedTopic atomic.Pointer[record.TopicID]
	// unconfirmedCohorts holds the index of each cohort whose lookup in the latest probe has not succeeded.
	unconfirmedCohorts sync.Map
}

// RunProbe returns nil if all its lookups are complete. It repeats the latest failed lookup of the user,
// which by itself may only show a short deadline, and that of the previous probe.
func (p *Prober) RunProbe(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	header, err := p.Resolver.ResolveActiveHeader(ctx)
	if err != nil {
		return err
	}
	hasSeat := p.HasSeat()
	topics, probeTopics := drawTopics(header, hasSeat), ListProbeTopics(&header.Layout)
	countsByTopic := map[record.TopicID]int{}
	for _, topic := range topics {
		countsByTopic[topic] = 1
	}
	for _, suspect := range []*record.TopicID{p.failedTopic.Swap(nil), p.TakeFailedTopic()} {
		if suspect != nil {
			countsByTopic[*suspect] = suspectSampleCount
		}
	}
	p.unconfirmedCohorts.Clear()
	lookups, ctx := errgroup.WithContext(ctx)
	for topic, count := range countsByTopic {
		lookups.Go(func() error { return p.probeTopic(ctx, header, probeTopics, topic, count) })
	}
	if cohortCount := len(header.Cohorts); !hasSeat && len(topics) < cohortCount {
		p.querySuspects(ctx, cohortCount, func(index int) {
			lookups.Go(func() error { return p.probeTopic(ctx, header, probeTopics, probeTopics[index], 1) })
		})
	}
	return lookups.Wait()
}

func (p *Prober) probeTopic(ctx context.Context, header *epoch.Header, probeTopics []record.TopicID, topic record.TopicID, count int) error {
	index := slices.Index(probeTopics, topic)
	representsCohort := index >= 0
	if representsCohort {
		p.unconfirmedCohorts.Store(index, nil)
	} else {
		index = resolver.FindRootCohort(header, topic)
	}
	if _, err := p.Seeker.Sample(ctx, topic, seeker.SampleOptions{Count: count}); err != nil {
		p.failedTopic.CompareAndSwap(nil, &topic)
		return fmt.Errorf("cohort=%d: %w", index, err)
	}
	if representsCohort {
		p.unconfirmedCohorts.Delete(index)
	}
	return nil
}

// drawTopics returns a topic of each cohort and one split topic, or as many of those as maxLookupsPerSeat allows.
func drawTopics(header *epoch.Header, hasSeat bool) (topics []record.TopicID) {
	topics = ListProbeTopics(&header.Layout)
	seatCount := 0
	for _, cohort := range header.Cohorts {
		seatCount += cohort.Size
	}
	if splitTopics := header.Layout.ListSplitTopics(); len(splitTopics) > 0 {
		topics = append(topics, splitTopics[rand.N(len(splitTopics))])
	}
	rand.Shuffle(len(topics), func(i, j int) { topics[i], topics[j] = topics[j], topics[i] })
	allowedCount := max(1, seatCount*maxLookupsPerSeat/max(1, header.RosterSize))
	if hasSeat {
		allowedCount = max(allowedCount, maxLookupsPerSeat)
	}
	return topics[:min(len(topics), allowedCount)]
}
