package api

import (
	"context"
	"encoding/json"
	"time"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/write/provider"
)

// RegistrationDetails is a registration with the content that the node advertises or is about to.
type RegistrationDetails struct {
	Registration
	ProviderID string `json:"provider_id"`
	Advertisement
}

// AdvertisementPatch is a JSON merge patch (RFC 7396) of an Advertisement.
type AdvertisementPatch struct {
	Addresses    patchField[[]string]             `json:"addresses"`
	LeaseSeconds patchField[*uint32]              `json:"lease_seconds"`
	Tags         patchField[[]string]             `json:"tags"`
	Capacity     patchField[uint64]               `json:"capacity"`
	Payload      patchField[[]byte]               `json:"payload"`
	Endorsements patchField[[]record.Endorsement] `json:"endorsements"`
}

// patchField tells an absent JSON member from null, which selects the zero value.
type patchField[Value any] struct {
	isPresent bool
	value     Value
}

func (f *patchField[Value]) UnmarshalJSON(data []byte) error {
	f.isPresent = true
	return json.Unmarshal(data, &f.value)
}

func (f *patchField[Value]) applyTo(target *Value) {
	if f.isPresent {
		*target = f.value
	}
}

// GetRegistration returns the node's registration under topic, without network requests.
func (l *Local) GetRegistration(topic string) (*RegistrationDetails, error) {
	content, status, err := l.peer.GetRegistration(topic)
	if err != nil {
		return nil, err
	}
	return &RegistrationDetails{Registration: newRegistration(status), ProviderID: l.peer.FormatID(), Advertisement: Advertisement{
		Addresses:    content.Addresses,
		LeaseSeconds: new(uint32(content.Lease / time.Second)),
		Tags:         content.Tags,
		Capacity:     content.Capacity,
		Payload:      content.Payload,
		Endorsements: content.Endorsements,
	}}, nil
}

// UpdateRegistration changes the fields that patch names, and returns once the registration is saved.
func (l *Local) UpdateRegistration(ctx context.Context, topic string, patch AdvertisementPatch) (*Confirmation, error) {
	lease, err := convertLease(patch.LeaseSeconds.value)
	if err != nil {
		return nil, err
	}
	applyPatch := func(content *provider.Advertisement) {
		patch.Addresses.applyTo(&content.Addresses)
		patch.Tags.applyTo(&content.Tags)
		patch.Capacity.applyTo(&content.Capacity)
		patch.Payload.applyTo(&content.Payload)
		patch.Endorsements.applyTo(&content.Endorsements)
		if patch.LeaseSeconds.isPresent {
			content.Lease = lease
		}
	}
	return l.runWrite(ctx, topic, func(ctx context.Context, topic string) (*provider.Confirmation, error) {
		return l.peer.UpdateRegistration(ctx, topic, applyPatch)
	})
}
