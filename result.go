package cohortnet

import (
	"time"

	"example.com/cohortnet/internal/node/read/seeker"
)

// ResultStatus tells a complete result from a partial one.
type ResultStatus = seeker.Status

const (
	// StatusComplete marks a result from a snapshot that holds every live registration saved 10 s before the call.
	StatusComplete = seeker.StatusComplete
	// StatusPartial marks a result that may lack providers of the shards that Result.Faults names. See Result.IsBounded.
	StatusPartial = seeker.StatusPartial
)

// Fault has the Prefix of an affected shard, a Reason to branch on and a Detail for people.
type Fault = seeker.Fault

// Lookup holds the snapshot and the ranks of an unfinished sample, for Node.Resume.
type Lookup = seeker.Lookup

// Trace has the Phases of a sample, which add up to its duration, and its CallCount and ByteCount.
type Trace = seeker.Trace

// TracePhase has the Name and the total Duration of one phase.
type TracePhase = seeker.TracePhase

// Shard describes one part of a topic.
type Shard struct {
	// Prefix is a string of base-4 digits. It is empty for a topic that has not split.
	Prefix string
	// Count is the certified number of providers, and CountBucket a rounded form that changes rarely.
	Count       uint64
	CountBucket uint64
	CertifiedAt time.Time
}

// Result is the answer to a lookup. A complete sample without providers proves that none matches.
// A page of a listing covers only its own range, so it can be empty although NextCursor is set.
type Result struct {
	Status    ResultStatus
	Providers []Provider
	// Reserves are the next providers of the sample's random order. Replace silent members with them in this order.
	Reserves []Provider
	// Shards lists all shards of the topic, and Population is the sum of their counts.
	Shards     []Shard
	Population uint64
	// SnapshotTime is when the oldest shard was certified.
	SnapshotTime time.Time
	// SnapshotAge is the age of that shard at the return.
	SnapshotAge time.Duration
	// Coverage is the share of the topic for which the snapshot has shards, from 0 to 1. A partial sample
	// draws that share of its Count, and replaces no provider whose lease has ended.
	Coverage float64
	// IsBounded is set if no lease length, shard or choice of a liar can have raised the expected number of attackers
	// in a sample. Their share of a partial one can still be high, so measure a quorum against Count.
	IsBounded bool
	// Faults is empty exactly if the result is complete.
	Faults []Fault
	// NextCursor continues a listing. It is empty on the last page.
	NextCursor string
	// Lookup is set if Node.Resume may complete a partial sample.
	Lookup *Lookup
	// Warnings name doubtful spellings of the topic and the tags, such as a trailing space.
	Warnings []string
	// Trace is set if SampleOptions.Trace was.
	Trace *Trace
}

func (s scope) convertResult(source *seeker.Result, err error) (*Result, error) {
	if err != nil {
		return nil, err
	}
	result := &Result{
		Status:       source.Status,
		Providers:    make([]Provider, len(source.Providers)),
		Shards:       make([]Shard, len(source.Shards)),
		Population:   source.Population,
		SnapshotTime: time.UnixMilli(source.SnapshotTime),
		SnapshotAge:  time.Duration(source.SnapshotAge) * time.Millisecond,
		Coverage:     source.Coverage,
		IsBounded:    source.IsBounded,
		Faults:       source.Faults,
		NextCursor:   source.NextCursor,
		Lookup:       source.Lookup,
		Warnings:     s.warnings,
		Trace:        source.Trace,
	}
	for i, verified := range source.Providers {
		result.Providers[i] = Provider{verified}
	}
	for _, verified := range source.Reserves {
		result.Reserves = append(result.Reserves, Provider{verified})
	}
	for i, shard := range source.Shards {
		result.Shards[i] = Shard{shard.Prefix.String(), shard.Count, shard.CountBucket, time.UnixMilli(shard.Timestamp)}
	}
	return result, nil
}
