package api

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/read/proof"
	"example.com/cohortnet/internal/node/read/seeker"
)

const (
	// resumeLifetime is the time for which servers retain a snapshot.
	resumeLifetime    = 20 * time.Second
	maxResumableCount = 1024
)

// Sample implements Service.
func (l *Local) Sample(ctx context.Context, topic string, query SampleQuery) (*Result, error) {
	sample, err := l.runSample(ctx, topic, query)
	if refused, ok := errors.AsType[*seeker.RefusedError](err); ok {
		failure := ClassifyError(err)
		failure.ResumeToken = l.resumable.addLookup(topic, refused.Lookup)
		return nil, failure
	}
	if err != nil {
		return nil, err
	}
	result := l.completeLookup(topic, query.Filter, sample)
	result.ResumeToken = l.resumable.addLookup(topic, sample.Lookup)
	if sample.Transcript != nil && sample.Status == seeker.StatusComplete {
		result.Proof = proof.NewSample(topic, sample)
	}
	return result, nil
}

func (l *Local) runSample(ctx context.Context, topic string, query SampleQuery) (*seeker.Result, error) {
	id, err := record.NewTopicID(topic)
	if err != nil {
		return nil, err
	}
	if query.ResumeToken == "" {
		options := seeker.SampleOptions{Count: query.Count, AllowPartial: query.AllowPartial, Filter: query.Filter, Transcript: query.IncludeProof}
		return l.peer.Seeker().Sample(ctx, id, options)
	}
	lookup := l.resumable.removeLookup(resumeKey{topic, query.ResumeToken})
	if lookup == nil {
		return nil, NewError(StatusInvalid, "resume token %.64q is unknown for topic=%q; a token is valid once, for %s", query.ResumeToken, topic, resumeLifetime)
	}
	return l.peer.Seeker().Resume(ctx, lookup)
}

// resumableLookups holds failed samples until they are resumed or resumeLifetime has passed.
type resumableLookups struct {
	mutex   sync.Mutex
	lookups map[resumeKey]*seeker.Lookup
}

type resumeKey struct{ topic, token string }

// addLookup returns the token of lookup, or "" if lookup is nil or the table is full.
func (r *resumableLookups) addLookup(topic string, lookup *seeker.Lookup) string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if lookup == nil || len(r.lookups) >= maxResumableCount {
		return ""
	}
	if r.lookups == nil {
		r.lookups = map[resumeKey]*seeker.Lookup{}
	}
	key := resumeKey{topic, rand.Text()}
	r.lookups[key] = lookup
	time.AfterFunc(resumeLifetime, func() { r.removeLookup(key) })
	return key.token
}

func (r *resumableLookups) removeLookup(key resumeKey) *seeker.Lookup {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	lookup := r.lookups[key]
	delete(r.lookups, key)
	return lookup
}
