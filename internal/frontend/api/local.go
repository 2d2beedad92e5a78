package api

import (
	"context"
	"errors"
	"iter"

	lru "github.com/hashicorp/golang-lru/v2"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/frontend/spelling"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/read/proof"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/protocol/sampling"
)

// Local is the Service of a peer in this process.
type Local struct {
	peer       *node.Peer
	resumable  resumableLookups
	topicNames *lru.Cache[string, struct{}]
}

// NewLocal returns the service of p, which the caller closes.
func NewLocal(p *node.Peer) *Local {
	topicNames, _ := lru.New[string, struct{}](maxTopicNameCount) // fails only for a size below 1
	return &Local{peer: p, topicNames: topicNames}
}

// List implements Service.
func (l *Local) List(ctx context.Context, topic string, query ListQuery) (*Result, error) {
	id, err := record.NewTopicID(topic)
	if err != nil {
		return nil, err
	}
	page, err := l.peer.Seeker().List(ctx, id, query)
	if err != nil {
		return nil, err
	}
	return l.completeLookup(topic, query.Filter, page), nil
}

// FindProvider implements Service.
func (l *Local) FindProvider(ctx context.Context, topic, providerID string) (*Result, error) {
	id, topicErr := record.NewTopicID(topic)
	key, keyErr := record.ParsePublicKey(providerID)
	if err := errors.Join(topicErr, keyErr); err != nil {
		return nil, err
	}
	found, err := l.peer.Seeker().FindProvider(ctx, id, key)
	if err != nil {
		return nil, err
	}
	return l.completeLookup(topic, sampling.Filter{}, found), nil
}

// DescribeTopic implements Service.
func (l *Local) DescribeTopic(ctx context.Context, topic string) (*Topic, error) {
	id, err := record.NewTopicID(topic)
	if err != nil {
		return nil, err
	}
	described, err := l.peer.Seeker().DescribeTopic(ctx, id)
	if err != nil {
		return nil, err
	}
	return &l.completeLookup(topic, sampling.Filter{}, described).Topic, nil
}

// DownloadSnapshot implements Service.
func (l *Local) DownloadSnapshot(ctx context.Context, topic string, rules proof.Rules) (*proof.Document, error) {
	id, err := record.NewTopicID(topic)
	if err := errors.Join(err, rules.Validate()); err != nil {
		return nil, err
	}
	downloaded, err := l.peer.Seeker().Download(ctx, id)
	if err != nil {
		return nil, err
	}
	return proof.NewSnapshot(topic, downloaded, rules), nil
}

// Watch implements Service.
func (l *Local) Watch(ctx context.Context, topic string, filter sampling.Filter) iter.Seq2[Event, error] {
	return l.IterateEvents(ctx, topic, seeker.WatchOptions{Filter: filter})
}

// IterateEvents is Watch with further options.
func (l *Local) IterateEvents(ctx context.Context, topic string, options seeker.WatchOptions) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		id, err := record.NewTopicID(topic)
		if err := errors.Join(err, options.Filter.Validate()); err != nil {
			yield(Event{}, err)
			return
		}
		warnings := spelling.ListWarnings(topic, options.Filter.RequiredTags, options.Filter.ExcludedTags)
		for event := range l.peer.Seeker().IterateEvents(ctx, id, options) {
			converted := newEvent(event)
			converted.Warnings, warnings = warnings, nil
			if options.ConfirmSnapshots && event.Kind != seeker.EventStale && event.Kind != seeker.EventRemoved {
				converted.CheckedAt = convertTime(event.CheckedAt)
			}
			if options.ConfirmSnapshots && event.Kind == seeker.EventSynchronized {
				converted.FreshUntil = convertTime(event.ValidUntil)
			}
			if !yield(converted, nil) {
				return
			}
		}
		yield(Event{}, errors.Join(seeker.ErrClosed, ctx.Err()))
	}
}

// completeLookup converts the result of a lookup, and remembers the name of a topic that has providers.
func (l *Local) completeLookup(topic string, filter sampling.Filter, source *seeker.Result) *Result {
	if source.Population > 0 {
		l.AddTopicName(topic)
	}
	result := newResult(source, l.peer.Now())
	result.Warnings = spelling.ListWarnings(topic, filter.RequiredTags, filter.ExcludedTags)
	return result
}
