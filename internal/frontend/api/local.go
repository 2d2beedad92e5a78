package api

import (
	"context"
	"errors"
	"iter"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/read/proof"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/protocol/sampling"
)

// Local is the Service of a peer in this process.
type Local struct {
	peer      *node.Peer
	resumable resumableLookups
}

// NewLocal returns the service of p, which the caller closes.
func NewLocal(p *node.Peer) *Local { return &Local{peer: p} }

// List implements Service.
func (l *Local) List(ctx context.Context, topic string, query ListQuery) (*Result, error) {
	id, err := record.NewTopicID(topic)
	if err != nil {
		return nil, err
	}
	return l.convertResult(l.peer.Seeker().List(ctx, id, query))
}

// FindProvider implements Service.
func (l *Local) FindProvider(ctx context.Context, topic, providerID string) (*Result, error) {
	id, topicErr := record.NewTopicID(topic)
	key, keyErr := record.ParsePublicKey(providerID)
	if err := errors.Join(topicErr, keyErr); err != nil {
		return nil, err
	}
	return l.convertResult(l.peer.Seeker().FindProvider(ctx, id, key))
}

// DescribeTopic implements Service.
func (l *Local) DescribeTopic(ctx context.Context, topic string) (*Topic, error) {
	id, err := record.NewTopicID(topic)
	if err != nil {
		return nil, err
	}
	result, err := l.convertResult(l.peer.Seeker().DescribeTopic(ctx, id))
	if err != nil {
		return nil, err
	}
	return &result.Topic, nil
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
	return func(yield func(Event, error) bool) {
		id, err := record.NewTopicID(topic)
		if err != nil {
			yield(Event{}, err)
			return
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		for event := range l.peer.Seeker().Watch(ctx, id, filter) {
			if !yield(newEvent(event), nil) {
				return
			}
		}
		yield(Event{}, errors.Join(seeker.ErrClosed, ctx.Err()))
	}
}

func (l *Local) convertResult(result *seeker.Result, err error) (*Result, error) {
	if err != nil {
		return nil, err
	}
	return newResult(result, l.peer.Now()), nil
}
