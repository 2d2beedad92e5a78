package checker

import "math"

// TopicTally accumulates the complete, unfiltered samples of one topic.
//
// Under churn the history does not determine a snapshot's exact population. It
// does determine the required providers, which every admissible snapshot holds.
// A fair sampler treats those alike, so the tests condition on the number of
// draws that hit them, and need no assumption about the other providers.
type TopicTally struct {
	SampleCount int64 `json:"samples"`
	// DrawCounts holds, by provider index, the draws made while it was required.
	DrawCounts []int64 `json:"draw_counts"`
	// Intervals holds what is needed to compute the expectation of DrawCounts.
	Intervals map[Interval]*DrawMoments `json:"intervals"`
	// UntestedDrawCount counts draws of known providers that were not required.
	UntestedDrawCount int64 `json:"untested_draws"`

	Attackers         Counter `json:"attackers"`
	UntestedAttackers Counter `json:"untested_attackers"`
	// Captures counts samples of which more than a third are attackers.
	Captures Counter `json:"captures"`
	// CaptureLimit is Captures with the binomial expectation for a split topic.
	// There the exact rate depends on how the attackers fall into shards, and
	// can slightly exceed the hypergeometric one.
	CaptureLimit Counter `json:"capture_limit"`
	// Overlap counts providers shared with the preceding sample of any seeker,
	// and SeekerOverlap those shared with that of the same seeker.
	Overlap       Counter `json:"overlap"`
	SeekerOverlap Counter `json:"seeker_overlap"`
	// Replacements counts sweeps in which a shard deviates by more than one provider.
	Replacements      Counter `json:"replacements"`
	MaxShardDeviation float64 `json:"max_shard_deviation"`
	MaxShardCount     int     `json:"max_shard_count"`
}

// DrawMoments holds the sums, over samples, of the number of required providers
// drawn and of its square.
type DrawMoments struct {
	Sum       int `json:"sum"`
	SquareSum int `json:"squares"`
}

func (m *DrawMoments) merge(other *DrawMoments) {
	m.Sum += other.Sum
	m.SquareSum += other.SquareSum
}

// allocate makes t ready for a topic with providerCount providers.
func (t *TopicTally) allocate(providerCount int) {
	if t.Intervals == nil {
		t.Intervals = map[Interval]*DrawMoments{}
	}
	t.DrawCounts = append(t.DrawCounts, make([]int64, max(0, providerCount-len(t.DrawCounts)))...)
}

func (t *TopicTally) merge(other *TopicTally) {
	t.allocate(len(other.DrawCounts))
	for index, drawCount := range other.DrawCounts {
		t.DrawCounts[index] += drawCount
	}
	mergeEntries(t.Intervals, other.Intervals, (*DrawMoments).merge)
	t.mergeTotals(other)
}

// mergeTotals merges the fields that are meaningful across topics.
func (t *TopicTally) mergeTotals(other *TopicTally) {
	t.SampleCount += other.SampleCount
	t.UntestedDrawCount += other.UntestedDrawCount
	t.Attackers.merge(&other.Attackers)
	t.UntestedAttackers.merge(&other.UntestedAttackers)
	t.Captures.merge(&other.Captures)
	t.CaptureLimit.merge(&other.CaptureLimit)
	t.Overlap.merge(&other.Overlap)
	t.SeekerOverlap.merge(&other.SeekerOverlap)
	t.Replacements.merge(&other.Replacements)
	t.MaxShardDeviation = max(t.MaxShardDeviation, other.MaxShardDeviation)
	t.MaxShardCount = max(t.MaxShardCount, other.MaxShardCount)
}

// sampleSeries selects the samples of a topic by one seeker or by all seekers.
type sampleSeries struct {
	topic      *topic
	seeker     int
	allSeekers bool
}

// previousSamples holds the provider indexes of the latest sample of each series.
type previousSamples map[sampleSeries][]int

func (c *lookupCheck) tallyFairness(interval Interval, population *population, tally *TopicTally, previous previousSamples) {
	tally.allocate(len(c.topic.providers))
	tally.SampleCount++
	tested := make([]int, 0, len(c.records))
	var testedFaultyCount, untestedCount, untestedFaultyCount int
	for _, record := range c.records {
		switch provider := record.provider; {
		case provider == nil || provider.topic != c.topic:
		case population.required.contains(provider.index):
			tested = append(tested, provider.index)
			tally.DrawCounts[provider.index]++
			testedFaultyCount += countIf(provider.faulty)
		default:
			untestedCount++
			untestedFaultyCount += countIf(provider.faulty)
		}
	}
	getOrCreate(tally.Intervals, interval).merge(&DrawMoments{Sum: len(tested), SquareSum: len(tested) * len(tested)})
	attackerShare := divide(population.requiredFaultyCount, population.requiredCount)
	tally.Attackers.addTrials(testedFaultyCount, len(tested), attackerShare)
	tally.UntestedDrawCount += int64(untestedCount)
	tally.UntestedAttackers.addTrials(untestedFaultyCount, untestedCount,
		divide(population.possibleFaultyCount-population.requiredFaultyCount, population.possibleCount-population.requiredCount))

	threshold := len(c.records)/3 + 1 - untestedFaultyCount
	probability := computeHypergeometricTail(population.requiredCount, population.requiredFaultyCount, len(tested), threshold)
	tally.Captures.addTrials(countIf(testedFaultyCount >= threshold), 1, probability)
	if len(c.Shards) > 1 {
		// Stratification narrows the distribution, so the binomial bounds its tail
		// only from one above the mean (Hoeffding's theorem on independent trials).
		threshold = max(threshold, int(math.Ceil(float64(len(tested))*attackerShare))+1)
		probability = computeBinomialTail(len(tested), attackerShare, threshold)
	}
	tally.CaptureLimit.addTrials(countIf(testedFaultyCount >= threshold), 1, probability)
	c.tallyOverlaps(tested, population, tally, previous)
}

func (c *lookupCheck) tallyOverlaps(tested []int, population *population, tally *TopicTally, previous previousSamples) {
	drawn := newBitset(len(c.topic.providers))
	for _, index := range tested {
		drawn.add(index)
	}
	tallyOverlap := func(series sampleSeries, overlap *Counter) {
		var eligibleCount, sharedCount int
		for _, index := range previous[series] {
			eligibleCount += countIf(population.required.contains(index))
			sharedCount += countIf(drawn.contains(index))
		}
		overlap.addTrials(sharedCount, eligibleCount, min(1, divide(len(tested), population.requiredCount)))
		previous[series] = tested
	}
	tallyOverlap(sampleSeries{topic: c.topic, allSeekers: true}, &tally.Overlap)
	tallyOverlap(sampleSeries{topic: c.topic, seeker: c.Seeker}, &tally.SeekerOverlap)
}
