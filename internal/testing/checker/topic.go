package checker

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"maps"
	"math/bits"
	"slices"
	"sort"
	"sync"

	"example.com/cohortnet/internal/testing/history"
)

// topic is the ground truth about one topic.
type topic struct {
	name           string
	id             topicID
	providers      []*provider // ascending by position, then by key
	providersByKey map[publicKey]*provider
	populations    sync.Map // Interval to func() *population
	survivors      sync.Map // survivorKey to survivors
}

func newTopic(name string) *topic {
	return &topic{name: name, id: sha256.Sum256([]byte(name)), providersByKey: map[publicKey]*provider{}}
}

// indexProviders numbers the providers identically on every host that loads the same truth.
func (t *topic) indexProviders() {
	t.providers = slices.SortedFunc(maps.Values(t.providersByKey), func(a, b *provider) int {
		return cmp.Or(cmp.Compare(a.position, b.position), bytes.Compare(a.key[:], b.key[:]))
	})
	for index, provider := range t.providers {
		provider.index = index
		provider.sortWrites()
	}
}

// findFirstIndex returns the index of the first provider at or after position.
func (t *topic) findFirstIndex(position int) int {
	return sort.Search(len(t.providers), func(index int) bool { return t.providers[index].position >= position })
}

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

func (t *topic) computePopulation(visibleAt, returnedAt history.Time) *population {
	size := len(t.providers)
	result := &population{saved: newBitset(size), required: newBitset(size), unsigned: newBitset(size), possible: newBitset(size), running: newBitset(size)}
	for index, provider := range t.providers {
		state := provider.getLiveness(visibleAt, returnedAt)
		isRunning := provider.isRunning(visibleAt, returnedAt)
		if state.required {
			result.saved.add(index)
		}
		if isRunning {
			result.running.add(index)
		}
		if isRunning && !state.possible {
			result.unsigned.add(index)
		}
		if state.required || isRunning && state.possible {
			result.required.add(index)
			result.requiredCount++
			result.requiredFaultyCount += countIf(provider.faulty)
		}
		if state.possible {
			result.possible.add(index)
			result.possibleCount++
			result.possibleFaultyCount += countIf(provider.faulty)
		}
		result.lapsingCount += countIf(state.lapsing)
	}
	return result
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
