// Package api defines the operations that a node offers to other programs, and their JSON forms.
// Local performs them on a peer in this process; package httpapi carries them over HTTP. The
// command line uses either through Service, so both print the same results and errors.
package api

import (
	"context"
	"iter"
	"time"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/read/proof"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/protocol/sampling"
)

// DefaultSampleCount is the sample size of a request that names none.
const DefaultSampleCount = 50

// Service is the set of operations of one node. ClassifyError describes their errors.
type Service interface {
	// Advertise returns once the registration is saved. The node renews it until Withdraw.
	Advertise(ctx context.Context, topic string, advertisement Advertisement) (*Confirmation, error)
	// Withdraw returns once the withdrawal is saved.
	Withdraw(ctx context.Context, topic string) (*Confirmation, error)
	// Sample draws providers without replacement.
	Sample(ctx context.Context, topic string, query SampleQuery) (*Result, error)
	// List returns one page of all providers.
	List(ctx context.Context, topic string, query ListQuery) (*Result, error)
	// FindProvider returns one provider. A complete result without providers proves its absence.
	FindProvider(ctx context.Context, topic, providerID string) (*Result, error)
	// DescribeTopic returns the leaf shards of topic.
	DescribeTopic(ctx context.Context, topic string) (*Topic, error)
	// DownloadSnapshot returns all records of topic, committed to a later draw with rules.
	DownloadSnapshot(ctx context.Context, topic string, rules proof.Rules) (*proof.Document, error)
	// Watch yields the current providers and then each change. It ends with an error.
	Watch(ctx context.Context, topic string, filter sampling.Filter) iter.Seq2[Event, error]
	// ListCohorts fetches the latest certificate of every cohort.
	ListCohorts(ctx context.Context) (*CohortList, error)
	// GetStatus returns the node's state. It can wait a few seconds for the lookups that decide Ready.
	GetStatus(ctx context.Context) (*NodeStatus, error)
	// RunChecks tests the node's connection to the network.
	RunChecks(ctx context.Context) (*CheckReport, error)
}

// Advertisement is the content of a registration. Every field is optional.
type Advertisement struct {
	Addresses    []string             `json:"addresses,omitempty"`
	LeaseSeconds *uint32              `json:"lease_seconds,omitempty"`
	Tags         []string             `json:"tags,omitempty"`
	Capacity     uint64               `json:"capacity,omitempty"`
	Payload      []byte               `json:"payload,omitempty"`
	Endorsements []record.Endorsement `json:"endorsements,omitempty"`
}

// Confirmation reports a saved registration or withdrawal.
type Confirmation struct {
	Status     Status          `json:"status"`
	ProviderID string          `json:"provider_id"`
	AckCount   int             `json:"ack_count"`
	QuorumSize int             `json:"quorum_size"`
	CohortSize int             `json:"cohort_size"`
	ExpiresAt  time.Time       `json:"expires_at,omitzero"`
	Receipt    *proof.Document `json:"receipt"`
	Warnings   []string        `json:"warnings,omitempty"`
}

// SampleQuery holds the parameters of Service.Sample.
type SampleQuery struct {
	Count int
	sampling.Options
	Filter       sampling.Filter
	AllowPartial bool
	// IncludeProof requests Result.Proof, which only a complete result has.
	IncludeProof bool
	// IncludeTrace requests Result.Trace or Error.Trace. It applies to this call only, also with ResumeToken.
	IncludeTrace bool
	// ResumeToken continues a refused or partial lookup on the same snapshot and ranks.
	// The other fields then keep the values of that lookup, and Count can be 0.
	ResumeToken string
}

// ListQuery holds the parameters of Service.List.
type ListQuery = seeker.ListOptions
