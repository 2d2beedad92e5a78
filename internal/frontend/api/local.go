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
	*Lookups
	peer *node.Peer
}

// NewLocal returns the service of p, which the caller closes.
func NewLocal(p *node.Peer) *Local { return &Local{NewLookups(&p.Reader), p} }

// Lookups is the part of Local that needs only a node.Reader. The JavaScript package runs it too.
type Lookups struct {
	reader     *node.Reader
	resumable  resumableLookups
	topicNames *lru.Cache[string, struct{}]
}

// NewLookups returns the lookups of reader.
func NewLookups(reader *node.Reader) *Lookups {
	topicNames, _ := lru.New[string, struct{}](maxTopicNameCount) // fails only for a size below 1
	return &Lookups{reader: reader, topicNames: topicNames}
}

// List implements Service.
func (l *Lookups) List(ctx context.Context, topic string, query ListQuery) (*Result, error) {
	id, err := record.NewTopicID(topic)
	if err != nil {
		return nil, err
	}
	page, err := l.reader.Seeker().List(ctx, id, query)
	if err != nil {
		return nil, err
	}
	return l.completeLookup(topic, query.Filter, page), nil
}

// FindProvider implements Service.
func (l *Lookups) FindProvider(ctx context.Context, topic, providerID string) (*Result, error) {
	id, topicErr := record.NewTopicID(topic)
	key, keyErr := record.ParsePublicKey(providerID)
	if err := errors.Join(topicErr, keyErr); err != nil {
		return nil, err
	}
	found, err := l.reader.Seeker().FindProvider(ctx, id, key)
	if err != nil {
		return nil, err
	}
	return l.completeLookup(topic, sampling.Filter{}, found), nil
}

// DescribeTopic implements Service.
func (l *Lookups) DescribeTopic(ctx context.Context, topic string) (*Topic, error) {
	id, err := record.NewTopicID(topic)
	if err != nil {
		return nil, err
	}
	described, err := l.reader.Seeker().DescribeTopic(ctx, id)
	if err != nil {
		return nil, err
	}
	return &l.completeLookup(topic, sampling.Filter{}, described).Topic, nil
}

// DownloadSnapshot implements Service.
func (l *Lookups) DownloadSnapshot(ctx context.Context, topic string, rules proof.Rules) (*proof.Document, error) {
	id, err := record.NewTopicID(topic)
	if err := errors.Join(err, rules.Validate()); err != nil {
		return nil, err
	}
	downloaded, err := l.reader.Seeker().Download(ctx, id)
	if err != nil {
		return nil, err
	}
	return proof.NewSnapshot(topic, downloaded, rules), nil
}

// Watch implements Service.
func (l *Lookups) Watch(ctx context.Context, topic string, filter sampling.Filter) iter.Seq2[Event, error] {
	return l.IterateEvents(ctx, topic, seeker.WatchOptions{Filter: filter})
}

// IterateEvents is Watch with further options.
func (l *Lookups) IterateEvents(ctx context.Context, topic string, options seeker.WatchOptions) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		id, err := record.NewTopicID(topic)
		if err := errors.Join(err, options.Filter.Validate()); err != nil {
			yield(Event{}, err)
			return
		}
		warnings := spelling.ListWarnings(topic, options.Filter.ListTags())
		for event := range l.reader.Seeker().IterateEvents(ctx, id, options) {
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
func (l *Lookups) completeLookup(topic string, filter sampling.Filter, source *seeker.Result) *Result {
	if source.Population > 0 {
		l.AddTopicName(topic)
	}
	result := newResult(source, l.reader.Now())
	result.Warnings = spelling.ListWarnings(topic, filter.ListTags())
	return result
}
