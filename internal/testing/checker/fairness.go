package checker

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
)

// FalseFailureProbability bounds the probability that a run of a fair sampler
// fails any statistical check. It is divided equally among the run's tests.
const FalseFailureProbability = 1e-4

// Fairness holds the statistics of the complete, unfiltered samples of one topic or of all topics.
type Fairness struct {
	Topic       string `json:"topic,omitempty"`
	SampleCount int64  `json:"sample_count"`
	// TestedDrawFraction is the share of draws that hit required providers.
	TestedDrawFraction float64       `json:"tested_draw_fraction"`
	AttackerShare      AttackerShare `json:"attacker_share"`
	// Captures counts samples of which more than a third are attackers (17 of
	// 50), beside the hypergeometric expectation.
	Captures      Counter `json:"captures"`
	CaptureZScore float64 `json:"capture_z_score"`
	OverlapZScore float64 `json:"overlap_z_score"`
	MaxShardCount int     `json:"max_shard_count"`
	// MaxShardDeviation is the largest distance, in providers, of any shard from its share in any sweep.
	MaxShardDeviation float64 `json:"max_shard_deviation"`
	// MaxPrefixErrorPoints is the largest error of any prefix's share of all draws, in percentage points.
	MaxPrefixErrorPoints float64 `json:"max_prefix_error_points,omitempty"`
	// ChiSquare is nil if too few providers were drawn often enough.
	ChiSquare *ChiSquare `json:"chi_square"`
}

// AttackerShare compares the attackers' share of all sampled providers with
// their share of the populations from which these were drawn.
type AttackerShare struct {
	Sample     float64 `json:"sample"`
	Population float64 `json:"population"`
}

type hypothesisTest struct {
	check       CheckName
	pValue      float64
	description string
}

// testFamily collects the tests of a run, so that they share one significance level.
type testFamily []hypothesisTest

// addCounter skips a counter that can neither vary nor has deviated.
func (f *testFamily) addCounter(check CheckName, subject string, counter Counter, computePValue func(*Counter) float64) {
	if counter.Variance > 0 || counter.Observed != counter.Expected {
		*f = append(*f, hypothesisTest{check, computePValue(&counter),
			fmt.Sprintf("%s: observed=%.0f, expected=%.1f, zScore=%.1f", subject, counter.Observed, counter.Expected, counter.ComputeZScore())})
	}
}

// reportFailures applies the Bonferroni correction.
func (f *testFamily) reportFailures(violations Violations) {
	significance := FalseFailureProbability / float64(len(*f))
	for _, test := range *f {
		if test.pValue < significance {
			violations.addf(test.check, "%s, pValue=%.2g, significance=%.2g", test.description, test.pValue, significance)
		}
	}
}

// evaluateFairness tests each topic, and all topics pooled, which detects a bias too small to show in any one.
func (t *Truth) evaluateFairness(tally *Tally, report *Report) {
	t.precomputePopulations(tally)
	var family testFamily
	var pooled TopicTally
	var pooledProviders []Counter
	for name, topicTally := range tally.Topics {
		topic, subject := t.getTopic(name), fmt.Sprintf("topic=%q", name)
		providers, meanPopulation := t.computeProviderCounters(topic, topicTally)
		fairness := family.addSampleTests(subject, topicTally, providers, divide(meanPopulation, topicTally.MaxShardCount))
		fairness.Topic = name
		fairness.MaxPrefixErrorPoints = family.addPrefixTests(subject, topic, providers, topicTally.MaxShardCount)
		report.Topics = append(report.Topics, fairness)
		pooled.mergeTotals(topicTally)
		pooledProviders = append(pooledProviders, providers...)
	}
	slices.SortFunc(report.Topics, func(a, b Fairness) int {
		return cmp.Or(cmp.Compare(b.SampleCount, a.SampleCount), cmp.Compare(a.Topic, b.Topic))
	})
	const smallestStratumSize = 2
	report.Fairness = family.addSampleTests("all topics", &pooled, pooledProviders, smallestStratumSize)
	report.AttackerShare = report.Fairness.AttackerShare
	family.addPartialTests(tally.Partials)
	report.Checked.StatisticalTestCount = len(family)
	family.reportFailures(report.Violations)
}

