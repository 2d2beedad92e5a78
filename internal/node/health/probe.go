package health

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/discovery/resolver"
	"example.com/cohortnet/internal/node/read/seeker"
)

const (
	probeTimeout = 5 * time.Second
	// maxLookupsPerSeat bounds the lookups that a seat answers per ProbeInterval if every host of the
	// roster is observed. A larger roster gives each probe fewer topics, but at least one.
	maxLookupsPerSeat = 32
	// suspectSampleCount is a typical sample size, so that the probe fails where such samples do.
	suspectSampleCount = 50
)

// Prober looks up a few topics that stand for all.
type Prober struct {
	Resolver *resolver.Resolver
	// Seeker is separate from the user's, whose counters and caches it would otherwise change.
	Seeker *seeker.Seeker
	// TakeFailedTopic is that method of the user's seeker.
	TakeFailedTopic func() *record.TopicID

	// failedTopic made the previous probe fail.
	failedTopic atomic.Pointer[record.TopicID]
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
	countsByTopic := map[record.TopicID]int{}
	for _, topic := range drawTopics(header) {
		countsByTopic[topic] = 1
	}
	for _, suspect := range []*record.TopicID{p.failedTopic.Swap(nil), p.TakeFailedTopic()} {
		if suspect != nil {
			countsByTopic[*suspect] = suspectSampleCount
		}
	}
	lookups, ctx := errgroup.WithContext(ctx)
	for topic, count := range countsByTopic {
		lookups.Go(func() error {
			if _, err := p.Seeker.Sample(ctx, topic, seeker.SampleOptions{Count: count}); err != nil {
				p.failedTopic.CompareAndSwap(nil, &topic)
				return fmt.Errorf("cohort=%d: %w", resolver.FindRootCohort(header, topic), err)
			}
			return nil
		})
	}
	return lookups.Wait()
}

// drawTopics returns a topic of each cohort and one split topic, or as many of those as maxLookupsPerSeat allows.
func drawTopics(header *epoch.Header) (topics []record.TopicID) {
	seatCount := 0
	for index, cohort := range header.Cohorts {
		topics = append(topics, GetProbeTopic(index, len(header.Cohorts)))
		seatCount += cohort.Size
	}
	if splitTopics := header.Layout.ListSplitTopics(); len(splitTopics) > 0 {
		topics = append(topics, splitTopics[rand.N(len(splitTopics))])
	}
	rand.Shuffle(len(topics), func(i, j int) { topics[i], topics[j] = topics[j], topics[i] })
	allowedCount := max(1, seatCount*maxLookupsPerSeat/max(1, header.RosterSize))
	return topics[:min(len(topics), allowedCount)]
}

// GetProbeTopic returns the topic ID in the middle of the range of the cohort at index. The proof that
// this topic is empty carries the cohort's certificate.
func GetProbeTopic(index, cohortCount int) (topic record.TopicID) {
	binary.BigEndian.PutUint32(topic[:], uint32(uint64(2*index+1)<<31/uint64(cohortCount)))
	return topic
}
