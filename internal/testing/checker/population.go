package checker

import (
	"maps"
	"math/bits"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/cohortnet/internal/testing/history"
)

// baselineSeconds is the granularity of the intervals that have a baseline. It is a power of two.
const baselineSeconds = 16

// population is the liveness of all providers of a topic for one Interval.
type population struct {
	// saved holds the providers that a receipt puts in every complete snapshot. required adds the
	// running ones, except those in unsigned, which have no record that a snapshot could count.
	saved, required, unsigned, possible bitset
	// running holds the providers that were running and connected, which even a shard with a settled gap must list.
	running                            bitset
	requiredCount, requiredFaultyCount int
	possibleCount, possibleFaultyCount int
	lapsingCount                       int
}

// baseline is what the populations of all intervals within one long Interval have in common.
type baseline struct {
	// constant holds the providers whose state is the same in all of them, and changing lists the others.
	constant population
	changing []*provider
}

// getPopulation takes O(providers/64 + changing providers) for a new interval, and O(providers) for a new baseline.
func (t *Truth) getPopulation(topic *topic, interval Interval) *population {
	return computeOnce(&topic.populations, interval, func() *population {
		enclosing := Interval{interval.FirstSecond &^ (baselineSeconds - 1), interval.LastSecond | (baselineSeconds - 1)}
		common := computeOnce(&topic.baselines, enclosing, func() *baseline { return topic.computeBaseline(t.getIntervalBounds(enclosing)) })
		result := common.constant.clone()
		visibleAt, returnedAt := t.getIntervalBounds(interval)
		for _, provider := range common.changing {
			result.addProvider(provider, provider.getLiveness(visibleAt, returnedAt), provider.isRunning(visibleAt, returnedAt))
		}
		return result
	})
}

// precomputePopulations computes the population of each interval in tally, on all cores.
func (t *Truth) precomputePopulations(tally *Tally) {
	const intervalsPerTask = 16
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for name, topicTally := range tally.Topics {
		topic := t.getTopic(name)
		for intervals := range slices.Chunk(slices.Collect(maps.Keys(topicTally.Intervals)), intervalsPerTask) {
			group.Go(func() error {
				for _, interval := range intervals {
					t.getPopulation(topic, interval)
				}
				return nil
			})
		}
	}
	_ = group.Wait() // No task fails.
}

func (t *Truth) getIntervalBounds(interval Interval) (visibleAt, returnedAt history.Time) {
	return t.getVisibilityBounds(t.getTime(interval.FirstSecond), t.getTime(interval.LastSecond+1))
}

// computeOnce returns the value of key in cache, and calls compute only if it is absent.
func computeOnce[V any](cache *sync.Map, key Interval, compute func() V) V {
	cached, found := cache.Load(key)
	if !found {
		cached, _ = cache.LoadOrStore(key, sync.OnceValue(compute))
	}
	getValue, _ := cached.(func() V)
	return getValue()
}

// computeBaseline relies on monotonicity: a shorter interval admits a subset of a provider's records. So a provider
// stays required if all of those are live, and stays absent if none is counted.
func (t *topic) computeBaseline(visibleAt, returnedAt history.Time) *baseline {
	result := &baseline{constant: newPopulation(len(t.providers))}
	for _, provider := range t.providers {
		state, isRunning := provider.getLiveness(visibleAt, returnedAt), provider.isRunning(visibleAt, returnedAt)
		isEverRunning := slices.ContainsFunc(provider.inclusionPeriods, func(p period) bool { return p.start <= returnedAt && visibleAt < p.end })
		if state.required == state.possible && isRunning == isEverRunning {
			result.constant.addProvider(provider, state, isRunning)
		} else {
			result.changing = append(result.changing, provider)
		}
	}
	return result
}

func newPopulation(size int) population {
	return population{saved: newBitset(size), required: newBitset(size), unsigned: newBitset(size), possible: newBitset(size), running: newBitset(size)}
}

func (p *population) clone() *population {
	result := *p
	for _, set := range []*bitset{&result.saved, &result.required, &result.unsigned, &result.possible, &result.running} {
		*set = slices.Clone(*set)
	}
	return &result
}

func (p *population) addProvider(provider *provider, state liveness, isRunning bool) {
	if state.required {
		p.saved.add(provider.index)
	}
	if isRunning {
		p.running.add(provider.index)
	}
	if isRunning && !state.possible {
		p.unsigned.add(provider.index)
	}
	if state.required || isRunning && state.possible {
		p.required.add(provider.index)
		p.requiredCount++
		p.requiredFaultyCount += countIf(provider.faulty)
	}
	if state.possible {
		p.possible.add(provider.index)
		p.possibleCount++
		p.possibleFaultyCount += countIf(provider.faulty)
	}
	p.lapsingCount += countIf(state.lapsing)
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// bitset is a set of provider indexes.
type bitset []uint64

func newBitset(size int) bitset { return make(bitset, size/64+1) }

func (b bitset) add(index int) { b[index/64] |= 1 << (index % 64) }

func (b bitset) contains(index int) bool { return b[index/64]&(1<<(index%64)) != 0 }

// countRange returns the number of elements in [first, end).
func (b bitset) countRange(first, end int) int {
	count := bits.OnesCount64(b[end/64]&(1<<(end%64)-1)) - bits.OnesCount64(b[first/64]&(1<<(first%64)-1))
	for _, word := range b[first/64 : end/64] {
		count += bits.OnesCount64(word)
	}
	return count
}
