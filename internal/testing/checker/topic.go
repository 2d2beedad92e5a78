package checker

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"
	"sync"
)

// topic is the ground truth about one topic.
type topic struct {
	name           string
	id             topicID
	providers      []*provider // ascending by position, then by key
	providersByKey map[publicKey]*provider
	// firstIndexes holds the index of the first provider at or after each position.
	firstIndexes [positionCount + 1]int
	populations  sync.Map // Interval to func() *population
	baselines    sync.Map // Interval to func() *baseline
	survivors    sync.Map // survivorKey to survivors
}

func computeTopicID(name string) topicID { return sha256.Sum256([]byte(name)) }

func newTopic(name string) *topic {
	return &topic{name: name, id: computeTopicID(name), providersByKey: map[publicKey]*provider{}}
}

// indexProviders numbers the providers identically on every host that loads the same truth.
func (t *topic) indexProviders() {
	t.providers = slices.SortedFunc(maps.Values(t.providersByKey), func(a, b *provider) int {
		return cmp.Or(cmp.Compare(a.position, b.position), bytes.Compare(a.key[:], b.key[:]))
	})
	for index, provider := range t.providers {
		provider.index = index
		provider.sortWrites()
		t.firstIndexes[provider.position+1]++
	}
	for position := range positionCount {
		t.firstIndexes[position+1] += t.firstIndexes[position]
	}
}

// findFirstIndex returns the index of the first provider at or after position.
func (t *topic) findFirstIndex(position int) int { return t.firstIndexes[position] }
