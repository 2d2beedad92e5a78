package api

import (
	"time"

	"example.com/cohortnet/internal/node/read/proof"
	"example.com/cohortnet/internal/node/read/seeker"
)

// Topic describes the snapshot of a topic that a lookup pinned.
type Topic struct {
	Status     Status `json:"status"`
	Population uint64 `json:"population"`
	// SnapshotTime is the certificate time of the oldest shard.
	SnapshotTime time.Time `json:"snapshot_time"`
	Generation   uint64    `json:"generation"`
	Shards       []Shard   `json:"shards"`
	Faults       []Fault   `json:"faults,omitempty"`
	// Warnings name doubtful spellings in the request.
	Warnings []string `json:"warnings,omitempty"`
	// Bound is nil in the response of a node of an earlier release.
	*Bound
}

// Bound says how far a sample of a snapshot can be biased. The fields are those of seeker.Result.
type Bound struct {
	SnapshotAgeMilliseconds int64   `json:"snapshot_age_ms"`
	Coverage                float64 `json:"coverage"`
	IsBounded               bool    `json:"bounded"`
}

// Result is a sample, a page of a listing or a single provider.
type Result struct {
	Topic
	Providers   []Provider      `json:"providers"`
	Reserves    []Provider      `json:"reserves,omitzero"`
	NextCursor  string          `json:"next_cursor,omitempty"`
	ResumeToken string          `json:"resume_token,omitempty"`
	Proof       *proof.Document `json:"proof,omitempty"`
	Trace       *Trace          `json:"trace,omitempty"`
}

// Provider is a verified record. Plain Ed25519 verifies Signature over SignedBytes with PublicKey.
type Provider struct {
	ProviderID  string    `json:"provider_id"`
	Addresses   []string  `json:"addresses"`
	Reachable   bool      `json:"reachable"`
	Tags        []string  `json:"tags"`
	Capacity    uint64    `json:"capacity"`
	Payload     []byte    `json:"payload,omitempty"`
	ExpiresAt   time.Time `json:"expires_at"`
	Shard       string    `json:"shard"`
	PublicKey   []byte    `json:"public_key"`
	SignedBytes []byte    `json:"signed_bytes"`
	Signature   []byte    `json:"signature"`
}

// Shard is a leaf of the shard tree. Each base-4 digit of Prefix selects a child.
type Shard struct {
	Prefix          string `json:"prefix"`
	Count           uint64 `json:"count"`
	CountBucket     uint64 `json:"count_bucket"`
	AgeMilliseconds int64  `json:"age_ms"`
	Cohort          int    `json:"cohort"`
}

// Fault says why the providers under Prefix may be missing from a result.
type Fault struct {
	Prefix string `json:"prefix"`
	Reason string `json:"reason"`
	Detail string `json:"detail"`
}

// Event is one element of Service.Watch.
type Event struct {
	Kind     seeker.EventKind `json:"event"`
	Provider *Provider        `json:"provider,omitempty"`
	// Population is the number of matching providers after the event.
	Population int    `json:"population"`
	Reason     string `json:"reason,omitempty"`
	// With seeker.WatchOptions.ConfirmSnapshots, CheckedAt is the node's time in the events that require a verified
	// clock, and FreshUntil is the end of the snapshot's freshness in a synchronized event.
	CheckedAt  time.Time `json:"checked_at,omitzero"`
	FreshUntil time.Time `json:"fresh_until,omitzero"`
	// Warnings name doubtful spellings in the request. Only the first event has them.
	Warnings []string `json:"warnings,omitempty"`
}

func newProvider(provider seeker.Provider) Provider {
	signed, key := provider.Record, provider.Record.Provider()
	return Provider{
		ProviderID:  key.String(),
		Addresses:   append([]string{}, signed.Addresses()...),
		Reachable:   signed.IsReachable(),
		Tags:        append([]string{}, signed.Tags()...),
		Capacity:    signed.Capacity(),
		Payload:     signed.Payload(),
		ExpiresAt:   convertTime(signed.ExpiresAt()),
		Shard:       provider.Prefix.String(),
		PublicKey:   key[:],
		SignedBytes: signed.SignedBytes(),
		Signature:   signed.Signature(),
	}
}

func newResult(result *seeker.Result, now time.Time) *Result {
	newShard := func(shard seeker.Shard) Shard {
		return Shard{
			Prefix:          shard.Prefix.String(),
			Count:           shard.Count,
			CountBucket:     shard.CountBucket,
			AgeMilliseconds: computeAge(shard.Timestamp, now),
			Cohort:          shard.Cohort,
		}
	}
	converted := &Result{
		Topic: Topic{
			Status:       Status(result.Status),
			Population:   result.Population,
			SnapshotTime: convertTime(result.SnapshotTime),
			Generation:   result.Generation,
			Shards:       convertAll(result.Shards, newShard),
			Faults:       convertAll(result.Faults, newFault),
			Bound:        &Bound{result.SnapshotAge, result.Coverage, result.IsBounded},
		},
		Providers:  convertAll(result.Providers, newProvider),
		NextCursor: result.NextCursor,
		Trace:      newTrace(result.Trace),
	}
	if result.Reserves != nil {
		converted.Reserves = convertAll(result.Reserves, newProvider)
	}
	return converted
}

func newFault(fault seeker.Fault) Fault {
	return Fault{Prefix: fault.Prefix.String(), Reason: string(fault.Reason), Detail: fault.Detail}
}

func newEvent(event seeker.Event) Event {
	converted := Event{Kind: event.Kind, Population: event.Population, Reason: event.Reason}
	if event.Kind != seeker.EventSynchronized && event.Kind != seeker.EventStale {
		converted.Provider = new(newProvider(event.Provider))
	}
	return converted
}

// convertAll never returns nil, which JSON would encode as null.
func convertAll[From, To any](values []From, convert func(From) To) []To {
	converted := make([]To, len(values))
	for i, value := range values {
		converted[i] = convert(value)
	}
	return converted
}

func convertTime(unixMilliseconds int64) time.Time { return time.UnixMilli(unixMilliseconds).UTC() }

// computeAge returns the age of a certificate in milliseconds, or 0 if timestamp is unset.
func computeAge(timestamp int64, now time.Time) int64 {
	if timestamp == 0 {
		return 0
	}
	return max(0, now.UnixMilli()-timestamp)
}
