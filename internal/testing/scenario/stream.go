package scenario

import (
	"iter"
	"math"
	"math/rand/v2"
	"time"
)

// Operation is the kind of a lookup.
type Operation string

// The operations.
const (
	OperationSample Operation = "sample"
	OperationList   Operation = "list"
	// OperationFind looks up one provider by its ID.
	OperationFind Operation = "find"
	// OperationBootstrap only connects a seeker to the network. It is the warmup of a stream whose
	// rate starts at zero, so that its topic sees no load in advance. Streams cannot select it.
	OperationBootstrap Operation = "bootstrap"
)

// SeekerKind is the state that a seeker has when a lookup begins.
type SeekerKind string

// The seeker kinds.
const (
	// SeekersReturning take turns, and keep their state between lookups.
	SeekersReturning SeekerKind = "returning"
	// SeekersFirstTime know only the genesis, and make one lookup each.
	SeekersFirstTime SeekerKind = "first_time"
)

// Stream is an open-loop Poisson process of lookups on one topic group.
type Stream struct {
	Name string `json:"name"`
	// Topic is the name of a TopicGroup.
	Topic string `json:"topic"`
	// ZipfExponent makes the popularity of the topic of rank k proportional to k^-ZipfExponent.
	ZipfExponent float64   `json:"zipf_exponent"`
	Operation    Operation `json:"operation"`
	// Rate is linear between its points, and constant before the first and after the last.
	Rate         []RatePoint  `json:"rate"`
	SampleSizes  []SampleSize `json:"sample_sizes"`
	AllowPartial bool         `json:"allow_partial"`
	// Tag restricts samples to the providers that have it.
	Tag     string     `json:"tag"`
	Seekers SeekerKind `json:"seekers"`
	// SeekerInterval is the time between two lookups of a returning seeker at the peak rate.
	SeekerInterval Duration `json:"seeker_interval"`
}

// RatePoint is the lookup rate at an offset.
type RatePoint struct {
	At        Duration `json:"at"`
	PerSecond float64  `json:"per_second"`
}

// SampleSize is one entry of the weighted mix from which each sample draws its size.
type SampleSize struct {
	Count  int     `json:"count"`
	Weight float64 `json:"weight"`
}

// Lookup is one scheduled operation of a stream.
type Lookup struct {
	// At is the offset from which latency counts. It is negative during the warmup.
	At        time.Duration
	Operation Operation
	Topic     string
	// Count is the sample size, and zero for other operations.
	Count int
	// Seeker identifies the seeker within its stream, across all slices.
	Seeker int
}

func (s *Stream) getRate(at time.Duration) float64 {
	previous := s.Rate[0]
	if Duration(at) < previous.At {
		return previous.PerSecond
	}
	for _, next := range s.Rate[1:] {
		if Duration(at) < next.At {
			progress := float64(Duration(at)-previous.At) / float64(next.At-previous.At)
			return previous.PerSecond + progress*(next.PerSecond-previous.PerSecond)
		}
		previous = next
	}
	return previous.PerSecond
}

// GetPeakRate returns the highest lookup rate of stream, in lookups per second.
func (s *Scenario) GetPeakRate(stream *Stream) float64 {
	peak := 0.0
	for _, point := range stream.Rate {
		peak = max(peak, point.PerSecond)
	}
	return peak * s.RateScale
}

// CountReturningSeekers returns the number of seekers that stream keeps between lookups.
func (s *Scenario) CountReturningSeekers(stream *Stream) int {
	if stream.Seekers != SeekersReturning {
		return 0
	}
	return int(math.Ceil(s.GetPeakRate(stream) * stream.SeekerInterval.Seconds()))
}

// GenerateLookups yields, in time order, the share of Streams[streamIndex] that belongs to one of
// sliceCount load generators. The slices are independent Poisson processes with disjoint seekers.
func (s *Scenario) GenerateLookups(streamIndex, sliceIndex, sliceCount int) iter.Seq[Lookup] {
	stream := &s.Streams[streamIndex]
	topics := s.FindTopicGroup(stream.Topic).ListTopics()
	popularity := newZipfDistribution(len(topics), stream.ZipfExponent)
	sizes := newDistribution(len(stream.SampleSizes), func(index int) float64 { return stream.SampleSizes[index].Weight })
	seekerCount := (s.CountReturningSeekers(stream) + sliceCount - 1) / sliceCount

	return func(yield func(Lookup) bool) {
		random := s.NewRandom("lookups", streamIndex, sliceIndex)
		turn := 0
		for at := range s.generateArrivals(stream, random, seekerCount, sliceCount) {
			lookup := Lookup{
				At: at, Operation: stream.Operation, Topic: topics[popularity.drawIndex(random)],
				Seeker: turn*sliceCount + sliceIndex,
			}
			if at < 0 && stream.getRate(0) == 0 {
				lookup.Operation = OperationBootstrap
			}
			if lookup.Operation == OperationSample {
				lookup.Count = stream.SampleSizes[sizes.drawIndex(random)].Count
			}
			if !yield(lookup) {
				return
			}
			if turn++; turn == seekerCount {
				turn = 0
			}
		}
	}
}

// generateArrivals yields warmupCount evenly spread negative offsets, then a Poisson process whose
// varying rate is obtained by thinning.
func (s *Scenario) generateArrivals(stream *Stream, random *rand.Rand, warmupCount, sliceCount int) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		for index := range warmupCount {
			remaining := 1 - (float64(index)+random.Float64())/float64(warmupCount)
			if !yield(-1 - convertSeconds(remaining*s.Timing.Warmup.Seconds())) {
				return
			}
		}
		peakRate := s.GetPeakRate(stream)
		drawGap := func() time.Duration { return convertSeconds(random.ExpFloat64() * float64(sliceCount) / peakRate) }
		for at := drawGap(); Duration(at) < s.Timing.Duration; at += drawGap() {
			if random.Float64()*peakRate < stream.getRate(at)*s.RateScale && !yield(at) {
				return
			}
		}
	}
}
