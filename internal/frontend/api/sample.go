package api

import (
	"context"
	"crypto/rand"
	"errors"
	"reflect"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/read/proof"
	"example.com/cohortnet/internal/node/read/seeker"
)

const (
	// resumeLifetime is what remains of seeker.ResumeWindow after a sample has timed out.
	resumeLifetime    = 20 * time.Second
	maxResumableCount = 1024
)

// Sample implements Service.
func (l *Lookups) Sample(ctx context.Context, topic string, query SampleQuery) (*Result, error) {
	sample, err := seeker.TraceLookup(ctx, query.IncludeTrace, func(ctx context.Context) (*seeker.Result, error) {
		return l.runSample(ctx, topic, &query)
	})
	if refused, ok := errors.AsType[*seeker.RefusedError](err); ok {
		failure := ClassifyError(err)
		if !errors.Is(ctx.Err(), context.Canceled) { // Clients that have disconnected would fill the table.
			failure.ResumeToken = l.resumable.addLookup(topic, query, refused.Lookup)
		}
		return nil, failure
	}
	if err != nil {
		return nil, err
	}
	result := l.completeLookup(topic, query.Filter, sample)
	result.ResumeToken = l.resumable.addLookup(topic, query, sample.Lookup)
	if sample.Transcript != nil && sample.Status == seeker.StatusComplete {
		result.Proof = proof.NewSample(topic, sample)
	}
	return result, nil
}

// runSample sets query to that of the lookup that it resumes.
func (l *Lookups) runSample(ctx context.Context, topic string, query *SampleQuery) (*seeker.Result, error) {
	id, err := record.NewTopicID(topic)
	if err != nil {
		return nil, err
	}
	if query.ResumeToken == "" {
		options := seeker.SampleOptions{Count: query.Count, Options: query.Options, AllowPartial: query.AllowPartial, Filter: query.Filter, Transcript: query.IncludeProof}
		return l.reader.Seeker().Sample(ctx, id, options)
	}
	resumed, err := l.resumable.takeLookup(resumeKey{topic, query.ResumeToken}, query)
	if err != nil {
		return nil, err
	}
	*query = resumed.query
	return l.reader.Seeker().Resume(ctx, resumed.lookup)
}

// resumableLookups holds failed samples until they are resumed or resumeLifetime has passed.
type resumableLookups struct {
	mutex   sync.Mutex
	lookups map[resumeKey]resumableLookup
}

type resumeKey struct{ topic, token string }

type resumableLookup struct {
	lookup *seeker.Lookup
	query  SampleQuery
}

// addLookup returns the token of lookup, or "" if lookup is nil or the table is full.
func (r *resumableLookups) addLookup(topic string, query SampleQuery, lookup *seeker.Lookup) string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if lookup == nil || len(r.lookups) >= maxResumableCount {
		return ""
	}
	if r.lookups == nil {
		r.lookups = map[resumeKey]resumableLookup{}
	}
	key := resumeKey{topic, rand.Text()}
	r.lookups[key] = resumableLookup{lookup, query}
	time.AfterFunc(resumeLifetime, func() { r.removeLookup(key) })
	return key.token
}

// takeLookup removes and returns the lookup of key. The filter, the options, the count and IncludeProof of query must be
// zero or have that lookup's value, since they cannot apply to drawn ranks.
func (r *resumableLookups) takeLookup(key resumeKey, query *SampleQuery) (resumableLookup, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	resumed, isKnown := r.lookups[key]
	if !isKnown {
		return resumed, NewError(StatusInvalid, "resume token %.64q is unknown for topic=%q; a token is valid once, for %s", key.token, key.topic, resumeLifetime)
	}
	if !reflect.ValueOf(query.Filter).IsZero() && !reflect.DeepEqual(query.Filter, resumed.query.Filter) {
		return resumed, NewError(StatusInvalid, "resume token %q belongs to a lookup with other filters; repeat those filters, or omit all", key.token)
	}
	if first := resumed.query.Options; !isOmittedOrEqual(query.ReserveCount, first.ReserveCount) ||
		!isOmittedOrEqual(query.WeightCap, first.WeightCap) || !isOmittedOrEqual(query.MaxPerOperator, first.MaxPerOperator) {
		return resumed, NewError(StatusInvalid, "resume token %q belongs to a lookup with reserve_count=%d, weight_cap=%d and max_per_operator=%d; repeat those values, or omit them",
			key.token, first.ReserveCount, first.WeightCap, first.MaxPerOperator)
	}
	if first := &resumed.query; !isOmittedOrEqual(query.Count, first.Count) || query.IncludeProof && !first.IncludeProof {
		return resumed, NewError(StatusInvalid, "resume token %q belongs to a lookup with count=%d and proof=%t; repeat those values, or omit them",
			key.token, first.Count, first.IncludeProof)
	}
	delete(r.lookups, key)
	return resumed, nil
}

func isOmittedOrEqual[Number int | uint64](given, original Number) bool {
	return given == 0 || given == original
}

func (r *resumableLookups) removeLookup(key resumeKey) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.lookups, key)
}