// computeProviderCounters returns each provider's draws with their expectation,
// and the mean number of required providers. A sample that draws m of n
// required providers holds each of them with probability m/n.
func (t *Truth) computeProviderCounters(topic *topic, tally *TopicTally) (counters []Counter, meanPopulation float64) {
	counters = make([]Counter, len(topic.providers))
	for index := range min(len(counters), len(tally.DrawCounts)) {
		counters[index].Observed = float64(tally.DrawCounts[index])
	}
	var weightedSum, drawCount int
	for interval, moments := range tally.Intervals {
		population := t.getPopulation(topic, interval)
		expected := divide(moments.Sum, population.requiredCount)
		variance := max(0, expected-divide(moments.SquareSum, population.requiredCount*population.requiredCount))
		for index := range counters {
			if population.required.contains(index) {
				counters[index].merge(&Counter{Expected: expected, Variance: variance})
			}
		}
		weightedSum += moments.Sum * population.requiredCount
		drawCount += moments.Sum
	}
	return counters, divide(weightedSum, drawCount)
}

func (f *testFamily) addSampleTests(subject string, tally *TopicTally, providers []Counter, stratumSize float64) Fairness {
	f.addCounter(CheckAttackerShare, subject, tally.Attackers, (*Counter).computeTwoSidedPValue)
	f.addCounter(CheckCaptureRate, subject, tally.CaptureLimit, (*Counter).computeUpperPValue)
	f.addCounter(CheckIndependence, subject+", consecutive samples", tally.Overlap, (*Counter).computeTwoSidedPValue)
	f.addCounter(CheckIndependence, subject+", samples of one seeker", tally.SeekerOverlap, (*Counter).computeTwoSidedPValue)
	f.addCounter(CheckReplacementRate, subject, tally.Replacements, (*Counter).computeUpperPValue)
	f.addOutlierTest(subject, providers)
	chiSquare := computeChiSquare(providers, stratumSize)
	if chiSquare != nil {
		*f = append(*f, hypothesisTest{CheckProviderUniformity, chiSquare.PValue,
			fmt.Sprintf("%s: chiSquare=%.1f, providerCount=%d", subject, chiSquare.Statistic, chiSquare.ProviderCount)})
	}
	testedCount := sumCounters(providers).Observed
	drawCount := testedCount + float64(tally.UntestedDrawCount)
	attackers := sumCounters([]Counter{tally.Attackers, tally.UntestedAttackers})
	return Fairness{
		SampleCount:        tally.SampleCount,
		TestedDrawFraction: divide(testedCount, drawCount),
		AttackerShare:      AttackerShare{Sample: divide(attackers.Observed, drawCount), Population: divide(attackers.Expected, drawCount)},
		Captures:           tally.Captures,
		CaptureZScore:      tally.Captures.ComputeZScore(),
		OverlapZScore:      tally.Overlap.ComputeZScore(),
		MaxShardCount:      tally.MaxShardCount,
		MaxShardDeviation:  tally.MaxShardDeviation,
		ChiSquare:          chiSquare,
	}
}

// addOutlierTest tests the most extreme provider. The chi-square test is
// insensitive to a single provider that is hidden or preferred.
func (f *testFamily) addOutlierTest(subject string, providers []Counter) {
	if len(providers) == 0 {
		return
	}
	outlier := slices.MinFunc(providers, func(a, b Counter) int {
		return cmp.Compare(a.computeTwoSidedPValue(), b.computeTwoSidedPValue())
	})
	f.addCounter(CheckProviderUniformity, subject+", most extreme provider", outlier, func(counter *Counter) float64 {
		return float64(len(providers)) * counter.computeTwoSidedPValue()
	})
}

// addPrefixTests tests the prefixes of each depth down to that of shardCount
// shards, and at least two, and returns the largest error in percentage points.
func (f *testFamily) addPrefixTests(subject string, topic *topic, providers []Counter, shardCount int) (maxErrorPoints float64) {
	drawCount := sumCounters(providers).Observed
	for prefixCount := 4; prefixCount <= min(max(16, 4*shardCount-1), positionCount); prefixCount *= 4 {
		width := positionCount / prefixCount
		for ordinal := range prefixCount {
			counter := sumCounters(providers[topic.findFirstIndex(ordinal*width):topic.findFirstIndex((ordinal+1)*width)])
			prefix := strconv.FormatInt(int64(prefixCount+ordinal), 4)[1:]
			f.addCounter(CheckPrefixShare, fmt.Sprintf("%s prefix=%q", subject, prefix), counter, (*Counter).computeTwoSidedPValue)
			maxErrorPoints = max(maxErrorPoints, 100*divide(math.Abs(counter.Observed-counter.Expected), drawCount))
		}
	}
	return maxErrorPoints
}

func sumCounters(counters []Counter) (sum Counter) {
	for index := range counters {
		sum.merge(&counters[index])
	}
	return sum
}
