package seeker

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/fetch"
	"example.com/cohortnet/internal/protocol/sampling"
)

// Status is the outcome of a lookup.
type Status string

// Outcomes of a lookup. A Result never has StatusRefused; a refusal is a RefusedError.
const (
	StatusComplete Status = "complete"
	StatusPartial  Status = "partial"
	StatusRefused  Status = "refused"
)

// Reason classifies a Fault.
type Reason string

// Values of Fault.Reason.
const (
	ReasonNoHeader    Reason = "no_header"    // no peer supplied the current cohort assignment
	ReasonClock       Reason = "clock"        // the local clock could not be verified
	ReasonNoSnapshot  Reason = "no_snapshot"  // no server supplied a certified snapshot
	ReasonStale       Reason = "stale"        // the shard's last certificate is too old
	ReasonIncomplete  Reason = "incomplete"   // the shard may lack saved registrations
	ReasonUnavailable Reason = "unavailable"  // no server supplied the drawn records
	ReasonOverloaded  Reason = "overloaded"   // as unavailable, and the last server reported overload
	ReasonInvalid     Reason = "invalid"      // a corrupt cohort certified a forged record
	ReasonRareMatches Reason = "rare_matches" // the sample would have to read most of a large topic
)

// Fault explains why the providers under Prefix may be missing or outdated.
type Fault struct {
	Prefix epoch.Prefix
	Reason Reason
	Detail string
}

func newFault(prefix epoch.Prefix, err error) Fault {
	reason := ReasonUnavailable
	switch {
	case errors.Is(err, fetch.ErrClock):
		reason = ReasonClock
	case errors.Is(err, fetch.ErrNoHeader):
		reason = ReasonNoHeader
	case rpc.IsOverload(err):
		reason = ReasonOverloaded
	case errors.Is(err, fetch.ErrNoSnapshot):
		reason = ReasonNoSnapshot
	case errors.Is(err, record.ErrInvalidSignature), errors.Is(err, record.ErrWrongScope):
		reason = ReasonInvalid
	}
	return Fault{prefix, reason, err.Error()}
}

// Provider is a verified record and the shard that holds it.
type Provider struct {
	Record record.Verified
	Prefix epoch.Prefix
}

// Shard describes one leaf shard of a snapshot.
type Shard struct {
	Prefix epoch.Prefix
	// Count is the exact population, and CountBucket its rounded form.
	Count, CountBucket uint64
	// Timestamp is when the cohort with index Cohort of Generation certified the shard.
	Timestamp  int64
	Generation uint64
	Cohort     int
}

// Result is a complete or partial answer. Times are Unix milliseconds.
type Result struct {
	Status    Status
	Providers []Provider
	// Reserves continue the order of a sample's Providers. It is nil without SampleOptions.ReserveCount.
	Reserves []Provider
	// Shards lists every leaf shard, including empty ones, and Population is the sum of their counts.
	// FindProvider lists only the shard that it read.
	Shards     []Shard
	Population uint64
	// SnapshotTime is the timestamp of the oldest shard.
	SnapshotTime int64
	// SnapshotAge is the age of that shard at the return, in milliseconds.
	SnapshotAge int64
	// Coverage is the share of the topic's positions whose shards the snapshot holds, with an age below the
	// longest lease. A sample draws that share of its count. It is 1 in a complete result.
	Coverage float64
	// IsBounded is set if no covered shard is flagged, corrupt or has an open gap, and liars cannot have chosen shards with few
	// honest matches. A provider's chance in a sample is then at most count × Coverage over the matching
	// providers of those shards, whatever its lease.
	IsBounded bool
	// CheckedAt is the time at which leases were judged: the time of return plus the clock allowance.
	CheckedAt  int64
	Generation uint64
	Pin        *Pin
	// Faults is empty if and only if the result is complete.
	Faults []Fault
	// LapsedCount is the number of drawn records whose lease ended between SnapshotTime and CheckedAt.
	LapsedCount int
	// NextCursor continues a listing. It is empty on the last page.
	NextCursor string
	// Transcript is set if SampleOptions.Transcript was.
	Transcript *Transcript
	// Trace is set by TraceLookup.
	Trace *Trace
	// Lookup is set if Resume can complete the sample.
	Lookup *Lookup

	// covered is Pin.Shards after sampling.ListCoveredShards.
	covered []snapshot.ManifestEntry
	// isFiltered is set for a sample with a filter or weights.
	isFiltered bool
}

