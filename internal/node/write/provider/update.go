package provider

import (
	"context"
	"errors"
	"fmt"

	"example.com/cohortnet/internal/format/record"
)

// ErrNotAdvertised reports that the provider does not advertise a topic, or is withdrawing from it.
var ErrNotAdvertised = errors.New("the node does not advertise this topic")

// GetRegistration returns the latest advertisement for topic, whose slices the caller must not modify.
func (p *Provider) GetRegistration(topic string) (Advertisement, RegistrationStatus, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	w, err := p.findAdvertisingWorker(topic)
	if err != nil {
		return Advertisement{}, RegistrationStatus{}, err
	}
	return *w.state.getLatestIntent().Advertisement, w.getStatus(), nil
}

// findAdvertisingWorker returns the worker of topic if its latest intent is an advertisement. It requires p.mutex.
func (p *Provider) findAdvertisingWorker(topic string) (*worker, error) {
	topicID, err := record.NewTopicID(topic)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	w := p.workers[topicID]
	if w == nil || !w.state.getLatestIntent().isAdvertisement() {
		return nil, fmt.Errorf("%w: topic=%q", ErrNotAdvertised, topic)
	}
	return w, nil
}

// UpdateRegistration is Advertise with the latest advertisement for topic, as changed by applyChange.
// No other write comes between reading and replacing it. applyChange may replace slices, but not modify them.
// It is called again if the stored advertisement proves to be outdated, and must not use the provider.
func (p *Provider) UpdateRegistration(ctx context.Context, topic string, applyChange func(*Advertisement)) (*Confirmation, error) {
	return p.applyIntent(ctx, topic, nil, applyChange)
}

// changeAdvertisement returns a copy of i, an advertisement, after applyChange. It is not validated.
func (i *intent) changeAdvertisement(applyChange func(*Advertisement)) *intent {
	advertisement := *i.Advertisement
	applyChange(&advertisement)
	return &intent{Topic: i.Topic, Advertisement: &advertisement}
}
