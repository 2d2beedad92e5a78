package sampling

import "sort"

// Position addresses one live record of a pinned snapshot.
type Position struct {
	// Shard is an index into the snapshot's shard list.
	Shard int
	// Rank is the index among the shard's live records, in key order.
	Rank uint64
}

// Sequence is a random permutation of all positions of a snapshot. It is
// evaluated lazily: n positions take O(n) memory, whatever the population.
//
// Every position is equally likely at every index of the permutation.
type Sequence struct {
	random     generator
	shardEnds  []uint64            // shardEnds[i] is the population of shards 0 to i.
	stratified []uint64            // topic-wide ranks that open the permutation
	nextIndex  int                 // index into stratified
	emitted    map[uint64]struct{} // stratified as a set; built when the tail starts
	tail       permutation
}

// NewSequence returns the permutation that seed selects for shards with the
// populations shardCounts. Among its first stratifiedCount positions, each shard
// is within one position of its exact share. The other positions follow in
// uniformly random order.
func NewSequence(seed Seed, shardCounts []uint64, stratifiedCount int) *Sequence {
	sequence := &Sequence{shardEnds: make([]uint64, len(shardCounts))}
	sequence.random.stream.Seed(seed)
	var population uint64
	for shard, shardCount := range shardCounts {
		population += shardCount
		sequence.shardEnds[shard] = population
	}
	if stratifiedCount > 0 && population > 0 {
		sequence.drawStratified(shardCounts, population, min(uint64(stratifiedCount), population))
	}
	sequence.tail.reset(population)
	return sequence
}

// drawStratified draws each shard's allocation without replacement. It shuffles
// the result, so that the order of a sample does not depend on prefixes.
func (s *Sequence) drawStratified(shardCounts []uint64, population, sampleSize uint64) {
	s.stratified = make([]uint64, 0, sampleSize)
	ranks := permutation{moved: make(map[uint64]uint64, sampleSize/uint64(len(shardCounts)))}
	for shard, drawCount := range allocateSample(&s.random, shardCounts, population, sampleSize) {
		ranks.reset(shardCounts[shard])
		shardStart := s.shardEnds[shard] - shardCounts[shard]
		for range drawCount {
			s.stratified = append(s.stratified, shardStart+ranks.drawNext(&s.random))
		}
	}
	for last := sampleSize - 1; last > 0; last-- {
		other := s.random.drawBelow(last + 1)
		s.stratified[last], s.stratified[other] = s.stratified[other], s.stratified[last]
	}
}

// Next returns the next position, or false after the last one.
func (s *Sequence) Next() (Position, bool) {
	if s.nextIndex < len(s.stratified) {
		s.nextIndex++
		return s.locateRank(s.stratified[s.nextIndex-1]), true
	}
	if s.emitted == nil {
		s.emitted = make(map[uint64]struct{}, len(s.stratified))
		for _, topicRank := range s.stratified {
			s.emitted[topicRank] = struct{}{}
		}
	}
	for s.tail.remaining > 0 {
		topicRank := s.tail.drawNext(&s.random)
		if _, isDuplicate := s.emitted[topicRank]; !isDuplicate {
			return s.locateRank(topicRank), true
		}
	}
	return Position{}, false
}

// locateRank converts a topic-wide rank to a position.
func (s *Sequence) locateRank(topicRank uint64) Position {
	shard := sort.Search(len(s.shardEnds), func(i int) bool { return s.shardEnds[i] > topicRank })
	if shard > 0 {
		topicRank -= s.shardEnds[shard-1]
	}
	return Position{Shard: shard, Rank: topicRank}
}

// permutation is a Fisher-Yates shuffle of [0, size) that stores only the
// elements that were moved.
type permutation struct {
	remaining uint64
	moved     map[uint64]uint64
}

func (p *permutation) reset(size uint64) {
	p.remaining = size
	clear(p.moved)
}

// drawNext removes and returns a uniformly chosen element. remaining must be positive.
func (p *permutation) drawNext(random *generator) uint64 {
	if p.moved == nil {
		p.moved = make(map[uint64]uint64)
	}
	index := random.drawBelow(p.remaining)
	element := p.getElement(index)
	p.remaining--
	p.moved[index] = p.getElement(p.remaining)
	return element
}

func (p *permutation) getElement(index uint64) uint64 {
	if element, isMoved := p.moved[index]; isMoved {
		return element
	}
	return index
}