// newResult describes pin, with a fault for each shard that is not usable at now.
func newResult(pin *Pin, now int64) *Result {
	result := &Result{
		Pin: pin, Generation: pin.GetCohortID().Generation, Shards: make([]Shard, len(pin.Shards)),
		SnapshotTime: pin.Proof.Certificate.Checkpoint.Timestamp, CheckedAt: now + epoch.ClockAllowance,
	}
	for i := range pin.Shards {
		entry := &pin.Shards[i]
		result.Shards[i] = Shard{entry.Prefix, uint64(entry.Count), uint64(entry.CountBucket()), entry.Timestamp, entry.Cohort.Generation, entry.Cohort.Index}
		result.Population += uint64(entry.Count)
		if entry.IsReported() {
			result.SnapshotTime = min(result.SnapshotTime, entry.Timestamp)
		}
		switch age := now - entry.Timestamp; {
		case age > epoch.MaxSnapshotAge:
			result.addFault(Fault{entry.Prefix, ReasonStale, fmt.Sprintf("no certificate from quorumSize=%d of cohortSize=%d members in the last %d ms",
				certificate.ComputeQuorumSize(pin.CountSeats()), pin.CountSeats(), epoch.MaxSnapshotAge)})
		case entry.Incomplete:
			result.addFault(Fault{entry.Prefix, ReasonIncomplete, fmt.Sprintf("cohort=%s is recovering from an outage or a lost quorum", entry.Cohort)})
		}
	}
	return result
}

func (r *Result) addFault(fault Fault) {
	if !slices.ContainsFunc(r.Faults, func(f Fault) bool { return f.Prefix == fault.Prefix && f.Reason == fault.Reason }) {
		r.Faults = append(r.Faults, fault)
	}
}

// addLapse counts a record of Pin.Shards[shard] whose lease ended before CheckedAt. If that or its endorsement
// for filter ended long after the snapshot, its provider has probably renewed it, and skipping it would favor long ones.
func (r *Result) addLapse(shard int, examined record.Record, filter *sampling.Filter) {
	if !examined.IsLive(r.CheckedAt) {
		r.LapsedCount++
	}
	if entry := &r.Pin.Shards[shard]; filter.MayBeRenewed(examined, entry.Timestamp, r.CheckedAt) {
		r.addFault(Fault{entry.Prefix, ReasonStale,
			fmt.Sprintf("a lease or an endorsement in the snapshot of age=%d ms has ended and may have been renewed", r.CheckedAt-entry.Timestamp)})
	}
}

// drawSample draws from sampler at r.CheckedAt, and calls addLapse for each record that the draw skips.
func (r *Result) drawSample(sampler *sampling.Sampler, getRecord sampling.RecordSource, query *sampling.Query) ([]sampling.Selection, []sampling.Position) {
	r.isFiltered = !query.IsUnconditional()
	selections, missing := sampler.Draw(r.CheckedAt, getRecord, 0)
	for _, position := range sampler.ListSkipped() {
		skipped, _ := getRecord(position)
		r.addLapse(position.Shard, skipped, &query.Filter)
	}
	return selections, missing
}

// Transcript holds what a third party needs to repeat a draw offline.
type Transcript struct {
	Pin       *Pin
	Query     sampling.Query
	CheckedAt int64
	// Proofs covers every position that the draw examined, and possibly a few more. A shard can occur repeatedly.
	Proofs []ShardProof
}

// ShardProof proves the records at Ranks of Pin.Shards[Shard].
type ShardProof struct {
	Shard int
	Ranks []uint32
	Proof snapshot.RankProof
}

// ErrRefused matches every RefusedError.
var ErrRefused = errors.New("lookup refused")

// RefusedError reports a lookup that could not be completed.
//
// Repeating a refused sample draws new ranks, which lets servers that withhold selectively choose
// among samples. Where fairness matters, pass Lookup to Resume instead.
type RefusedError struct {
	Topic record.TopicID
	// Faults with ReasonStale or ReasonIncomplete can be a server's unverified claim.
	Faults []Fault
	// Lookup is nil if no ranks were drawn, or if resuming cannot help.
	Lookup *Lookup
	// Trace is set if the lookup was traced.
	Trace *Trace
	// CompleteBy is when complete results are expected at the latest, if no lost peer returns and no further one fails.
	// It is zero unless a cohort has stalled or is recovering.
	CompleteBy time.Time
}

func (e *RefusedError) Error() string {
	const maxListedCount = 3
	var message strings.Builder
	message.WriteString(ErrRefused.Error())
	for _, fault := range e.Faults[:min(len(e.Faults), maxListedCount)] {
		fmt.Fprintf(&message, "; prefix=%q, reason=%s: %s", fault.Prefix, fault.Reason, fault.Detail)
	}
	if omittedCount := len(e.Faults) - maxListedCount; omittedCount > 0 {
		fmt.Fprintf(&message, "; %d more faults", omittedCount)
	}
	if !e.CompleteBy.IsZero() {
		fmt.Fprintf(&message, "; complete results are expected by %s at the latest", e.CompleteBy.Format(time.RFC3339))
	}
	return message.String()
}

func (e *RefusedError) Unwrap() error { return ErrRefused }
