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
	"example.com/cohortnet/internal/protocol/sampling"
)

const (
	// resumeLifetime is the time for which servers retain a snapshot.
	resumeLifetime    = 20 * time.Second
	maxResumableCount = 1024
)

// Sample implements Service.
func (l *Local) Sample(ctx context.Context, topic string, query SampleQuery) (*Result, error) {
	sample, err := l.runSample(ctx, topic, &query)
	if refused, ok := errors.AsType[*seeker.RefusedError](err); ok {
		failure := ClassifyError(err)
		failure.ResumeToken = l.resumable.addLookup(topic, query.Filter, refused.Lookup)
		return nil, failure
	}
	if err != nil {
		return nil, err
	}
	result := l.completeLookup(topic, query.Filter, sample)
	result.ResumeToken = l.resumable.addLookup(topic, query.Filter, sample.Lookup)
	if sample.Transcript != nil && sample.Status == seeker.StatusComplete {
		result.Proof = proof.NewSample(topic, sample)
	}
	return result, nil
}

// runSample sets query.Filter to that of the lookup that it resumes.
func (l *Local) runSample(ctx context.Context, topic string, query *SampleQuery) (*seeker.Result, error) {
	id, err := record.NewTopicID(topic)
	if err != nil {
		return nil, err
	}
	if query.ResumeToken == "" {
		options := seeker.SampleOptions{Count: query.Count, AllowPartial: query.AllowPartial, Filter: query.Filter, Transcript: query.IncludeProof}
		return l.peer.Seeker().Sample(ctx, id, options)
	}
	resumed, err := l.resumable.takeLookup(resumeKey{topic, query.ResumeToken}, query.Filter)
	if err != nil {
		return nil, err
	}
	query.Filter = resumed.filter
	return l.peer.Seeker().Resume(ctx, resumed.lookup)
}

// resumableLookups holds failed samples until they are resumed or resumeLifetime has passed.
type resumableLookups struct {
	mutex   sync.Mutex
	lookups map[resumeKey]resumableLookup
}

type resumeKey struct{ topic, token string }

type resumableLookup struct {
	lookup *seeker.Lookup
	filter sampling.Filter
}

// addLookup returns the token of lookup, or "" if lookup is nil or the table is full.
func (r *resumableLookups) addLookup(topic string, filter sampling.Filter, lookup *seeker.Lookup) string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if lookup == nil || len(r.lookups) >= maxResumableCount {
		return ""
	}
	if r.lookups == nil {
		r.lookups = map[resumeKey]resumableLookup{}
	}
	key := resumeKey{topic, rand.Text()}
	r.lookups[key] = resumableLookup{lookup, filter}
	time.AfterFunc(resumeLifetime, func() { r.removeLookup(key) })
	return key.token
}

// takeLookup removes and returns the lookup of key. filter must be empty or that lookup's, since it cannot apply to drawn ranks.
func (r *resumableLookups) takeLookup(key resumeKey, filter sampling.Filter) (resumableLookup, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	resumed, isKnown := r.lookups[key]
	if !isKnown {
		return resumed, NewError(StatusInvalid, "resume token %.64q is unknown for topic=%q; a token is valid once, for %s", key.token, key.topic, resumeLifetime)
	}
	if !reflect.ValueOf(filter).IsZero() && !reflect.DeepEqual(filter, resumed.filter) {
		return resumed, NewError(StatusInvalid, "resume token %q belongs to a lookup with other filters; repeat those filters, or omit all", key.token)
	}
	delete(r.lookups, key)
	return resumed, nil
}

func (r *resumableLookups) removeLookup(key resumeKey) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.lookups, key)
}
