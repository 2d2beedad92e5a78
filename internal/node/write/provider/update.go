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
	topicID, err := record.NewTopicID(topic)
	if err != nil {
		return Advertisement{}, RegistrationStatus{}, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	p.mutex.Lock()
	current := p.operations[topicID]
	p.mutex.Unlock()
	if current == nil || current.intent.isWithdrawal() {
		return Advertisement{}, RegistrationStatus{}, fmt.Errorf("%w: topic=%q", ErrNotAdvertised, topic)
	}
	return *current.intent.Advertisement, current.getStatus(p.config.Clock.Now()), nil
}

// UpdateRegistration is Advertise with the latest advertisement for topic, as changed by applyChange.
// No other write comes between reading and replacing it. applyChange may replace slices, but not modify them.
func (p *Provider) UpdateRegistration(ctx context.Context, topic string, applyChange func(*Advertisement)) (*Confirmation, error) {
	return p.applyIntent(ctx, topic, func() (*Advertisement, error) {
		advertisement, _, err := p.GetRegistration(topic)
		if err == nil {
			applyChange(&advertisement)
		}
		return &advertisement, err
	})
}
